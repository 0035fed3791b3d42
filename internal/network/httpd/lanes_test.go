package httpd

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/known"
)

// Known issue K43 (strangers): A hundred addresses that each load the page can keep newcomers from loading it for about 20 s. A
// flood of downloads can limit the origin's seeding to three copies of the stream, and a flood of TLS handshakes can take its
// spare CPU.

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

func TestThoseWhoAreInLeaveArrivalsAShareOfASlowUpload(t *testing.T) {
	const message = 200
	ls := newLanes(mesh.Mbps / 2)
	for source := range mesh.Source(200) {
		ls.light.turns.Push(source, turn{weight: message})
		ls.light.arrivals.Push(1000+source, new(conn))
	}
	written, admitted := 0, 0
	for source := mesh.Source(0); written < 1000; {
		ls.step(func(turn) bool { written++; return true }, func(*conn) bool { admitted++; return true })
		for ; int(source) < written; source++ { // for each that is served, another waits
			ls.light.turns.Push(2000+source, turn{weight: message})
		}
	}
	if admitted*handshakeCost < written*message/3 {
		t.Errorf("%d came in while %d messages left", admitted, written)
	}
}

// A round of them is over in a tenth of a second, and says nothing of a download that takes many.
func TestABurstOfIdleConnectionsIsNotTakenForACrowdOfDownloads(t *testing.T) {
	const newcomer = mesh.Source(1000)
	ls := newLanes(10 * mesh.Mbps)
	for source := range mesh.Source(100) {
		ls.light.arrivals.Push(source, new(conn))
	}
	for ls.busy() {
		ls.step(nil, func(*conn) bool { return true })
		if stretch := ls.stretch(0, newcomer); stretch > 1 {
			t.Fatalf("a newcomer is told that it would get one byte in %.0f", stretch)
		}
	}
}
