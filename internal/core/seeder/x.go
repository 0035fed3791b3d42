package seeder
import ("fmt";"layermesh/internal/core/serving")
var xRG, xEx, xHalf, xEarly = serving.X("RG",0), serving.X("EX",0), serving.X("HALF",0), serving.X("EARLY",0)
var xT = serving.X("TRACE", 0)
func (s *Seeder) trace(seq uint32) {
	if xT == 0 || seq%uint32(xT) != 0 { return }
	out := fmt.Sprintf("%d copies %d up %.0f use %.2f |", seq, s.roots.copies, s.line.upload, s.use)
	for _, c := range s.server.Children() {
		t := "h"
		if c.Upload > 1e8 { t = "L" }
		if c.Aim == 0 { t += "q" }
		if c.Throttled { t += "T" }
		held := 0
		for k := range 16 { if s.server.Feeds(c.Addr, k) { held++ } }
		out += fmt.Sprintf(" %s%d/%d,%.0f", t, held, c.Roots.Len(), c.Doubt*10)
	}
	out += " | "
	for k := range s.server.Newest().Stripes().All() {
		n := 0
		for _, c := range s.server.Children() { if s.server.Feeds(c.Addr, k) && c.Upload < 1e8 { n++ } }
		out += fmt.Sprint(n)
	}
	println(out)
}
