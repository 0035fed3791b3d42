package origin

import (
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/lab/memnet"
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
