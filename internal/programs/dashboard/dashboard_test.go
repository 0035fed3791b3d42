package dashboard

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/lab/known"
)

func request(d *Dashboard, method, path, site string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(method, path, nil)
	r.Header.Set("Sec-Fetch-Site", site)
	d.ServeHTTP(w, r)
	return w
}

func TestFigures(t *testing.T) {
	d := New()
	for i := range 2 * points {
		d.Record(Snapshot{
			At: time.Duration(i+1) * time.Second, Status: OnAir, Seq: uint32(i), SentBytes: int64(i) * 1000,
			Format: stream.Format{Segment: time.Second, Ladder: []int{8, 16}},
			Census: tracker.Census{Audience: 7, Reports: 7, States: [5]int{1: 1, 3: 6}, Layers: [9]int{1, 2, 4}},
		})
	}
	for path, want := range map[string]int{"/state": points, "/state?after=598000": 2} {
		var state struct{ Points []point }
		if err := json.NewDecoder(request(d, "GET", path, "none").Body).Decode(&state); err != nil || len(state.Points) != want {
			t.Fatalf("%s has %d points, %v", path, len(state.Points), err)
		}
		if p := state.Points[0]; p.Played != 2*1000+4*3000 || p.Upload != 1000 {
			t.Errorf("got %+v", p)
		}
	}
	metrics := request(d, "GET", "/metrics", "none").Body.String()
	for _, want := range []string{`status{status="on_air"} 1`, `viewers{state="queued"} 1`, `viewers_by_layers{layers="2"} 4`, "saved_bytes_total 7.787e+06"} {
		if !strings.Contains(metrics, "\nlayermesh_"+want+"\n") {
			t.Errorf("the metrics lack %s", want)
		}
	}
}

func TestNothingIsClaimedWithoutFreshReports(t *testing.T) {
	d := New()
	for _, reports := range []int{5, 0} {
		d.Record(Snapshot{Format: stream.Format{Ladder: []int{8}}, Census: tracker.Census{Audience: 7, Layers: [9]int{1: 7}, Reports: reports}})
		if played := d.history[len(d.history)-1].Played; (played > 0) != (reports > 0) {
			t.Errorf("with %d reports, %v is played", reports, played)
		}
		metrics := request(d, "GET", "/metrics", "none").Body.String()
		for _, name := range []string{"base_on_time_ratio", "spare_capacity_ratio"} {
			if shown := strings.Contains(metrics, "\nlayermesh_"+name+" 0\n"); shown != (reports > 0) {
				t.Errorf("with %d reports, %s is shown: %v", reports, name, shown)
			}
		}
	}
}

func TestOnlyThePageCanPressItsButtons(t *testing.T) {
	pressed := 0
	d := New(Action{"Halftime", func() { pressed++ }})
	request(d, "POST", "/actions/0", "cross-site")
	request(d, "GET", "/actions/0", "same-origin")
	if w := request(d, "POST", "/actions/0", "same-origin"); w.Code != http.StatusOK || pressed != 1 {
		t.Fatalf("status %d after %d presses", w.Code, pressed)
	}
}

// docs/operating.md: bandwidth saved is "what is played, less what the origin sends". Here the
// origin sends its one viewer every byte, a delay before that is played.
func TestNothingIsSavedOnAViewerThatTheOriginFeeds(t *testing.T) {
	const segments, delay = 20, 8
	format := stream.Format{Segment: time.Second, Delay: delay * time.Second, Ladder: []int{4000}}
	for _, c := range []struct{ viewers, stale int }{{1, 0}, {1, 7}, {3, 7}} { // a last report may be so many seconds old
		d := New()
		for i := range segments + 3*delay {
			census, made := tracker.Census{Audience: c.viewers, Reports: c.viewers}, min(i, segments)
			if i > delay && i <= segments+delay+c.stale {
				census.Layers[1] = c.viewers
			}
			d.Record(Snapshot{At: time.Duration(i+1) * time.Second, Format: format, Seq: uint32(made), Census: census, SentBytes: int64(made) * int64(format.Rate(1))})
		}
		if got, want := d.saved/format.Rate(1), float64((c.viewers-1)*segments); got != want {
			t.Errorf("%+v: %.0f segments were saved, want %.0f", c, got, want)
		}
	}
}

func TestViewersAtARelayAreCounted(t *testing.T) {
	for tag, want := range map[string]int{"ours": 7, "a rehearsal's": 0} {
		ctx, stop := context.WithCancel(t.Context())
		relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			json.NewEncoder(w).Encode(relayed{Tag: tag, Children: 5, Queued: 2})
		}))
		d := New()
		go d.FollowRelay(ctx, relay.URL, "ours")
		for asked := false; !asked; time.Sleep(time.Millisecond) {
			d.mu.Lock()
			asked = len(d.relays) > 0
			d.mu.Unlock()
		}
		d.Record(Snapshot{})
		if p := d.history[0]; p.AtRelays+p.QueuedAtRelays != want || want > 0 && !strings.Contains(request(d, "GET", "/metrics", "none").Body.String(), "relay_children 5\n") {
			t.Errorf("%s: %+v", tag, p)
		}
		stop()
		relay.Close()
	}
}

// counted follows a relay until it has been asked twice over, or all of 12 viewers are counted, and returns the figures.
func counted(t *testing.T, d *Dashboard, address string) point {
	go d.FollowRelay(t.Context(), address, "ours")
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		d.Record(Snapshot{})
		if p := d.history[len(d.history)-1]; p.AtRelays == 12 || time.Since(began) > 2*relayEvery {
			return p
		}
	}
}

// twoServers answers as the one that is chosen, of two with 12 viewers in all.
func twoServers(choose func(*http.Request) int) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		i := choose(r)
		json.NewEncoder(w).Encode(relayed{Tag: "ours", Server: fmt.Sprint(i), Children: []int{5, 7}[i]})
	})
}

// A balancer gives each connection to the next server.
func TestViewersAtEveryServerBehindANameAreCounted(t *testing.T) {
	t.Parallel()
	type key struct{}
	var connections atomic.Int32
	name := httptest.NewUnstartedServer(twoServers(func(r *http.Request) int { return r.Context().Value(key{}).(int) }))
	name.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, key{}, int(connections.Add(1)%2))
	}
	name.Start()
	defer name.Close()
	if p := counted(t, New(), name.URL); p.AtRelays != 12 {
		t.Errorf("it counts %d of 12 viewers", p.AtRelays)
	}
}

// The second server has two of the addresses.
func TestViewersAtEveryAddressOfANameAreCountedOnce(t *testing.T) {
	t.Parallel()
	ips, port := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, "0"
	for i, ip := range ips {
		listener, err := net.Listen("tcp", ip+":"+port)
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		_, port, _ = net.SplitHostPort(listener.Addr().String())
		go http.Serve(listener, twoServers(func(*http.Request) int { return min(i, 1) }))
	}
	d := New()
	d.lookUp = func(context.Context, string) ([]string, error) { return ips, nil }
	if p := counted(t, d, "http://localhost:"+port); p.AtRelays != 12 {
		t.Errorf("it counts %d of 12 viewers", p.AtRelays)
	}
}

func TestViewersAtAServerToWhichTheOriginIsNeverLedAreCounted(t *testing.T) {
	if t.Parallel(); known.Bug(t, "relay-31", `of 12 viewers`) {
		return
	}
	name := httptest.NewServer(twoServers(func(*http.Request) int { return 0 })) // it goes by the caller's address
	defer name.Close()
	if p := counted(t, New(), name.URL); p.AtRelays != 12 {
		t.Errorf("it counts %d of 12 viewers", p.AtRelays)
	}
}

func TestViewersAtRelaysWeighAsMuchAsThoseInTheMesh(t *testing.T) {
	d := New()
	d.relays["a"] = servers{"a": {Reports: 2000, OnTime: 1000, heard: time.Now()}}
	d.Record(Snapshot{Census: tracker.Census{Audience: 9000, States: [5]int{0: 1000, 3: 8000}, Reports: 1800, BaseOnTime: 1}})
	if got := d.history[0].BaseOnTime; got != 0.9 {
		t.Errorf("1,000 of 10,000 have no picture, and the ratio is %v", got)
	}
}

func TestARelayThatHasRestartedIsCountedOnce(t *testing.T) {
	var process atomic.Int32
	name := httptest.NewServer(twoServers(func(*http.Request) int { return int(process.Load()) }))
	defer name.Close()
	s := servers{}
	for range 2 {
		s.ask(t.Context(), name.Client(), name.URL, "ours")
		process.Store(1)
	}
	if len(s) != 1 || s["1"].Children != 7 {
		t.Errorf("it counts %+v", s)
	}
}

// The round ends after three answers, which is too few to show that a server has gone.
func TestAFarRelayThatHasRestartedIsCountedOnce(t *testing.T) {
	for uptime, want := range map[time.Duration]int{time.Second: 1, time.Hour: 2} {
		round, end := context.WithCancel(t.Context())
		var asked atomic.Int32
		name := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if asked.Add(1) > 3 {
				end()
			}
			fmt.Fprintf(w, `{"tag": "ours", "server": "new", "uptime_ms": %d}`, uptime.Milliseconds())
		}))
		s := servers{"old": {heard: time.Now().Add(-relayEvery)}}
		s.ask(round, name.Client(), name.URL, "ours")
		end()
		if name.Close(); len(s) != want {
			t.Errorf("with a server that has been up for %v, it counts %+v", uptime, s)
		}
	}
}
