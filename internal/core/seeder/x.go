package seeder
import "layermesh/internal/core/serving"
var xB, xC = serving.X("B",0), serving.X("C",0)
