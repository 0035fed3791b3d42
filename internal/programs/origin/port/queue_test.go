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
	"layermesh/internal/network/node"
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

func TestTheQueuesFileIsNeverSeenHalfWrittenAndHasTheTurnsOfSockets(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "queue")
		open := func() *httpd.Gate {
			gate := httpd.NewGate(memnet.Listen(t), httpd.Limits{Upload: 1e6, Patience: door.UsualPatience}, slog.New(slog.DiscardHandler))
			t.Cleanup(func() { gate.Close() })
			t.Cleanup(KeepQueue(gate, path))
			return gate
		}
		first := open()
		first.Resume(time.Minute, time.Millisecond)
		first.Restore([]door.Booking{{Source: 4<<56 | 1, At: node.Now() + 30*time.Second}})
		time.Sleep(noteEvery * 3 / 2)
		before, _ := os.Stat(path)
		time.Sleep(noteEvery)
		if after, _ := os.Stat(path); os.SameFile(before, after) {
			t.Error("it is rewritten in place")
		}
		if got := open().Bookings(); len(got) != 1 || got[0] != first.Bookings()[0] {
			t.Errorf("the next door has %v", got)
		}
	})
}
