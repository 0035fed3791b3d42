package seeder
import "layermesh/internal/core/serving"
var xP = serving.X("P",0)
