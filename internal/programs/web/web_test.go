package web

import (
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func get(h http.Handler, path string, header ...string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest("GET", path, nil)
	if len(header) > 0 {
		r.Header.Set(header[0], header[1])
	}
	h.ServeHTTP(w, r)
	return w
}

func TestThePageIsSmallOrSaysThatItIsMissing(t *testing.T) {
	files, err := load()
	if !Built() {
		page := get(Handler(), "/").Body.String()
		if !strings.Contains(page, "build it with `make`") || !errors.Is(Export(t.TempDir()), ErrNotBuilt) {
			t.Errorf("the page says %q", page)
		}
		return
	}
	// A browser accepts brotli only over https.
	for encodings, most := range map[string]int{"gzip, deflate, br, zstd": 1_175_000, "gzip, deflate": 1_522_000} {
		h, total := Handler(), 0
		delete(files, Script)                                                                              // which a page fetches under one of its two names
		maps.DeleteFunc(files, func(name string, _ file) bool { return strings.Contains(name, "loader") }) // which it never fetches
		for name := range files {
			total += get(h, "/"+name, "Accept-Encoding", encodings).Body.Len()
		}
		if t.Logf("%d bytes in %d files, with %s", total, len(files), encodings); err != nil || total > most {
			t.Errorf("want %d at most; error %v", most, err)
		}
	}
}

func TestACodingThatIsRefusedIsNotSent(t *testing.T) {
	if coding := get(Handler(), "/", "Accept-Encoding", "br;q=0, gzip;q=0").Header().Get("Content-Encoding"); coding != "" {
		t.Error("it is sent", coding)
	}
}

func TestAReturningViewerDownloadsNothing(t *testing.T) {
	h := Handler()
	if w := get(h, "/", "If-None-Match", get(h, "/").Header().Get("ETag")); w.Code != http.StatusNotModified || w.Body.Len() > 0 {
		t.Errorf("status %d, with %d bytes", w.Code, w.Body.Len())
	}
}

func TestACrowdIsAskedToWaitButThoseWhoHaveBegunFinish(t *testing.T) {
	load := longestLoad + time.Second
	s := &server{
		site{index: file{plain: []byte("page")}.ready(), peer: file{plain: []byte("peer")}.ready()}, peer,
		func(*http.Request, int) time.Duration { return load },
	}
	if w := get(s, "/"); w.Code != http.StatusServiceUnavailable || w.Header().Get("Refresh") == "" || get(s, "/"+peer).Code != http.StatusOK {
		t.Errorf("during the rush: status %d, %v", w.Code, w.Header())
	}
	if load = 0; get(s, "/").Code != http.StatusOK {
		t.Error("the page is refused after the rush")
	}
}

func TestACodingThatIsRefusedIsNotUsed(t *testing.T) {
	s := &server{site{"a.js": file{kind: kinds[".js"], plain: []byte("a"), brotli: []byte("b")}.ready()}, peer, func(*http.Request, int) time.Duration { return 0 }}
	for accepted, want := range map[string]string{"gzip, br": "br", "gzip, br;q=0": "gzip", "gzip;q=0, br;q=0": "", "": ""} {
		if got := get(s, "/a.js", "Accept-Encoding", accepted).Header().Get("Content-Encoding"); got != want {
			t.Errorf("%q gets %q", accepted, got)
		}
	}
}
