package main

import (
	"fmt"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/sim"
)

// printStories tells what became of the blocks that alone kept a layer from being played.
func printStories(c *sim.Nodes) {
	for id, v := range c.Viewers {
		if v.Probe == nil {
			continue
		}
		for ref, h := range v.Probe.Got {
			if !h.Missed {
				continue
			}
			fmt.Printf("STORY %s %d/%d L%d heard", classes[classOf(c, id)], ref.Seq, ref.Piece, h.Layer+1)
			for _, e := range h.Heard[:min(3, len(h.Heard))] {
				fmt.Printf(" %.0f", ms(e.At-h.Born))
			}
			fmt.Printf(" (%d):", len(h.Heard))
			for _, e := range h.Log {
				switch at := ms(e.At - h.Born); {
				case e.P == -1:
					fmt.Printf(" no@%.0f", at)
				case e.P == -2:
					fmt.Printf(" s%.0f", at)
				case e.From == mesh.Origin:
					fmt.Printf(" origin@%.0f", at)
				default:
					fmt.Printf(" %s@%.0f,p%d", classes[classOf(c, int(e.From-mesh.FirstViewer))], at, e.P)
				}
			}
			fmt.Println()
		}
	}
}
