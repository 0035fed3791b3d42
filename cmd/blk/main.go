// Command blk simulates a scenario, and accounts for the uplinks over the scored time.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"layermesh/internal/core/knob"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

type snap struct {
	use                       link.Usage
	played, twice, unfinished int64
}

func main() {
	seed, viewers := flag.Int64("seed", 1, "the seed"), flag.Int("viewers", 0, "the audience's size")
	cores, long := flag.Int("cores", 1, "cores to use"), flag.Bool("v", false, "all tables")
	flag.Parse()
	if name := knob.Unknown(); name != "" {
		log.Fatal("no such switch: ", name)
	}
	o := scenario.Overrides{Seed: seed}
	if *viewers > 0 {
		o.Viewers = viewers
	}
	s, err := scenario.Load(flag.Arg(0), o)
	if err != nil {
		log.Fatal(err)
	}
	sim.Prepare(1, s.Viewers)
	began := time.Now()
	var caps, vid [4]float64
	var series string
	var pl0, un0 float64
	last := map[int]snap{}
	var sum [2]snap // sharers, the rest
	var capacity, seconds float64
	var first, end [16][3]int64
	from := time.Duration(s.ScoreFromS) * time.Second
	r, err := sim.Run(context.Background(), s, sim.Options{Cores: *cores, Observe: func(now time.Duration, c *sim.Nodes) {
		if now%(4*time.Second) == 0 {
			var n, lv, pl, un float64
			for _, v := range c.Viewers {
				if v.Peer != nil {
					st := v.Peer.Stats()
					n, lv, pl, un = n+1, lv+st.Tide, pl+float64(st.PlayedBytes), un+float64(st.UnfinishedBytes)
				}
			}
			series += fmt.Sprintf(" %.0f/%.0f/%.1f", lv/n/125, (pl-pl0)/n/4/125, 100*(un-un0)/(pl-pl0))
			pl0, un0 = pl, un
		}
		if now < from || now >= s.Duration() {
			return
		}
		for k := range end {
			for j := range 3 {
				end[k][j] = link.Spied[k][j].Load()
			}
		}
		if now == from {
			first = end
			clear(knob.Count)
		}
		for id, v := range c.Viewers {
			if v.Peer == nil {
				continue
			}
			st := v.Peer.Stats()
			n := snap{v.Usage(), st.PlayedBytes, st.DuplicateBytes, st.UnfinishedBytes}
			if p, ok := last[id]; ok {
				t := &sum[1]
				if !v.Plan.Class.KeepsUpload {
					t = &sum[0]
					k, up := 0, v.Plan.Rates[0].Upload/125000
					for _, edge := range []float64{1, 2.5, 6} {
						if up > edge {
							k++
						}
					}
					caps[k] += v.Plan.Rates[0].Upload
					vid[k] += float64(n.use.Bytes[link.Blocks] - p.use.Bytes[link.Blocks])
					capacity += v.Plan.Rates[0].Upload
				}
				seconds++
				for i := range n.use.Bytes {
					t.use.Bytes[i] += n.use.Bytes[i] - p.use.Bytes[i]
				}
				t.played, t.twice, t.unfinished = t.played+n.played-p.played, t.twice+n.twice-p.twice, t.unfinished+n.unfinished-p.unfinished
			}
			last[id] = n
		}
	}})
	if err != nil {
		log.Fatal(err)
	}
	var all []float64
	for _, v := range r.Viewers {
		for i, age := range v.Ready.Base {
			if age > 0 && v.Behaviour == scenario.Honest {
				all = append(all, float64(v.Ready.Played[i])/1000)
			}
		}
	}
	slices.Sort(all)
	all = append(all, 0)
	f := score.Of(r.Record).Figures
	pc := func(u link.Use) float64 { return 100 * float64(sum[0].use.Bytes[u]) / capacity }
	played := float64(sum[0].played + sum[1].played)
	fmt.Printf("%s n=%d s=%d [%s] cdn=%.3f eff=%.3f sav=%.3f sw=%.1f u99=%.0f short=%.0f base=%.4f all50=%.2f | blk=%.1f ctl=%.2f hdr=%.2f ack=%.2f hs=%.2f re=%.2f idle=%.1f dup=%.2f unf=%.2f |",
		filepath.Base(flag.Arg(0)), s.Viewers, *seed, os.Getenv("HOPS"), f["cdn_share"], f["efficiency"], f["saving_of_bound"], f["switches_per_min"], f["viewers_under_99"], f["watchers_short"], f["base_on_time"], all[len(all)/2],
		pc(link.Blocks), pc(link.Control), pc(link.Headers), pc(link.Acks), pc(link.Handshakes), pc(link.Resends), 100-100*float64(sum[0].use.Sent())/capacity,
		100*float64(sum[0].twice+sum[1].twice)/played, 100*float64(sum[0].unfinished+sum[1].unfinished)/played)
	fmt.Printf(" vid=%.0f/%.0f/%.0f/%.0f", 100*vid[0]/caps[0], 100*vid[1]/caps[1], 100*vid[2]/caps[2], 100*vid[3]/caps[3])
	total := 0.0
	for k, name := range link.SpyNames {
		n := float64(end[k][0]-first[k][0]) / seconds
		if k < 8 {
			total += n
		}
		if k != 1 && k != 5 && k != 7 && k != 8 {
			fmt.Printf(" %s=%.1f", name, n)
		}
	}
	fmt.Printf(" msgs=%.0f t=%.0f\n", total, time.Since(began).Seconds())
	if *long {
		fmt.Printf("capacity %.0f B a viewer-second, played %.0f; non-sharers send %.0f\n", capacity/seconds, played/seconds, float64(sum[1].use.Sent())/seconds)
		for k, name := range link.SpyNames {
			d := func(j int) float64 { return float64(end[k][j]-first[k][j]) / seconds }
			fmt.Printf("%-10s %6.1f messages %6.1f packets %8.0f bytes\n", name, d(0), d(1), d(2))
		}
		for _, k := range slices.Sorted(maps.Keys(knob.Count)) {
			fmt.Printf("%s=%.2f ", k, knob.Count[k]/seconds)
		}
		fmt.Println("\ntide/played/unf:", series)
		r.PrintUpload(os.Stdout)
	}
}
