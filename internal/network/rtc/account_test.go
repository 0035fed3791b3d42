package rtc

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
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
	packet[0], packet[recordHeader] = applicationData, handshakeRecord // behind an empty record of another kind
	r, taken := &records{Conn: &scripted{packet: packet, left: 10_000}}, 0
	for n, _, err := r.ReadFrom(packet); err == nil; n, _, err = r.ReadFrom(packet) {
		taken += n
	}
	if taken == 0 || taken > mostHandshake {
		t.Errorf("%d bytes were", taken)
	}
}

func TestARequestForMoreStreamsIsLostAndOneToCloseALaneEndsTheConnection(t *testing.T) {
	const addStreams = 17
	for request, want := range map[byte]error{addStreams: net.ErrClosed, closeStreams: io.EOF} {
		packet := append(make([]byte, sctpHeader), intruderChunk(chunkReset, 0, []byte{0, request, 0, 4})...)
		s := &screen{Conn: &scripted{packet: packet, left: 1}, account: newBudget(0).open(false, func() {})}
		if _, err := s.Read(make([]byte, maxPacket)); err != want {
			t.Errorf("request %d: %v, want %v", request, err, want)
		}
	}
}

func TestWhatIsNeverAcknowledgedIsCountedByTheMessage(t *testing.T) {
	ended := false
	s := &screen{account: newBudget(0).open(false, func() { ended = true })}
	for n := range 256 << 10 { // of one byte each
		s.queued(1, n)
	}
	if !ended {
		t.Error("the connection goes on")
	}
}

// Each lost packet holds up a full window of blocks, on a connection that outlasts numbers of 16 bits.
func TestAnHonestParentIsNeverTakenToHoldTooMuch(t *testing.T) {
	const blockLen, partLen = 16_800, 1120
	var i intruder
	s := &screen{account: newBudget(0).open(false, func() { t.Fatal("the connection was ended") })}
	pass := func(blocks, parts int) {
		for range blocks {
			for range parts {
				s.inspect(append(make([]byte, sctpHeader), i.data(0, 1, i.messages, 53, make([]byte, partLen))...))
			}
			i.messages++
		}
		for range blocks {
			s.taken(transport.Bulk)
		}
	}
	for range 10 {
		pass(wire.MaxFrame/blockLen, blockLen/partLen)
	}
	for range 1 << 16 {
		pass(1, 1)
	}
	if s.account.held > blockLen {
		t.Errorf("when all has been read, %d bytes are still put down to it", s.account.held)
	}
}

// Each end sends all that the transport lets it, while one is too busy to read.
func TestAnHonestConnectionOutlastsABusyReader(t *testing.T) {
	for _, short := range []int{600, 2200, 4400} {
		t.Run(fmt.Sprint("slices of ", short, " bytes, and then of four packets"), func(t *testing.T) {
			w := newWorld(t)
			ann, bob := w.viewer(), w.viewer()
			ann.meet(bob, w.tracker.addr)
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

func TestMessagesThatPionKeepsAfterTheyAreReadStillCount(t *testing.T) {
	var i intruder
	ended := false
	s := &screen{account: newBudget(0).open(false, func() { ended = true })}
	arrive := func(parts int) {
		for range parts {
			s.inspect(append(make([]byte, sctpHeader), i.data(0, 1, i.messages, 53, make([]byte, 1100))...))
		}
		i.messages++
	}
	for range mostWaiting {
		arrive(1)
	}
	for range mostWaiting {
		s.taken(transport.Bulk)
	}
	for range mostWaiting - 1 {
		arrive(50)
		s.taken(transport.Bulk)
	}
	if !ended {
		t.Error("the connection goes on")
	}
}

// tally is a connection that counts the packets written to it.
type tally struct {
	net.Conn
	packets int
}

func (c *tally) Write(b []byte) (int, error) {
	c.packets++
	return len(b), nil
}

// A second of video is in flight when the path is cut, and is sent again at each timeout until ICE would give up.
func TestAConnectionInUseCanAffordToRepairACut(t *testing.T) {
	const aSecond, timeouts = 250, 7 // packets
	var i intruder
	path := &tally{}
	s := &screen{Conn: path, account: newBudget(0).open(false, func() {})}
	send := func(packets int) {
		for range packets {
			s.Write(append(make([]byte, sctpHeader), i.data(0, 1, 0, 53, make([]byte, 1100))...))
		}
	}
	send(10 * aSecond)
	path.packets = 0
	for range timeouts {
		i.tsn -= aSecond
		send(aSecond)
	}
	if lost := timeouts*aSecond - path.packets; lost > 0 {
		t.Errorf("%d resends did not leave", lost)
	}
}

// A short replay of a handshake's last message draws the whole flight that answered it.
func TestFlightsOfADTLSHandshakeMustBeAfforded(t *testing.T) {
	path, flight, began := &tally{}, make([]byte, 1000), time.Now()
	flight[0] = handshakeRecord
	r := &records{Conn: path, account: newBudget(0).open(false, func() {})}
	for range 10_000 {
		r.WriteTo(flight, nil)
	}
	if sent := path.packets * len(flight); sent == 0 || sent > leastSaved+int(leastUnearned*time.Since(began).Seconds()) {
		t.Errorf("%d bytes left", sent)
	}
}

func FuzzScreen(f *testing.F) {
	var i intruder
	for _, c := range [][]byte{i.data(2, 1, 1, 53, []byte{0}), i.open(2), intruderChunk(chunkAck, 0, []byte{9: 1, 13: 2, 15: 2})} {
		f.Add(append(make([]byte, sctpHeader), c...))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		s := &screen{account: newBudget(0).open(false, func() {})}
		if s.inspect(packet) != nil {
			return
		}
		held := s.account.held
		if s.inspect(packet); s.account.held != held {
			t.Errorf("a packet that was sent again took it from %d to %d", held, s.account.held)
		}
	})
}

func TestABurstOfShortMessagesDoesNotMakeLaterOnesCountForTooMuch(t *testing.T) {
	var i intruder
	s := &screen{account: newBudget(0).open(false, func() { t.Error("the connection was ended") })}
	arrives := func(size int) bool {
		taken := s.inspect(append(make([]byte, sctpHeader), i.data(firstPart|lastPart, 1, i.messages, 53, make([]byte, size))...)) == nil
		if taken {
			i.messages++
		}
		return taken
	}
	for range 2000 { // while the reader is busy
		arrives(600)
	}
	for range i.messages {
		s.taken(transport.Bulk)
	}
	for range 2000 {
		if !arrives(4400) {
			t.Fatal("the next message to be read was lost")
		}
		s.taken(transport.Bulk)
	}
}
