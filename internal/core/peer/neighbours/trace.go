package neighbours
import ("fmt";"os";"layermesh/internal/core/mesh")
var tracing = os.Getenv("TR") != ""
func Tr(self mesh.Addr, now mesh.Time, a ...any) { if tracing { fmt.Fprintln(os.Stderr, append([]any{"TR", uint64(self-mesh.FirstViewer), now.Milliseconds()}, a...)...) } }
