package mesh
import ("os";"strings")
var xs = ","+os.Getenv("X")+","
func X(n string) bool { return strings.Contains(xs,","+n+",") }
