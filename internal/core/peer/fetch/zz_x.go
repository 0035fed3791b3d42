package fetch
import "layermesh/internal/core/mesh"
var xsure,xslots,xneed,xstand=mesh.X("sure"),mesh.X("slots"),mesh.X("need"),mesh.X("stand")
var xuntest,xorder=mesh.X("untest"),mesh.X("order")
