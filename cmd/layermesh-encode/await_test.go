package main

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"layermesh/internal/ingest"
	"layermesh/internal/stream"
)

func TestTheEncoderWaitsForAnOriginThatIsDownBehindAProxy(t *testing.T) {
	want := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400}}
	origin, up := &ingest.Handler{Format: want, Token: "secret"}, false
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if up {
			origin.ServeHTTP(w, r)
		} else {
			up = true
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	defer proxy.Close()
	client, _ := ingest.NewClient(proxy.URL, origin.Token)
	if got, err := awaitFormat(t.Context(), client, slog.New(slog.DiscardHandler)); err != nil || got.Delay != want.Delay {
		t.Errorf("got %v, %v", got, err)
	}
}
