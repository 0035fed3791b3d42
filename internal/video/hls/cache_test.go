package hls

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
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
	s.lastAt = s.lastAt.Add(-12 * time.Second) // so that each skip has had its turn
	if code := s.through("192.0.2.1").Code; code != 503 {
		t.Error(code)
	}
	w, again := httptest.NewRecorder(), httptest.NewRequest("GET", "/1.m3u8?"+lastQuery+"=1", nil)
	again.Header.Set("X-Forwarded-For", "192.0.2.1")
	if s.Playlists().ServeHTTP(w, again); w.Code != 503 {
		t.Error("to a cache that would make do with a server that is only behind:", w.Code)
	}
	s.Add(14, signed(14), 1)
	if code := s.through("192.0.2.1").Code; code != 200 {
		t.Error("once it has the stream again:", code)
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
	own := "1/" + s.kept[0].renditions[0].name
	for _, name := range []string{s.names("1.m3u8")[0], own} {
		for _, other := range []string{name, name + "?1", name + "?", name + "0", "0" + name, "+" + name, "%31" + name[1:], "1/0" + name[2:], "2" + name[1:]} {
			if resp, body := s.get(other); resp.StatusCode == 200 && resp.Request.URL.String() != s.url+own {
				t.Errorf("%s: %d bytes, %s", other, len(body), resp.Header.Get("Cache-Control"))
			}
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
		w, r := httptest.NewRecorder(), httptest.NewRequest(c.method, "/1/"+s.kept[0].renditions[0].name, nil)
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
	whole, skipped := newSite(t, 1, 1, 1), newSite(t, 1, 1, 1)
	whole.Add(3, at2997(3), 1)
	skipped.Add(3, stream.Segment{}, 0)
	whole.Add(4, at2997(4), 1)
	skipped.Add(4, at2997(4), 1)
	if a, b := whole.through("192.0.2.1"), skipped.through("192.0.2.1"); b.Code == 200 && a.Body.String() != b.Body.String() {
		t.Errorf("one lists\n%s\nand the other\n%s", a.Body, b.Body)
	}
}

// behindCache returns a site that asks some servers as an nginx does that knows of no last resort.
func behindCache(t *testing.T, servers ...site) site {
	for _, s := range servers {
		s.InTouch.Store(true) // however long the test takes
	}
	var ask func(w http.ResponseWriter, target string)
	ask = func(w http.ResponseWriter, target string) {
		var answer *httptest.ResponseRecorder
		for _, s := range servers {
			r := httptest.NewRequest("GET", target, nil)
			r.Header.Set("X-Forwarded-For", "192.0.2.1")
			answer = httptest.NewRecorder()
			if s.mux.ServeHTTP(answer, r); answer.Code != 404 && answer.Code != 503 {
				break
			}
		}
		if again := answer.Header().Get("X-Accel-Redirect"); again != "" {
			ask(w, again)
			return
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		answer.Body.WriteTo(w)
	}
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { ask(w, r.RequestURI) }))
	t.Cleanup(web.Close)
	return site{url: web.URL + "/hls/"}
}

// Whichever segments a server misses around the change, and at every moment.
func TestNoGapMovesTheMarkOfAChangeOfFrameRate(t *testing.T) {
	segments := []stream.Segment{signed(1), signed(2), signed(3), at2997(4), at2997(5), at2997(6)}
	for missed := 0; missed < 1<<len(segments); missed += 2 {
		whole, skipped := newSite(t, 1), newSite(t, 1)
		cache := behindCache(t, skipped, whole)
		for i, seg := range segments {
			whole.Add(seg.Seq, seg, 1)
			skipped.Add(seg.Seq, seg, 1-missed>>i&1)
			_, want := whole.get("1.m3u8")
			if resp, got := cache.get("1.m3u8"); resp.StatusCode != 200 || !bytes.HasPrefix(want, got) || bytes.Count(got, []byte(".ts")) < i {
				t.Fatalf("with %06b missed, one lists\n%s\nand the cache\n%s", missed, want, got)
			}
		}
	}
}

// RFC 8216, 6.2.2: what a playlist lists must be there to fetch, unless it is marked as a gap.
func TestASegmentThatEveryServerMissedCanBeFetchedThroughAProxy(t *testing.T) {
	a, b := newSite(t, 1, 1, 0, 0, 1, 0, 0), newSite(t, 1, 1, 0, 1, 1, 0, 0)
	for _, cache := range []site{behindCache(t, a), behindCache(t, a, b), behindCache(t, b, a), behindCache(t, a, newSite(t, 1))} {
		var joined bytes.Buffer
		for _, name := range cache.names("2.m3u8") {
			resp, body := cache.get(name)
			if joined.Write(body); resp.StatusCode != 200 {
				t.Fatal(name, "is listed with no mark, and draws", resp.Status)
			}
		}
		var complaints strings.Builder
		cmd := exec.Command("ffmpeg", "-v", "warning", "-i", "-", "-map", "0", "-fps_mode", "passthrough", "-f", "framecrc", "-")
		cmd.Stdin, cmd.Stderr = &joined, &complaints
		out, err := cmd.Output()
		if pictures, packets := bytes.Count(out, []byte("\n0,")), bytes.Count(out, []byte("\n1,")); err != nil || complaints.Len() > 0 || pictures != 6*30 || packets < 6*46 {
			t.Errorf("%d pictures and %d packets of sound: %v\n%s", pictures, packets, err, &complaints)
		}
	}
	_, want := b.get("1/" + b.name(3))
	if _, got := behindCache(t, a, b).get("1/" + b.name(3)); !bytes.Equal(got, want) {
		t.Error("a blank stood for a segment that the next server had")
	}
}

func TestABlankIsBlackAndIsNotCachedInPlaceOfTheVideo(t *testing.T) {
	s := newSite(t, 1, 1, 0, 1)
	request := must(http.NewRequest("GET", s.url+"1/"+s.name(2), nil))
	request.Header.Set(lastHeader, "1")
	resp := must(http.DefaultClient.Do(request))
	defer resp.Body.Close()
	if redirect := resp.Request.Response; redirect == nil || redirect.Header.Get("Cache-Control") != "no-store" {
		t.Fatal(resp.Status, redirect)
	}
	cmd := exec.Command("ffmpeg", "-v", "error", "-i", "-", "-fps_mode", "passthrough", "-pix_fmt", "gray", "-f", "rawvideo", "-")
	cmd.Stdin = resp.Body
	size := s.latest[0].Size
	if out, err := cmd.Output(); err != nil || !bytes.Equal(out, make([]byte, 30*size.Width*size.Height)) {
		t.Errorf("%d bytes of pictures of %v are not all black: %v", len(out), size, err)
	}
}

// An origin on an old disk, or a second with the same key, can sign other video under a number.
func TestAnAddressHasOneContentEvenIfANumberIsUsedTwice(t *testing.T) {
	a, b := newSite(t, 1, 1), newSite(t, 1)
	b.Add(1, signed(2), 1)
	resp, first := a.get(a.names("1.m3u8")[0])
	address := strings.TrimPrefix(resp.Request.URL.String(), a.url)
	if resp, second := b.get(address); resp.StatusCode == 200 && !bytes.Equal(first, second) {
		t.Error(address, "has two contents")
	}
}

// The second sends nginx back with a query, which the first would redirect away, and so on without end.
func TestACacheIsNotSentInCirclesBetweenAFullServerAndOneWithoutTheRendition(t *testing.T) {
	full, poor := newSite(t, 1, 3), newSite(t, 1, 1)
	full.Allow = func(*http.Request, int) bool { return false }
	resp, err := http.Get(behindCache(t, full, poor).url + "3/" + full.name(1))
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
}

func TestAServerThatMissedTheLastSegmentBeforeAPauseDoesNotTakeThePlaylistBack(t *testing.T) {
	whole, skipped := newSite(t, 1, 1, 1, 1), newSite(t, 1, 1, 1, 0)
	skipped.addedAt = skipped.addedAt.Add(-2 * time.Second)
	if got := behindCache(t, skipped, whole).names("1.m3u8"); len(got) != 3 {
		t.Error("beside one that has it, the cache lists", got)
	}
	if got := behindCache(t, skipped).names("1.m3u8"); len(got) != 2 {
		t.Error("with no other, the cache lists", got)
	}
}

func TestServersThatAllMissedAChangeOfFrameRateAgreeAboutIt(t *testing.T) {
	if known.Bug(t, "K48", `one lists`) {
		return
	}
	a, b := newSite(t, 1, 1, 1, 0), newSite(t, 1, 1, 1, 0, 0)
	a.Add(4, at2997(4), 1)
	a.Add(5, at2997(5), 1)
	b.Add(5, at2997(5), 1)
	_, first := behindCache(t, a, b).get("1.m3u8")
	if _, second := behindCache(t, b, a).get("1.m3u8"); !bytes.Equal(first, second) {
		t.Errorf("one lists\n%s\nand the other\n%s", first, second)
	}
}

// A playlist that needs a token is private, so the cache has no old copy to fall back on.
func TestAPrivatePlaylistOutlastsAnOutageOfEveryServer(t *testing.T) {
	cutOff, skipping, unsure := newSite(t, 1, 1, 1), newSite(t, 1, 1, 1), newSite(t, 1, 1, 1, 1, 0, 0)
	for seq := uint32(3); seq < 20; seq++ {
		skipping.Add(seq, stream.Segment{}, 0)
	}
	skipping.lastAt, cutOff.addedAt = skipping.lastAt.Add(-time.Minute), cutOff.addedAt.Add(-time.Minute)
	alone, beside := behindCache(t, cutOff), behindCache(t, cutOff, unsure)
	for _, s := range []site{cutOff, skipping, unsure} {
		s.Admit = admitGood
	}
	cutOff.InTouch.Store(false)
	for _, cache := range []site{alone, behindCache(t, skipping)} {
		good, body := cache.get("1.m3u8?token=good")
		if bad, _ := cache.get("1.m3u8?token=bad"); !bytes.Contains(body, []byte(cutOff.name(2))) || bad.StatusCode != 403 {
			t.Errorf("a good token drew %s, and a bad one %s", good.Status, bad.Status)
		}
	}
	if got := beside.names("1.m3u8?token=good"); len(got) < 4 {
		t.Error("beside a server that has gone on, the cache lists", got)
	}
}

func admitGood(query url.Values) (string, error) {
	if query.Get("token") != "good" {
		return "", errors.New("no ticket")
	}
	return "token=good", nil
}

// asChromium asks for a playlist as Chromium's own player does, through a proxy if a client is named.
func (s site) asChromium(client string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/1.m3u8?"+lastQuery+"=2", nil)
	r.Header.Set("X-Forwarded-For", client)
	r.Header.Set("Sec-Fetch-Dest", "video")
	r.Header.Set("Sec-CH-UA-Mobile", "?0")
	s.Playlists().ServeHTTP(w, r)
	return w
}

// discontinuities returns the count of them at the end of a playlist.
func discontinuities(playlist *httptest.ResponseRecorder) (n int) {
	_, count, _ := strings.Cut(playlist.Body.String(), "#EXT-X-DISCONTINUITY-SEQUENCE:")
	fmt.Sscan(count, &n)
	return n + strings.Count(playlist.Body.String(), "#EXT-X-DISCONTINUITY\n")
}

// It passes over gaps, and over all but the last three of what is new, and gives up at the hole unless that count has changed.
func TestChromiumsOwnPlayerAloneIsToldOfADiscontinuityAfterSkips(t *testing.T) {
	for _, client := range []string{"", "192.0.2.1"} {
		s, seq := newSite(t, 1, 1, 1, 1), uint32(3)
		for _, skips := range []uint32{2, 5, 5, 30} {
			before := discontinuities(s.asChromium(client))
			seq += skips + 1
			s.Add(seq, signed(seq), 1)
			own, other := s.asChromium(client), s.through(client)
			if discontinuities(own) == before || own.Header().Get("Cache-Control") != "no-store" {
				t.Errorf("after %d skips it is given %v\n%s", skips, own.Header(), own.Body)
			}
			if discontinuities(other) != 0 || !strings.Contains(other.Header().Get("Vary"), "Sec-Fetch-Dest") {
				t.Errorf("after %d skips another is given %v\n%s", skips, other.Header(), other.Body)
			}
		}
		for range 12 {
			seq++
			s.Add(seq, signed(seq), 1)
		}
		if own := s.asChromium(client); own.Body.String() != s.through(client).Body.String() || own.Header().Get("Vary") != "" {
			t.Errorf("once they have left the playlist, it is given %v\n%s", own.Header(), own.Body)
		}
	}
}

// RFC 5861, 4: a cache would then answer with its old playlist, and never ask for a last resort.
func TestAPlaylistMayNotStandInForARefusal(t *testing.T) {
	if caching := newSite(t, 1, 1, 1).through("192.0.2.1").Header().Get("Cache-Control"); strings.Contains(caching, "stale") {
		t.Error(caching)
	}
}

// It reloads once in a target duration, or later if a frozen server has kept the cache waiting. Of what is new it fetches three.
func TestChromiumsOwnPlayerIsLeftNoHoleByAReloadThatWasHeldUp(t *testing.T) {
	if known.Bug(t, "relay-36", `went on by`) {
		return
	}
	s := newSite(t, 1, 1, 1, 1)
	before := s.asChromium("192.0.2.1")
	for seq := uint32(4); seq < 10; seq++ {
		s.Add(seq, signed(seq), 1)
	}
	after := s.asChromium("192.0.2.1")
	if n := strings.Count(after.Body.String(), ".ts") - strings.Count(before.Body.String(), ".ts"); n > 3 && discontinuities(after) == discontinuities(before) {
		t.Errorf("it went on by %d at once", n)
	}
}
