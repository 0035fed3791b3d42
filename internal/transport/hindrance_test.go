package transport

import (
	"testing"

	"layermesh/internal/mesh"
)

func TestAViewerIsToldWhenNoPathCanBeFound(t *testing.T) {
	hidden := sample
	hidden.Candidates = nil
	for name, c := range map[string]struct {
		local    Description
		answered bool
		want     Hindrance
	}{
		"the far end is silent":        {sample, false, Unhindered},
		"a firewall drops its packets": {sample, true, NoPath},
		"its browser names no address": {hidden, false, NoPath},
	} {
		t.Run(name, func(t *testing.T) {
			r, ann := newRig(t), Anonymous()
			r.visitor(ann)
			r.site.loop.Do(func(mesh.Time) { r.Dial(ann.addr, mesh.Tracker(0)) })
			r.last().Described(c.local, true)
			if c.answered {
				r.site.loop.Do(func(now mesh.Time) {
					r.signalled(now, mesh.Tracker(0), ann.addr, signal{sigAnswer, r.handshakes[ann.addr].session, sample, far})
				})
			}
			if r.after(fairHandshake + sweepEvery); r.Hindrance() != c.want {
				t.Errorf("it is told %q, want %q", r.Hindrance(), c.want)
			}
		})
	}
}
