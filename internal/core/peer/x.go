package peer
import "layermesh/internal/core/serving"
var xU = serving.X("U",0)
