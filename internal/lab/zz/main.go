package main
import ("context";"flag";"fmt";"os";"strings";"strconv";"sync";"runtime";"sort";"time";"math"
 "golang.org/x/sync/errgroup"
 "layermesh/internal/lab/explore";"layermesh/internal/lab/scenario";"layermesh/internal/lab/score";"layermesh/internal/lab/sim"
 "layermesh/internal/core/peer/neighbours";"layermesh/internal/core/peer/status")
func main(){
 from:=flag.Int64("from",1,""); n:=flag.Int64("n",1,""); v:=flag.Int("v",0,""); viewers:=flag.Int("viewers",0,""); watch:=flag.Int("w",-1,""); cores:=flag.Int("c",1,"")
 flag.Parse()
 type job struct{name string; s *scenario.Scenario; ex bool}
 var jobs []job
 for _,a:=range flag.Args(){
  if id,err:=strconv.ParseInt(a,10,64);err==nil { for k:=range *n {jobs=append(jobs,job{"explore",explore.Draw(id+k),true})}; continue}
  for k:=range *n { s,err:=scenario.Load(a,scenario.Overrides{}); if err!=nil{panic(err)}; s.Seed=*from+k; if *viewers>0{s.Viewers=*viewers}; jobs=append(jobs,job{a,s,false})}
 }
 var mu sync.Mutex; sums:=map[string]map[string]float64{}; var g errgroup.Group; g.SetLimit(max(runtime.GOMAXPROCS(0)/ *cores,1))
 keys:=[]string{"efficiency","switches_per_min","viewers_under_99","watchers_short","evicted","wait_max_s","violations","upload_use_fast_tenth"}
 for _,j:=range jobs { g.Go(func()error{
  o:=sim.Options{Cores:*cores}
  if *watch!=-1 { o.Observe=func(now time.Duration,c *sim.Nodes){ if *watch>=0 {if p:=c.Viewers[*watch].Peer;p!=nil{ s:=p.Stats(); fmt.Printf("t=%v %v aim %d lay %d par %d ch %d up %.0f down %.0f sup %.0f tide %.0f skip %d %v\n",now,s.Reason,s.Aim,s.Layers,s.Parents,s.Children,s.Upload/125,s.Download/125,s.Supply/125,s.Tide/125,s.Skipped,s.Partings)}; return}
    if *watch==-3 { if now%(15*time.Second)!=0{return}; N:=j.s.Viewers; for d:=0;d<8;d++{ var n,l,cv,sh,h,o,pa,ch,fo float64; for _,w:=range c.Viewers[d*N/8:(d+1)*N/8]{ if w.Peer!=nil{a,b,s,hh,or:=w.Peer.Probe(now); st:=w.Peer.Stats(); n++;l+=a;cv+=b;sh+=s;h+=hh;pa+=float64(st.Parents);ch+=float64(st.Children); fo+=float64(st.FromOrigin)/float64(st.FromOrigin+st.FromPeers+1); if or{o++}}}; fmt.Printf("t=%v eighth %d links %.2f cover %.2f share %.3f hand %.2f origin %.2f fromO %.2f par %.1f ch %.1f\n",now,d,l/n,cv/n,sh/n,h/n,o/n,fo/n,pa/n,ch/n)}; return}
    var n,aim,lay,par,up,tr,sup,q,sk,dl,sent,good,srv float64
    for _,w:=range c.Viewers{ if w.Peer!=nil {s:=w.Peer.Stats(); n++; aim+=float64(s.Aim);lay+=float64(s.Layers);par+=float64(s.Parents);up+=s.Upload/125;good+=s.Goodput/125;tr+=w.Plan.RateAt(now).Upload/125;sup+=s.Supply/125;sk+=float64(s.Skipped);sent+=float64(s.SentBytes)/125;srv+=float64(s.ServedBytes)/125; if s.Aim==0{q++}; if s.Download>0{dl++}}}
    fmt.Printf("t=%v n %.0f aim %.2f lay %.2f par %.1f up %.0f/%.0f good %.0f sup %.0f queued %.0f limited %.0f skips %.0f sent %.0f served %.0f\n",now,n,aim/n,lay/n,par/n,up/n,tr/n,good/n,sup/n,q,dl,sk,sent/n,srv/n)}}
  r,err:=sim.Run(context.Background(),j.s,o); if err!=nil{panic(err)}
  sc:=score.Of(r.Record); f:=map[string]float64{"n":1}
  for _,k:=range keys{f[k]=sc.Figures[k]}
  var b strings.Builder
  for _,o:=range sc.Outcomes{f["missed"]+=float64(o.Missed);f["lost"]+=float64(o.Lost);f["wait"]+=min(o.WaitS,60)/float64(len(sc.Outcomes))}
  f["lnmiss"]=math.Log1p(f["missed"]); f["lnlost"]=math.Log1p(f["lost"])
  for _,o:=range r.Outcomes{ f["dup"]+=float64(o.Stats.DuplicateBytes)/1e6; f["skips"]+=float64(o.Stats.Skipped); f["silent"]+=float64(o.Stats.Partings[neighbours.Silent]); f["choked"]+=float64(o.Stats.Partings[neighbours.Choked]); f["noroom"]+=float64(o.Stats.Changes[status.NoRoom])}
  if f["viewers_under_99"]+f["evicted"]>0 {f["fail"]=1}
  if j.ex { f["fail"]=0; vd:=explore.Check(r.Record); if len(vd.Failures)>0{f["fail"]=1; s:=j.s; fmt.Fprintf(&b,"FAIL %d %s: %s | seg %.0f delay %.0f base %.0f %s cover %.2f rtt %v loss %.1f missed %.0f\n",s.Seed,vd.Failures[0].Heading(),vd.Failures[0].Detail,s.Stream.SegmentMs,s.Stream.DelayMs,s.Stream.LayersKbps[0],s.Network.Wire,sc.Figures["cover_min"],s.Network.RTTMs,s.Network.LossPercent,f["missed"])}}
  for _,x:=range sc.Violations{fmt.Fprintln(&b,"VIOL",j.s.Seed,x.Kind,x.Count,x.Examples[0])}
  if *v>=1&&(!j.ex||f["fail"]>0) { if !j.ex {fmt.Fprint(&b,j.name," ",j.s.Seed); for _,k:=range keys{fmt.Fprintf(&b," %s=%.4g",k,f[k])}; fmt.Fprintln(&b)}
   fmt.Fprint(&b,"   ev:"); for _,e:=range j.s.Events{ if j.ex {fmt.Fprintf(&b," %s@%.2f+%.2f",e.Do,e.AtS,e.ForS); if e.Share>0{fmt.Fprintf(&b,"(%.2f %s)",e.Share,e.Pick)}; if e.Do==scenario.OriginLoss{fmt.Fprint(&b,e.Pick,e.How)}}}
   fmt.Fprint(&b,"\n   miss due(left):n"); c:=0; for _,m:=range sc.Moments{ if m.Missed>0&&c<14{c++;fmt.Fprintf(&b," %.1f(%.1f):%d/%d",m.DueMs/1000,(m.DueMs-m.AnnouncedMs)/1000,m.Missed,m.Owed)}}; fmt.Fprintln(&b)}
  if *v>=2 { if j.ex {b.Write(j.s.Marshal())}; c:=0; for i,o:=range sc.Outcomes{ if (o.Evicted||o.Missed>1||o.Lost>1||o.WaitS>15)&&c<12{c++; w:=r.Viewers[i]; fmt.Fprintf(&b,"   v%d %s join %.1f wait %.1f rates %v lost %d missed",w.ID,w.Class,w.JoinedMs/1000,o.WaitS,w.Rates,o.Lost); for _,k:=range o.Misses[:min(len(o.Misses),8)]{fmt.Fprintf(&b," %.1f",sc.Moments[k].DueMs/1000)}; fmt.Fprintf(&b," states %v\n",w.States[:min(len(w.States),10)])}}; r.PrintUpload(&b)}
  if *v<0 {fmt.Println("RAW",f["lnmiss"],f["lnlost"],f["efficiency"],f["wait_max_s"],f["fail"],f["wait"]); return nil}
  mu.Lock(); defer mu.Unlock(); os.Stdout.WriteString(b.String())
  if sums[j.name]==nil{sums[j.name]=map[string]float64{}}; for k,x:=range f{sums[j.name][k]+=x}
  return nil})}
 g.Wait()
 var names []string; for k:=range sums{names=append(names,k)}; sort.Strings(names)
 for _,k:=range names{ s:=sums[k]; fmt.Printf("%-28s [%s] fail %.0f/%.0f",k[max(len(k)-28,0):],os.Getenv("X"),s["fail"],s["n"]); for _,q:=range append(keys,"missed","lnmiss","lost","lnlost","wait","dup","skips","choked","noroom"){if s[q]!=0{fmt.Printf(" %s=%.4g",q[:min(len(q),7)],s[q]/s["n"])}}; fmt.Println()}
}
