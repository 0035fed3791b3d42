package swarms

import (
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/lab/known"
)

func TestThoseWhoAreLeftOutAskNoMoreOftenHoweverManyTheyAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, audience := range []int{100, 100_000} {
			var book turns
			asking := map[int]int{0: audience} // in each second
			for second := range 60 {
				for range asking[second] {
					asking[second+int(book.book(1)/time.Second)]++
				}
				if second > 0 && asking[second] > 2*askRate {
					t.Fatalf("of %d, %d asked in one second", audience, asking[second])
				}
				time.Sleep(time.Second)
			}
			if audience < askRate*3 && book.book(1) > 2*leastAgain {
				t.Errorf("%d viewers wait %v", audience, book.book(1))
			}
		}
	})
}

// Known issue asis-slow-rollout (loader): Unless `cdn` is set, viewers who are left out take 20 s for each 1,000 of them to hear that the
// rollout has risen, or of a new mesh.

func TestALargeAudienceHearsOfTheRolloutWithinAMinute(t *testing.T) {
	if known.Bug(t, "asis-slow-rollout", `asks again after`) {
		return
	}
	var book turns
	for range 10_000 {
		book.book(1)
	}
	if wait := book.book(1); wait > time.Minute {
		t.Errorf("the last of 10,000 asks again after %v", wait.Round(time.Second))
	}
}
