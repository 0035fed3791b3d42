// Advx runs a scenario, and prints one line of counts over its scored time.
package main

import (
	"context"
	"fmt"
	"os"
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
	var before link.Usage
	var secs, par float64
	r, err := sim.Run(context.Background(), s, sim.Options{Cores: 1, Observe: func(now time.Duration, c *sim.Nodes) {
		if now.Seconds() == s.ScoreFromS {
			for _, v := range c.Viewers {
				if v.Peer != nil {
					before.Add(v.Usage())
				}
			}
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
	f, u := score.Of(r.Record).Figures, r.Audience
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
