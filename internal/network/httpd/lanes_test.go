package httpd

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/known"
)

// A hundred addresses that each download the player once cannot be told from a hundred viewers.
func TestAHundredNewAddressesDoNotKeepANewcomerWaiting(t *testing.T) {
	if known.Bug(t, "K43", `the player would take`) {
		return
	}
	const upload, player, newcomer = 48 * mesh.Mbps, 1 << 20, mesh.Source(1000)
	ls := newLanes(upload)
	for source := range mesh.Source(100) {
		ls.noteDownload(0, source)
		for range player / quantum {
			ls.of(0, source).turns.Push(source, turn{weight: quantum})
		}
	}
	for range 300 {
		ls.step(func(turn) bool { return true }, nil)
	}
	if wait := time.Duration(ls.stretch(0, newcomer) * player / upload * float64(time.Second)); wait > 10*time.Second {
		t.Errorf("the player would take %v to load", wait.Round(time.Second))
	}
}
