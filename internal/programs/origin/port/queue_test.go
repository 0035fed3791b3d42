package port

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/httpd"
)

func TestADoorCarriesOnFromTheLastOnesQueue(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "queue")
		// run returns the queue that a door begins with.
		run := func(booked, length, away time.Duration) time.Duration {
			p, err := Listen("listen", "127.0.0.1:0", &httpd.Limits{Upload: 1e6, Patience: door.UsualPatience}, nil, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			stop := KeepQueue(p.Gate, path)
			wait, _ := p.Gate.Queue()
			p.Gate.Resume(booked, time.Millisecond)
			time.Sleep(length + noteEvery/2)
			stop()
			p.Close()
			time.Sleep(away)
			return wait.Truncate(time.Second)
		}
		const s = time.Second
		got := [...]time.Duration{run(100*s, 10*s, 5*s), run(0, 10*s, 50*s), run(0, 70*s, 0), run(0, 0, 0)}
		if _, err := os.Stat(path); err == nil || got != [...]time.Duration{0, 89 * s, 58 * s, 0} {
			t.Errorf("they began with %v, and the file is left: %v", got, err == nil)
		}
	})
}
