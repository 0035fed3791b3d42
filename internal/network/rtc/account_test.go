package rtc

import (
	"fmt"
	"net"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/sctp"
	"layermesh/internal/network/transport"
)

func TestWhenAllHoldTooMuchTheSourceThatHoldsMostLosesItsConnections(t *testing.T) {
	b, ended := newBudget(0), map[mesh.Source]int{}
	join := func(source mesh.Source, bytes int) {
		a := b.open(false, func() { ended[source]++ })
		a.locate(source)
		a.hold(bytes)
	}
	join(1, 2<<20)
	for range 1000 {
		join(2, 1<<20)
	}
	if b.held > mostHeldByAll || ended[1] > 0 {
		t.Errorf("%d MB are held, and these were ended: %v", b.held>>20, ended)
	}
}

func TestOneSourcesConnectionsCannotDrawAllThatIsUnearned(t *testing.T) {
	b := newBudget(0)
	join := func(source mesh.Source) *account {
		a := b.open(false, func() {})
		a.locate(source)
		return a
	}
	for range 1000 {
		join(2).afford(100)
	}
	if !join(1).afford(100) {
		t.Error("another source's packet was lost")
	}
}

// scripted is a connection that reads the same packet so many times.
type scripted struct {
	net.Conn
	packet []byte
	left   int
}

func (s *scripted) Read(b []byte) (int, error) {
	if s.left--; s.left < 0 {
		return 0, net.ErrClosed
	}
	return copy(b, s.packet), nil
}

func TestAnEndlessDTLSHandshakeIsNotTaken(t *testing.T) {
	packet := make([]byte, 1000)
	r, taken := &records{Conn: &scripted{packet: packet, left: 10_000}}, 0
	for n, _, err := r.ReadFrom(packet); err == nil; n, _, err = r.ReadFrom(packet) {
		taken += n
	}
	if taken == 0 || taken > mostHandshake {
		t.Errorf("%d bytes were", taken)
	}
}

func TestWhatIsNeverAcknowledgedIsCountedByTheMessage(t *testing.T) {
	ended := false
	l := &link{writer: &writer{}, sctp: sctp.New(safeRecord, longestRecord, 0), account: newBudget(0).open(false, func() { ended = true })}
	for range 256 << 10 {
		l.Send(transport.Control, []byte{1})
	}
	if !ended {
		t.Error("the connection goes on")
	}
}

// The path loses packets, each of which holds up a full window of blocks.
func TestAnHonestParentIsNeverTakenToHoldTooMuch(t *testing.T) {
	w := newWorld(t)
	p, ann, bob := newPath(t, w, 0)
	ann.meet(bob, w.tracker.addr)
	p.loss.Store(1)
	const blockLen, blocks = 16_800, 2 * wire.MaxFrame / 16_800 * 9 / 10
	for range 3 {
		for range blocks {
			ann.send(bob.addr, block(blockLen))
		}
		for range blocks {
			bob.want("frame", ann.addr)
		}
		ann.chat(bob)
	}
	bob.stack.budget.mu.Lock()
	defer bob.stack.budget.mu.Unlock()
	if held := bob.stack.budget.held; held > blockLen {
		t.Errorf("when all has been read, %d bytes are still put down to it", held)
	}
}

// Each end sends all that the transport lets it, while one is too busy to read.
func TestAnHonestConnectionOutlastsABusyReader(t *testing.T) {
	for _, short := range []int{600, 2200, 4400} {
		t.Run(fmt.Sprint("slices of ", short, " bytes, and then of four packets"), func(t *testing.T) {
			w := newWorld(t)
			ann, bob := w.viewer(), w.viewer()
			ann.meet(bob, w.tracker.addr)
			for _, p := range []*party{ann, bob} { // or a slow machine would give up the last slices as too old
				l, _ := p.onlyLink()
				l.mu.Lock()
				l.sctp.Lifetime = patience
				l.mu.Unlock()
			}
			for _, size := range []int{short, 4400, 4400} {
				slice, slices, requests := block(size), 2*wire.MaxFrame/size*9/10, 500
				bob.loop.Do(func(mesh.Time) {
					for range requests {
						ann.send(bob.addr, hello)
					}
					for range slices {
						ann.send(bob.addr, slice)
						bob.net.Send(ann.addr, slice)
					}
					time.Sleep(500 * time.Millisecond)
				})
				for range requests + slices {
					bob.want("frame", ann.addr)
				}
				for range slices {
					ann.want("frame", bob.addr)
				}
				ann.chat(bob)
			}
		})
	}
}

// As much as a second of video is on its way when the path is cut. Blocks would be given up, and need no repair.
func TestAConnectionInUseCanAffordToRepairACut(t *testing.T) {
	const aSecond = 48 // messages as long as slices, of which the control lane takes few more
	w := newWorld(t)
	p, ann, bob := newPath(t, w, 0)
	ann.meet(bob, w.tracker.addr)
	for _, loss := range []int64{0, 0, 100} {
		p.loss.Store(loss)
		for range aSecond {
			ann.send(bob.addr, wire.Split(append([]byte{byte(wire.KindAdvert)}, make([]byte, 4400)...)))
		}
		time.Sleep(time.Duration(loss) * 70 * time.Millisecond)
		p.loss.Store(0)
		mended := time.Now()
		for range aSecond {
			bob.want("frame", ann.addr)
		}
		if took := time.Since(mended); took > 5*time.Second {
			t.Errorf("it took %v", took)
		}
		ann.chat(bob) // which brings the acknowledgements, or the lane would still be too full for the next
	}
}

// The test above passes on grants alone, so this one looks at the account.
func TestAConnectionSavesUpAsMuchAsItHasSent(t *testing.T) {
	const messages, size = 100, 4400
	w := newWorld(t)
	ann, bob := w.viewer(), w.viewer()
	ann.meet(bob, w.tracker.addr)
	for range messages {
		ann.send(bob.addr, wire.Split(append([]byte{byte(wire.KindAdvert)}, make([]byte, size)...)))
		bob.want("frame", ann.addr)
	}
	ann.stack.budget.mu.Lock()
	defer ann.stack.budget.mu.Unlock()
	saved := 0
	for a := range ann.stack.budget.holders {
		saved += a.credit
	}
	if saved < messages*size/2 {
		t.Errorf("having sent %d bytes, it could send %d again", messages*size, saved)
	}
}

// A short replay of a handshake's last message draws the whole flight that answered it.
func TestFlightsOfADTLSHandshakeMustBeAfforded(t *testing.T) {
	sent, flight, began := 0, make([]byte, 1000), time.Now()
	flight[0] = handshakeRecord
	r := &records{write: func(b []byte) { sent += len(b) }, account: newBudget(0).open(false, func() {})}
	for range 10_000 {
		r.WriteTo(flight, nil)
	}
	if sent == 0 || sent > leastSaved+int(leastUnearned*time.Since(began).Seconds()) {
		t.Errorf("%d bytes left", sent)
	}
}
