package seeder
import ("math";"layermesh/internal/core/serving")
var xP = serving.X("P",0)
var xN, xR = serving.X("N",0), serving.X("R",0)
func key(c *serving.Child) float64 { return c.Claimed * math.Pow(c.Neediness, xN) }
var xE = serving.X("E",0)
