package hls

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
)

// through asks for a playlist as a proxy does for a client, if one is named.
func (s site) through(client string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/1.m3u8", nil)
	r.Header.Set("X-Forwarded-For", client)
	s.Playlists().ServeHTTP(w, r)
	return w
}

// Players behind a cache see the servers' playlists by turns, and RFC 8216, 6.2.1 lets no listed segment change.
func TestAServerThatSkippedDoesNotContradictOneThatDidNot(t *testing.T) {
	whole, skipped := newSite(t, 1, 1, 1, 1, 1), newSite(t, 1, 1)
	skipped.Add(2, stream.Segment{}, 0)
	skipped.Add(4, signed(4), 1)
	if a, b := whole.through("192.0.2.1").Body, skipped.through("192.0.2.1").Body; a.String() != b.String() {
		t.Errorf("one lists\n%s\nand the other\n%s", a, b)
	}
	if resp, _ := skipped.get("1.m3u8"); resp.Header.Get("Cache-Control") != "no-store" || !slices.Equal(whole.names("1.m3u8"), skipped.names("1.m3u8")) {
		t.Error("a player was told of gaps in a way that could reach another's:", resp.Header, skipped.names("1.m3u8"))
	}
}

func TestAServerWithNothingToPlayLeavesThePlaylistToAnother(t *testing.T) {
	s := newSite(t, 1, 1)
	for seq := uint32(2); seq < 14; seq++ {
		s.Add(seq, stream.Segment{}, 0)
	}
	if resp, _ := s.get("1.m3u8"); resp.StatusCode != 503 {
		t.Error(resp.Status)
	}
	s.Add(14, signed(14), 1)
	if resp, _ := s.get("1.m3u8"); resp.StatusCode != 200 {
		t.Error("once it has the stream again:", resp.Status)
	}
}

func TestACacheIsNotGivenAPlaylistThatMayBeOutOfDate(t *testing.T) {
	s := newSite(t, 1, 1)
	s.addedAt = s.addedAt.Add(-2 * time.Second)
	ask := func(client string) int { return s.through(client).Code }
	player, cache := ask(""), ask("192.0.2.1")
	if s.InTouch.Store(true); player != 200 || cache != 503 || ask("192.0.2.1") != 200 {
		t.Errorf("a player got %d, and a cache %d, or %d in a pause", player, cache, ask("192.0.2.1"))
	}
}

func TestAServerThatIsOutOfTouchKeepsNobodyWaiting(t *testing.T) {
	s := newSite(t, 1, 1)
	synctest.Test(t, func(t *testing.T) {
		s.addedAt, s.added = time.Now().Add(-2*time.Second), make(chan struct{})
		w, asked := httptest.NewRecorder(), time.Now()
		if s.Segments().ServeHTTP(w, httptest.NewRequest("GET", "/1/"+s.name(2), nil)); w.Code != 404 || time.Since(asked) > 0 {
			t.Errorf("%d after %v", w.Code, time.Since(asked))
		}
	})
}

func TestNamesCannotBeGuessedWithoutTheKey(t *testing.T) {
	open, paid := newSite(t, 1, 1), newSite(t, 1)
	paid.Key = []byte("secret")
	paid.Add(1, signed(1), 1)
	guessed, _ := paid.get(open.names("1.m3u8")[0])
	if listed, _ := paid.get(paid.names("1.m3u8")[0]); guessed.StatusCode != 404 || listed.StatusCode != 200 {
		t.Error(guessed.Status, listed.Status)
	}
}

func TestASegmentHasOneCacheableAddress(t *testing.T) {
	s := newSite(t, 1, 1)
	name := s.names("1.m3u8")[0]
	for _, other := range []string{name + "?1", name + "?", "0" + name, "+" + name, "%31" + name[1:], "1/0" + name[2:]} {
		if resp, body := s.get(other); resp.StatusCode == 200 && resp.Request.URL.String() != s.url+name {
			t.Errorf("%s: %d bytes, %s", other, len(body), resp.Header.Get("Cache-Control"))
		}
	}
}

// RFC 9111, 3: a cache may store an answer of any status that has a max-age, and give it to everyone.
func TestAStrangerCannotDrawACacheableError(t *testing.T) {
	s := newSite(t, 1, 1)
	for _, name := range []string{"1.m3u8", s.names("1.m3u8")[0]} {
		for header, value := range map[string]string{"If-Match": `"x"`, "Range": "bytes=99999999-", "If-Unmodified-Since": "Mon, 01 Jan 2001 00:00:00 GMT"} {
			request := must(http.NewRequest("GET", s.url+name, nil))
			request.Header.Set(header, value)
			resp := must(http.DefaultClient.Do(request))
			resp.Body.Close()
			if caching := resp.Header.Get("Cache-Control"); resp.StatusCode >= 400 && strings.Contains(caching, "max-age") {
				t.Errorf("%s, %s: %s, with %s", name, header, resp.Status, caching)
			}
		}
	}
}

func TestOnlyWhatIsSentUsesUpTheUpload(t *testing.T) {
	s, charged := newSite(t, 1, 1), 0
	s.Allow = func(_ *http.Request, bytes int) bool { charged += bytes; return true }
	s.Refund = func(bytes int) { charged -= bytes }
	for _, c := range []struct{ method, header, value string }{
		{"GET", "Accept", "*/*"}, {"HEAD", "Accept", "*/*"}, {"GET", "Range", "bytes=0-0"}, {"GET", "Range", "bytes=99999999-"}, {"GET", "If-None-Match", "*"},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(c.method, "/1/"+s.name(1), nil)
		r.Header.Set(c.header, c.value)
		charged = 0
		if s.Segments().ServeHTTP(w, r); charged != w.Body.Len() {
			t.Errorf("%v: %d bytes were sent, and %d counted", c, w.Body.Len(), charged)
		}
	}
}

func TestAServerWithNoUploadLeftSendsThePlayerElsewhere(t *testing.T) {
	s := newSite(t, 1, 1)
	s.Allow = func(*http.Request, int) bool { return false }
	if resp, _ := s.get(s.names("1.m3u8")[0]); resp.StatusCode != 503 || resp.Header.Get("Cache-Control") != "no-store" {
		t.Error(resp.Status, resp.Header)
	}
}

func TestAServerThatMissedAChangeOfFrameRateDoesNotContradictAnother(t *testing.T) {
	if known.Bug(t, "K48", `one lists`) {
		return
	}
	whole, skipped := newSite(t, 1, 1, 1), newSite(t, 1, 1, 1)
	whole.Add(3, at2997(3), 1)
	skipped.Add(3, stream.Segment{}, 0)
	whole.Add(4, at2997(4), 1)
	skipped.Add(4, at2997(4), 1)
	if a, b := whole.through("192.0.2.1"), skipped.through("192.0.2.1"); b.Code == 200 && a.Body.String() != b.Body.String() {
		t.Errorf("one lists\n%s\nand the other\n%s", a.Body, b.Body)
	}
}

// RFC 8216, 6.2.2: what a playlist lists must be there to fetch, unless it is marked as a gap.
func TestASegmentThatEveryServerMissedIsNotOfferedThroughAProxy(t *testing.T) {
	if known.Bug(t, "relay-10", `listed with no mark`) {
		return
	}
	s := newSite(t, 1, 1)
	s.Add(2, stream.Segment{}, 0)
	s.Add(3, signed(3), 1)
	playlist := s.through("192.0.2.1").Body.String()
	if resp, _ := s.get("1/" + s.name(2)); resp.StatusCode != 200 && strings.Contains(playlist, s.name(2)) && !strings.Contains(playlist, gapTag) {
		t.Error("it is listed with no mark, and draws", resp.Status)
	}
}
