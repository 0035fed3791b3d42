package main
import ("context";"flag";"fmt";"os";"sort";"strconv";"strings";"sync";"time";"runtime/debug"
 "layermesh/internal/core/knob";"layermesh/internal/lab/explore";"layermesh/internal/lab/link";"layermesh/internal/lab/scenario";"layermesh/internal/lab/score";"layermesh/internal/lab/sim")
var (org=flag.Bool("o",false,"");waits=flag.Bool("waits",false,"");seeds=flag.String("s","1","");tl=flag.Bool("t",false,"");vw=flag.Int("v",-1,"");trc=flag.Bool("m",false,"");j=flag.Int("j",8,"");nv=flag.Int("n",0,"");dur=flag.Float64("d",0,"");who=flag.Bool("w",false,"");quiet=flag.Bool("q",false,"");show=flag.Bool("show",false,""))
func parse(s string)(o []int64){ for _,p:=range strings.Split(s,","){ a,b,ok:=strings.Cut(p,"-"); x,_:=strconv.ParseInt(a,10,64); y:=x; if ok {y,_=strconv.ParseInt(b,10,64)}; for ;x<=y;x++{o=append(o,x)} }; return }
func main(){ flag.Parse(); debug.SetGCPercent(300)
 var mu sync.Mutex; var wg sync.WaitGroup; sem:=make(chan int,*j); lines:=[]string{}; sums:=map[string]map[string]float64{}; causes:=map[string]int{}; failed:=0;tot:=0
 keys:=[]string{"efficiency","base_on_time","viewers_under_99","watchers_short","evicted","wait_max_s","queued_share","violations"}
 for _,name:=range flag.Args(){ sums[name]=map[string]float64{}; for _,seed:=range parse(*seeds){ wg.Add(1); sem<-1; go func(){ defer func(){<-sem;wg.Done()}()
  var s *scenario.Scenario
  if name=="x"{ s=explore.Draw(seed)} else if strings.HasPrefix(name,"x") { k,_:=strconv.ParseInt(name[1:],10,64); s=explore.Draw(k); if seed!=1 {s.Seed=seed} } else { var err error; s,err=scenario.Load(name,scenario.Overrides{}); if err!=nil{fmt.Println(err);os.Exit(1)}; s.Seed=seed}
  if *nv>0{s.Viewers=*nv}; if *dur>0{s.DurationS=*dur}
  if *show { fmt.Printf("%d: n%d ramp%v %+v origin%+v\n  %+v\n",s.Seed,s.Viewers,s.RampS,s.Stream,s.Origin,s.Network); for _,c:=range s.Classes{fmt.Println("  ",c)}; for _,e:=range s.Events{ u,d:=1.0,1.0; if e.UploadFactor!=nil{u=*e.UploadFactor}; if e.DownloadFactor!=nil{d=*e.DownloadFactor}; fmt.Println("   @",e.AtS,e.Do,"over",e.OverS,"for",e.ForS,e.Share,e.Pick,e.How,u,d)} }
  o:=sim.Options{Cores:1}; if *tl||*vw>=0 {o.Observe=observer()}
  if *trc { knob.Trace=uint64(s.Plan().Audience[*vw].Addr()) }
  r,err:=sim.Run(context.Background(),s,o); if err!=nil{panic(err)}
  sc:=score.Of(r.Record); l:=fmt.Sprintf("%s %d:",name,seed); var v explore.Verdict
  if name[0]=='x'{v=explore.Check(r.Record)}
  mu.Lock(); defer mu.Unlock()
  for _,k:=range keys{ l+=fmt.Sprintf(" %s=%.4g",k[:min(len(k),9)],sc.Figures[k]); sums[name][k]+=sc.Figures[k]}
  sums[name]["n"]++; if sc.Figures["viewers_under_99"]+sc.Figures["watchers_short"]+sc.Figures["evicted"]>0 {sums[name]["bad"]++}
  w,wn:=0.0,0.0; for _,o:=range sc.Outcomes{ sums[name]["lost"]+=float64(o.Lost); if o.WaitS>0&&o.WaitS<900{w+=o.WaitS;wn++}}; sums[name]["pic"]+=w/max(wn,1); sums[name]["sw"]+=sc.Figures["switches_per_min"]
  if name[0]=='x'{ tot++; if len(v.Failures)>0{ failed++; sums[name]["xf"]++; causes[v.Failures[0].Heading()]++; l=fmt.Sprintf("%s %d %s d%v/%v b%v known%v buf%v: %s: %s",name,seed,s.Network.Wire,s.Stream.DelayMs,s.Stream.SegmentMs,s.Stream.LayersKbps[0],s.Network.RatesKnown,s.Network.DownloadBufferMs,v.Failures[0].Heading(),v.Failures[0].Detail)} else if name=="x" {l=""} }
  for _,b:=range sc.Violations{ l+="\n  VIOLATION "+string(b.Kind)+b.Examples[0]}
  if *who { for i,o:=range sc.Outcomes{ if o.Missed>1||o.Lost>1||o.Evicted { x:=r.Viewers[i]; var at []int; for _,k:=range o.Misses{at=append(at,int(sc.Moments[k].DueMs/1000))}; l+=fmt.Sprintf("\n   v%d %s join%.0f rates%v lost%d due%v",x.ID,x.Class,x.JoinedMs/1000,x.Rates,o.Lost,at[:min(len(at),20)]) } } }
  if *waits { var ws []float64; for i,o:=range sc.Outcomes{ ws=append(ws,o.WaitS); if o.WaitS>17{ l+=fmt.Sprintf("\n  v%d %v %v",r.Viewers[i].ID,r.Viewers[i].Rates,r.Viewers[i].States)} }; sort.Float64s(ws); for q:=1;q<=10;q++{ l+=fmt.Sprintf(" %.1f",ws[q*len(ws)/10-1]) } }
  for i,o:=range r.Outcomes{ if sc.Figures["cover_min"]>4&&o.Line!=nil&&o.Line.Behaviour==scenario.Honest&&o.Stats.Changes[4]>0{ l+=fmt.Sprintf("\n NOROOM seed %d v%d %s %v %v",seed,i,o.Line.Class,o.Line.Rates,o.Line.States[:min(6,len(o.Line.States))]) } }
  if l!=""{lines=append(lines,l)}
 }() } }
 wg.Wait(); sort.Strings(lines); if !*quiet {for _,l:=range lines{fmt.Println(l)}}
 for _,name:=range flag.Args(){ m:=sums[name]; n:=m["n"]; fmt.Printf("== %-26s bad %2.0f/%.0f xf%.0f eff %.3f base %.4f u99 %.1f short %.1f evict %.1f lost %.0f wmax %.1f pic %.2f sw %.2f q %.3f viol %.0f\n",strings.TrimSuffix(strings.TrimPrefix(name,"scenarios/causes/"),".toml"),m["bad"],n,m["xf"],m["efficiency"]/n,m["base_on_time"]/n,m["viewers_under_99"]/n,m["watchers_short"]/n,m["evicted"]/n,m["lost"]/n,m["wait_max_s"]/n,m["pic"]/n,m["sw"]/n,m["queued_share"]/n,m["violations"]) }
 if tot>0{ fmt.Println("failed",failed,"of",tot); for k,n:=range causes{fmt.Println("  ",n,k)} }
}
func observer() func(time.Duration,*sim.Nodes){ var last,lo link.Usage; var dup int64
 return func(now time.Duration,c *sim.Nodes){
  var u link.Usage; var g [3]int; n,cover,late,aim,est,tru,par,meas,ch,ca,wat,lay:=0.0,0.0,0.0,0.0,0.0,0.0,0.0,0,0,0,0,0
  fl:=0
  prog:=map[uint32]float64{}; whole:=map[uint32]float64{}; next:=map[uint32]int{}
  for i,v:=range c.Viewers{ if *vw>=0&&i!=*vw{continue}; u.Add(v.U(now-time.Second)); if v.Peer==nil{continue}; p:=v.Peer.Probe(); st:=v.Peer.Stats(); n++; g[p.Gate]++; cover+=p.Cover; late+=p.Late; aim+=float64(p.Aim); est+=p.Rate; tru+=v.Plan.RateAt(now).Upload; par+=float64(st.Parents)
   b:=func(x bool,t *int){if x{*t++}}; b(p.Measured,&meas);b(p.Choked,&ch);b(p.Catch,&ca);b(st.Download>0&&st.Download<v.Plan.RateAt(now).Download/2&&st.Download<2.3*c.Plan.Format().Rate(1),&fl);b(p.Watching,&wat);b(st.Layers>0,&lay); next[p.Next]++
   for s,x:=range p.Prog{prog[s]+=x; if x==1{whole[s]++}}
   if *vw>=0{ fmt.Printf("%.0f %.6s %s /%.0f pace%.0f a%d p%d c%d sp%d ov%d dup%d up%.0f/%.0f buf%d %v%v ",now.Seconds(),st.Reason,p.DL,v.Plan.RateAt(now).Download/125,p.Pace/125,p.Aim,st.Parents,st.Children,u.Spilt-last.Spilt,u.Overflowed-last.Overflowed,(st.DuplicateBytes-dup)/125,p.Rate/125,v.Plan.RateAt(now).Upload/125,u.Buffered,map[bool]string{true:"S"}[p.Susp],map[bool]string{true:"CH"}[p.Choked]); dup=st.DuplicateBytes}
  }
  if n==0{return}
  d:=func(k link.Use)float64{return 100*float64(u.Bytes[k]-last.Bytes[k])/tru}
  if *vw>=0 { fmt.Printf("blk%.0f ctl%.0f ack%.0f hs%.0f rs%.0f |",d(link.Blocks),d(link.Control)+d(link.Headers),d(link.Acks),d(link.Handshakes),d(link.Resends)) } else {
  fmt.Printf("%3.0f sb%d pl%d q%d wat%d pic%d cov%.2f late%.2f aim%.2f par%.1f est%.2f meas%d chk%d cu%d fl%d | blk%.0f ctl%.0f hd%.0f ack%.0f hs%.0f rs%.0f idle%.0f |",now.Seconds(),g[0],g[1],g[2],wat,lay,cover/n,late/n,aim/n,par/n,est/tru,meas,ch,ca,fl,d(link.Blocks),d(link.Control),d(link.Headers),d(link.Acks),d(link.Handshakes),d(link.Resends),100-100*float64(u.Sent()-last.Sent())/tru) }
  var nx uint32; for s,k:=range next{ if k>next[nx]||k==next[nx]&&s<nx{nx=s}}; fmt.Printf(" %d:",nx)
  for s:=nx;s<nx+uint32(min(c.Plan.Format().Window(),16));s++{ fmt.Printf(" %.0f",100*prog[s]/n); if *vw<0&&s==nx{fmt.Printf("/%.0f",100*whole[s]/n)}}
  if *org { ou:=c.Broadcaster.Usage(); o:=c.Plan.OriginUpload()/100; fmt.Printf(" O: blk%.0f ctl%.0f hs%.0f trk%.0f",float64(ou.Bytes[link.Blocks]-lo.Bytes[link.Blocks])/o,float64(ou.Bytes[link.Control]-lo.Bytes[link.Control])/o,float64(ou.Bytes[link.Handshakes]-lo.Bytes[link.Handshakes])/o,float64(ou.Bytes[link.Introductions]-lo.Bytes[link.Introductions])/o); lo=ou }
  fmt.Println(); last=u
 } }
