package relay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/programme"
	"layermesh/internal/network/rtc"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/settings"
)

// outpost is an origin and its one listed relay, which a test parts between two matches.
type outpost struct {
	*testing.T
	settings   settings.Config
	cfg        Config
	relay      *Relay
	stopOrigin func()
	stopRelay  func()
	port       net.Listener // the relay's, at which the origin visits it
	thaw       func()
}

func newOutpost(t *testing.T) *outpost {
	o := &outpost{T: t, settings: settings.Default(), port: memnet.Listen(t), thaw: func() {}}
	t.Cleanup(func() { o.port.Close() })
	c := &o.settings
	c.Data, c.Admin, c.LayersKbps, c.SegmentMs, c.DelayMs = t.TempDir(), ports.Loopback(), []int{100}, 500, 4000
	c.Relays = []string{"http://" + o.port.Addr().String()}
	o.cfg = Config{Upload: 20 * mesh.Mbps, Memory: 1 << 20, Network: rtc.Config{Listen: "127.0.0.1:0"}, TrackersFile: filepath.Join(t.TempDir(), "trackers")}
	o.cfg.Link = o.startOrigin().Link()
	o.startEncoder()
	o.startRelay()
	server := &http.Server{Handler: o.relay}
	server.SetKeepAlivesEnabled(false)
	go server.Serve(o.port)
	return o
}

func (o *outpost) startOrigin() *origin.Server {
	o.settings.Listen = ports.Loopback()
	ctx, cancel := context.WithCancel(o.Context())
	s := must(origin.Start(ctx, o.settings, origin.Options{Log: quiet}))
	o.stopOrigin = sync.OnceFunc(func() { cancel(); s.Wait() })
	o.Cleanup(o.stopOrigin)
	return s
}

func (o *outpost) startEncoder() {
	token := must(os.ReadFile(filepath.Join(o.settings.Data, "ingest.token")))
	feed := ingest.NewFeed(must(ingest.NewClient("http://"+o.settings.Admin, strings.TrimSpace(string(token)))), quiet)
	feed.Live = true
	var tasks sync.WaitGroup
	o.Cleanup(tasks.Wait)
	tasks.Go(func() { feed.Run(o.Context()) })
	f := o.settings.Format()
	tasks.Go(func() {
		for ticks := time.Tick(f.Segment); o.Context().Err() == nil; <-ticks {
			feed.Add(ingest.Synthetic(f, rand.Uint32()))
		}
	})
}

func (o *outpost) startRelay() {
	o.relay = must(Start(o.cfg, quiet))
	o.stopRelay = sync.OnceFunc(o.relay.Close)
	o.Cleanup(o.stopRelay)
}

// cut moves the origin to addresses that the relay does not know, and cannot be told.
func (o *outpost) cut() {
	o.port.Close()
	o.stopOrigin()
	o.startOrigin()
}

// freeze stops the relay's loop. What the origin sends meanwhile waits for it.
func (o *outpost) freeze() {
	frozen, thawed := make(chan struct{}), make(chan struct{})
	o.thaw = sync.OnceFunc(func() { close(thawed) })
	o.Cleanup(o.thaw)
	go o.relay.viewer.Do(func(mesh.Time) { close(frozen); <-thawed })
	<-frozen
}

// away stops the relay until the moment that it is asked.
func (o *outpost) away(trackersFile string) {
	o.stopRelay()
	o.cfg.TrackersFile, o.thaw = trackersFile, o.startRelay
}

func (o *outpost) order(action programme.Action) (m dashboard.Match) {
	await(o, "an order to be taken", func() bool {
		l, err := must(control.NewClient(o.settings, "")).Order(o.Context(), control.Order{Action: action, Title: map[programme.Action]string{programme.Start: "Final"}[action]})
		if err == nil {
			m = l.Matches[len(l.Matches)-1]
		}
		return err == nil
	})
	return m
}

// ask is a cache's request, which is never given a last resort unasked.
func (o *outpost) ask(method, path string) *httptest.ResponseRecorder {
	return o.resort(method, path, "0")
}

func (o *outpost) resort(method, path, level string) *httptest.ResponseRecorder {
	w, req := httptest.NewRecorder(), httptest.NewRequestWithContext(o.Context(), method, path, nil)
	req.Header.Set("Via", "1.1 cache")
	req.Header.Set("Layermesh-Last-Resort", level)
	o.relay.ServeHTTP(w, req)
	return w
}

// knows reports whether the relay has had the manifest of a segment, or a later one.
func (o *outpost) knows(seq uint32) (yes bool) {
	o.relay.viewer.Do(func(mesh.Time) { yes = o.relay.source.newest != nil && o.relay.source.newest.Seq >= seq })
	return yes
}

// A question is a request below one of a relay's routes, with the test of a current answer.
type question struct {
	name    string
	current func(*httptest.ResponseRecorder) bool
}

// questions returns those for each route, when a match is live and its segment seq has long been due.
func (o *outpost) questions(seq uint32) map[string][]question {
	type answer = *httptest.ResponseRecorder
	store, manifest := o.relay.source.objects, fmt.Sprint(seq, ".manifest")
	given := func(a answer) bool { return a.Code == http.StatusOK }
	saysNo := func(word string) func(answer) bool {
		return func(a answer) bool { return given(a) && !strings.Contains(a.Body.String(), word) && o.knows(seq) }
	}
	return map[string][]question{
		// These two speak only of what this relay holds. Viewers go by the signed notice and bulletins.
		store.Folder(): {
			{objects.NowName, func(a answer) bool { return given(a) && uncacheable(a) }},
			{manifest, func(a answer) bool {
				return given(a) || strings.Contains(a.Header().Get("Cache-Control"), "max-age=1,")
			}},
		},
		store.PastFolder(): {
			{manifest, given},
			{fmt.Sprint("1/", seq, ".layer"), given},
			{objects.ReachName, func(a answer) bool {
				return given(a) && (uncacheable(a) || a.Body.Len() == 0 || objects.DecodeReach(a.Body.Bytes()).Has(seq))
			}},
		},
		o.cfg.Link.HLSPath(): {{"1.m3u8", saysNo("ENDLIST")}, {"live.m3u8", saysNo("ENDLIST")}},
		"/healthz":           {{"", saysNo(`"ok":false`)}},
		"/metrics": {{"", func(a answer) bool {
			return given(a) && (strings.Contains(a.Body.String(), "relay_ok 0") || o.knows(seq))
		}}},
	}
}

func uncacheable(a *httptest.ResponseRecorder) bool {
	return a.Header().Get("Cache-Control") == "no-store"
}

func TestEveryRouteOfAStaleRelayGivesTheCurrentAnswerOrRefuses(t *testing.T) {
	for fault, begin := range map[string]func(*outpost){
		"cut off":   (*outpost).cut,
		"restarted": func(o *outpost) { o.away(o.cfg.TrackersFile) },
		"blank":     func(o *outpost) { o.away(filepath.Join(o.TempDir(), "trackers")) },
		"old disk":  func(o *outpost) { o.away(o.cfg.TrackersFile); o.cut() },
		"full disk": func(o *outpost) { o.away(filepath.Join(o.TempDir(), "cannot", "be", "written")) },
	} {
		memnet.Run(t, fault, func(t *testing.T) { askWhenStale(t, begin) })
	}
	// A bubble's clock stands still while anything waits for the loop's mutex, so this one is in real time. It only waits for events.
	t.Run("frozen", func(t *testing.T) { askWhenStale(t, (*outpost).freeze) })
}

// askWhenStale begins a fault between two matches, and asks every route during the second.
func askWhenStale(t *testing.T, begin func(*outpost)) {
	o := newOutpost(t)
	playlist := func() string { return o.resort(http.MethodGet, o.cfg.Link.HLSPath()+"1.m3u8", "1").Body.String() }
	o.order(programme.Start)
	await(t, "the first match to be listed", func() bool { return strings.Contains(playlist(), "EXTINF") })
	ended := o.order(programme.End)
	await(t, "the relay to have all of it", func() bool {
		return strings.Contains(playlist(), "ENDLIST") && o.relay.memory.Reach(t.Context()).Has(ended.Last)
	})

	begin(o)
	o.order(programme.Start)
	// A relay may go by word of a pause for leastStale, and by a reach for three times reachEvery.
	await(t, "the second match to be well under way", func() bool {
		l, err := must(control.NewClient(o.settings, "")).Programme(t.Context())
		return err == nil && l.OnAir && l.Now.Sub(l.Matches[len(l.Matches)-1].Start) > 12*time.Second
	})
	o.thaw()

	var asking sync.WaitGroup
	defer asking.Wait()
	questions := o.questions(ended.Last + 2)
	for path := range o.relay.routes(o.cfg.Link) {
		if len(questions[path]) == 0 {
			t.Errorf("nothing is asked of %s", path)
		}
		for _, q := range questions[path] {
			asking.Go(func() {
				for i, began := 0, time.Now(); i < 2 || time.Since(began) < 2*time.Second; i++ {
					method := []string{http.MethodGet, http.MethodHead}[i%2]
					a := o.ask(method, path+q.name)
					if refused := (a.Code == http.StatusTooManyRequests || a.Code >= 500) && uncacheable(a); !refused && !q.current(a) {
						t.Errorf("%s %s gave %d (%s): %.300q", method, path+q.name, a.Code, a.Header().Get("Cache-Control"), a.Body)
						return
					}
					time.Sleep(time.Duration(i) * 2 * time.Millisecond)
				}
			})
		}
	}
}
