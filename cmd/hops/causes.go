package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"layermesh/internal/core/probe"
	"layermesh/internal/lab/sim"
)

// printCauses says why quality changed, and for whom.
func printCauses(c *sim.Nodes, from time.Duration) {
	causes := map[string]*[len(classes) + 1]float64{}
	var plays, layers, missed [len(classes) + 1]float64
	var byLayer, aimed [8]float64
	var lacks [5]float64
	var all, misses, unoffered, open, holders, fails, blocks float64
	var heard, early []float64
	type second struct{ n, layers, plan, miss, turn, tide, supply, late, use float64 }
	var seconds [200]second
	short := func(p probe.Play) string {
		switch {
		case p.Layers < p.Aim:
			return "missed"
		case p.Layers < min(p.First, p.Plan):
			return "shed"
		}
		return ""
	}
	for id, v := range c.Viewers {
		if v.Probe == nil {
			continue
		}
		if id%20 == 0 {
			var played, first, plan string
			for _, p := range v.Probe.Plays {
				if p.At > from {
					played, first, plan = played+fmt.Sprint(p.Layers), first+fmt.Sprint(p.First), plan+fmt.Sprint(p.Plan)
				}
			}
			fmt.Printf("SEQ %s joined %.1f\nSEQ played %s\nSEQ first  %s\nSEQ plan   %s\n", classes[classOf(c, id)], v.Plan.Join.Seconds(), played, first, plan)
		}
		for i := 1; i < len(v.Probe.Plays); i++ {
			a, b := v.Probe.Plays[i-1], v.Probe.Plays[i]
			s := &seconds[b.At/(2*time.Second)]
			s.n, s.layers, s.plan, s.tide, s.supply, s.late, s.use = s.n+1, s.layers+float64(b.Layers), s.plan+float64(b.Plan), s.tide+b.Tide, s.supply+b.Supply, s.late+b.Late, s.use+b.Use
			if short(b) != "" {
				s.miss++
			}
			if a.Plan != b.Plan {
				s.turn++
			}
			if b.At < from {
				continue
			}
			k := classOf(c, id)
			if b.At < v.Plan.Join+8*time.Second {
				k = len(classes)
			}
			plays[k], layers[k], all = plays[k]+1, layers[k]+float64(b.Layers), all+1
			for l := range b.Aim {
				aimed[l]++
			}
			if early = append(early, ms(b.Early)); short(b) == "missed" {
				missed[k]++
				byLayer[b.Layers]++
				lacks[min(b.Lack, 4)]++
				misses, blocks = misses+1, blocks+float64(b.Lack)
				unoffered, open, holders, fails = unoffered+float64(b.Unoffered), open+float64(b.Open), holders+float64(b.Holders), fails+float64(b.Fail)
				if b.Heard > 0 {
					heard = append(heard, ms(b.Heard))
				}
			}
			if a.Layers == b.Layers {
				continue
			}
			low, way := b, "down"
			if a.Layers < b.Layers {
				low, way = a, "up"
			}
			why := short(low)
			switch {
			case why != "":
			case min(low.Plan, low.Layers) >= low.Limit:
				why = "download " + way
			default:
				why = "aim " + way
			}
			if causes[why] == nil {
				causes[why] = new([len(classes) + 1]float64)
			}
			causes[why][k]++
		}
	}
	fmt.Printf("%-14s %6s %v new\n", "a minute", "all", classes)
	for _, why := range slices.Sorted(maps.Keys(causes)) {
		sum, line := 0.0, ""
		for k, n := range causes[why] {
			sum, line = sum+n, line+fmt.Sprintf(" %5.1f", 120*n/max(plays[k], 1))
		}
		fmt.Printf("CAUSE %-14s %5.2f |%s\n", why, 120*sum/all, line)
	}
	fmt.Print("layers played, and % missed:")
	for k := range plays {
		fmt.Printf(" %.2f/%.1f", layers[k]/max(plays[k], 1), 100*missed[k]/max(plays[k], 1))
	}
	fmt.Print("\nby layer, % who aim / % of those who miss:")
	for l := range 5 {
		fmt.Printf(" %.0f/%.2f", 100*aimed[l]/all, 100*byLayer[l]/max(aimed[l], 1))
	}
	fmt.Printf("\nmisses lack 1, 2, 3, more: %.0f %.0f %.0f %.0f%%; blocks: %.0f%% unoffered, %.0f%% open, %.1f holders, %.1f failures; first offered at %.0f %.0f %.0f; played %.0f ms early\n",
		100*lacks[1]/misses, 100*lacks[2]/misses, 100*lacks[3]/misses, 100*lacks[4]/misses, 100*unoffered/blocks, 100*open/blocks, holders/blocks, fails/blocks,
		at(heard, 0.1), at(heard, 0.5), at(heard, 0.9), at(early, 0.5))
	for i, s := range seconds {
		if s.n > 0 {
			fmt.Printf("T %3d layers %.2f plan %.2f short %4.1f%% turns %4.1f%% tide %4.0f supply %4.0f late %.2f use %.2f\n", 2*i, s.layers/s.n, s.plan/s.n, 100*s.miss/s.n, 100*s.turn/s.n, s.tide/s.n/125, s.supply/s.n/125, s.late/s.n, s.use/s.n)
		}
	}
}
