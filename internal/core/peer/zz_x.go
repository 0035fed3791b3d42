package peer
import "layermesh/internal/core/mesh"
var xdry,xadv=mesh.X("dry"),mesh.X("adv")
