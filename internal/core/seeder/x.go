package seeder
import "layermesh/internal/core/serving"
var xOracle = serving.X("ORACLE",0)
