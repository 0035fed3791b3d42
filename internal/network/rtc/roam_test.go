package rtc

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"layermesh/internal/network/udp"
)

// onlyLink returns a party's connection, and where that is sending.
func (p *party) onlyLink() (l *link, to netip.AddrPort) {
	p.stack.mux.mu.Lock()
	for _, l = range p.stack.mux.links {
	}
	p.stack.mux.mu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l, l.to.Far
}

// moveBehind has all that ann sends to bob come from a new address. Unless that answers, it only seems to.
func moveBehind(t *testing.T, ann, bob *party, answers bool) netip.AddrPort {
	router, err := net.ListenUDP("udp", &net.UDPAddr{IP: loopback.IP})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { router.Close() })
	go func() {
		for b := make([]byte, udp.MaxPacket); ; {
			if n, from, err := router.ReadFromUDPAddrPort(b); err != nil {
				return
			} else if from == ann.stack.mux.addr {
				router.WriteToUDPAddrPort(b[:n], bob.stack.mux.addr)
			} else if answers {
				bob.stack.mux.write(b[:n], udp.Path{Far: ann.stack.mux.addr}) // to her, nothing has changed
			}
		}
	}()
	address := router.LocalAddr().(*net.UDPAddr).AddrPort()
	l, _ := ann.onlyLink()
	l.steer(udp.Path{Far: address}, nil)
	return address
}

func TestAConnectionMovesOnlyToAnAddressThatAnswers(t *testing.T) {
	w := newWorld(t)
	ann, bob := w.viewer(), w.viewer()
	ann.meet(bob, w.tracker.addr)
	want := ann.stack.mux.addr
	for _, answers := range []bool{false, true, false, true} {
		if address := moveBehind(t, ann, bob, answers); answers {
			want = address
		}
		for chats, began := 0, time.Now(); ; chats++ {
			ann.chat(bob)
			if _, to := bob.onlyLink(); to == want && chats > 10 {
				break
			} else if to != want && (!answers || time.Since(began) > patience) {
				t.Fatalf("it sends to %v, and not %v", to, want)
			}
			time.Sleep(challengeEvery / 5)
		}
	}
}

func TestAFloodTakesLittleOfAReaderThatIsBehind(t *testing.T) {
	victim, _, i := intruderPair(t)
	l, _ := victim.onlyLink()
	// flood gives it 100,000 chunks in a second, and returns how many it took.
	now := steady()
	flood := func(s *scratch) int64 {
		chunks := func() int64 { l.mu.Lock(); defer l.mu.Unlock(); return l.sctp.Chunks() }
		before, old := chunks(), slices.Repeat([][]byte{i.data(3, 1, i.messages, 51, []byte{0})}, 50)
		i.messages++
		for range 2000 {
			now += time.Second / 2000
			l.receive(now, i.seal(old...), s)
		}
		return chunks() - before
	}
	if idle, behind := flood(new(scratch)), flood(&scratch{behind: true}); idle != 100_000 || behind > 40_000 || behind < 20_000 {
		t.Errorf("it took %d chunks while it had time, and %d while others waited", idle, behind)
	}
}
