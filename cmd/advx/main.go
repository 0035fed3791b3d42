// Advx runs a scenario, and prints one line of counts over its scored time.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"layermesh/internal/core/xp"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

func main() {
	seed, _ := strconv.ParseInt(os.Args[2], 10, 64)
	s, err := scenario.Load(os.Args[1], scenario.Overrides{Seed: &seed})
	if err != nil {
		panic(err)
	}
	sim.Prepare(1, s.Viewers)
	var before, ob link.Usage
	var secs, par float64
	r, err := sim.Run(context.Background(), s, sim.Options{Cores: 1, Observe: func(now time.Duration, c *sim.Nodes) {
		if now.Seconds() == s.ScoreFromS {
			for _, v := range c.Viewers {
				if v.Peer != nil {
					before.Add(v.Usage())
				}
			}
			ob = c.Broadcaster.Usage()
			for _, c := range xp.All {
				c.Store(0)
			}
		} else if now.Seconds() > s.ScoreFromS {
			for _, v := range c.Viewers {
				if v.Peer != nil {
					secs++
					par += float64(v.Peer.Stats().Parents)
				}
			}
		}
	}})
	if err != nil {
		panic(err)
	}
	sc := score.Of(r.Record)
	f, u := sc.Figures, r.Audience
	if os.Getenv("T") != "" {
		for _, m := range sc.Moments {
			fmt.Fprintf(os.Stderr, "%.2f ", m.CDNKbps/max(m.PlayedKbps(), 1))
		}
		for k := range ob.Bytes {
			fmt.Fprintf(os.Stderr, "\n use %d: %.0f kB/s", k, float64(r.Origin.Bytes[k]-ob.Bytes[k])/1000/(s.DurationS-s.ScoreFromS))
		}
		for seq := 20; seq < 24; seq++ {
			fmt.Fprintln(os.Stderr)
			for p := range 64 {
				if a := xp.Ages[[2]int{seq, p}]; a != nil {
					slices.Sort(a)
					fmt.Fprintf(os.Stderr, "%d:%d/%d/%d(%d) ", p, a[0].Milliseconds(), a[len(a)/2].Milliseconds(), a[len(a)*95/100].Milliseconds(), len(a))
				}
			}
		}
		r.PrintSpread(os.Stderr)
		r.PrintUpload(os.Stderr)
	}
	fmt.Printf("%s %s %d", s.Name, os.Getenv("X"), seed)
	p := func(k string, v float64) { fmt.Printf(" %s=%.4g", k, v) }
	if s.Stream.Sliced {
		p("cdn", f["cdn_share"])
		p("dup", f["duplicates"])
	} else {
		p("eff", f["efficiency"])
		p("sw", f["switches_per_min"])
		p("join", f["join_p50_s"])
	}
	var n, t50, t95 float64
	for _, a := range xp.Ages {
		if slices.Sort(a); a[0] < 1300*time.Millisecond && len(a) > s.Viewers*3/4 {
			n, t50, t95 = n+1, t50+float64((a[len(a)/2]-a[0]).Milliseconds()), t95+float64((a[len(a)*95/100]-a[0]).Milliseconds())
		}
	}
	p("t50", t50/max(n, 1))
	p("t95", t95/max(n, 1))
	var firsts []time.Duration
	for _, a := range xp.Ages {
		firsts = append(firsts, a[0])
	}
	slices.Sort(firsts)
	p("o50", firsts[len(firsts)/2].Seconds())
	p("o90", firsts[len(firsts)*9/10].Seconds())
	a, b := r.Segments[len(r.Segments)/2], r.Segments[len(r.Segments)-2]
	p("oMbps", float64(b.SentBytes-a.SentBytes)*8/1000/(b.AnnouncedMs-a.AnnouncedMs))
	for k, n := range []string{"oCtl", "oBlk", "", "oAck", "oHs"} {
		if n != "" {
			p(n, float64(r.Origin.Bytes[k]-ob.Bytes[k])/1000/(s.DurationS-s.ScoreFromS))
		}
	}
	p("u99", f["viewers_under_99"])
	p("msgs", float64(u.Frames-before.Frames)/secs)
	p("pkts", float64(u.Packets-before.Packets)/secs)
	p("blk", float64(u.Bytes[link.Blocks]-before.Bytes[link.Blocks])/float64(u.Sent()-before.Sent()))
	for k, n := range u.SentFor {
		p(link.Purpose(k).String()[:3], float64(n-before.SentFor[k])/secs)
	}
	p("par", par/secs)
	for _, c := range xp.All {
		p(c.Name, float64(c.Load())/secs)
	}
	fmt.Println()
}
