package dashboard

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/tracker"
	"layermesh/internal/lab/bubble"
)

// relay stands in for one whose viewers all play every layer.
type relay struct {
	Relay
	key   ed25519.PrivateKey
	began time.Time
}

func newRelay(viewers int) *relay {
	public, key, _ := ed25519.GenerateKey(nil)
	return &relay{Relay{
		Tag: "ours", Key: KeyText(public), Server: rand.Text(), OK: true, Addr: mesh.FirstViewer + 2, Children: viewers,
	}, key, time.Now()}
}

func (r *relay) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	public := r.Relay
	public.Tag = Veil(r.Tag)
	json.NewEncoder(w).Encode(public)
}

func (o *origin) post(body []byte) int {
	w := httptest.NewRecorder()
	o.Reports().ServeHTTP(w, httptest.NewRequest("POST", ReportPath, bytes.NewReader(body)))
	return w.Code
}

func (r *relay) reportTo(o *origin) int {
	r.UptimeMS, r.TimeMS = max(time.Since(r.began).Milliseconds(), r.UptimeMS+1), o.At.Milliseconds()
	return o.post(r.Sign(r.key))
}

// trust has the operator name the relays' keys.
func (o *origin) trust(relays ...*relay) {
	for _, r := range relays {
		o.RelayKeys = append(o.RelayKeys, r.Key)
	}
	o.tick()
}

// list has the origin visit an address, which the operator has listed.
func (o *origin) list(t *testing.T, address string) {
	o.Relays = []string{address}
	o.tick()
	o.visitRelays(t.Context())
	o.tick()
}

func serve(t *testing.T, h http.Handler) string {
	s := httptest.NewServer(h)
	t.Cleanup(s.Close)
	return s.URL
}

func TestOnlyTheOperatorsRelaysCanReport(t *testing.T) {
	o, listed, named, stranger := newOrigin(), newRelay(5), newRelay(7), newRelay(1000)
	o.trust(named)
	o.list(t, serve(t, listed))
	forged := newRelay(1000).Sign(named.key)
	forged = bytes.Replace(forged, []byte(`"children":1000`), []byte(`"children":1001`), 1)
	rehearsal, absurd := *named, *named
	rehearsal.Tag, absurd.HLSBytes = "a rehearsal's", 8
	for name, c := range map[string][2]int{
		"one at a listed address": {listed.reportTo(o), http.StatusOK},
		"one whose key is named":  {named.reportTo(o), http.StatusOK},
		"a stranger":              {stranger.reportTo(o), http.StatusForbidden},
		"a forgery":               {o.post(forged), http.StatusBadRequest},
		"another broadcast's":     {rehearsal.reportTo(o), http.StatusBadRequest},
		"figures that disagree":   {absurd.reportTo(o), http.StatusBadRequest},
		"nothing":                 {o.post(nil), http.StatusBadRequest},
	} {
		if c[0] != c[1] {
			t.Errorf("%s is answered %d, want %d", name, c[0], c[1])
		}
	}
	o.tick()
	o.wantMetrics(t, "relay_children 12", "relays 2", "audience 10")

	o.Relays = nil
	o.tick()
	if o.visitRelays(t.Context()); listed.reportTo(o) != http.StatusForbidden {
		t.Error("a relay that has been taken off the list is still believed")
	}
}

func TestAListedAddressWithNoRelayOfThisBroadcastIsShown(t *testing.T) {
	o, r := newOrigin(), newRelay(5)
	r.Tag = "a rehearsal's"
	address := serve(t, r)
	o.list(t, address)
	o.want(t, Good)
	o.list(t, address)
	wantWords(t, o.want(t, Warn, RelayDown), address)
	o.wantMetrics(t, "relay_children 0")
}

// The balancer goes by the caller's address. The second server has a copy of the first's key.
func TestViewersAtAServerToWhichTheOriginIsNeverLedAreCounted(t *testing.T) {
	o, first, hidden := newOrigin(), newRelay(5), newRelay(7)
	hidden.key = first.key
	// One that seems to have begun after the other was heard is taken for its restart.
	first.began, hidden.began = first.began.Add(-time.Minute), hidden.began.Add(-time.Minute)
	o.list(t, serve(t, first))
	first.reportTo(o)
	hidden.reportTo(o)
	o.tick()
	o.wantMetrics(t, "relay_children 12")
}

// The balancer gives each connection to the next server, and each has a key of its own.
func TestViewersAtEveryServerBehindANameAreCounted(t *testing.T) {
	type key struct{}
	var connections atomic.Int32
	o, servers := newOrigin(), []*relay{newRelay(5), newRelay(7)}
	name := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Context().Value(key{}).(*relay).ServeHTTP(w, r)
	}))
	name.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, key{}, servers[connections.Add(1)%2])
	}
	name.Start()
	defer name.Close()
	o.tick()
	servers[0].reportTo(o)
	o.list(t, name.URL)
	o.wantMetrics(t, "relay_children 12")
}

// The second server has two of the addresses.
func TestViewersAtEveryAddressOfANameAreCountedOnce(t *testing.T) {
	o, servers := newOrigin(), []*relay{newRelay(5), newRelay(7)}
	ips, port := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, "0"
	for i, ip := range ips {
		listener, err := net.Listen("tcp", ip+":"+port)
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		_, port, _ = net.SplitHostPort(listener.Addr().String())
		go http.Serve(listener, servers[min(i, 1)])
	}
	o.lookUp = func(context.Context, string) ([]string, error) { return ips, nil }
	o.list(t, "http://localhost:"+port)
	o.wantMetrics(t, "relay_children 12")
}

func TestARelayThatHasRestartedIsCountedOnceAndOneThatHasDiedNotAtAll(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o, r := newOrigin(), newRelay(5)
		o.trust(r)
		o.pass(5, func() { r.reportTo(o) })
		time.Sleep(100 * time.Millisecond)
		r.Server, r.began, r.UptimeMS = "again", time.Now(), 0
		o.pass(1, func() { r.reportTo(o) })
		o.wantMetrics(t, "relay_children 5")
		if !o.IsRelay(r.Addr) || o.IsRelay(mesh.FirstViewer+1) {
			t.Error("the census is not told which is the relay")
		}
		last := r.Sign(r.key)
		o.pass(8, func() { o.post(last) }) // by someone who overheard it
		o.wantMetrics(t, "relay_children 0")
		if wantWords(t, o.log.String(), "a relay has stopped reporting"); o.IsRelay(mesh.FirstViewer) || !o.IsRelay(r.Addr) {
			t.Error("the census leaves out a viewer, or takes the relay for one")
		}
	})
}

func TestViewersWhoWaitAtRelaysAreToldFromThoseWhoWaitForTheMesh(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o, r := newOrigin(), newRelay(1000)
		r.Queued = 1000
		o.Census = tracker.Census{Audience: 11000, States: [5]int{mesh.Joining: 1000, mesh.Playing: 9000, mesh.Queued: 1000}, NoRoom: 1000, Reports: 1800, BaseOnTime: 0.9}
		o.trust(r)
		o.pass(30, func() { r.reportTo(o) })
		o.wantMetrics(t, "base_on_time_ratio 0.9", "audience 11000", "relay_queued 1000")
		wantWords(t, o.want(t, Warn, RelaysFull), "1000 of 11000")
	})
}

func TestNothingIsSavedOnViewersAtARelay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o, r := newOrigin(), newRelay(10)
		o.trust(r)
		o.pass(60, func() {
			o.SentBytes, r.SentBytes, r.HLSBytes = o.SentBytes+10_000, r.SentBytes+100_000+50_000, r.HLSBytes+50_000
			r.reportTo(o)
		})
		if p := o.now(); math.Abs(*p.Saved-(1-160.0/110)) > 1e-9 || o.savings.Balance > 0 || p.Watched != 60_000+50_000 {
			t.Errorf("of %v watched, %v is saved, and %+v in all", p.Watched, *p.Saved, o.savings)
		}
		o.want(t, Good)
	})
}

func FuzzReport(f *testing.F) {
	r := newRelay(3)
	f.Add(r.Sign(r.key)[ed25519.SignatureSize:])
	f.Fuzz(func(t *testing.T, text []byte) {
		var said Relay
		json.Unmarshal(text, &said)
		o := newOrigin()
		o.trust(r)
		if o.post(append(make([]byte, ed25519.SignatureSize), text...)) == http.StatusOK {
			t.Error("it needed no signature")
		}
		o.post(said.Sign(r.key))
		if o.tick(); o.now().Total < 10 || !(o.now().BaseOnTime >= 0 && o.now().BaseOnTime <= 1) {
			t.Errorf("%s gives %+v", text, o.now())
		}
	})
}

func TestAnOldReportDrawsNoSecret(t *testing.T) {
	o, r := newOrigin(), newRelay(5)
	o.At += time.Hour
	o.trust(r)
	r.TimeMS = (o.At - time.Minute).Milliseconds()
	if old, fresh := o.post(r.Sign(r.key)), r.reportTo(o); old != http.StatusBadRequest || fresh != http.StatusOK {
		t.Errorf("an old report is answered %d, and a fresh one %d", old, fresh)
	}
}
