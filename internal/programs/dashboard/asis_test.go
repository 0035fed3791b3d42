package dashboard

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/tracker"
	"layermesh/internal/programs/summary"
)

func TestCDNBytesSavedAreOfAllRenditionsAndMayBeNegativeOrUnknown(t *testing.T) {
	d, at := New(), time.Hour
	clerk := summary.NewClerk(t.TempDir(), "final~0a", func() summary.Air { return summary.Air{Now: at} })
	d.Showings = clerk
	// swarm is one whose viewers have had so many bytes of files, for so many of ranges. Each file was 100.
	swarm := func(name string, files, ranges float64, signed int64, known bool) Track {
		census := tracker.Census{Drawn: tracker.Drawn{Files: files, Base: ranges}, Handed: 3}
		return Track{Name: name[:4], Swarm: name, Swarming: Swarming{Status: OnAir, Audience: 5, census: census, signed: signed, known: known}}
	}
	for _, step := range []struct {
		tracks []Track
		want   string
	}{
		{[]Track{swarm("360p", 0, 0, 100, true), swarm("720p", 100, 120, 100, true)}, "-420"},
		{[]Track{swarm("360p", 5000, 500, 200, true), swarm("720p", 9100, 1120, 200, true)}, "11680"},
		{[]Track{swarm("360p", 5000, 500, 200, true), swarm("720p anew", 0, 0, 0, false)}, ""},
		{[]Track{swarm("720p anew", 1000, 100, 100, true)}, "12380"},
	} {
		at += Interval
		d.Record(Snapshot{At: at, Status: OnAir, AsIs: &AsIs{Rollout: 100, Tracks: step.tracks}})
		if _, err := clerk.SumShowing(0); err != nil {
			t.Fatal(err)
		}
		w := httptest.NewRecorder()
		d.ServeHTTP(w, httptest.NewRequest("GET", "/metrics", nil))
		_, got, _ := strings.Cut(w.Body.String(), "\nlayermesh_cdn_saved_bytes ")
		got, _, _ = strings.Cut(got, "\n")
		if share := d.history[len(d.history)-1].Saved; got != step.want || (share == nil) != (step.want == "") || strings.Contains(w.Body.String(), "layermesh_saved_bytes_total") {
			t.Errorf("the saving is %q, and not %q", got, step.want)
		}
	}
	sum, _ := clerk.SumShowing(0)
	if sum.BytesSaved != 12380 || sum.Peak != 6 || !strings.Contains(strings.Join(sum.Sentences(), " "), "spared 0.0 MB, or 82% of those files") {
		t.Errorf("the summary says %v", sum.Sentences())
	}
}
