package main

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/video/encode"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

func TestTheEncoderRepeatsABreakInLaterSegments(t *testing.T) {
	ctx, done := context.WithTimeout(t.Context(), time.Minute)
	defer done()
	splice, later := mediatest.Splice(1, true, 0), []byte("\x00\x00\x00\x08free")
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); bytes.Contains(body, later) && bytes.Contains(body, splice) {
			done()
		}
		w.WriteHeader(http.StatusGone)
	}))
	defer origin.Close()
	client, err := ingest.NewClient(origin.URL, "a token")
	if err != nil {
		t.Fatal(err)
	}
	cfg, health := encode.Config{Ladder: []int{100}, Segment: time.Second}, func() (h ingest.Health) { return h }
	err = new(encodeCmd).deliver(ctx, client, cfg, slog.New(slog.DiscardHandler), health, func(ctx context.Context, emit func(encode.Segment) error) error {
		for ticks := time.Tick(20 * time.Millisecond); ctx.Err() == nil; <-ticks {
			emit(encode.Segment{Layers: [][]byte{timed.Append(nil, []timed.Event{{Kind: timed.SCTE35, Data: splice}}, nil)}})
			emit(encode.Segment{Layers: [][]byte{bytes.Clone(later)}})
		}
		return nil
	})
	if ctx.Err() != context.Canceled {
		t.Errorf("no later segment had the splice: %v", err)
	}
}
