package peer
import ("fmt";"layermesh/internal/core/mesh";"layermesh/internal/core/knob";"layermesh/internal/core/wire";"layermesh/internal/core/peer/window")
var Rx = map[string]int{}
type Probe struct { Gate, Aim int; Cover, Late, InHand, Ease, Rate, Good, Pace float64; Measured, Choked, Susp, Catch, Watching bool; Prog map[uint32]float64; Want map[uint32]int; Next uint32; DL string }
func (p *Peer) Probe() Probe {
 now:=p.called
 r:=Probe{Gate:int(p.gate.State()),Aim:p.aim(),Rate:p.uplink.Rate(),Good:p.uplink.Goodput(),Measured:p.uplink.Measured(),Choked:p.congestion.Choked(now),Susp:p.congestion.Suspected(now),Prog:map[uint32]float64{},Want:map[uint32]int{},Watching:p.playout.Watching()}
 if !p.window.IsOpen()||!p.clock.Known(){return r}
 r.Cover,r.Late,r.InHand,r.Ease,r.Catch,r.Pace=p.cover(),p.parents.Lateness(),p.plan.InHand(now),p.plan.Ease(now),p.plan.CatchingUp(now),p.downlink.Pace()
 r.Next,_=p.window.Span()
 for s:=range p.window.All(){ r.Prog[s.Seq]=window.Progress(s,0); r.Want[s.Seq]=p.window.Aim(s.Seq)}
 r.DL=p.downlink.Probe()
 return r
}
func Describe(f mesh.Frame) string {
 _,f=wire.SplitPiggyback(f)
 switch wire.KindOf(f){
 case wire.KindRequest: var m wire.Request; m.Decode(f); return fmt.Sprintf("Request aim%d pace%.0f %v rc%v st%d",m.Aim,m.Pace/125,m.Wants,m.Receipt.Delay,len(m.Standing))
 case wire.KindPiece: var m wire.Piece; m.Decode(f); return fmt.Sprintf("Piece %v off%d len%d sent%d",m.Ref,m.Offset,len(f.Body),m.Sent)
 case wire.KindAdvert: return "Advert"
 case wire.KindRefusal: var m wire.Refusal; m.Decode(f); return fmt.Sprint("Refusal ",m.Refs)
 }
 return fmt.Sprint("kind ",wire.KindOf(f))
}
func (p *Peer) tr(dir string, a mesh.Addr, now mesh.Time, what func() string){ if uint64(p.cfg.Self)==knob.Trace && p.clock!=nil { pu,_:=p.budget.Purse(now,0); fmt.Printf("   %.3f %s %d %s  [%d %.0f]\n",(now%(1000e9)).Seconds(),dir,a,what(),p.uplink.Sent(),pu/1000) } }
type tnet struct{ mesh.Network; p *Peer }
func (t tnet) Send(to mesh.Addr,f mesh.Frame){ t.p.tr("->",to,t.p.called,func()string{return Describe(f)}); t.Network.Send(to,f)}
func (t tnet) Dial(to,via mesh.Addr){ t.p.tr("->",to,t.p.called,func()string{return "DIAL"}); t.Network.Dial(to,via)}
func (t tnet) Hangup(to mesh.Addr){ t.p.tr("->",to,t.p.called,func()string{return "HANGUP"}); t.Network.Hangup(to)}

func (p *Peer) why(now mesh.Time, layers int){ if layers>0||!knob.On("why")||!p.playout.Started()||now-p.joined<20e9{return}; seq,_:=p.window.Span(); s:=p.window.Slot(seq); if s==nil{fmt.Println("WHY nomanifest");return}
 o:=""; for piece:=range (s.Upto(1)&^s.Have).All(){ n,_:=p.window.Failures(seq,piece); o+=fmt.Sprintf(" [p%d holders%d fails%d %s]",piece,p.window.Holders(seq,piece).Len(),n,p.fetcher.Probe(now,seq,piece)) }
 fmt.Printf("WHY v%d seq%d par%d dl%.0f%s\n",p.cfg.Self,seq,p.parents.Len(),p.downlink.Rate()/125,o) }
