package replica

import (
	"crypto/ed25519"
	"log/slog"
	"runtime"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/web"
)

func allocated(do func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	do()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestAnotherStreamCostsATrackerNoCopyOfThePage(t *testing.T) {
	if !web.Built() {
		t.Skip(web.ErrNotBuilt)
	}
	key, _, _ := ed25519.GenerateKey(nil)
	link := streamlink.Link{Stream: stream.Identity{Key: key, Name: "final"}, Trackers: []string{"http://127.0.0.1:1"}}
	carry := func() { New(link, mesh.Mbps, slog.New(slog.DiscardHandler)).Close() }
	carry()
	if second, copied := allocated(carry), allocated(func() { web.Handler() }); second > copied/2 {
		t.Errorf("it takes %d bytes, and the page %d", second, copied)
	}
}
