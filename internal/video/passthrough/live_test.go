package passthrough

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/lab/known"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timed"
)

// packager is a web server that publishes a finished ladder, with sound apart, as if it were live.
type packager struct {
	dir    string
	length time.Duration
	began  time.Time
	// hidden says whether a playlist is, at a time, stuck at an earlier one.
	hidden func(list string, now time.Duration) (since time.Duration, ok bool)
	lost   []string
	moves  time.Duration // if set, its lists have other addresses from then on
	again  time.Duration // if set, it is restarted then
}

func (p *packager) RoundTrip(r *http.Request) (*http.Response, error) {
	name, now := path.Base(r.URL.Path), time.Since(p.began)
	if p.again > 0 && now >= p.again {
		now -= p.again
	}
	body, err := os.ReadFile(filepath.Join(p.dir, name))
	if path.Dir(r.URL.Path) != "/" { // it has been spliced in
		body, err = os.ReadFile(r.URL.Path)
	}
	moved := p.moves > 0 && now >= p.moves
	if moved && name == "master.m3u8" {
		body = bytes.ReplaceAll(body, []byte(".m3u8"), []byte(".m3u8?session"))
	} else if err != nil || slices.Contains(p.lost, name) || moved && strings.HasSuffix(r.URL.String(), ".m3u8") {
		return &http.Response{StatusCode: 404, Body: http.NoBody, Request: r}, nil
	}
	if parts := strings.Split(string(body), "#EXTINF"); len(parts) > 1 {
		if p.hidden != nil {
			if since, ok := p.hidden(name, now); ok {
				now = since
			}
		}
		body = []byte(strings.Join(parts[:min(1+sampled+int(now/p.length), len(parts))], "#EXTINF"))
	}
	return &http.Response{StatusCode: 200, Header: mediatest.JustWritten(http.Header{}), Body: io.NopCloser(bytes.NewReader(body)), Request: r}, nil
}

// air broadcasts a ladder in a bubble's time, and returns when each segment went out too.
func (p packager) air(t *testing.T, master string) (b broadcast, times []time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		ctx, stop := context.WithTimeout(t.Context(), 10*time.Minute)
		defer stop()
		p.dir, p.began = filepath.Dir(master), time.Now()
		c := Config{Client: &playlist.Client{HTTP: &http.Client{Transport: &p}}, Input: "http://packager/master.m3u8", Segment: 2 * time.Second}
		if b.Ladder, b.err = Open(ctx, c, slog.New(slog.NewTextHandler(&log, nil))); b.err != nil {
			t.Fatal(b.err)
		}
		b.err = b.Run(ctx, func(layers [][]byte) error {
			b.segments, times = append(b.segments, layers), append(times, time.Since(p.began))
			b.health, b.behind = b.Health(), append(b.behind, time.Since(b.Moment().Made))
			return nil
		})
		if b.log = log.String(); b.err == ctx.Err() { // it waits for the playlist to begin again
			b.err = nil
		}
		time.Sleep(refill)
	})
	return b, times
}

// uneven returns the steps between some times that are not of a length.
func uneven(times []time.Duration, length time.Duration) (steps []time.Duration) {
	for i := 1; i < len(times); i++ {
		if step := times[i] - times[i-1]; step != length {
			steps = append(steps, step)
		}
	}
	return steps
}

func TestALiveLadder(t *testing.T) {
	t.Parallel()
	const s = time.Second
	master := recipe{seconds: 60, video: "-g 50", hls: "-hls_time 2", apart: true}.make(t)
	stuck := func(list string, from, to time.Duration) func(string, time.Duration) (time.Duration, bool) {
		return func(name string, now time.Duration) (time.Duration, bool) {
			return from, (list == "" || list == name) && now >= from && now < to
		}
	}
	t.Run("goes out evenly from long segments", func(t *testing.T) {
		b, times := packager{length: 6006 * ms}.air(t, recipe{fps: "30000/1001", seconds: 36, video: "-g 60", hls: "-hls_time 6", apart: true}.make(t))
		if b.err != nil || len(times) != 18 || times[0] != 0 || len(uneven(times, 2002*ms)) > 0 || b.health != (Health{}) {
			t.Error(b.err, times, b.health, b.log)
		}
	})
	t.Run("loses nothing when one playlist is late", func(t *testing.T) {
		for _, list := range []string{"0.m3u8", "1.m3u8", "2.m3u8"} {
			b, times := packager{length: 2 * s, hidden: stuck(list, 9*s, 11*s)}.air(t, master)
			if b.err != nil || len(times) != 30 || len(uneven(times, 2*s)) > 0 || b.health != (Health{}) || strings.Contains(b.log, "missing") {
				t.Error(list, b.err, times, b.log)
			}
		}
	})
	t.Run("pauses once for a stall, and catches up", func(t *testing.T) {
		b, times := packager{length: 2 * s, hidden: stuck("", 9*s, 40*s)}.air(t, master)
		const held = 6 // the segment that was in hand, which must not wait for the source
		if h := b.health; b.err != nil || times[held] > 22*s || len(uneven(slices.Concat(times[:held], times[held+1:]), 2*s)) != 1 || times[len(times)-1] > 66*s || h.Stalled < 20*s || h.Lost < 16*s || h.Silent > 50*ms {
			t.Error(b.err, times, h, b.log)
		}
		inStep(t, "the recording", b.recording(2), 2*len(times)-1, 15*ms)
	})
	t.Run("says how old its video is, and is soon no further behind for an outage", func(t *testing.T) {
		b, _ := packager{length: s, hidden: stuck("", 9*s, 21*s)}.air(t, recipe{seconds: 60, video: "-g 25", hls: "-hls_time 1", apart: true}.make(t))
		if first, later := b.behind[0], b.behind[len(b.behind)-5]; (first-3*s).Abs() > 100*ms || later > 7*s {
			t.Error(b.behind, b.log)
		}
	})
	t.Run("finds its lists at their new addresses", func(t *testing.T) {
		if b, times := (packager{length: 2 * s, moves: 9 * s}).air(t, master); b.err != nil || len(times) != 30 || strings.Contains(b.log, "missing") {
			t.Error(b.err, times, b.log)
		}
	})
	t.Run("loses nothing behind a cache", func(t *testing.T) {
		b, times := packager{length: 2 * s, hidden: func(_ string, now time.Duration) (time.Duration, bool) { return now.Truncate(20 * s), true }}.air(t, master)
		if b.err != nil || len(times) != 30 || b.health.Lost > 0 {
			t.Error(b.err, times, b.log)
		}
	})
	t.Run("resumes when its packager has ended it, and begins again", func(t *testing.T) {
		b, times := packager{length: 2 * s, again: 80 * s}.air(t, master)
		if b.err != nil || len(times) != 60 || len(uneven(times, 2*s)) != 1 || strings.Contains(b.log, "missing") {
			t.Error(b.err, times, b.log)
		}
	})
	t.Run("goes on without a rendition or the sound", func(t *testing.T) {
		b, times := packager{length: 2 * s, hidden: stuck("1.m3u8", 19*s, 40*s), lost: []string{"15.ts", "27.ts"}}.air(t, master)
		var stoodIn []int
		for i, layers := range b.segments {
			if bytes.HasPrefix(layers[0], layers[1]) {
				stoodIn = append(stoodIn, i)
			}
		}
		if h := b.health; b.err != nil || len(times) != 30 || times[29] > 60*s || len(stoodIn) == 0 || stoodIn[0] != 5 || stoodIn[len(stoodIn)-1] > 20 || h.Silent < 1900*ms || h.Silent > 2100*ms {
			t.Error(b.err, times, stoodIn, h, b.log)
		}
		if got := len(sums(t, "-", b.recording(2))); got != 60*25 || !strings.Contains(b.log, "a rendition is back") {
			t.Error(got, "pictures", b.log)
		}
	})
}

func TestALiveLadderTellsOfOneLostPicture(t *testing.T) {
	t.Parallel()
	video := `-vf select=not(eq(n\,110)) -fps_mode passthrough -force_key_frames expr:gte(t,2*n_forced)`
	master := recipe{video: video, hls: "-hls_time 2", apart: true}.make(t)
	b, _ := packager{length: 2 * time.Second}.air(t, master)
	var gaps []timed.Gap
	for _, layers := range b.segments {
		gaps = append(gaps, timed.Gaps(layers[0])...)
	}
	if len(gaps) != 1 || gaps[0].Length != 40*ms {
		t.Errorf("it tells of %v", gaps)
	}
}

func TestTheRenditionBelowStandsInForOneThatHasLostPictures(t *testing.T) {
	t.Parallel()
	whole := recipe{video: "-fps_mode passthrough -force_key_frames expr:gte(t,2*n_forced)", hls: "-hls_time 2", apart: true}
	for _, until := range []string{"6.6", "7.8"} {
		whole.upper = `-filter:v:1 select=not(between(t\,6.3\,` + until + `))`
		b, _ := packager{length: 2 * time.Second}.air(t, whole.make(t))
		if got := len(sums(t, "-", b.recording(2))); got != 12*25 || strings.Count(b.log, "stands in") != 1 {
			t.Errorf("with a gap until %s s, it has %d pictures: %s", until, got, b.log)
		}
	}
}

func TestASlowSlateInALiveLadderCostsNoVideoAndIsNoGap(t *testing.T) {
	t.Parallel()
	match := recipe{seconds: 30, video: "-g 50", hls: "-hls_time 6", apart: true}
	slate := recipe{seconds: 12, fps: "5", video: "-g 10", hls: "-hls_time 6", apart: true}
	b, _ := packager{length: 6 * time.Second}.air(t, splice(match.make(t), slate.make(t), match.make(t)))
	var gaps []timed.Gap
	for _, layers := range b.segments {
		gaps = append(gaps, timed.Gaps(layers[0])...)
	}
	if len(b.segments) != 36 || b.health.Lost > 0 || len(gaps) > 0 {
		t.Errorf("it has %d segments of 36, and tells of %v: %s", len(b.segments), gaps, b.log)
	}
}

// Known issue feed-passed-still (feed): With `--passthrough`, a film's still is listed as a hole, and a long one is cut short with its sound.

func TestAFilmsStillIsPassedThroughWhole(t *testing.T) {
	if known.Bug(t, "feed-passed-still", `segments of 6`) {
		return
	}
	video := `-vf select=not(between(t\,4\,7.99)) -fps_mode passthrough -g 50`
	b := pass(t, Config{Input: recipe{video: video, hls: "-hls_time 2", apart: true}.make(t), Segment: 2 * time.Second})
	if len(b.segments) != 6 {
		t.Errorf("it has %d segments of 6: %v", len(b.segments), b.err)
	}
}

// splice returns a ladder that is some others in turn, with discontinuities between.
func splice(masters ...string) string {
	for _, list := range []string{"0.m3u8", "1.m3u8", "2.m3u8"} {
		for _, next := range masters[1:] {
			more := string(must(os.ReadFile(filepath.Join(filepath.Dir(next), list))))
			more = strings.ReplaceAll(more[strings.Index(more, "#EXTINF"):], ",\n", fmt.Sprintf(",\n%s/", filepath.Dir(next)))
			rewrite(masters[0], list, func(text string) string {
				return strings.Replace(text, "#EXT-X-ENDLIST", "#EXT-X-DISCONTINUITY\n"+more, 1)
			})
		}
	}
	return masters[0]
}

// The advertisement's times begin again, it has another size and frame rate, and it ends in the middle of a segment.
func TestAnAdvertisementIsSplicedIn(t *testing.T) {
	t.Parallel()
	programme := recipe{seconds: 8, video: "-g 50", hls: "-hls_time 2", apart: true}
	advert := recipe{seconds: 5, fps: "30", video: "-g 60", upper: "-s:v:1 128x72", hls: "-hls_time 2", apart: true}
	later := programme
	later.hls += " -output_ts_offset 5000"
	b := pass(t, Config{Input: splice(programme.make(t), advert.make(t), later.make(t)), Segment: 2 * time.Second})
	if h := b.Health(); b.err != nil || len(b.segments) != 11 || h.Lost > 0 || (h.Held-time.Second).Abs() > 40*ms || strings.Contains(b.log, "ERROR") {
		t.Fatal(b.err, len(b.segments), h, b.log)
	}
	if got := len(sums(t, "-", b.television(2))); got != 16*25+5*30 {
		t.Error(got, "pictures")
	}
	inStep(t, "the relay's HLS", b.television(1), 20, 30*ms) // the packet that only primes a decoder is left out at a splice, which dulls the first click
}

func TestKeyFramesThatShiftCostOnlyTheVideoBetween(t *testing.T) {
	t.Parallel()
	b := pass(t, Config{Input: recipe{seconds: 17, video: keys("0,2,4,6,8,9,11,13,15"), hls: "-hls_time 2"}.make(t), Segment: 2 * time.Second})
	if b.err != nil || len(b.segments) != 8 || (b.Health().Lost-time.Second).Abs() > 200*ms || !strings.Contains(b.log, "video is left out") {
		t.Fatal(b.err, len(b.segments), b.Health(), b.log)
	}
	inStep(t, "the recording", b.recording(2), 15, 15*ms)
}

func TestALadderThatStopsFittingEndsWithTheReason(t *testing.T) {
	t.Parallel()
	good, bad := recipe{video: "-g 50", hls: "-hls_time 2", apart: true}, recipe{seconds: 30, video: "-g 100", hls: "-hls_time 4", apart: true}
	if b := pass(t, Config{Input: splice(good.make(t), bad.make(t))}); b.err == nil || !strings.Contains(b.err.Error(), "no longer has a key frame every 2s") {
		t.Error(b.err)
	}
}

func TestAFinishedLadderIsWaitedOnIfItIsSaidToBeLive(t *testing.T) {
	t.Parallel()
	master := recipe{video: "-g 50", hls: "-hls_time 2"}.make(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		defer stop()
		if _, err := Open(ctx, Config{Input: master, Live: true}, slog.New(slog.DiscardHandler)); ctx.Err() == nil {
			t.Error("it did not wait:", err)
		}
	})
}
