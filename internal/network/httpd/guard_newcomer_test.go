package httpd

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/node"
)

func TestANewEncoderGetsThroughAFloodFromManySources(t *testing.T) {
	for _, start := range []func(*httptest.Server){(*httptest.Server).Start, (*httptest.Server).StartTLS} {
		port := httptest.NewUnstartedServer(http.NotFoundHandler())
		g := NewGuard(port.Listener)
		g.Expect("the token")
		// A bucket that has seen a later time does not refill, so all of this happens in one instant, however slow the machine is.
		g.public.turns.Spend(node.Now()+24*time.Hour, 0, 0, strangerRate, strangerRate)
		for stranger := range mesh.Source(3000) {
			socket, _ := net.Pipe()
			if loser := g.enter(&guarded{Conn: socket, guard: g, source: 1 + stranger}); loser != nil {
				loser.Close()
			}
		}
		if held := g.doorstep.table.Len(); held > g.places {
			t.Errorf("%d strangers are kept waiting", held)
		}
		port.Listener = g
		start(port)
		defer port.Close()
		for _, token := range []string{"a guess", "the token"} {
			transport := port.Client().Transport.(*http.Transport).Clone()
			if transport.TLSClientConfig != nil {
				transport.TLSClientConfig.NextProtos = []string{"http/1.1", Knock(token)}
			}
			request := must(http.NewRequest(http.MethodGet, port.URL, nil))
			request.Header.Set("Authorization", "Bearer "+token)
			reply, err := transport.RoundTrip(request)
			if err == nil {
				reply.Body.Close()
			}
			if (err == nil) != (token == "the token") {
				t.Errorf("at %s, one who has %s gets the error %v", port.URL, token, err)
			}
		}
	}
}
