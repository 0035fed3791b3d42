package main

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/video/encode"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// takesAll is a ledger that numbers whatever it is handed.
type takesAll struct {
	format stream.Format
	took   func(ledger.Handover)
	last   atomic.Uint32
}

func (l *takesAll) Status() ledger.Status { return ledger.Status{Format: l.format} }

func (l *takesAll) Submit(h ledger.Handover) (ledger.Receipt, error) {
	if h.Feed == "" {
		return ledger.Receipt{}, nil
	}
	l.took(h)
	return ledger.Receipt{Mark: stream.Mark{Seq: l.last.Add(1)}, Format: ledger.WithLadder(l.format)}, nil
}

// encoding returns a good command line, and what its origin, which has this ladder or none, is handed.
func encoding(t *testing.T, ladder ...int) (encodeCmd, *[]ledger.Handover) {
	var handed []ledger.Handover
	format := stream.Format{Segment: time.Second, Delay: time.Minute, Ladder: ladder}
	origin := &ingest.Handler{Token: "secret", Ledger: &takesAll{format: format, took: func(h ledger.Handover) { handed = append(handed, h) }}}
	server := httptest.NewServer(origin)
	t.Cleanup(server.Close)
	return encodeCmd{Input: "test", Origin: []string{server.URL}, Token: origin.Token, Size: "256x144", SoundKbps: 32, FFmpeg: string(mediatest.Program())}, &handed
}

func twoSeconds(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "film.mp4")
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "testsrc2=d=2:r=30[out0];sine=d=2[out1]", path)
	return path
}

func wantTwoSeconds(t *testing.T, file []byte) {
	t.Helper()
	if got := mediatest.Pictures(t, file, media.Size{Width: 64, Height: 36}); len(got) != 60 {
		t.Errorf("two seconds came out as %d pictures", len(got))
	}
}

func TestAFileReachesTheOriginInTheLadderThatEitherHas(t *testing.T) {
	for name, l := range map[string]struct{ origin, flag, want []int }{
		"neither":     {want: []int{400, 1, 1, 2400}},
		"the encoder": {flag: []int{200, 300}, want: []int{200, 300}},
		"the origin":  {origin: []int{400, 500, 700, 1000, 1400}, want: []int{400, 500, 700, 1000, 1400}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, handed := encoding(t, l.origin...)
			c.Input, c.LayersKbps = twoSeconds(t), l.flag
			if err := c.run(t.Context(), slog.New(slog.DiscardHandler)); err != nil {
				t.Fatal(err)
			}
			var segments [][][]byte
			for _, h := range *handed {
				if segments = append(segments, h.Layers); !slices.Equal(h.Ladder, l.want) || len(h.Layers) != len(l.want) {
					t.Errorf("got %d layers, said to be of %v", len(h.Layers), h.Ladder)
				}
			}
			wantTwoSeconds(t, mediatest.MP4(t, segments...))
		})
	}
}

func TestAPreviewNeedsNoOrigin(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "preview")
	var said strings.Builder
	if status := run(t.Context(), []string{"encode", twoSeconds(t), "--preview", dir, "--size", "256x144", "--layers-kbps", "200,300"}, &said, &said); status != 0 {
		t.Fatal(&said)
	}
	for _, name := range []string{"1.mp4", "2.mp4"} {
		file, _ := os.ReadFile(filepath.Join(dir, name))
		wantTwoSeconds(t, file)
	}
}

func TestTheEncodersMistakesAreNamed(t *testing.T) {
	// This ffmpeg is the real one, but for its list of encoders.
	free := filepath.Join(t.TempDir(), "ffmpeg-free")
	if err := os.WriteFile(free, []byte("#!/bin/sh\nffmpeg \"$@\" | grep -v 264\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	for want, spoil := range map[string]func(*encodeCmd){
		`--size "720p"`:        func(c *encodeCmd) { c.Size = "720p" },
		"picture is 255x144":   func(c *encodeCmd) { c.Size = "255x144" },
		"--fps is 61":          func(c *encodeCmd) { c.FPS = 61 },
		"wrong or missing":     func(c *encodeCmd) { c.Token = "guess" },
		"cannot run avconv":    func(c *encodeCmd) { c.FFmpeg = "avconv" },
		"has no H.264 encoder": func(c *encodeCmd) { c.FFmpeg = free },
		"--codec one of libx":  func(c *encodeCmd) { c.Codec = "libvpx" },
		"libx264 does not wor": func(c *encodeCmd) { c.Codec, c.Preset = "libx264", "hasty" },
		"cannot listen at":     func(c *encodeCmd) { c.Listen = true },
		"decoded from nofilm":  func(c *encodeCmd) { c.Input = "nofilm" },
		"ladder is [200 300]":  func(c *encodeCmd) { c.LayersKbps = []int{200, 400} },
		"layer 2 has no room":  func(c *encodeCmd) { c.Preview, c.LayersKbps = t.TempDir(), []int{200, 9} },
	} {
		c, _ := encoding(t, 200, 300)
		spoil(&c)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		if err := c.run(ctx, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		cancel()
	}
}

func TestASecretsFileMayBeAsWindowsSavesIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	for _, text := range []string{"a-long-and-secret-word\r\n", "\ufeffa-long-and-secret-word\r\n", "\xff\xfe" + strings.Join(strings.Split("a-long-and-secret-word\r\n", ""), "\x00") + "\x00"} {
		os.WriteFile(path, []byte(text), 0o600)
		got, err := (&encodeCmd{Input: "rtmp://0.0.0.0/live", Listen: true, PassphraseFile: path, StreamKeyFile: path}).source(encode.Config{})
		if err != nil || got.Passphrase != "a-long-and-secret-word" || got.StreamKey != got.Passphrase {
			t.Errorf("%q was read as %q and %q: %v", text, got.Passphrase, got.StreamKey, err)
		}
	}
}
