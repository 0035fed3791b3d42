package playlist

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

// site serves the list that a function gives. Each segment holds its own name.
type site func() string

func (s site) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, text := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Request: r}, r.URL.Path[1:]
	if strings.HasSuffix(text, "list") {
		var date string
		text, date, _ = strings.Cut(s(), "#Last-Modified: ")
		answer.Header.Set("Last-Modified", date)
	}
	answer.Body = io.NopCloser(strings.NewReader(text))
	return answer, nil
}

// followTimed is for a bubble, in which the list depends on how many seconds have passed.
func followTimed(list func(second int) string) *Follower {
	began := time.Now()
	server := site(func() string { return list(int(time.Since(began).Seconds())) })
	return followAt("http://packager/list", server)
}

// until returns one list before a second, and another from then on.
func until(now, second int, before, after string) string {
	if now < second {
		return before
	}
	return after
}

func TestWhatAStoppedPackagerLeftIsNotTakenForLive(t *testing.T) {
	for how, end := range map[string]string{
		"long ago": "#Last-Modified: Thu, 09 Sep 1999 01:46:40 GMT", "5 s ago": "#Last-Modified: Fri, 31 Dec 1999 23:59:55 GMT", "with no date": "", "cleanly": ended,
	} {
		for want, then := range map[string][2]string{
			"0 1":      {listOf(0, 1, ""), listOf(0, 2, ended)},
			"24 25":    {listOf(20, 25, ""), listOf(20, 26, ended)},
			"90 91 92": {listOf(90, 91, ""), listOf(90, 93, ended)},
			"0 1 2":    {listOf(18, 22, ""), listOf(0, 3, ended)},
		} {
			bubble.Test(t, func(t *testing.T) {
				f := followTimed(func(s int) string { return until(s, 5, listOf(20, 24, end), until(s, 6, then[0], then[1])) })
				f.ladder.options.Live = true
				if got := rest(t, f); got != want {
					t.Errorf("after one that stopped %s, got %q, want %q", how, got, want)
				}
			})
		}
	}
}

func TestAnUndatedListIsJoinedOnceItGrows(t *testing.T) {
	const slow = "#Last-Modified: Fri, 31 Dec 1999 23:59:00 GMT"
	const appended = "#EXT-X-DISCONTINUITY\n#EXTINF:1,\n24\n"
	for want, lists := range map[string][3]string{
		"22 23 24 25": {listOf(20, 24, ""), listOf(20, 25, ""), listOf(20, 26, ended)},
		"2 3 4 5":     {listOf(0, 4, slow), listOf(0, 5, slow), listOf(0, 6, ended)},
		"| 24":        {listOf(20, 24, ""), listOf(20, 24, appended), listOf(20, 24, appended+ended)},
	} {
		bubble.Test(t, func(t *testing.T) {
			if got := rest(t, followTimed(func(s int) string { return lists[min(s, 2)] })); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		})
	}
}

func TestAListBesideOneThatACacheHasRefreshedIsNotWaitedOnToo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cached := func(s int) string { return listOf(s/20*20, s/20*20+6, "") }
		pictures, sound := followTimed(cached), followTimed(cached)
		seen, _ := pictures.Next(t.Context())
		if heard, _ := sound.Beside(t.Context(), pictures); heard.Number != seen.Number {
			t.Errorf("the pictures begin at %d, and the sound at %d", seen.Number, heard.Number)
		}
	})
}

func TestOnlyABacklogThatWouldStandIsSkipped(t *testing.T) {
	for name, c := range map[string]struct {
		list func(second int) string
		want int64
	}{
		"a cache's first burst":   {func(s int) string { return listOf(0, 4+(s-1)/20*20, "") }, 4},
		"a stale list, that ends": {func(s int) string { return until(s, 21, listOf(0, 4, ""), listOf(0, 3+s, "")) }, 22},
		"an outage":               {func(s int) string { return until(s, 2, listOf(0, 4, ""), until(s, 21, "<html>", listOf(0, 3+s, ""))) }, 21},
	} {
		bubble.Test(t, func(t *testing.T) {
			f := followTimed(func(s int) string { return until(s, 1, listOf(0, 3, ""), c.list(s)) })
			ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
			defer stop()
			for ctx.Err() == nil {
				f.Next(ctx)
			}
			if s, err := f.Resume(t.Context()); err != nil || s.Number != c.want {
				t.Errorf("after %s, it goes on from %d (%v), want %d", name, s.Number, err, c.want)
			}
		})
	}
}

func TestASegmentIsAsOldAsAllThatIsListedAfterIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began, f := time.Now(), followTimed(func(s int) string { return listOf(0, 10+s/4*4, "") })
		for range 20 {
			s, _ := f.Next(t.Context())
			if got, want := s.Made.Sub(began), time.Duration(s.Number-9)*time.Second; got != want {
				t.Fatalf("segment %d was finished at %v, and is dated %v", s.Number, want, got)
			}
		}
	})
}

func TestOnlyFollowersOfTheSameBytesShareAClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		clock := func(path string, ahead int) []string {
			f := followTimed(func(s int) string { return listOf(0, ahead+s, "") })
			f.route.address.Host, f.route.address.Path = fmt.Sprint("mirror", ahead), path
			var s Segment
			for range 20 {
				s, _ = f.Next(t.Context())
			}
			return strings.Split(s.Clock, ",")
		}
		first := clock("/list", 3)
		shared := func(name string) bool { return slices.Contains(first, name) }
		if !slices.ContainsFunc(clock("/list", 8), shared) || slices.ContainsFunc(clock("/other/list", 3), shared) {
			t.Error("the clock's name does not follow the bytes")
		}
	})
}

func TestOnlyItsDateShowsThatWhatPrecedesADiscontinuityIsNoRehearsal(t *testing.T) {
	for gap, want := range map[time.Duration]int64{time.Second: 0, time.Minute: 2} {
		dir, now := t.TempDir(), time.Now().Add(time.Hour)
		for name, text := range map[string]string{"0": "a", "1": "b", "2": "c", "list": listOf(0, 2, "#EXT-X-DISCONTINUITY\n#EXTINF:1,\n2\n")} {
			os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)
			os.Chtimes(filepath.Join(dir, name), now, now)
		}
		os.Chtimes(filepath.Join(dir, "1"), now, now.Add(-gap))
		if s, err := followAt(filepath.Join(dir, "list"), nil).Next(t.Context()); err != nil || s.Number != want {
			t.Errorf("after a gap of %v, it begins with %d (%v)", gap, s.Number, err)
		}
	}
}

func TestEveryEncoderOfAListIsAboutAsFarBehind(t *testing.T) {
	for phase := range 6 {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			f := followTimed(func(s int) string {
				long := strings.NewReplacer("ION:0", "ION:6", "INF:1", "INF:6").Replace(listOf(0, 3+s/6, ""))
				return long + "#Last-Modified: " + began.Add(time.Duration(s/6*6)*time.Second).UTC().Format(http.TimeFormat)
			})
			time.Sleep(time.Duration(phase) * time.Second)
			if s, _ := f.Next(t.Context()); time.Since(began)-time.Duration(s.Number)*s.Length > time.Second {
				t.Errorf("one that starts %d s into a segment begins with %d at %v", phase, s.Number, time.Since(began))
			}
		})
	}
}

func TestACachedListIsJoinedWithEnoughToLastUntilItsNextBurst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cached := func(s int) string { return listOf(0, s/20*20+6, "") }
		pictures, sound := followTimed(cached), followTimed(cached)
		seen, _ := pictures.Resume(t.Context())
		if heard, _ := sound.Beside(t.Context(), pictures); seen.Number != 6 || heard.Number != 6 {
			t.Errorf("the pictures begin at %d, and the sound at %d", seen.Number, heard.Number)
		}
	})
}

func TestWhatALivePackagerHasLeftIsPlayedOnlyIfItIsAskedFor(t *testing.T) {
	for text, isFilm := range map[string]bool{
		listOf(0, 3, ended): true, listOf(9, 12, "#EXT-X-PLAYLIST-TYPE:VOD\n"): true,
		listOf(9, 12, ended): false, listOf(0, 3, "#EXT-X-PLAYLIST-TYPE:EVENT\n"+ended): false,
	} {
		bubble.Test(t, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			f, said := follow(nil, text), ""
			f.ladder.options = Options{Report: func(message string) { said = message }}
			if _, err := f.Next(ctx); (err == nil) != isFilm || strings.Contains(said, "--film") == isFilm {
				t.Errorf("it got %v, and said %q, of\n%s", err, said, text)
			}
		})
	}
}
