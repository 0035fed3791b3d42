package main

import (
	"bufio"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"layermesh/internal/network/ports"
	"layermesh/internal/programs/watch"
)

// The released programs wrote these folders and their links themselves. Each has twelve segments.
func TestAFolderAndALinkOfAnEarlierReleasePlay(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.1", "0.2"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			data := t.TempDir()
			if err := os.CopyFS(data, os.DirFS("../../internal/ledger/upgrade/testdata/"+release)); err != nil {
				t.Fatal(err)
			}
			address := ports.Loopback()
			old, _ := os.ReadFile(filepath.Join(data, "link"))
			link := strings.Replace(string(old), "127.0.0.1:18080", address, 1)

			origin := program(t, "origin", "--data", data, "--synthetic", "--listen", address, "--admin", "127.0.0.1:0")
			for _, setting := range []string{"SEGMENT_MS=500", "DELAY_MS=2000", "LAYERS_KBPS=40,80", "UDP=127.0.0.1:0"} {
				origin.Env = append(origin.Env, "LAYERMESH_ORIGIN_"+setting)
			}
			origin.Stderr = t.Output()
			stdout, _ := origin.StdoutPipe()
			if err := origin.Start(); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { origin.Wait() })
			if printed, _ := bufio.NewReader(stdout).ReadString('\n'); printed != link {
				t.Fatalf("the link was %q, and is now %q", link, printed)
			}

			var played watch.PlayLine
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			_, said := watchUntil(ctx, writerFunc(func(lines []byte) (int, error) {
				for _, p := range reportedPlays(lines) {
					if p.Layers > 0 && p.Seq > 12 {
						played = p
						stop()
					}
				}
				return len(lines), nil
			}), link, "--json")
			if played.Layers == 0 {
				t.Errorf("the old link played nothing new: %s", said)
			}
		})
	}
}
