package swarms

import (
	"testing"
	"testing/synctest"
	"time"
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
