package rtc

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/pion/turn/v5"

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
	f := block(100_000)
	if ann.send(bob.addr, f); !bytes.Equal(bob.want("frame", ann.addr), slices.Concat(f.Head, f.Body)) {
		t.Error("it was changed")
	}
}
