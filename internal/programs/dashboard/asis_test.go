package dashboard

import (
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/tracker"
)

func TestCDNBytesSavedAreOfAllRenditionsAndMayBeNegativeOrUnknown(t *testing.T) {
	d, at := New(), time.Hour
	// swarm is one whose viewers have had so many bytes of files, for so many of ranges. Each file was 100.
	swarm := func(name string, files, ranges float64, signed int64, known bool) Track {
		census := tracker.Census{Drawn: tracker.Drawn{Files: files, Base: ranges}}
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
		w := httptest.NewRecorder()
		d.ServeHTTP(w, httptest.NewRequest("GET", "/metrics", nil))
		_, got, _ := strings.Cut(w.Body.String(), "\nlayermesh_cdn_saved_bytes ")
		got, _, _ = strings.Cut(got, "\n")
		if share := d.history[len(d.history)-1].Saved; got != step.want || (share == nil) != (step.want == "") || strings.Contains(w.Body.String(), "layermesh_saved_bytes_total") {
			t.Errorf("the saving is %q, and not %q", got, step.want)
		}
	}
	sum, _ := d.Showings().Sum(0, time.Unix(0, int64(at)))
	if sum.BytesSaved != 12380 || sum.Peak != 10 || !strings.Contains(strings.Join(sum.Sentences(), " "), "spared 0.0 MB, or 82% of those files") {
		t.Errorf("the summary says %v", sum.Sentences())
	}
}

func TestAMemberThatReturnsTakesAnothersSavingUntilItsOwnCensusIsWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stayed, other := New(), New()
		record := func(d *Dashboard, second, counted int) {
			w := Swarming{Status: OnAir, census: tracker.Census{Drawn: tracker.Drawn{Files: float64(1000 * counted)}}, signed: int64(second), known: true}
			d.Record(Snapshot{At: time.Duration(time.Now().UnixNano()), Status: OnAir, AsIs: &AsIs{Tracks: []Track{{Name: "720p", Swarming: w}}}})
		}
		for second := range 90 {
			time.Sleep(Interval)
			record(stayed, second, second)
			if second < 30 {
				record(other, second, second)
			} else if second == 32 {
				saved := other.Showings()
				other = New()
				other.asIs.showings = saved
			} else if second > 32 {
				record(other, second-32, max(second-32-8, 0)) // a viewer's first report counts nothing
				other.asIs.adopt(stayed.Showings())
			}
		}
		want, got := stayed.Showings().Latest(), other.Showings().Latest()
		if got.Renditions[0].Files != want.Renditions[0].Files || got.UncountedS+want.UncountedS != 0 {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}
