//go:build linux

package main

const (
	// latelyMs is how long a fault may go on explaining what a viewer is told.
	latelyMs = queueAfterMs
	// wireCover is the cover under which docs/developers/lab.md lets a mesh on WebRTC be called full.
	wireCover = 1.40
)

// stateOf is the table of docs/developers/apps.md.
var stateOf = map[string]string{
	"starting": "joining", "resuming": "joining", "playing": "playing", "base_only": "base_only", "paused": "off_air",
	"no_room": "queued", "not_receiving": "queued", "slow_uplink": "queued", "clock_unsure": "queued", "no_signal": "queued", "in_line": "queued",
}

// checkReasons checks that each state comes with one of its reasons, and that the reason can be true.
func (c *checker) checkReasons(v *node) {
	for _, e := range v.said {
		if e.Kind != told {
			continue
		}
		lately := func(s spans) bool { return s.within(e.At-latelyMs, e.At) > 0 }
		outOfTouch, can := lately(v.absent) || lately(c.origin.absent), true
		switch e.Reason {
		case "no_room":
			can = outOfTouch || c.coverWasUnder(wireCover, e.At)
		case "slow_uplink":
			can = outOfTouch || v.kbps < baseKbps
		case "clock_unsure":
			can = outOfTouch || lately(c.tracker.absent) || v.earlyMs > segmentMs
		case "no_signal": // a viewer that is only stranded still has a tracker
			can = v.absent.within(e.At-latelyMs, e.At) > v.stranded.within(e.At-latelyMs, e.At) || lately(c.origin.absent)
		}
		c.expect(reasons, stateOf[e.Reason] == e.Text && can, e.At, "%s (%d kbit/s) was %s, for the reason %q", v.name, v.kbps, e.Text, e.Reason)
	}
	// Word of a pause lasts a delay, so none can be left when a segment that was saved on time falls due.
	for _, a := range c.acked {
		if at := a.Due + reportMs; a.At-a.ready < segmentMs && c.onAir(a) && at < v.left && v.paused.within(a.ready, at) == 0 {
			c.expect(reasons, v.state(a.Due) != "off_air" || v.state(at) != "off_air" || c.unfed.within(a.ready, at) > 0,
				a.Due, "%s was off_air when %d was due", v.name, a.Seq)
		}
	}
}
