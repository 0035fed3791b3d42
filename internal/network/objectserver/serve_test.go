package objectserver_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/network/ticket"
)

var format = stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 600}}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func now() mesh.Time { return mesh.Time(time.Now().UnixMilli()) * time.Millisecond }

type site struct {
	*objectserver.Server
	names objects.Names
}

func newSite(cfg objectserver.Config) site {
	cfg.Names.Tag = 7
	cfg.Clock = func() (uint32, mesh.Time, mesh.Time, bool) { return 5, now(), now() + time.Millisecond, true }
	return site{objectserver.New(cfg), cfg.Names}
}

func sign(t testing.TB, seq uint32) (stream.Segment, [][]byte) {
	layers := [][]byte{make([]byte, 50_000), make([]byte, 75_000)}
	rand.Read(layers[0])
	rand.Read(layers[1])
	signed, err := stream.Sign(newKey(), "test", format, seq, now()+format.Delay, layers)
	if err != nil {
		t.Fatal(err)
	}
	return signed, layers
}

func (s site) get(name string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	s.ServeHTTP(w, httptest.NewRequest(http.MethodGet, s.Folder()+name, nil))
	return w
}

func TestEachObjectHasOneAddressThatAnyPageMayRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSite(objectserver.Config{})
		signed, layers := sign(t, 40)
		s.Add(signed)
		for name, want := range map[string][]byte{
			"40.manifest": signed.Raw, "1/40.layer": layers[0], "2/40.layer": layers[1], "40.video": signed.Joined(),
			"3/40.layer": nil, "1/40.video": nil, "3/40.block": nil, "040.manifest": nil, "40.manifest?x": nil, "%340.manifest": nil, "4.manifest": nil,
		} {
			w := s.get(name)
			if want != nil && (!bytes.Equal(w.Body.Bytes(), want) || !strings.Contains(w.Header().Get("Cache-Control"), "max-age=10,")) ||
				want == nil && w.Code != http.StatusNotFound || w.Header().Get("Access-Control-Allow-Origin") != "*" {
				t.Errorf("%s: %d with %d bytes, %v", name, w.Code, w.Body.Len(), w.Header())
			}
		}
	})
}

func TestARequestThatIsALittleEarlyIsHeld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSite(objectserver.Config{})
		first, _ := sign(t, 1)
		next, _ := sign(t, 2)
		s.Add(first)
		time.AfterFunc(time.Second, func() { s.Add(stream.Segment{Manifest: next.Manifest}) })
		time.AfterFunc(1500*time.Millisecond, func() {
			for piece := range (next.Upto(1) &^ 1).All() {
				s.AddBlock(next.Manifest, piece, next.Pieces[piece])
			}
		})
		began := time.Now()
		for _, c := range []struct {
			name     string
			code, ms int
		}{{"9.manifest", 404, 0}, {"2.manifest", 200, 1000}, {"1/2.layer", 200, 1500}, {"3.manifest", 404, 3000}} {
			w := s.get(c.name)
			if took := int(time.Since(began).Milliseconds()); w.Code != c.code || took != c.ms || strings.Contains(w.Header().Get("Cache-Control"), "max-age=1,") != (c.code == 404) {
				t.Errorf("%s: %d at %d ms with %v, want %d at %d", c.name, w.Code, took, w.Header(), c.code, c.ms)
			}
		}
	})
}

func TestTheTimeIsNeverCachedAndTheNewsBriefly(t *testing.T) {
	s := newSite(objectserver.Config{Names: objects.Names{Secret: []byte("secret")}})
	signed, _ := sign(t, 40)
	s.Add(signed)
	s.Notice(stream.Notice{At: now(), Until: now() + time.Second})
	s.Post(stream.Bulletin{Topic: stream.Programme, Version: 3})
	w := s.get(objects.NowName + "?unique")
	r, err := cdn.DecodeReading(w.Body.Bytes())
	if err != nil || w.Header().Get("Cache-Control") != "no-store" || r.Clock != 5 || r.Latest-r.Earliest > time.Second || now()-r.Earliest > time.Minute ||
		r.Newest != signed.Mark() || r.Segment != time.Second || r.News.Next != 41 || r.News.Notice.Until == 0 || len(r.News.Bulletins) != 1 {
		t.Errorf("got %+v, %v, %v", r, err, w.Header())
	}
	news := func(at mesh.Time) string {
		return s.names.Name(objects.Object{Kind: objects.News, Seq: cdn.NewsAt(at).Seq})
	}
	if w := s.get(news(now())); !bytes.Equal(w.Body.Bytes(), r.News.Encode()) {
		t.Errorf("the news: %d", w.Code)
	}
	for _, off := range []time.Duration{-time.Minute, time.Minute} {
		if w := s.get(news(now() + off)); w.Code != http.StatusNotFound {
			t.Errorf("the news of %v from now: %d", off, w.Code)
		}
	}
}

func TestOnlyTheHolderOfAGoodTicketGetsVideo(t *testing.T) { bubble.Test(t, onlyTheHolderGetsVideo) }

func onlyTheHolderGetsVideo(t *testing.T) {
	issuer, holder := ticket.Issuer{Key: newKey(), Audience: "test"}, newKey()
	s := newSite(objectserver.Config{Names: objects.Names{Secret: []byte("secret")}, Rule: ticket.Rule{Issuer: issuer.Key.Public().(ed25519.PublicKey), Audience: "test"}})
	signed, layers := sign(t, 40)
	s.Add(signed)
	public := holder.Public().(ed25519.PublicKey)
	good := issuer.Ticket(public, time.Now().Add(time.Minute))
	for why, name := range map[string]string{
		"no code":               "1/40.layer",
		"a neighbour's ticket":  objects.PassesName + s.names.Prove(good, newKey(), now()),
		"an old proof":          objects.PassesName + s.names.Prove(good, holder, now()-2*time.Minute),
		"another stream's":      objects.PassesName + objects.Names{Tag: 8}.Prove(good, holder, now()),
		"an expired ticket":     objects.PassesName + s.names.Prove(issuer.Ticket(public, time.Now().Add(-time.Second)), holder, now()),
		"another site's ticket": objects.PassesName + s.names.Prove(ticket.Issuer{Key: newKey(), Audience: "test"}.Ticket(public, time.Now().Add(time.Minute)), holder, now()),
	} {
		if w := s.get(name); w.Code != http.StatusForbidden {
			t.Errorf("%s: %d", why, w.Code)
		}
	}
	w := s.get(objects.PassesName + s.names.Prove(good, holder, now()))
	passes, period := objects.Passes(w.Body.Bytes()), objects.PeriodOf(signed.Manifest)
	pass := func(seconds time.Duration) objects.Pass {
		return passes.For(objects.PeriodAt(now() + seconds*time.Second))
	}
	if w.Header().Get("Cache-Control") != "no-store" || pass(-7) == nil || pass(50) == nil || pass(60+objects.PassSegments) != nil {
		t.Errorf("passes for a minute from segment 40: %d, %x, %v", w.Code, passes, w.Header())
	}
	if w := s.get(passes.For(period).Name(objects.Object{Kind: objects.Layer, Seq: 40, Layer: 1, Period: period})); !bytes.Equal(w.Body.Bytes(), layers[0]) {
		t.Errorf("with a pass: %d", w.Code)
	}

	time.Sleep(90 * time.Second) // a pause, in which the ticket expires
	next, _ := sign(t, 41)
	s.Add(next)
	for pass := range slices.Chunk(objects.Pass(passes[4:]), 16) {
		for _, kind := range []objects.Kind{objects.Manifest, objects.Layer, objects.Video} {
			for claimed := period - 80; claimed < period+160; claimed += objects.PassSegments {
				o := objects.Object{Kind: kind, Seq: 41, Layer: 1}
				byNumber := s.get(pass.Name(o)).Code
				if o.Period = claimed; byNumber != http.StatusForbidden || s.get(pass.Name(o)).Code != http.StatusForbidden {
					t.Fatalf("an expired ticket's pass opens the next segment's %s", kind)
				}
			}
		}
	}
}

func FuzzWhatComesOverHTTPS(f *testing.F) {
	names := objects.Names{Secret: []byte("secret")}
	f.Add(cdn.Reading{Latest: time.Second}.Encode(), uint32(0))
	f.Add([]byte(names.Passes(5, 50)), uint32(50))
	f.Add([]byte(names.Prove("ticket", newKey(), 0)), uint32(0))
	f.Fuzz(func(t *testing.T, b []byte, seq uint32) {
		if r, err := cdn.DecodeReading(b); err == nil && (r.Earliest < 0 || r.Latest < r.Earliest) {
			t.Errorf("read %+v", r)
		}
		if pass := objects.Passes(b).For(seq); !bytes.Contains(b, pass) {
			t.Errorf("made up the pass %x", pass)
		}
		if _, _, ok := names.Examine(string(b), time.Hour); ok {
			t.Error("accepted a proof that nobody made then")
		}
	})
}
