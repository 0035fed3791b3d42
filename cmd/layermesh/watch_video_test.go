package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/ports"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/watch"
	"layermesh/internal/video/clip"
)

// broadcastClip broadcasts the clip with a delay of 3 s, and returns its link. Each segment goes through alter.
func broadcastClip(t *testing.T, alter func(n int, layers [][]byte)) string {
	link, _ := broadcastClipWithConfig(t, alter)
	return link
}

func broadcastClipWithConfig(t *testing.T, alter func(n int, layers [][]byte)) (string, settings.Config) {
	t.Parallel()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	c, quiet, ctx := settings.Default(), slog.New(slog.DiscardHandler), t.Context()
	c.Data, c.Listen, c.Admin, c.LayersKbps, c.DelayMs = t.TempDir(), "127.0.0.1:0", ports.Loopback(), clip.Ladder(), 3000
	o, err := origin.Start(ctx, c, origin.Options{Log: quiet})
	check(err)
	t.Cleanup(func() { o.Wait() })
	token, err := ingest.ReadToken(filepath.Join(c.Data, "ingest.token"))
	check(err)
	client, err := ingest.NewClient("http://"+c.Admin, token)
	check(err)
	feed := ingest.NewFeed(client, quiet)
	go feed.Run(ctx)
	go func() {
		for n, second := 0, time.Tick(time.Second); ctx.Err() == nil; n++ {
			layers := clip.Segment(n, c.LayersKbps)
			if alter != nil {
				alter(n, layers)
			}
			feed.Add(layers)
			<-second
		}
	}()
	return o.Link().String(), c
}

// watchUntil watches until ctx is done, however slow the machine is to begin, and returns the exit status and the standard error.
func watchUntil(ctx context.Context, stdout io.Writer, args ...string) (int, string) {
	ctx, stop := context.WithTimeout(ctx, 2*time.Minute)
	defer stop()
	var stderr strings.Builder
	return run(ctx, append([]string{"watch", "--quiet", "--udp", "127.0.0.1:0"}, args...), stdout, &stderr), stderr.String()
}

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(b []byte) (int, error) { return w(b) }

func reportedPlays(lines []byte) (plays []watch.PlayLine) {
	for line := range bytes.Lines(lines) {
		var l watch.Line
		if json.Unmarshal(line, &l) == nil && l.Play != nil {
			plays = append(plays, *l.Play)
		}
	}
	return plays
}

// docs/developers/ingest.md: "a layer may be empty".
func TestWatchOutlivesAnEmptyUpperLayer(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	link := broadcastClip(t, func(n int, layers [][]byte) {
		if n == 8 {
			layers[2] = nil
		} else if n == 15 {
			stop()
		}
	})
	if status, said := watchUntil(ctx, io.Discard, link, "-o", "-"); status != 0 {
		t.Errorf("exit %d: %s", status, said)
	}
}

// Promise 2: playback never stalls past the deadline, and a segment that misses it is skipped and reported.
func TestWatchPlaysOnWhileItsReportIsNotRead(t *testing.T) {
	link, name := broadcastClip(t, nil), filepath.Join(t.TempDir(), "match.mp4")
	fragments := func() int {
		file, _ := os.ReadFile(name)
		return bytes.Count(file, []byte("moof"))
	}
	var report bytes.Buffer
	var once sync.Once
	during := -1
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	watchUntil(ctx, writerFunc(func(b []byte) (int, error) {
		if fragments() >= 3 {
			once.Do(func() { // as a full pipe would, or a terminal after Ctrl-S
				before := fragments()
				time.Sleep(6 * time.Second)
				during = fragments() - before
				time.AfterFunc(3*time.Second, stop)
			})
		}
		return report.Write(b)
	}), link, "--json", "-o", name)
	skips := 0
	for _, p := range reportedPlays(report.Bytes()) {
		if p.Layers == 0 {
			skips++
		}
	}
	if during+skips < 5 {
		t.Errorf("in those 6 s the video got %d segments; the rest came late, and %d skips were reported", during, skips)
	}
}
