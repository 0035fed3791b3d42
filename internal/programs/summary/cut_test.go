package summary

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
	"layermesh/internal/network/diary"
	"layermesh/internal/network/programme"
)

// wantCutCounted cuts off a match's one viewer for a while. The summary must have that time, or a doubt.
func wantCutCounted(t *testing.T, cut time.Duration) {
	const before, reportEvery = 60 * s, 7 * s
	length, began := cut+2*before, time.Now()
	m, d := match(1, 0, length), diary.New(kickOff)
	now := func() mesh.Time { return kickOff + time.Since(began) }
	c := NewClerk(t.TempDir(), final, func() Air {
		return Air{Now: now(), Format: format, Programme: programme.Programme{Matches: []programme.Match{m}, Count: 1}}
	})
	var said answers
	census := tracker.New(now(), tracker.Config{Stream: script.Final().Identity}, &said, script.Rand(1, 0))
	census.Listen(c.Hear)
	for at := time.Duration(0); at < length+2*seenToGo; at += s {
		isCut := before <= at && at < before+cut
		if !isCut && at < length {
			d.Shown(now(), 3, s)
		}
		if census.Wake(now()); at%reportEvery == 0 {
			hello := wire.Hello{Stream: script.Final().Tag(), State: mesh.Playing, Layers: 3}
			hello.Experience, hello.Previous = d.Report(now(), peer.Stats{}), d.Previous(now())
			if !isCut {
				if census.Receive(now(), mesh.FirstViewer, mesh.Frame{Head: hello.Append(nil)}); !said.last.Unheard {
					d.Answered(now(), now())
				}
			}
		}
		c.shelve()
		time.Sleep(s)
	}
	got := must(c.Sum(m))
	if dark := 60 * got.MinutesDark; got.Doubts == nil && dark < (cut-reportEvery).Seconds() {
		t.Errorf("with no doubt, it has %.0f s without a picture, of %v", dark, cut.Seconds())
	}
}

func TestACutOfNineMinutesIsCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) { wantCutCounted(t, 9*time.Minute) })
}

// Known issue summary-long-cut (origin): A summary undercounts a viewer that is cut off for over ten minutes, and shows no doubt.
func TestACutOfOverTenMinutesIsCountedOrDoubted(t *testing.T) {
	if known.Bug(t, "summary-long-cut", `with no doubt`) {
		return
	}
	bubble.Test(t, func(t *testing.T) { wantCutCounted(t, 690*s) })
}
