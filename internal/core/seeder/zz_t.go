package seeder
import ("fmt";"time";"layermesh/internal/core/knob";"layermesh/internal/core/mesh";"layermesh/internal/core/stream")
func (s *Seeder) zz(now mesh.Time) func() {
 if !knob.On("ROOTS") { return func(){} }
 was := map[mesh.Addr]stream.Stripes{}; d := s.roots.draws
 for _, c := range s.server.Children() { was[c.Addr] = c.Roots }
 return func() { t := ""
  for _, c := range s.server.Children() { for k := range (was[c.Addr]^c.Roots).All() { t += fmt.Sprintf(" %v%d:v%d(r%d u%.0f)", map[bool]string{true:"+",false:"-"}[c.Roots.Has(k)], k, c.Addr-mesh.FirstViewer, c.Reach(k), c.Upload/125) } }
  if t != "" { knob.P("ROOTS %.1f copies %d lost %v%s", (now%(1000*time.Second)).Seconds(), s.roots.copies, d != s.roots.draws, t) } }
}
