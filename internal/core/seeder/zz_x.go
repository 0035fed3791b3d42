package seeder
import ("time";"layermesh/internal/core/mesh")
var xbase,xpush,xspread,xlack=mesh.X("base"),mesh.X("push"),mesh.X("spread"),mesh.X("lack")
func (s *Seeder) urgent(now mesh.Time) bool {
 for i:=range s.seeds { sd:=&s.seeds[i]; left:=sd.due-now
  if left>0 && left<2500*time.Millisecond && float64(sd.due-sd.first(now)) < (1-ripeAge)*float64(sd.Format.Delay) {
   if now-sd.first(now)<500*time.Millisecond {return true}
   n:=0.0
   for _,c:=range s.server.Children(){ if c.Offer(sd.seq).Needed&sd.blocks(1)!=0 {n+=c.Weight} }
   if n>hungryShare*s.wanting[0] {return true}
  } }
 return false }
