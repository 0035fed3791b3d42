package rtc

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/knock"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
)

// slowDoor takes a minute over each knock, once it is jammed.
type slowDoor struct {
	Door
	jammed atomic.Bool
}

func (d *slowDoor) Knock(ip netip.Addr) (time.Duration, bool, bool) {
	if d.jammed.Load() {
		time.Sleep(time.Minute)
	}
	return d.Door.Knock(ip)
}

func TestACallDoesNotWaitBehindKnocks(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 1e6)
		door := &slowDoor{Door: l.gate}
		r := certain(Receive("127.0.0.2:0", door))
		defer r.Close()
		r.Host(1, []byte("secret"), l.board)
		reply, _ := (knock.Knocker{Local: "127.0.0.9:0"}).Ask(r.Addr())
		door.jammed.Store(true)
		defer time.Sleep(time.Minute)
		defer door.jammed.Store(false)

		fingerprint, _ := streamlink.OpenDirect(l.direct())
		var packets [][]byte
		for range 2 * mostClerks {
			packets = append(packets, stun.MustBuild(stun.TransactionID, stun.BindingRequest).Raw)
		}
		packets = append(packets, checkFor(card{pass: reply.Pass, desk: deskOf(fingerprint)}))
		if _, drawn := exchange("127.0.0.9:0", r.Addr(), packets...); drawn == 0 || l.gate.begun.Load() != 1 {
			t.Errorf("a call drew %d bytes, and %d handshakes were begun", drawn, l.gate.begun.Load())
		}
	})
}

func TestVisitsGiveWayToKnocksThatAreAnsweredLateButDoNotStop(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 1e6)
		takes := func(knockWaited time.Duration) time.Duration {
			time.Sleep(time.Second)
			l.reception.forKnocks.hand(node.Now()-knockWaited, stun.MustBuild(stun.BindingRequest), func(*stun.Message) {})
			time.Sleep(time.Millisecond)
			began := node.Now()
			l.gate.Begin(began, handshakeBytes)
			return node.Now() - began
		}
		if prompt, late := takes(20*time.Millisecond), takes(10*time.Second); prompt > 0 || late == 0 || late > knockHedge/2 {
			t.Errorf("a visit waited %v after a prompt answer, and %v after a late one", prompt, late)
		}
	})
}
