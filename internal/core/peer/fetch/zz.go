package fetch
import ("fmt";"layermesh/internal/core/mesh")
func (f *Fetcher) Probe(now mesh.Time, seq uint32, piece int)(o string){ for _,r:=range f.requests.all{ if r.Seq==seq&&r.Piece==piece{ o+=fmt.Sprintf("(%dms st%v b%d)",(now-r.at).Milliseconds(),r.standing,r.slices.bytes)}}; return }
