package neighbours
import "layermesh/internal/core/mesh"
var xtrial,xredial=mesh.X("trial"),mesh.X("redial")
var xnsil,xnsil2=mesh.X("nsil"),mesh.X("nsil2")
