//go:build browser

package e2e

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/video/clip"
)

var firefox = flag.String("firefox", "", "a Firefox to run the tests of the prelude and of the data channels in, in place of Chromium")

// stage is a page whose peer never comes, and a made-up relay for it. Each segment's number is the second in which it is due.
type stage struct {
	t     *testing.T
	key   ed25519.PrivateKey
	link  streamlink.Link
	query string
	// These may be replaced before the page is opened.
	segment func(seq uint32) (manifest, base []byte)
	reading func(*cdn.Reading)

	readings, bases atomic.Int32 // that have been asked for
	notes           atomic.Pointer[notes]
}

// notes is what start.js posts.
type notes struct {
	Handed []struct {
		Seq, Layers int
		DueMs       float64
	}
	Appended int
	Moved    float64
	State    string
	Verdicts []string
}

var stageFormat = stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: small, Clock: 7}

func newStage(t *testing.T) *stage {
	t.Parallel()
	public, key, _ := ed25519.GenerateKey(nil)
	s, mux := &stage{t: t, key: key, reading: func(*cdn.Reading) {}}, http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	s.link = streamlink.Link{Stream: stream.Identity{Key: public, Name: "a match"}, Trackers: []string{server.URL}, Relays: []string{server.URL}}
	s.segment = func(seq uint32) ([]byte, []byte) { return s.sign(key, seq) }
	s.notes.Store(new(notes))
	mux.Handle("/", http.FileServer(http.Dir("..")))
	mux.Handle("/built/", http.FileServer(http.Dir(siteFolder)))
	mux.HandleFunc("/"+corePath, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	mux.HandleFunc("/objects/", s.serveObject)
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<!doctype html><layermesh-player autoplay muted></layermesh-player>
			<script type="module" src="e2e/start.js"></script><script type="module" src="built/layermesh-player.js"></script>`)
	})
	mux.HandleFunc("/notes", func(_ http.ResponseWriter, r *http.Request) {
		if n := new(notes); json.NewDecoder(r.Body).Decode(n) == nil {
			s.notes.Store(n)
		}
	})
	return s
}

func (s *stage) sign(key ed25519.PrivateKey, seq uint32) (manifest, base []byte) {
	layers := clip.Segment(int(seq%3600), small)
	return must(stream.Sign(key, s.link.Stream.Name, stageFormat, seq, mesh.Time(seq)*time.Second, layers)).Raw, bytes.Clone(layers[0])
}

func (s *stage) serveObject(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	if path.Base(r.URL.Path) == objects.NowName {
		now := mesh.Time(time.Now().UnixNano())
		newest := (now + stageFormat.Delay).Truncate(time.Second)
		reading := cdn.Reading{Clock: stageFormat.Clock, Earliest: now, Latest: now, Newest: stream.Mark{Seq: uint32(newest / time.Second), Due: newest}, Segment: time.Second}
		s.reading(&reading)
		s.readings.Add(1)
		w.Write(reading.Encode())
		return
	}
	o, _ := objects.Names{Tag: s.link.Stream.Tag()}.Parse(r.URL.Path)
	if manifest, base := s.segment(o.Seq); manifest == nil {
		http.NotFound(w, r)
	} else if o.Kind == objects.Manifest {
		w.Write(manifest)
	} else {
		s.bases.Add(1)
		w.Write(base)
	}
}

// browse opens an address in a browser of its own.
func browse(t *testing.T, address string) {
	if *firefox == "" {
		eval[any](newLoneTab(t), fmt.Sprintf("location = %q", address))
		return
	}
	home := must(os.MkdirTemp("", "firefox"))
	t.Cleanup(func() { os.RemoveAll(home) })
	must(0, os.WriteFile(filepath.Join(home, "user.js"), []byte(firefoxSettings), 0o600))
	cmd := exec.Command(*firefox, "--headless", "--no-remote", "--profile", home, address)
	cmd.Env = append(os.Environ(), "HOME="+home)
	start(t, cmd)
}

// await opens the page, and returns the first notes that pass.
func (s *stage) await(what string, passes func(*notes) bool) (n *notes) {
	address := strings.Replace(s.link.String(), "#", "?"+s.query+"#", 1)
	browse(s.t, address)
	defer func() { s.t.Logf("%+v", n) }()
	eventually(s.t, what, func() bool { n = s.notes.Load(); return passes(n) })
	return n
}

// awaitPicture checks that segments come in order, and that none is taken to be due later than it is. It returns their layers.
func (s *stage) awaitPicture(segments int) (layers []int) {
	n := s.await("a moving picture", func(n *notes) bool { return n.Moved > 2 && len(n.Handed) >= segments && n.State == "base_only" })
	for i, h := range n.Handed {
		late := h.DueMs/1000 - float64(h.Seq)
		if layers = append(layers, h.Layers); h.Seq != n.Handed[0].Seq+i || late < -mostEarly || h.Layers > 0 && late > mostLate {
			s.t.Errorf("segment %d came in place %d, and %.2f s late", h.Seq, i, late)
		}
	}
	return layers
}

// wantNothing waits for a condition, and then for longer than a picture would take.
func (s *stage) wantNothing(after func() bool) {
	since := time.Now()
	n := s.await("the page to have had its chance", func(n *notes) bool {
		if n.State == "" || !after() {
			since = time.Now()
		}
		return time.Since(since) > 2*time.Second
	})
	if len(n.Handed) > 0 || n.Appended > 0 || n.State == "base_only" {
		s.t.Error("something was played")
	}
}

func TestPreludeAgreesWithTheVectorsThatThePeerIsHeldTo(t *testing.T) {
	s := newStage(t)
	s.query = "vectors"
	var want []struct{ What, Verdict string }
	must(0, json.Unmarshal(must(os.ReadFile("../testdata/vectors.json")), &want))
	for i, got := range s.await("the verdicts", func(n *notes) bool { return len(n.Verdicts) == len(want) }).Verdicts {
		if got != want[i].Verdict {
			t.Errorf("%s: the verdict is %s, want %s", want[i].What, got, want[i].Verdict)
		}
	}
}

func TestPreludeKeepsTimeWhateverTheLocalClockSays(t *testing.T) {
	for _, out := range []time.Duration{-9000 * time.Hour, 3 * time.Second, 9000 * time.Hour} {
		t.Run(out.String(), func(t *testing.T) {
			s := newStage(t)
			s.query = fmt.Sprint("clock=", out.Milliseconds())
			if layers := s.awaitPicture(4); slices.Contains(layers, 0) {
				t.Error("it skipped:", layers)
			}
		})
	}
}

func TestPreludeShowsNothingThatIsForgedOrStale(t *testing.T) {
	for name, spoil := range map[string]func(s *stage){
		"a forged base": func(s *stage) {
			s.segment = func(seq uint32) ([]byte, []byte) {
				manifest, base := s.sign(s.key, seq)
				base[len(base)-1]++
				return manifest, base
			}
		},
		"an old segment with its number and due time changed": func(s *stage) {
			s.segment = func(seq uint32) ([]byte, []byte) {
				fresh, _ := s.sign(s.key, seq)
				manifest, base := s.sign(s.key, seq-60)
				copy(manifest[:19], fresh)
				return manifest, base
			}
		},
		"an old segment at a new address": func(s *stage) {
			s.segment = func(seq uint32) ([]byte, []byte) { return s.sign(s.key, seq-3) }
		},
		"old segments that are said to be due": func(s *stage) { s.reading = func(r *cdn.Reading) { r.Newest.Seq -= 60 } },
		"the time of another clock":            func(s *stage) { s.reading = func(r *cdn.Reading) { r.Clock++ } },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			spoil(s)
			s.wantNothing(func() bool { return s.bases.Load() > 0 })
		})
	}
}

func TestPreludeAsksForNoVideoDuringAPause(t *testing.T) {
	s := newStage(t)
	s.reading = func(r *cdn.Reading) { r.Newest.Seq, r.Newest.Due = r.Newest.Seq-10, r.Newest.Due-10*time.Second }
	if s.wantNothing(func() bool { return s.readings.Load() > 0 }); s.bases.Load() > 0 {
		t.Error("it asked for a base")
	}
}

func TestPreludeTakesNoTimeFromACDNAndSkipsWhatThatSpoils(t *testing.T) {
	s := newStage(t)
	cache := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) == objects.NowName {
			t.Error("the CDN was asked the time")
		}
		s.serveObject(w, r)
	}))
	t.Cleanup(cache.Close)
	s.link.Relays, s.link.CDN = nil, cache.URL
	var first atomic.Uint32
	s.segment = func(seq uint32) ([]byte, []byte) {
		manifest, base := s.sign(s.key, seq)
		if first.CompareAndSwap(0, seq); seq == first.Load()+4 {
			base[len(base)/2]++
		}
		return manifest, base
	}
	layers := s.awaitPicture(7)
	if i := slices.Index(layers, 0); i < 0 || slices.Contains(layers[i+1:], 0) {
		t.Error("want one skip, among", layers)
	}
}

// The feed comes back from a break of an hour with the last three segments. A cache may still have those from before it.
func TestPreludeBeginsWithTheFirstSegmentAfterABreak(t *testing.T) {
	for _, kept := range []bool{false, true} {
		t.Run(fmt.Sprint("kept=", kept), func(t *testing.T) {
			s := newStage(t)
			var first atomic.Uint32
			s.reading = func(r *cdn.Reading) { first.CompareAndSwap(0, r.Newest.Seq-2) }
			s.segment = func(seq uint32) ([]byte, []byte) {
				if int64(seq) > time.Now().Unix()+20 {
					t.Error("it asked for a segment that is far from being made")
				} else if seq >= first.Load() {
					return s.sign(s.key, seq)
				} else if layers := clip.Segment(0, small); kept {
					return must(stream.Sign(s.key, s.link.Stream.Name, stageFormat, seq, mesh.Time(seq)*time.Second-time.Hour, layers)).Raw, layers[0]
				}
				return nil, nil
			}
			if n := s.await("a picture", func(n *notes) bool { return len(n.Handed) > 0 }); uint32(n.Handed[0].Seq) < first.Load() {
				t.Error("it began before the break")
			}
		})
	}
}

func TestPreludePlaysNothingByARelaysTimeThatATrackerContradicts(t *testing.T) {
	s := newStage(t)
	tracker := httptest.NewServer(http.HandlerFunc(s.serveObject))
	t.Cleanup(tracker.Close)
	ahead := &stage{link: s.link, segment: s.segment, reading: func(r *cdn.Reading) {
		r.Earliest, r.Latest = r.Earliest+4*time.Second, r.Latest+4*time.Second
	}}
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for until := time.Now().Add(patience / 4); s.readings.Load() == 0 && path.Ext(r.URL.Path) != "" && time.Now().Before(until); {
			time.Sleep(10 * time.Millisecond) // so that a busy machine does not make the tracker too late to be heard
		}
		ahead.serveObject(w, r)
	}))
	t.Cleanup(relay.Close)
	s.link.Page, s.link.Trackers, s.link.Relays = s.link.Trackers[0], []string{tracker.URL}, []string{relay.URL}
	s.wantNothing(func() bool { return ahead.readings.Load() > 0 && s.readings.Load() > 0 })
}
