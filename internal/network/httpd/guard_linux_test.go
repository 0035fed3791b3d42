package httpd

import (
	"net"
	"net/http"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// newGuarded returns a port that trusts whoever asks for /1.
func newGuarded(t *testing.T, places int) *port {
	t.Parallel()
	g := NewGuard(must(net.Listen("tcp", "127.0.0.1:0")))
	g.places = places
	go Serve(t.Context(), g, g.Handler(func(r *http.Request) bool { return r.URL.Path == "/1" }, http.NotFoundHandler()), quiet)
	return &port{Gate: &Gate{Listener: g}, t: t}
}

func TestStrangersCannotEndAnEncodersConnection(t *testing.T) {
	p := newGuarded(t, 4)
	encoder, first := p.dial(1, ""), p.dial(2, "")
	encoder.get(1)
	first.get(0)
	for source := range 10 {
		p.dial(3+source, "").get(0)
	}
	if encoder.get(1) == nil || first.get(0) != nil {
		t.Error("the wrong connection gave way")
	}
}

func TestAStrangersRequestsAreLimitedAndAnEncodersAreNot(t *testing.T) {
	const asked = 100 * strangerRate
	p, began := newGuarded(t, 4), time.Now()
	stranger, answered := p.dial(1, ""), 0
	for answered < asked && stranger.get(0) != nil {
		answered++
	}
	if float64(answered) > strangerRate*(1+time.Since(began).Seconds()) {
		t.Errorf("%d requests were answered in %v", answered, time.Since(began))
	}
	encoder := p.dial(2, "")
	for i := range 3 * strangerRate {
		if encoder.get(1) == nil {
			t.Fatalf("the encoder's request %d was refused", i)
		}
	}
}

func TestAnEncoderCanComeBackThroughAFloodFromManySources(t *testing.T) {
	g := NewGuard(nil)
	knock := func(source mesh.Source) (c *guarded, admitted bool) {
		socket, _ := net.Pipe()
		c = &guarded{Conn: socket, guard: g, source: source}
		return c, g.enter(c) != c
	}
	first, _ := knock(1)
	g.allows(first.RemoteAddr().String(), true)
	for try := range mesh.Source(10) {
		for stranger := range mesh.Source(1000) {
			knock(2 + 1000*try + stranger)
		}
		if _, admitted := knock(1); !admitted {
			t.Fatal("it was turned away")
		}
	}
}
