package tide
import "layermesh/internal/core/serving"
var xT = serving.X("TRACE",0)
