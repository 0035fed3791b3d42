package rtc

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/turn/v5"

	"layermesh/internal/network/sctp"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

func TestAHandshakeOutlastsTheLossOfAnyOfItsPackets(t *testing.T) {
	for to := range 2 {
		for lost := range int32(7) {
			t.Run(fmt.Sprintf("packet %d to end %d", lost, to), func(t *testing.T) {
				w := newWorld(t)
				p, ann, bob := newPath(t, w, 0)
				var passed atomic.Int32
				p.lose.Store(new(func(end int, packet []byte) bool {
					return end == to && packet[0] >= changeCipher && passed.Add(1) == lost+1
				}))
				ann.meet(bob, w.tracker.addr)
			})
		}
	}
}

func TestAQuietFarEndIsKeptOnlyIfItAnswers(t *testing.T) {
	w := newWorld(t)
	spy, bob := &intruderStack{}, w.viewer()
	w.wrap = func(s *Stack) transport.Stack { spy.Stack = s; return spy }
	ann := w.viewer()
	ann.meet(bob, w.tracker.addr)
	const left = 2 * time.Second
	almostGiveUp := func() {
		time.Sleep(500 * time.Millisecond) // for the association to fall quiet
		c := spy.last()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.heard = steady() - silence + left
		c.consent.renew(c.heard)
		c.writer.want(&c.link)
	}
	almostGiveUp()
	time.Sleep(left + time.Second)
	ann.chat(bob)

	bob.stack.mux.Close()
	almostGiveUp()
	ann.want("closed", bob.addr)
}

func TestAFarEndThatSpeaksButTakesNoBlocksIsGivenUp(t *testing.T) {
	for _, blocks := range []int{0, 1} {
		ended := false
		l := &link{writer: &writer{}, sctp: sctp.New(safeRecord, longestRecord, 0), account: newBudget(0).open(false, func() { ended = true })}
		for range blocks {
			l.SendParts(transport.Bulk, []byte{1}, make([]byte, 1000))
		}
		for now := time.Second; now < 5*silence; now += time.Second {
			l.hear(now)
			l.consent.renew(now)
			l.supervise(now)
		}
		if ended != (blocks > 0) {
			t.Errorf("with %d blocks waiting, it ended=%t", blocks, ended)
		}
	}
}

func TestAServerWithSeveralWritersKeepsEachChildsBlocksInOrder(t *testing.T) {
	w := newWorld(t)
	children := []*party{w.viewer(), w.viewer(), w.viewer(), w.viewer()}
	w.capacity = mostWriters * writerUpload
	server := w.viewer()
	for _, c := range children {
		c.meet(server, w.tracker.addr)
	}
	for size := 4000; size < 4200; size++ {
		for _, c := range children {
			server.send(c.addr, block(size))
		}
	}
	for _, c := range children {
		for size := 4000; size < 4200; size++ {
			if got := len(c.want("frame", server.addr)); got != size {
				t.Fatalf("block %d came in place of %d", got, size)
			}
		}
	}
}

// hidden is a stack that names only its TURN server's address.
type hidden struct{ *Stack }

func (s hidden) Connect(offer *transport.Description, ev transport.Events) transport.Conn {
	described := ev.Described
	ev.Described = func(d transport.Description, complete bool) {
		d.Candidates = slices.DeleteFunc(slices.Clone(d.Candidates), func(c transport.Candidate) bool { return c.Type != transport.Relayed })
		described(d, complete)
	}
	return s.Stack.Connect(offer, ev)
}

func TestBlocksPassThroughTURN(t *testing.T) {
	w, socket := newWorld(t), must(net.ListenPacket("udp4", "127.0.0.1:0"))
	server := must(turn.NewServer(turn.ServerConfig{
		LoggerFactory: quiet,
		AuthHandler: func(r *turn.RequestAttributes) (string, []byte, bool) {
			return r.Username, turn.GenerateAuthKey(r.Username, r.Realm, "secret"), true
		},
		PacketConnConfigs: []turn.PacketConnConfig{{
			PacketConn: socket, RelayAddressGenerator: &turn.RelayAddressGeneratorStatic{RelayAddress: loopback.IP, Address: "127.0.0.1"},
		}},
	}))
	t.Cleanup(func() { server.Close() })
	w.link.ICE = []streamlink.ICEServer{{URL: "turn:" + socket.LocalAddr().String(), Username: "viewer", Password: "secret"}}
	w.wrap = func(s *Stack) transport.Stack { return hidden{s} }
	ann, bob := w.viewer(), w.viewer()
	ann.meet(bob, w.tracker.addr)
	f := block(transport.MaxMessage)
	if ann.send(bob.addr, f); !bytes.Equal(bob.want("frame", ann.addr), slices.Concat(f.Head, f.Body)) {
		t.Error("it was changed")
	}
}

func TestBlocksPassWherePacketsOfOver1200BytesAreDropped(t *testing.T) {
	w := newWorld(t)
	p, ann, bob := newPath(t, w, 0)
	p.lose.Store(new(func(_ int, packet []byte) bool { return headersIPv4+len(packet) > 1200 }))
	ann.meet(bob, w.tracker.addr)
	f := block(transport.MaxMessage)
	ann.send(bob.addr, f)
	if !bytes.Equal(bob.want("frame", ann.addr), slices.Concat(f.Head, f.Body)) {
		t.Error("it was changed")
	}
}
