package playlist

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

func TestAFewOldCopiesInARowAreIgnored(t *testing.T) {
	for name, old := range map[string][]string{
		"finished":            {listOf(0, 5, ended)},
		"finished further on": {listOf(50, 55, ended)},
		"the second is newer": {listOf(10, 13, ""), listOf(11, 14, "")},
		"of deleted segments": {listOf(18, 21, ""), listOf(19, 22, "")},
	} {
		inBubble(t, name, func(t *testing.T) {
			var asked atomic.Int32
			f := follow(func(name string) int {
				if (name == "20" || name == "21") && asked.Add(1) > 2 {
					return http.StatusNotFound
				}
				return 0
			}, slices.Concat([]string{listOf(20, 23, ""), listOf(22, 25, "")}, old, []string{listOf(23, 27, ended)})...)
			if got := rest(t, f); got != "20 21 22 23 24 25 26" {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestAPackagerThatPlaysTheSameFilmAgainIsFollowed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := follow(nil, listOf(0, 3, ""), listOf(3, 8, ""), listOf(0, 1, ""), listOf(0, 2, ""), listOf(0, 3, ended))
		if got := rest(t, f); got != "0 1 2 3 4 5 6 7 | 0 1 2" {
			t.Errorf("got %q", got)
		}
	})
}

func TestAnOldFinishedListIsIgnoredThoughACacheKeepsGivingIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := follow(nil, slices.Concat([]string{listOf(20, 23, "")}, slices.Repeat([]string{listOf(0, 2, ended)}, 8), []string{listOf(21, 24, ended)})...)
		if got := rest(t, f); got != "20 21 22 23" {
			t.Errorf("got %q", got)
		}
	})
}

func TestTheSameFilmIsFollowedThoughItsRestartIsSeenLate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := follow(nil, slices.Concat([]string{listOf(0, 3, ""), listOf(3, 8, ""), listOf(0, 3, "")}, slices.Repeat([]string{listOf(0, 4, "")}, 8), []string{listOf(4, 9, ended)})...)
		if got := rest(t, f); got != "0 1 2 3 4 5 6 7 | 0 1 2 3 4 5 6 7 8" {
			t.Errorf("got %q", got)
		}
	})
}

func TestAListIsJudgedByWhenItCanHaveBeenMade(t *testing.T) {
	often := func(list string) []string { return slices.Repeat([]string{list}, 8) }
	written := func(from, to int, end string, second int64) string {
		return listOf(from, to, end) + "#Last-Modified: " + time.Unix(time.Now().Unix()+second, 0).UTC().Format(http.TimeFormat)
	}
	dated := func(from, to, minute int) string {
		return listOf(from, to-1, fmt.Sprintf("#EXT-X-PROGRAM-DATE-TIME:2026-01-01T10:%02d:00Z\n#EXTINF:1,\n%d\n", minute, to-1))
	}
	const live = "20 21 22 23"
	for name, c := range map[string]struct {
		before, then []string
		want         string
	}{
		"it grows, but its server dates it earlier": {[]string{written(20, 23, "", 100), written(0, 1, "", 1)}, often(written(0, 2, "", 2)), live},
		"it grows, but it dates itself earlier":     {[]string{dated(20, 23, 30), dated(0, 1, 1)}, often(dated(0, 2, 2)), live},
		"it is finished, and dated earlier":         {[]string{written(20, 23, "", 100)}, slices.Repeat(often(written(0, 1, ended, 1)), 2), live},
		"it is finished, and dated later":           {[]string{written(20, 23, "", 100)}, often(written(0, 3, ended, 101)), "20 21 22 | 0 1 2"},
		"a mirror is behind where it was joined":    {[]string{listOf(20, 23, ""), listOf(10, 13, "")}, often(listOf(11, 14, "")), live},
		"the last match had got much further":       {[]string{listOf(20, 23, "")}, often(listOf(5000, 5003, "")), live},
	} {
		inBubble(t, name, func(t *testing.T) {
			if got := rest(t, follow(nil, slices.Concat(c.before, c.then, []string{listOf(21, 24, ended)})...)); got != c.want {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestAListThatComesBackGoesOnFromWhereItWasLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := follow(nil, slices.Concat([]string{listOf(20, 23, ""), listOf(0, 1, "")}, slices.Repeat([]string{listOf(0, 2, "")}, 6),
			[]string{listOf(20, 24, ""), listOf(20, 28, ended)})...)
		if got := rest(t, f); got != "20 21 22 | 0 1 | 23 24 25 26 27" {
			t.Errorf("got %q", got)
		}
	})
}

func TestALiveListLosesNothingThatOutlastsAnOutage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var refused atomic.Int32
		f := follow(func(name string) int {
			if (name == "1" || refused.Load() > 0) && refused.Add(1) < 4*tries {
				return http.StatusServiceUnavailable
			}
			return 0
		}, listOf(0, 3, ""), listOf(0, 4, ended))
		if got := rest(t, f); got != "0 1 2 3" {
			t.Errorf("got %q", got)
		}
	})
}

func TestAnOldCopyWhoseSegmentsAreDeletedIsNamedAsOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		f := follow(func(name string) int {
			if name == "22" && asked.Add(1) > 1 {
				return http.StatusNotFound
			}
			return 0
		}, slices.Concat([]string{listOf(20, 23, ""), listOf(23, 26, "")}, slices.Repeat([]string{listOf(20, 23, "")}, 4), []string{listOf(24, 27, ended)})...)
		said := ""
		f.Warn = func(err error) { said += err.Error() }
		if got := rest(t, f); got != "20 21 22 23 24 25 26" || !strings.Contains(said, "old copy") {
			t.Errorf("got %q, and %q", got, said)
		}
	})
}
