package origin

import (
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/peer"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/diary"
	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/viewer"
)

// Known issue asis-twice (loader): For up to 20 s after a viewer of a stream as it is changes rendition, the dashboard counts it twice.
func TestAViewerThatChangesRenditionIsCountedOnce(t *testing.T) {
	if known.Bug(t, "asis-twice", `the audience is 2`) {
		return
	}
	memnet.Test(t, func(t *testing.T) {
		r, _ := carrying(t, packaging{})
		l := awaitList(t, r.Link(), hasTracks(2))
		first := joinSwarm(t, l.Tracks[0])
		time.Sleep(10 * time.Second)
		first.leave()
		joinSwarm(t, l.Tracks[1])
		time.Sleep(5 * time.Second)
		_, metrics := r.ask("/metrics")
		_, audience, _ := strings.Cut(metrics, "\nlayermesh_audience ")
		if audience, _, _ = strings.Cut(audience, "\n"); audience != "1" {
			t.Errorf("the audience is %s", audience)
		}
	})
}

// Known issue last-report (loader): A viewer that leaves sends no last report, so the saving leaves out up to 7 s of each.
// A match's summary guesses at that time.
func TestAViewerThatLeavesInGoodOrderReportsItsLastSeconds(t *testing.T) {
	if known.Bug(t, "last-report", `never reported`) {
		return
	}
	memnet.Test(t, func(t *testing.T) {
		r, _ := carrying(t, packaging{})
		track, kept := awaitList(t, r.Link(), hasTracks(2)).Tracks[0], diary.New(node.Now())
		stack := must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))
		defer stack.Close()
		v := viewer.Join(stack, track.Link, peer.Config{Diary: kept}, &stranger{files: map[string]stream.Segment{}})
		time.Sleep(20 * time.Second)
		kept.Fetched(wire.ByCDN, 1000)
		v.Leave()
		time.Sleep(10 * time.Second)
		if left := kept.Report(node.Now(), peer.Stats{}); left.Bytes[wire.ByCDN] > 0 {
			t.Errorf("its last %v was never reported", left.Span-10*time.Second)
		}
	})
}
