package feed

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// flaky serves a finished playlist of eight segments, and answers 503 for one if told so. It counts openings from 1.
func flaky(t *testing.T, fails func(opening, segment int) bool) http.HandlerFunc {
	dir := t.TempDir()
	brightening(t, filepath.Join(dir, "a.m3u8"), "-hls_time", "1", "-hls_list_size", "0")
	var openings atomic.Int32
	return func(w http.ResponseWriter, r *http.Request) {
		n := -1
		if fmt.Sscanf(r.URL.Path, "/a%d.ts", &n); n < 0 && strings.HasPrefix(r.UserAgent(), "Lavf") {
			openings.Add(1)
		}
		if fails(int(openings.Load()), n) {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			http.ServeFile(w, r, filepath.Join(dir, r.URL.Path))
		}
	}
}

// rounds loops a playlist until it has been opened so many times, and returns how often it was begun.
func rounds(t *testing.T, openings int, fails func(opening, segment int) bool) (begun int) {
	var ended atomic.Bool
	done := make(chan struct{})
	site := httptest.NewServer(flaky(t, func(opening, segment int) bool {
		if opening > openings && !ended.Swap(true) {
			close(done)
		}
		return opening > openings || fails(opening, segment)
	}))
	defer site.Close()
	c := config(site.URL + "/a.m3u8")
	c.Loop = true
	for _, picture := range slices.Compact(watchUntil(t, c, done, 0)) {
		if picture == 40 {
			begun++
		}
	}
	return begun
}

func TestALoopGoesOnThoughItsLastSegmentAlwaysFails(t *testing.T) {
	t.Parallel()
	if n := rounds(t, 3, func(_, segment int) bool { return segment == 7 }); n != 2 {
		t.Errorf("it was begun %d times", n)
	}
}

// ffmpeg asks for each segment early, and once more on a new connection, which some servers refuse. It then asks again in its turn.
func TestASegmentThatCameAtTheSecondAskingWasNotMissed(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	if n := rounds(t, 2, func(_, segment int) bool { return segment == 7 && asked.Add(1)%3 != 0 }); n != 2 {
		t.Errorf("it was begun %d times", n)
	}
}

// Its times then count from another place.
func TestAnOpeningThatMissesTheFirstSegmentsLosesNoMoreThanThose(t *testing.T) {
	t.Parallel()
	seen := playOnce(t, "/a.m3u8", nil, flaky(t, func(opening, segment int) bool {
		return opening == 1 && segment >= 3 || opening == 2 && segment >= 0 && segment < 4
	}))
	if from := slices.Index(seen, 131); from < 0 || !slices.IsSorted(seen) {
		t.Errorf("its pictures were %v", seen)
	} else {
		onceEach(t, seen[from:], 131, 229)
	}
}

func TestAPlaylistWhoseFirstOpeningMissedItsFirstSegmentIsNotRepeated(t *testing.T) {
	t.Parallel()
	seen := playOnce(t, "/a.m3u8", nil, flaky(t, func(opening, segment int) bool { return opening == 1 && (segment == 0 || segment >= 5) }))
	onceEach(t, seen, 55, 229)
}

// Its own text may be the same for ever, while the lists that it names go on.
func TestAPlaylistWithNoEndingIsNoFilm(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/moved":
			http.Redirect(w, r, "/master.m3u8", http.StatusFound)
			return
		case "/typed":
			w.Header().Set("Content-Type", "application/x-mpegURL")
		}
		fmt.Fprint(w, "#EXTM3U\n")
	}))
	defer site.Close()
	for name, film := range map[string]bool{"/moved": false, "/typed": false, "/film": true} {
		c := config(site.URL + name)
		c.Options = []string{"-re"}
		if edition, err := c.choosePace().edition(t.Context()); err != nil || (edition != "") != film {
			t.Errorf("%s has the edition %q, %v", name, edition, err)
		}
	}
}
