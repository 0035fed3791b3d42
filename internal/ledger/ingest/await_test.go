package ingest

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"layermesh/internal/core/stream"
)

func TestTheEncoderWaitsForAnOriginThatIsDownBehindAProxy(t *testing.T) {
	want := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400}}
	origin, up := &Handler{Format: func() stream.Format { return want }, Token: "secret"}, false
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if up {
			origin.ServeHTTP(w, r)
		} else {
			up = true
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	defer proxy.Close()
	client, _ := NewClient(proxy.URL, origin.Token)
	if got, err := client.AwaitFormat(t.Context(), slog.New(slog.DiscardHandler)); err != nil || got.Delay != want.Delay {
		t.Errorf("got %v, %v", got, err)
	}
}
