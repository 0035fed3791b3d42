package sim

import (
	"fmt"
	"io"
	"time"

	"layermesh/internal/core/mesh"
)

var lastSent = map[int]int64{}

func trace(w io.Writer, now time.Duration, c *Nodes) {
	var n, sup, y, use, late, tide, aim, played, est, up, sent, miss, top float64
	f := c.Plan.Stream.LayersKbps
	rate := func(l int) (r float64) {
		for _, k := range f[:l] {
			r += float64(k)
		}
		return r
	}
	for i, v := range c.Viewers {
		if v == nil || v.Peer == nil {
			continue
		}
		s := v.Peer.Stats()
		b := v.Usage().Sent()
		if !v.Plan.Class.KeepsUpload {
			up += v.Plan.Rates[0].Upload
			est += s.Upload
			sent += float64(b - lastSent[i])
		}
		lastSent[i] = b
		if s.State != mesh.Playing && s.State != mesh.BaseOnly || s.Supply == 0 {
			continue
		}
		yy, u, l := v.Peer.Trace()
		n++
		sup += s.Supply / 125
		tide += s.Tide / 125
		y, use, late = y+yy, use+u, late+l
		aim += rate(s.Aim)
		played += rate(s.Layers)
		if s.Layers < s.Aim {
			miss++
		}
		if s.Aim == 5 {
			top++
		}
	}
	fmt.Fprintf(w, "T %3.0f n %6.0f supply %4.0f yield %.3f use %.3f late %.3f tide %4.0f aim %4.0f played %4.0f short %.2f top %.2f est %.2f busy %.2f\n", now.Seconds(), n, sup/n, y/n, use/n, late/n, tide/n, aim/n, played/n, miss/n, top/n, est/up, sent/up)
}
