package seeding

import (
	"crypto/ed25519"
	"log/slog"
	"math"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/budget"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/seat"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// alone returns the part of a new origin, once it has joined the mesh.
func alone(t *testing.T, upload float64, port *budget.Port) *Seeding {
	log, disk := slog.New(slog.DiscardHandler), must(folder.Hold(t.TempDir()))
	b := ledger.Config{Name: "final", New: true, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Format: stream.Format{Segment: time.Second, Delay: 8 * time.Second}}
	b.Boot, b.Wall = keeper.Machine()
	at, stack := must(seat.Open(seat.Config{Ledger: b, Disk: disk, Log: log})), must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))
	s := New(Config{
		Key: b.Key, Stream: b.Identity(), Share: budget.New(upload).Join(1), Connections: ConnectionsIn(disk), Stack: stack.Share(), Port: port.Join(), Log: log, Signed: func(keeper.Signed) {},
		Link:      func(ledger.Status) streamlink.Link { return streamlink.Link{Stream: b.Identity()} },
		RelayKeys: func() []ed25519.PublicKey { return nil },
	}, at)
	t.Cleanup(func() {
		s.Leave()
		at.Close()
		stack.Close()
		disk.Close()
	})
	s.Step(t.Context())
	return s
}

func TestThePageAndTheTrackerShareWhatIsLeftOfALineThatHasFallen(t *testing.T) {
	memnet.Test(t, testThePageAndTheTrackerShareWhatIsLeftOfALineThatHasFallen)
}

func testThePageAndTheTrackerShareWhatIsLeftOfALineThatHasFallen(t *testing.T) {
	var sent float64
	s := alone(t, 60*mesh.Mbps, &budget.Port{Limit: func(upload float64) { sent = upload }})
	for _, line := range []struct{ mbps, spare float64 }{{5, 2.5}, {60, 48}} {
		var charged float64
		s.do(func(g *presence, _ mesh.Time) { g.upload = func() float64 { return paced * line.mbps * mesh.Mbps } })
		s.Step(t.Context())
		s.do(func(g *presence, _ mesh.Time) { charged = g.reserve.rate })
		if math.Abs(sent/mesh.Mbps-line.spare) >= 0.01 || charged != sent {
			t.Errorf("of %v Mbps strangers may have %v, and seeding pays for %v", line.mbps, sent/mesh.Mbps, charged/mesh.Mbps)
		}
	}
}
