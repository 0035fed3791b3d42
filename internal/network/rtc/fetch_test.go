package rtc

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"

	"layermesh/internal/network/transport"
)

func fetcher(t *testing.T) *Stack {
	t.Parallel()
	s, err := Listen(Config{Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

func TestAFetchGivesOnlyAWholeBodyWithinItsLimit(t *testing.T) {
	s := fetcher(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/short":
			w.Header().Set("Content-Length", "5")
		case "/full":
			http.Error(w, "a reason that is over the limit", http.StatusServiceUnavailable)
		case "/endless":
			for r.Context().Err() == nil {
				io.WriteString(w, "more")
			}
		case "/mute":
			<-r.Context().Done()
		}
		io.WriteString(w, "body")
	}))
	defer server.Close()
	for path, want := range map[string]int{"/": 200, "/short": 0, "/full": 503, "/endless": 0, "/mute": 0} {
		replies := make(chan transport.Reply)
		cancel := s.Fetch(server.URL+path, "", 5, func(r transport.Reply) { replies <- r })
		if path == "/mute" {
			cancel()
		}
		if r := <-replies; r.Status != want || (string(r.Body) == "body") != (want == 200) {
			t.Errorf("%s: %+v", path, r)
		}
	}
}

func TestEachServerBehindANameCanBeAskedByItself(t *testing.T) {
	s, listening := fetcher(t), map[string]string{}
	var ips []netip.Addr
	for _, ip := range []string{"192.0.2.2", "192.0.2.1", "2001:db8::1"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.Host+" "+ip) }))
		defer server.Close()
		ips, listening[net.JoinHostPort(ip, "80")] = append(ips, netip.MustParseAddr(ip)), server.Listener.Addr().String()
	}
	s.dialer.lookUp = func(context.Context, string, string) ([]netip.Addr, error) { return ips, nil }
	s.dialer.call = func(_ context.Context, network, address string) (net.Conn, error) {
		return net.Dial(network, listening[address])
	}
	found := make(chan []string)
	s.Servers("http://localhost", func(addresses []string) { found <- addresses })
	var said []string
	for _, address := range slices.Repeat(<-found, 2) {
		said = append(said, string(s.fetch(t.Context(), address, "", 100).Body))
	}
	if !slices.Equal(said, slices.Repeat([]string{"localhost 192.0.2.1", "localhost 192.0.2.2"}, 2)) {
		t.Error("they answered", said)
	}
}
