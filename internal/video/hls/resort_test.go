package hls

import (
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

// Players give up after a few errors. A cache with other servers waits a second at most.
func TestAPlainProxyIsGivenWhatAPlayerIsButOnlyOnceACacheWouldHaveMovedOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSite(steady(6), map[uint32]int{2: 0})
		check := func(name string, status int, held bool) {
			t.Helper()
			began := time.Now()
			w := s.ask(name, "X-Forwarded-For", "203.0.113.9")
			took, caching := time.Since(began), w.Header().Get("Cache-Control")
			if w.Code != status || (took > time.Second) != held || took > 1500*time.Millisecond || (caching == never) != held {
				t.Errorf("%s gave %d (%s) after %v", name, w.Code, caching, took)
			}
		}
		names := s.list("1.m3u8")
		check("1.m3u8", 200, false)
		check(names[0], 200, false)
		check(names[1], 307, true)
		time.Sleep(30 * time.Second)
		s.SetTime(kickOff+36*time.Second, false)
		check("1.m3u8", 200, true)
	})
}

func TestAPlainProxyThatIsHeldIsAnsweredAsSoonAsTheBroadcastIsBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		all := steady(9)
		s := newSite(all[:6], nil)
		time.Sleep(3 * time.Second)
		s.SetTime(all[5].Due+lag, false)
		time.AfterFunc(100*time.Millisecond, func() { s.play(all[6:], nil) })
		began := time.Now()
		if w := s.ask("1.m3u8", "Via", "1.1 proxy"); strings.Count(w.Body.String(), "EXTINF") < 7 || time.Since(began) > 200*time.Millisecond {
			t.Errorf("after %v it had\n%s", time.Since(began), w.Body)
		}
	})
}
