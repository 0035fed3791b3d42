package main

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/sim"
	"time"
)

var classes = [...]string{"fibre", "cable", "dsl", "mobile", "none"}

func ms(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
func classOf(c *sim.Nodes, id int) int {
	switch v := c.Viewers[id].Plan; {
	case v.Class.KeepsUpload:
		return 4
	case v.Rates[0].Upload >= 6000*mesh.Kbps:
		return 0
	case v.Rates[0].Upload >= 2500*mesh.Kbps:
		return 1
	case v.Rates[0].Upload >= 1000*mesh.Kbps:
		return 2
	}
	return 3
}
