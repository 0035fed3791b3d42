package rtc

import (
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

func TestNothingLeavesFasterThanTheLimit(t *testing.T) {
	const rate, size, socketBytes = 100 * mesh.Kbps, 125, 2000
	u, began := limitedTo(rate), node.Now()
	var written sync.WaitGroup
	left, taken := socketBytes, 0
	u.spend(socketBytes)
	for i := range 1000 { // ten seconds' worth, of packets as short as acknowledgements
		packet, before := make([]byte, size-headersIPv4), u.sent.Load()
		packet[0] = byte(i)
		written.Add(1)
		u.send(packet, true, func(b []byte) {
			defer written.Done()
			left += size
			if allowed := rate * (node.Now() - began + uplinkBurst).Seconds(); float64(left) > allowed || b[0] != byte(i) {
				t.Errorf("packet %d left as %d, making %d bytes where %.0f were allowed", i, b[0], left, allowed)
			}
		})
		if clear(packet); u.sent.Load() == before {
			written.Done()
		} else {
			taken += size
		}
	}
	offered := node.Now() - began
	written.Wait()
	if held := u.cost(taken); held < uplinkBuffer || held > uplinkBuffer+uplinkBurst+offered || u.sent.Load() != int64(left) {
		t.Errorf("%v of packets were kept; %d bytes were counted, and %d left", held, u.sent.Load(), left)
	}
}

func TestAPacketLongerThanTheBurstStillLeaves(t *testing.T) {
	u, left := limitedTo(50*mesh.Kbps), make(chan struct{}, 2)
	for range cap(left) {
		u.send(make([]byte, 1200), true, func([]byte) { left <- struct{}{} })
	}
	for range cap(left) {
		select {
		case <-left:
		case <-time.After(10 * time.Second):
			t.Fatal("it is still waiting")
		}
	}
}

func TestATrackersSocketIsCounted(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	var u uplink
	c, before := u.meterTCP(near), u.sent.Load()
	go func() {
		far.Read(make([]byte, 100))
		far.Write(make([]byte, 100))
	}()
	c.Write(make([]byte, 100))
	c.Read(make([]byte, 100))
	if got, want := u.sent.Load()-before, int64(100+2*(headersIPv6+tcpExtra)); got != want {
		t.Errorf("a message and the acknowledgement of its answer cost %d bytes, not %d", got, want)
	}
}

func TestAVisitByUDPIsChargedToTheUploadLimit(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 1e6)
		stack := certain(Listen(Config{Listen: "127.0.0.1:0", Upload: 1000}))
		defer stack.Close()
		u := &stack.mux.uplink
		u.spend(1)
		before := u.paid
		pipe := stack.Call("", l.direct(), transport.Events{Opened: func() {}, Message: func(transport.Lane, []byte) {}, Closed: func() {}})
		defer pipe.Close()
		time.Sleep(10 * time.Millisecond)
		u.mu.Lock()
		defer u.mu.Unlock()
		if owed := u.paid - before; stack.Sent() < 500 || owed < u.cost(int(stack.Sent()))/2 {
			t.Errorf("it sent %d bytes, and owes %v", stack.Sent(), owed)
		}
	})
}

func TestKnocksAreChargedToTheUploadLimit(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		stack := certain(Listen(Config{Listen: "127.0.0.1:0", Upload: 1000}))
		defer stack.Close()
		stack.Reserve(streamlink.NewDirect([32]byte{}, netip.MustParseAddrPort("127.0.0.2:9")), func(time.Duration) {})
		stack.Knock("ws://127.0.0.2:9", func(time.Duration) {})
		time.Sleep(2 * time.Second)
		if got, want := stack.Sent(), int64(2*3*48); got != want {
			t.Errorf("two questions that nobody answered cost %d bytes, not %d", got, want)
		}
	})
}

func limitedTo(rate float64) *uplink {
	u := new(uplink)
	u.limit(rate)
	return u
}

func TestAnUplinksLimitCanBeSetAndLiftedWhileItIsInUse(t *testing.T) {
	const size = 1 << 20
	u := new(uplink)
	for _, rate := range []float64{0, 1, -1, 1, 0} {
		if u.limit(rate); u.pass(size) != (rate <= 0) {
			t.Errorf("a limit of %v was not followed", rate)
		}
	}
}
