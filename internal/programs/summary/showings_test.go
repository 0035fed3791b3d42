package summary

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// carrier is an origin that carries a stream as it is.
type carrier struct {
	*Clerk
	folder    string
	now, back mesh.Time
}

var (
	playing = Rendition{Name: "720p", Files: 1e6, Ranges: 0.9e6, Encoders: 0.2e6}
	resting = Rendition{Name: "720p"}
)

func newCarrier(folder string, now mesh.Time) *carrier {
	c := &carrier{folder: folder, now: now}
	c.restart(0)
	return c
}

func (c *carrier) restart(after time.Duration) {
	c.now += after
	c.Clerk, c.back = NewClerk(c.folder, final, func() Air { return Air{Now: c.now} }), c.now
}

func (c *carrier) pass(d time.Duration, each Rendition) {
	for end := c.now + d; c.now < end; c.now += s {
		sample := Sample{At: c.now, Audience: 3, News: []Rendition{each}}
		if c.now < c.back+10*s {
			sample.Back = c.back
		}
		c.Show(sample)
		c.shelve()
	}
	must(0, c.save(time.Minute))
}

func TestAShowingOutlastsABreakAndOwnsUpToAnOutage(t *testing.T) {
	t.Parallel()
	c := newCarrier(t.TempDir(), kickOff)
	c.pass(time.Minute, playing)
	c.pass(15*time.Minute, resting)
	c.pass(11*s, playing)
	c.restart(10 * s)
	c.pass(49*s, playing)
	c.pass(time.Hour, resting)
	c.pass(time.Minute, playing)

	first := must(c.SumShowing(1))
	said := strings.Join(first.Sentences(), " ")
	if first.Live || first.BytesSaved != -12e6 || len(first.Doubts) != 1 || !strings.Contains(said, "For 20 seconds") || !strings.Contains(said, "12 MB more than") {
		t.Errorf("the first: %s", said)
	}
	last := must(c.SumShowing(0))
	if last.Match != 2 || !last.Live || last.Doubts != nil || last.Peak != 3 || last.WritePage(io.Discard, nil) != nil {
		t.Errorf("the last: %+v", last)
	}
	if shown := c.Showing(); shown.Number != 2 || Total(shown.Renditions).Saved() != last.BytesSaved {
		t.Errorf("the dashboard is given %+v", shown)
	}
	if _, err := c.SumShowing(3); err == nil {
		t.Error("there is a third")
	}
}

func TestAShowingIsWholeOrDoubtedWhateverBefallsItsFiles(t *testing.T) {
	t.Parallel()
	file := func(folder string, minute int64) string {
		one := sheet{book{final, showingsBook}, int64(kickOff/time.Minute) + minute}
		return filepath.Join(newShelf(folder).of(one.book), one.name())
	}
	for story, befall := range map[string]func(folder, backup string) string{
		"":                       func(folder, _ string) string { return folder },
		"the folder is restored": func(_, backup string) string { return backup },
		"the first is lost":      func(folder, _ string) string { must(0, os.Remove(file(folder, 0))); return folder },
		"the last is lost":       func(folder, _ string) string { must(0, os.Remove(file(folder, 3))); return folder },
		"one is damaged":         func(folder, _ string) string { flipDigit(file(folder, 1), `"file_bytes":`); return folder },
	} {
		c, backup := newCarrier(t.TempDir(), kickOff), t.TempDir()
		c.pass(70*s, playing)
		must(0, os.CopyFS(backup, os.DirFS(c.folder)))
		c.pass(115*s, playing)
		c.pass(time.Minute, resting)
		folder := befall(c.folder, backup)
		next := NewClerk(folder, "next~0a", func() Air { return Air{Now: c.now} })
		next.Show(Sample{At: c.now, News: []Rendition{playing}})
		must(0, next.save(time.Minute))
		if got := must(SavedShowing(folder, final, nil, 1, c.now)); (got.Doubts == nil) != (story == "") || story == "" && got.BytesSaved != -18.5e6 {
			t.Errorf("when %q, it says %q", story, got.Sentences())
		}
	}
}

func TestAMemberThatReturnsTakesAnothersCountOfAShowing(t *testing.T) {
	t.Parallel()
	stayed, other := newCarrier(t.TempDir(), kickOff), newCarrier(t.TempDir(), kickOff)
	stayed.pass(150*s, playing)
	other.pass(55*s, playing)
	other.restart(2 * s)
	other.pass(10*s, Rendition{Name: "720p", Encoders: playing.Encoders}) // its viewers have yet to report
	other.pass(83*s, playing)
	other.GatherShowing(t.Context(), reaching(stayed.Clerk), theOther(), 0)
	if want, got := must(stayed.SumShowing(0)), must(other.SumShowing(0)); got.BytesSaved != want.BytesSaved || got.Doubts != nil {
		t.Errorf("got %q, want %q", got.Sentences(), want.Sentences())
	}
}

func TestTheShowingsOfRelease05AreKeptAndNumberedOn(t *testing.T) {
	path := filepath.Join(t.TempDir(), "showings")
	must(0, os.WriteFile(path, []byte(`{"tag":"0a","all":[{"number":7,"start":"2027-03-05T15:00:00Z","end":"2027-03-05T17:00:00Z","uncounted_s":0,
		"peak_audience":40,"renditions":[{"name":"720p","minutes_in_mesh":9,"file_bytes":900,"range_bytes":100,"encoder_bytes":50,"origin_bytes":1}]}],
		"covers_ns":7200000000000,"looked":"2027-03-05T17:00:00Z","away_ns":0}`), 0o600))
	c := newCarrier(t.TempDir(), kickOff)
	c.TakeEarlier(ReadEarlier(path, "0a"))
	c.pass(10*s, playing)
	old := must(SavedShowing(c.folder, final, ReadEarlier(path, "another's"), 7, c.now))
	if old.BytesSaved != 750 || old.Peak != 40 || old.Doubts != nil || must(c.SumShowing(0)).Match != 8 {
		t.Errorf("it says %q", old.Sentences())
	}
}
