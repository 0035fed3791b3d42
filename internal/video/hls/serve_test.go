package hls

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/network/objects"
)

func TestWhatIsMissingIsNeverPassedOffAsAnother(t *testing.T) {
	s := newSite(steady(6), map[uint32]int{2: 1, 3: 0, 4: noneOfIt})
	names := s.list("3.m3u8")
	if resp, _ := s.get(names[1]); resp.StatusCode != 200 || resp.Request.URL.Path != folder+s.list("1.m3u8")[1] {
		t.Errorf("a rendition that is missing led to %v", resp.Request.URL)
	}
	for _, name := range []string{names[2], names[3], strings.Replace(names[0], "/1-", "/99-", 1), "v1/3/1-0.ts", "4.m3u8", "x/1.m3u8"} {
		if w := s.asCache(name); w.Code != 404 || w.Header().Get("Cache-Control") != "no-store" {
			t.Errorf("%s: %d, %v", name, w.Code, w.Header())
		}
	}
	if w := s.ask(names[2], "Via", "1.1 cache", resortHeader, "1"); w.Code != 307 || w.Header().Get("Cache-Control") != "no-store" {
		t.Error("a blank could be cached in place of the video:", w.Code, w.Header())
	}
}

// RFC 8216, 6.2.2: what a playlist lists must be there to fetch.
func TestASegmentThatEveryServerMissedCanBeFetched(t *testing.T) {
	all := steady(6)
	a, b := newSite(all, map[uint32]int{2: 0, 3: 0, 5: noneOfIt, 6: 0}), newSite(all, map[uint32]int{2: 0, 5: 0, 6: 0})
	for blanks, sites := range map[int][]site{4: {a, behindCache(a), behindCache(a, newSite(nil, nil))}, 3: {behindCache(a, b), behindCache(b, a)}} {
		for _, s := range sites {
			if pictures, packets := decode(t, s.joined(t, "2.m3u8")); pictures != 25*blanks+30*(6-blanks) || packets < 6*46 {
				t.Errorf("with %d blanks: %d pictures and %d packets of sound", blanks, pictures, packets)
			}
		}
	}
}

func TestACacheIsNotGivenAPlaylistThatMayBeOutOfDate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		all := steady(9)
		cutOff, well := newSite(all[:6], nil), newSite(all, nil)
		time.Sleep(3 * time.Second)
		if code := cutOff.asCache("1.m3u8").Code; code != 200 {
			t.Error("in a pause, a cache got", code)
		}
		cutOff.SetTime(all[8].Due+lag, false)
		if player, cache := cutOff.ask("1.m3u8"), cutOff.asCache("1.m3u8"); player.Code != 200 || player.Header().Get("Cache-Control") != "no-store" || cache.Code != 503 {
			t.Errorf("a player got %d with %v, and a cache %d", player.Code, player.Header(), cache.Code)
		}
		if got := behindCache(cutOff, well).list("1.m3u8"); len(got) != 9 {
			t.Error("beside a server that has gone on, the cache lists", got)
		}
	})
}

// A playlist that began later than the last would seem to a player to go backwards at the next.
func TestAServerThatDoesNotKnowWhatCameBeforeABreakLeavesThePlaylistToAnother(t *testing.T) {
	all := broadcast(0, "vvvvvvpv")
	late, whole := newSite(all[6:], nil), newSite(all, nil)
	if beside, alone := behindCache(late, whole).list("1.m3u8"), behindCache(late).list("1.m3u8"); len(beside) != 8 || len(alone) != 2 {
		t.Error(beside, alone)
	}
}

// A playlist that needs a token is private, so the cache has no old copy to fall back on.
func TestAPrivatePlaylistOutlastsAnOutageOfEveryServer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSite(steady(6), nil)
		s.Admit = admitGood
		time.Sleep(time.Minute)
		s.SetTime(kickOff+time.Hour, false)
		cache := behindCache(s)
		good, _ := cache.get("1.m3u8?token=good")
		if bad, _ := cache.get("1.m3u8?token=bad"); good.StatusCode != 200 || bad.StatusCode != 403 || good.Header.Get("Cache-Control") != "private, no-store" {
			t.Errorf("a good token drew %s, and a bad one %s", good.Status, bad.Status)
		}
		if variants := cache.list("live.m3u8?token=good"); len(variants) != 3 || variants[2] != "3.m3u8?token=good" {
			t.Error(variants)
		}
	})
}

func TestAClosedBroadcastsSegmentsCannotBeGuessed(t *testing.T) {
	all, server := steady(6), NewServer(objects.Names{Secret: []byte("secret")})
	open, paid := newSite(all, nil), site{server, server}.play(all, nil)
	guessed, listed := paid.ask(open.list("1.m3u8")[0]), paid.ask(paid.list("1.m3u8")[0])
	if guessed.Code != 404 || listed.Code != 200 || listed.Header().Get("Cache-Control") != "public, max-age=60, immutable" {
		t.Error(guessed.Code, listed.Code, listed.Header())
	}
}

func TestASegmentHasOneCacheableAddress(t *testing.T) {
	s := newSite(steady(6), nil)
	name := s.list("1.m3u8")[0]
	for _, other := range []string{name + "?1", name + "?", name + "?last-resort=1", name + "0", "%76" + name[1:], "v1/01" + name[4:], "v1/4" + name[4:]} {
		if resp, body := s.get(other); resp.StatusCode == 200 && resp.Request.URL.RequestURI() == folder+other {
			t.Errorf("%s: %d bytes, %s", other, len(body), resp.Header.Get("Cache-Control"))
		}
	}
}

// RFC 9111, 3: a cache may store an answer of any status that has a max-age, and give it to everyone.
func TestAStrangerCannotDrawACacheableError(t *testing.T) {
	s := newSite(steady(6), nil)
	for _, name := range []string{"1.m3u8", s.list("1.m3u8")[0]} {
		for header, value := range map[string]string{"If-Match": `"x"`, "Range": "bytes=99999999-", "If-Unmodified-Since": "Mon, 01 Jan 2001 00:00:00 GMT"} {
			if w := s.ask(name, "Range", "bytes=0-", header, value); w.Code >= 400 && strings.Contains(w.Header().Get("Cache-Control"), "max-age") {
				t.Errorf("%s, %s: %d, with %v", name, header, w.Code, w.Header())
			}
		}
	}
}

// RFC 5861, 4: a cache would then answer with its old playlist, and never ask for a last resort.
func TestAPlaylistMayNotStandInForARefusal(t *testing.T) {
	if caching := newSite(steady(6), nil).asCache("1.m3u8").Header().Get("Cache-Control"); caching != "public, max-age=1" {
		t.Error(caching)
	}
}

func TestOnlyWhatIsSentUsesUpTheUpload(t *testing.T) {
	s, charged := newSite(steady(6), nil), 0
	s.Allow = func(_ *http.Request, bytes int) bool { charged += bytes; return true }
	s.Refund = func(bytes int) { charged -= bytes }
	for _, c := range []struct{ method, header, value string }{
		{"GET", "Accept", "*/*"}, {"HEAD", "Accept", "*/*"}, {"GET", "Range", "bytes=0-0"}, {"GET", "Range", "bytes=99999999-"}, {"GET", "If-None-Match", "*"},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(c.method, folder+s.list("1.m3u8")[0], nil)
		r.Header.Set(c.header, c.value)
		charged = 0
		if s.ServeHTTP(w, r); charged != w.Body.Len() {
			t.Errorf("%v: %d bytes were sent, and %d counted", c, w.Body.Len(), charged)
		}
	}
}

func TestAFullServerSendsThePlayerElsewhereAndNeverInCircles(t *testing.T) {
	all := steady(6)
	full, poor, lacking := newSite(all, nil), newSite(all, map[uint32]int{1: 1}), newSite(all, map[uint32]int{1: 0})
	full.Allow = func(*http.Request, int) bool { return false }
	name := full.list("3.m3u8")[0]
	if w := full.ask(name); w.Code != 503 || w.Header().Get("Cache-Control") != "no-store" {
		t.Error(w.Code, w.Header())
	}
	for _, other := range []site{poor, lacking} {
		_, want := other.get(name)
		if resp, got := behindCache(full, other).get(name); resp.StatusCode != 200 || !bytes.Equal(got, want) {
			t.Error(resp.Status, resp.Request.URL)
		}
	}
}
