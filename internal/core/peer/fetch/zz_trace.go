package fetch

import ("fmt";"layermesh/internal/core/mesh")
func (f *Fetcher) Zz(now mesh.Time, seq uint32, piece int) (s string) {
	for _, r := range f.requests.all { if r.Seq == seq && r.Piece == piece { q := f.Parents.At(r.parent); s += fmt.Sprintf(" ask v%d %.2f ago got %d silent %.1f", int(q.Addr())-int(mesh.FirstViewer), (now-r.at).Seconds(), r.slices.bytes, (now-q.Heard()).Seconds()) } }
	return s
}
