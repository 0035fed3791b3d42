package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

func TestALivePlaylistsSegmentsSayWhereInItTheyAre(t *testing.T) {
	t.Parallel()
	list := filepath.Join(t.TempDir(), "a.m3u8")
	mediatest.FFmpeg(t, nil, append(strings.Fields("-f lavfi -i testsrc2=s=128x72:d=30 -c:v libx264 -g 25 -sc_threshold 0 -hls_time 10 -hls_flags omit_endlist"), list)...)
	os.Chtimes(list, time.Time{}, time.Now().Add(time.Hour)) // so that its packager never seems dead
	const first = 133_200                                    // as ffmpeg begins such a stream
	for _, passthrough := range []bool{true, false} {
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		defer stop()
		handed := make(chan ledger.Handover, 100)
		origin := httptest.NewServer(&ingest.Handler{Token: "secret", Ledger: &takesAll{format: stream.Format{Segment: time.Second, Delay: time.Minute}, took: func(h ledger.Handover) {
			if handed <- h; len(handed) > 1 {
				stop()
			}
		}}})
		c, _ := encoding(t)
		c.Input, c.Passthrough, c.Origin = list, passthrough, []string{origin.URL}
		err := c.run(ctx, slog.New(slog.DiscardHandler))
		if origin.Close(); len(handed) == 0 {
			t.Fatal(err)
		}
		for n := range int64(len(handed)) {
			h := <-handed
			dropped := h.Source.Ticks - first - n*timed.Second // by an encoder that is short of CPU
			if h.Source.Name == "" || dropped < 0 || dropped%(timed.Second/25) != 0 || passthrough && dropped > 0 {
				t.Errorf("with passthrough %t, segment %d is from %+v", passthrough, n, h.Source)
			} else if listed := 29*time.Second - time.Duration(h.Source.Ticks-first)*time.Second/timed.Second; h.Source.Making < listed {
				t.Errorf("with passthrough %t, segment %d is said to be %v old, though %v is listed after it", passthrough, n, h.Source.Making, listed)
			}
		}
	}
}

func TestAnEncoderThatStartsBetweenMatchesKeepsTheLastLadder(t *testing.T) {
	t.Parallel()
	c, handed := encoding(t)
	target, _ := url.Parse(c.Origin[0])
	between := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprint(w, `{"segment_ms":1000,"delay_ms":60000,"last_layers_kbps":[200,300]}`)
		} else {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		}
	}))
	defer between.Close()
	c.Input, c.Origin = twoSeconds(t), []string{between.URL}
	if err := c.run(t.Context(), slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	} else if got := (*handed)[0].Ladder; !slices.Equal(got, []int{200, 300}) {
		t.Errorf("its ladder is %v", got)
	}
}

func TestASegmentSaysWhenItsFirstPictureCameAndAFilmsDoesNot(t *testing.T) {
	t.Parallel()
	clip := mediatest.FFmpeg(t, nil, strings.Fields("-f lavfi -i testsrc2=s=128x72:d=2 -c:v libx264 -f mpegts -")...)
	camera := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(clip) }))
	defer camera.Close()
	for _, live := range []bool{true, false} {
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		defer stop()
		handed := make(chan ledger.Source, 100)
		origin := httptest.NewServer(&ingest.Handler{Token: "secret", Ledger: &takesAll{format: stream.Format{Segment: time.Second, Delay: time.Minute}, took: func(h ledger.Handover) {
			handed <- h.Source
			stop()
		}}})
		c, _ := encoding(t)
		c.Input, c.Live, c.Film, c.Origin = camera.URL, live, !live, []string{origin.URL}
		err := c.run(ctx, slog.New(slog.DiscardHandler))
		if origin.Close(); len(handed) == 0 {
			t.Fatal(err)
		} else if source := <-handed; source.Making > 0 != live {
			t.Errorf("with --live %t, it is from %+v", live, source)
		}
	}
}
