package playlist

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"layermesh/internal/lab/known"
)

func TestAFewOldCopiesInARowAreIgnored(t *testing.T) {
	for name, old := range map[string][]string{
		"finished":            {listOf(0, 5, ended)},
		"finished further on": {listOf(50, 55, ended)},
		"the second is newer": {listOf(10, 13, ""), listOf(11, 14, "")},
		"of deleted segments": {listOf(18, 21, ""), listOf(19, 22, "")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var asked atomic.Int32
			f := follow(t, func(name string) int {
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
	f := follow(t, nil, listOf(0, 3, ""), listOf(3, 8, ""), listOf(0, 1, ""), listOf(0, 2, ""), listOf(0, 3, ended))
	if got := rest(t, f); got != "0 1 2 3 4 5 6 7 | 0 1 2" {
		t.Errorf("got %q", got)
	}
}

func TestAnOldFinishedListIsIgnoredThoughACacheKeepsGivingIt(t *testing.T) {
	if known.Bug(t, "feed-226", `got "20 21 22 \| 0 1`) {
		return
	}
	f := follow(t, nil, slices.Concat([]string{listOf(20, 23, "")}, slices.Repeat([]string{listOf(0, 2, ended)}, 8), []string{listOf(21, 24, ended)})...)
	if got := rest(t, f); got != "20 21 22 23" {
		t.Errorf("got %q", got)
	}
}

func TestTheSameFilmIsFollowedThoughItsRestartIsSeenLate(t *testing.T) {
	if known.Bug(t, "feed-229", `got "0 1 2 3 4 5 6 7 8"`) {
		return
	}
	f := follow(t, nil, slices.Concat([]string{listOf(0, 3, ""), listOf(3, 8, ""), listOf(0, 3, "")}, slices.Repeat([]string{listOf(0, 4, "")}, 8), []string{listOf(4, 9, ended)})...)
	if got := rest(t, f); got != "0 1 2 3 4 5 6 7 | 0 1 2 3 4 5 6 7 8" {
		t.Errorf("got %q", got)
	}
}
