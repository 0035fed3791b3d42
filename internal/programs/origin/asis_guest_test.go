package origin

// What the encoder takes of a CDN, and what it gives away.

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/tracks"
	"layermesh/internal/programs/lineup"
)

// cache is a CDN's edge, which counts what it sends. Each file reaches its store some time after it is made.
type cache struct {
	late                   func(n int) time.Duration
	ignoresQuery, tellsAge bool
	heedsNoStore           bool

	mu              sync.Mutex
	first           map[string]time.Time
	spoiled         []int // the files for which viewers would have been given a 404
	requests, bytes int
}

func (c *cache) before(origin http.Handler) http.Handler {
	c.first = map[string]time.Time{}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		origin.ServeHTTP(answer, r)
		c.mu.Lock()
		n := 0
		_, err := fmt.Sscanf(path.Base(r.URL.Path), "seg%d", &n)
		if err == nil && c.late != nil && time.Since(origin.(*packager).began) < time.Duration(n+1)*2*time.Second+c.late(n) {
			answer = httptest.NewRecorder()
			answer.Code = http.StatusNotFound
			isKept := !c.heedsNoStore || r.Header.Get("Cache-Control") != "no-store"
			if isKept && (c.ignoresQuery || !r.URL.Query().Has("layermesh")) {
				c.spoiled = append(c.spoiled, n)
			}
		}
		if c.first[r.URL.Path].IsZero() {
			c.first[r.URL.Path] = time.Now()
		} else if c.tellsAge && err == nil {
			answer.Header().Set("Age", fmt.Sprint(int(time.Since(c.first[r.URL.Path]).Seconds())))
		}
		c.requests, c.bytes = c.requests+1, c.bytes+answer.Body.Len()
		c.mu.Unlock()
		relayAnswer(w, answer)
	})
}

func (c *cache) counts() (requests, bytes int, spoiled []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.requests, c.bytes, c.spoiled
}

func relayAnswer(w http.ResponseWriter, answer *httptest.ResponseRecorder) {
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	w.Write(answer.Body.Bytes())
}

type quirk func(w http.ResponseWriter, r *http.Request, origin http.Handler)

// forSome returns an edge that has a quirk for some requests.
func forSome(is func(*http.Request) bool, odd quirk) func(http.Handler) http.Handler {
	return func(origin http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if is(r) {
				odd(w, r, origin)
			} else {
				origin.ServeHTTP(w, r)
			}
		})
	}
}

func forRanges(odd quirk) func(http.Handler) http.Handler {
	return forSome(func(r *http.Request) bool { return r.Header.Get("Range") != "" }, odd)
}

func retagged(w http.ResponseWriter, r *http.Request, origin http.Handler) {
	answer := httptest.NewRecorder()
	origin.ServeHTTP(answer, r)
	answer.Header().Set("ETag", `"plain"`)
	relayAnswer(w, answer)
}

func TestTheEncoderLeavesNo404InACache(t *testing.T) {
	always := func(d time.Duration) func(int) time.Duration { return func(int) time.Duration { return d } }
	stalls := func(n int) time.Duration { return time.Duration(max(25-n, 0)*min(n/20, 1)) * 2 * time.Second }
	for name, c := range map[string]struct {
		dash string
		*cache
	}{
		"numbered by the clock, and a little late": {"template", &cache{late: always(1500 * time.Millisecond), ignoresQuery: true}},
		"numbered by the clock, and very late":     {"template", &cache{late: always(5 * time.Second)}},
		"numbered by the clock, and stalling":      {"template", &cache{late: stalls}},
		"one is late, after many that were not":    {"", &cache{late: func(n int) time.Duration { return map[int]time.Duration{40: time.Second}[n] }}},
		"the cache heeds only no-store":            {"", &cache{late: always(700 * time.Millisecond), ignoresQuery: true, tellsAge: true, heedsNoStore: true}},
		"listed long before":                       {"", &cache{late: always(3 * time.Second)}},
		"listed before they are stored":            {"", &cache{late: always(700 * time.Millisecond)}},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			r, p := carrying(t, packaging{heights: []int{360}, dash: c.dash, edge: c.before})
			s := joinSwarm(t, awaitList(t, r.Link(), hasTracks(1)).Tracks[0])
			time.Sleep(3 * time.Minute)
			from := p.next()
			time.Sleep(30 * time.Second)
			if missed := s.missed(t, p, 360, from, from+5); missed != nil {
				t.Errorf("%v did not come", missed)
			}
			if _, _, spoiled := c.counts(); spoiled != nil {
				t.Errorf("viewers would have been refused %v", spoiled)
			}
		})
	}
}

func (r running) metric(name string) (value float64) {
	_, text := r.ask("/metrics")
	_, text, _ = strings.Cut(text, "\nlayermesh_"+name+" ")
	fmt.Sscan(text, &value)
	return value
}

func TestTheEncoderKeepsToItsBudgetAndCountsAllThatItTakes(t *testing.T) {
	for name, how := range map[string]packaging{
		"shared":          {},
		"a weak ETag":     {etag: tagged(`W/"weak"`)},
		"no picture":      {padded: func(int) int { return 100 }},
		"a watermark":     {personal: func(n int) bool { return n%8 == 0 }},
		"other names":     {name: func(height, n, session int) string { return fmt.Sprintf("w%d_%d_%d.ts", session, height, n) }},
		"a stopped clock": {lumpy: func(made int) int { return min(made, 20) }},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			const seconds = 240
			c := &cache{}
			how.heights, how.edge = []int{360}, c.before
			r, _ := carrying(t, how)
			time.Sleep(time.Minute + 10*time.Second)
			asked, sent, _ := c.counts()
			counted := r.metric("cdn_encoder_bytes_total")
			time.Sleep(seconds * time.Second)
			requests, bytes, _ := c.counts()
			requests, bytes, counted = requests-asked, bytes-sent, r.metric("cdn_encoder_bytes_total")-counted
			if most := map[bool]int{true: 6, false: 2}[name == "shared" || name == "a watermark"]; requests > most*seconds || bytes > 5*fileLen*seconds/4 {
				t.Errorf("in %d s, it made %d requests, for %d files' worth", seconds, requests, bytes/fileLen)
			}
			if counted < 0.85*float64(bytes) || counted > 1.15*float64(bytes) {
				t.Errorf("it took %d bytes, and %.0f were counted", bytes, counted)
			}
		})
	}
}

// Known issue asis-address (loader): If viewers have no tokens, but a CDN picks watermarks by IP address and gives them equal ETags,
// a viewer can be given another's.

func TestAStreamWithNoTokensNeedsAHashInItsETagsToo(t *testing.T) {
	if known.Bug(t, "asis-address", `the list is`) {
		return
	}
	memnet.Test(t, func(t *testing.T) {
		open := func(origin http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				answer := httptest.NewRecorder()
				origin.ServeHTTP(answer, r)
				if answer.Header().Del("Set-Cookie"); strings.HasSuffix(r.URL.Path, ".m4s") {
					relayAnswer(w, answer)
				} else {
					w.Write(regexp.MustCompile(`\?t=[^"\n]*`).ReplaceAll(answer.Body.Bytes(), nil))
				}
			})
		}
		r, p := start(t, ordinary(t), false), newPackager(t, packaging{etag: tagged(`"5f3a-7580"`), edge: open})
		p.url = strings.Replace(p.url, "?t=", "", 1)
		p.follow(t, lineup.Main, []string{r.cfg.Admin}, r.cfg)
		if l := awaitList(t, r.Link(), func(l tracks.List) bool { return l.InUse }); len(l.Tracks) > 0 || !strings.Contains(l.Note, "not a hash") {
			t.Errorf("the list is %+v", l)
		}
	})
}

func TestNothingOfTheEncodersAddressIsPublished(t *testing.T) {
	for name, c := range map[string]struct{ token, names string }{
		"in a folder after the rendition's": {"sesame", "v%d/sesame/seg%d.m4s"},
		"in each file's name":               {"Zq7-wKx4", "v%d/seg%d_Zq7-wKx4.m4s"},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			r, p := carrying(t, packaging{
				folder: c.token + "/", personal: between(22, 23), name: func(height, n, _ int) string { return fmt.Sprintf(c.names, height, n) },
			})
			track, _, found := awaitList(t, r.Link(), hasTracks(2)).Find("/"+p.name(360, 5, 0), tracks.Whole)
			if !found || track.Name != "360p" {
				t.Fatalf("a viewer takes its file for one of %+v", track)
			}
			s := joinSwarm(t, track)
			s.wantAll(t, p, 360)
			awaitList(t, r.Link(), func(l tracks.List) bool { return strings.Contains(l.Note, "different bytes") })
			_, list := get(http.DefaultClient, r.public.URL+tracks.BarePath)
			_, state := r.ask("/state")
			s.mu.Lock()
			defer s.mu.Unlock()
			for name := range s.files {
				list += name
			}
			if strings.Contains(list+state, c.token) {
				t.Errorf("the token is in %s, or on the dashboard", list)
			}
		})
	}
}

func TestAnAddressInAnErrorIsNotPublished(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		isFile := func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, ".m4s") }
		r, _ := carrying(t, packaging{edge: forSome(isFile, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.Header().Set("Location", "/sesame/%zz")
			w.WriteHeader(http.StatusFound)
		})})
		if l := awaitList(t, r.Link(), func(l tracks.List) bool { return l.InUse }); strings.Contains(l.Note, "sesame") {
			t.Errorf("the note is %q", l.Note)
		}
	})
}

func TestABackupIsFoundWhileTheMasterPlaylistCannotBeRead(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		var lost atomic.Bool
		isLost := func(r *http.Request) bool { return lost.Load() && strings.HasSuffix(r.URL.Path, "master") }
		refuse := func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusBadGateway) }
		r, p := carrying(t, packaging{backup: true, edge: forSome(isLost, refuse)})
		awaitList(t, r.Link(), hasTracks(2))
		lost.Store(true)
		time.Sleep(15 * time.Second)
		p.changeOver(t, r.Link(), "backup/")
	})
}

func TestSharingResumesAtOnceAfterFilesWereRefused(t *testing.T) {
	for _, dash := range []string{"", "template"} {
		memnet.Run(t, dash, func(t *testing.T) {
			var refusing atomic.Bool
			isRefused := func(r *http.Request) bool { return refusing.Load() && strings.HasSuffix(r.URL.Path, ".m4s") }
			refuse := func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusNotFound) }
			r, p := carrying(t, packaging{heights: []int{360}, dash: dash, edge: forSome(isRefused, refuse)})
			s := joinSwarm(t, awaitList(t, r.Link(), hasTracks(1)).Tracks[0])
			refusing.Store(true)
			time.Sleep(time.Minute)
			refusing.Store(false)
			time.Sleep(10 * time.Second)
			s.wantAll(t, p, 360)
		})
	}
}

func TestAFaultOfEveryAddressSendsNoEncoderToTheBackup(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		var lost atomic.Bool
		isLost := func(r *http.Request) bool { return lost.Load() && strings.HasSuffix(r.URL.Path, ".m3u8") }
		refuse := func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusBadGateway) }
		r, p := carrying(t, packaging{heights: []int{360}, backup: true, edge: forSome(isLost, refuse)})
		s := joinSwarm(t, awaitList(t, r.Link(), hasTracks(1)).Tracks[0])
		p.awaitFile(14)
		time.Sleep(time.Second)
		lost.Store(true)
		time.Sleep(2300 * time.Millisecond)
		lost.Store(false)
		s.wantAll(t, p, 360)
	})
}

// The viewers are still on the main packager, and [stranger.missed] checks that whatever has its names has its bytes.
func TestAnEncoderThatAloneLosesTheMainPackagerSignsNoOtherBytesUnderItsNames(t *testing.T) {
	for name, samePaths := range map[string]bool{"in another folder": false, "at the same paths": true} {
		memnet.Run(t, name, func(t *testing.T) {
			var lost atomic.Bool
			edge := func(origin http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if lost.Load() && r.URL.Path == "/live/360.m3u8" {
						w.WriteHeader(http.StatusBadGateway)
						return
					}
					answer := httptest.NewRecorder()
					if r.URL.Query().Has("mirror") {
						r.URL.Path = strings.Replace(r.URL.Path, "/live/", "/live/backup/", 1)
					}
					if origin.ServeHTTP(answer, r); samePaths && r.URL.Path == "/live/backup/360.m3u8" {
						text := strings.NewReplacer("v360/", "/live/v360/", "?t=", "?mirror&t=").Replace(answer.Body.String())
						fmt.Fprint(w, text)
						return
					}
					relayAnswer(w, answer)
				})
			}
			r, p := carrying(t, packaging{heights: []int{360}, backup: true, edge: edge})
			s, from := joinSwarm(t, awaitList(t, r.Link(), hasTracks(1)).Tracks[0]), p.next()
			lost.Store(true)
			time.Sleep(40 * time.Second)
			l := listOf(r.Link())
			if track, _, _ := l.Find("/live/v360/seg1.m4s", tracks.Whole); track.Name != "360p" {
				t.Errorf("the main packager's viewers are sent to %q", track.Name)
			} else if strings.Contains(l.Note, "a folder of its own") != samePaths {
				t.Errorf("the note is %q", l.Note)
			}
			lost.Store(false)
			s.wantAll(t, p, 360)
			s.missed(t, p, 360, from, from+20)
		})
	}
}

// Known issue asis-backup (loader): A viewer that goes to a backup packager while the encoder has the main one may find other bytes under
// the same names, and then leaves the mesh.

func TestAViewerOfTheBackupIsNotSentToTheMainPackagersSwarm(t *testing.T) {
	if known.Bug(t, "asis-backup", `is sent to`) {
		return
	}
	memnet.Test(t, func(t *testing.T) {
		r, _ := carrying(t, packaging{heights: []int{360}, backup: true})
		if track, _, _ := awaitList(t, r.Link(), hasTracks(1)).Find("/live/backup/v360/seg1.m4s", tracks.Whole); track.Name == "360p" {
			t.Errorf("it is sent to %s", track.Name)
		}
	})
}

func TestABackupWithOtherNamesInTheMainPackagersFolderIsShared(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		edge := func(origin http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				answer := httptest.NewRecorder()
				r.URL.Path = strings.Replace(r.URL.Path, "/live/b_", "/live/backup/", 1)
				switch origin.ServeHTTP(answer, r); r.URL.Path {
				case "/live/master":
					w.Header()["Set-Cookie"] = answer.Header()["Set-Cookie"]
					fmt.Fprint(w, strings.ReplaceAll(answer.Body.String(), "backup/", "b_"))
				case "/live/backup/360.m3u8":
					fmt.Fprint(w, strings.ReplaceAll(answer.Body.String(), "v360/", "b_v360/"))
				default:
					relayAnswer(w, answer)
				}
			})
		}
		r, p := carrying(t, packaging{heights: []int{360}, backup: true, edge: edge})
		awaitList(t, r.Link(), hasTracks(1))
		p.changeOver(t, r.Link(), "b_")
	})
}

func TestFilesThatTheOriginDoesNotSignAreCounted(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := &cache{}
		length := func(n int) time.Duration {
			return []time.Duration{2000, 2000, 2000, 300, 300, 1400, 2000}[n%7] * time.Millisecond
		}
		r, _ := carrying(t, packaging{heights: []int{360}, edge: c.before, length: length})
		time.Sleep(5*time.Minute + 10*time.Second)
		_, bytes, _ := c.counts()
		if counted := r.metric("cdn_encoder_bytes_total"); counted < 0.93*float64(bytes) || counted > 1.02*float64(bytes) {
			t.Errorf("it took %d bytes, and %.0f were counted", bytes, counted)
		}
	})
}

// Known issue asis-early (loader): If a CDN caches 404s, ignores `Cache-Control: no-store` and leaves the query parameter `layermesh`
// out of its key, `--as-is` can spoil a file that is stored later than the last ones were.

func TestTheEncoderLeavesNo404InACacheThatIgnoresQueries(t *testing.T) {
	if known.Bug(t, "asis-early", `would have been refused`) {
		return
	}
	memnet.Test(t, func(t *testing.T) {
		c := &cache{late: func(n int) time.Duration { return map[int]time.Duration{15: time.Second}[n] }, ignoresQuery: true}
		_, p := carrying(t, packaging{heights: []int{360}, edge: c.before})
		p.awaitFile(17)
		if _, _, spoiled := c.counts(); spoiled != nil {
			t.Errorf("viewers would have been refused %v", spoiled)
		}
	})
}
