package link

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	ms       = time.Millisecond
	oneWay   = 20 * ms
	ann, bob = mesh.FirstViewer, mesh.FirstViewer + 1
	// At this rate a full packet takes 10 ms, and the bucket holds five.
	slow = 100 * fullPacket
)

// pair is two links, and a diary of what their machines were told.
type pair struct {
	now    mesh.Time
	links  map[mesh.Addr]*Link
	flying []Packet
	cut    bool
	diary  []string
}

type eventLog struct {
	*pair
	name string
}

func (d eventLog) note(now mesh.Time, what any) {
	d.diary = append(d.diary, fmt.Sprint(now.Round(ms).Milliseconds(), " ", d.name, " ", what))
}
func (d eventLog) Receive(now mesh.Time, _ mesh.Addr, f mesh.Frame) { d.note(now, f.Len()) }
func (d eventLog) Connected(now mesh.Time, _ mesh.Addr)             { d.note(now, "connected") }
func (d eventLog) Closed(now mesh.Time, _ mesh.Addr)                { d.note(now, "closed") }
func (eventLog) Wake(mesh.Time)                                     {}
func (eventLog) NextWake() mesh.Time                                { return mesh.Never }

func (p *pair) Route(mesh.Time, mesh.Addr, mesh.Addr) (time.Duration, bool) { return oneWay, !p.cut }
func (p *pair) Carry(k Packet)                                              { p.flying = append(p.flying, k) }

func newPair(cfg Config) *pair {
	p := &pair{links: map[mesh.Addr]*Link{}}
	for a, name := range map[mesh.Addr]string{ann: "ann", bob: "bob"} {
		cfg.Self, cfg.World, cfg.Carrier = a, p, p
		p.links[a] = New(0, cfg)
		p.links[a].Attach(0, eventLog{p, name}, nil)
	}
	return p
}

// connected returns a pair at one second, with a connection and full buckets.
func connected(cfg Config) *pair {
	p := newPair(cfg)
	p.do(ann, func(l *Link) { l.Dial(bob, 0) })
	p.run(time.Second)
	p.diary = nil
	return p
}

func (p *pair) do(a mesh.Addr, f func(*Link)) {
	p.links[a].Do(p.now, func(mesh.Time) { f(p.links[a]) })
}

func (p *pair) send(frames ...mesh.Frame) {
	for _, f := range frames {
		p.do(ann, func(l *Link) { l.Send(bob, f) })
	}
}

func (p *pair) run(span time.Duration) {
	for end := p.now + span; p.now < end; {
		slices.SortStableFunc(p.flying, func(a, b Packet) int { return int(a.At - b.At) })
		p.now = end
		for _, l := range p.links {
			p.now = min(p.now, l.NextWake())
		}
		if len(p.flying) > 0 && p.flying[0].At <= p.now {
			k := p.flying[0]
			p.now, p.flying = k.At, p.flying[1:]
			if k.To < mesh.FirstViewer && k.Host() == 1 {
				p.links[secondMember].Arrive(p.now, &k)
			} else if k.To.IsTracker() {
				p.links[mesh.Origin].Arrive(p.now, &k)
			} else if l := p.links[k.To]; l != nil {
				l.Arrive(p.now, &k)
			}
			continue
		}
		for _, a := range slices.Sorted(maps.Keys(p.links)) {
			p.links[a].Wake(p.now)
		}
	}
}

func (p *pair) want(t *testing.T, diary string) {
	t.Helper()
	p.run(10 * time.Second)
	if got := strings.Join(p.diary, "; "); got != diary {
		t.Errorf("got  %s\nwant %s", got, diary)
	}
}

func block(packets int) mesh.Frame {
	b := make([]byte, packets*mesh.PacketPayload)
	b[0], b[1] = byte(wire.KindPiece), stream.ManifestPiece+1
	return wire.Split(b)
}

func control(n int) mesh.Frame { return mesh.Frame{Head: make([]byte, n)} }

func TestConnectionCostsThreeRoundTrips(t *testing.T) {
	p := newPair(Config{Upload: slow})
	p.send(control(1))
	p.do(ann, func(l *Link) { l.Dial(bob, 0) })
	p.want(t, "120 ann connected")
	for _, l := range p.links {
		if sent := l.Usage(p.now).Sent(); sent < handshakeBytes || sent > handshakeBytes+2 {
			t.Errorf("the handshake cost %d bytes", sent)
		}
	}
}

type refuser struct{ eventLog }

func (refuser) Bars(mesh.Time, mesh.Addr) bool { return true }

func TestAShunnedDiallerIsNotAnswered(t *testing.T) {
	p := newPair(Config{Upload: slow})
	p.links[bob].Attach(0, refuser{eventLog{p, "bob"}}, nil)
	p.do(ann, func(l *Link) { l.Dial(bob, 0) })
	p.want(t, "")
	if sent := p.links[bob].Usage(p.now).Sent(); sent > 0 {
		t.Errorf("it cost bob %d bytes", sent)
	}
}

func TestEveryDiallerIsTold(t *testing.T) {
	p := newPair(Config{Upload: slow})
	p.do(ann, func(l *Link) { l.Dial(bob, 0) })
	p.run(10 * ms)
	p.do(bob, func(l *Link) { l.Dial(ann, 0) })
	p.run(990 * ms)
	p.do(bob, func(l *Link) { l.Dial(ann, 0) })
	p.want(t, "100 bob connected; 110 ann connected; 1000 bob connected")
}

func TestBurstThenRate(t *testing.T) {
	p := connected(Config{Upload: slow})
	p.send(block(4), block(10), block(10))
	p.want(t, "1020 bob 4800; 1110 bob 12000; 1210 bob 12000")
}

func TestControlWaitsForOnePacketAndDelaysTheBlock(t *testing.T) {
	p := connected(Config{Upload: slow})
	p.send(block(25))
	p.run(95 * ms)
	p.send(control(1200))
	p.want(t, "1130 bob 1200; 1230 bob 30000")
}

func TestDownloadIsFirstInFirstOut(t *testing.T) {
	p := connected(Config{Upload: 1e9, Download: slow})
	p.send(block(15), control(1200))
	p.want(t, "1120 bob 18000; 1130 bob 1200")
}

func TestThrottleSlowsWhatIsQueued(t *testing.T) {
	p := connected(Config{Upload: slow})
	p.send(block(25))
	p.run(105 * ms)
	p.links[ann].SetRates(p.now, slow/2, 0)
	p.want(t, "1310 bob 30000")
}

func TestEndOfAThrottleBringsNoBurst(t *testing.T) {
	p := connected(Config{Upload: slow})
	p.links[ann].SetRates(p.now, slow/100, 0)
	p.send(control(1200), control(1200), control(1200))
	p.links[ann].SetRates(p.now, slow, 0)
	p.send(block(400))
	p.run(time.Minute)
	if peak := p.links[ann].Usage(p.now).Peak; peak > slow*105/100+lead {
		t.Errorf("%d bytes left in one second, at %d a second", peak, slow)
	}
}

func TestHangupFollowsControlAndCancelsBlocks(t *testing.T) {
	p := connected(Config{Upload: slow})
	p.send(block(25))
	p.run(95 * ms)
	p.send(control(1200))
	p.do(ann, func(l *Link) { l.Hangup(bob) })
	p.want(t, "1130 bob 1200; 1130 bob closed")
}

func TestRestartedNodeIsSilentOnOldConnections(t *testing.T) {
	p := connected(Config{Upload: slow})
	p.links[bob].Detach(p.now)
	p.links[bob].Attach(p.now, eventLog{p, "bob"}, nil)
	p.send(control(1))
	p.want(t, "")
}

func TestUnreachableDialGetsNoAnswer(t *testing.T) {
	p := newPair(Config{Upload: slow})
	p.cut = true
	p.do(ann, func(l *Link) { l.Dial(bob, 0) })
	p.want(t, "")
}

func TestPausedNodeCatchesUp(t *testing.T) {
	p := connected(Config{Upload: slow})
	p.links[bob].SetPaused(p.now, true)
	p.send(control(1))
	p.run(time.Second)
	p.links[bob].SetPaused(p.now, false)
	p.want(t, "2000 bob 1")
}

func TestMachineSeesItsOwnClock(t *testing.T) {
	p := connected(Config{Upload: slow, Clock: 5 * time.Second})
	p.send(control(1))
	p.want(t, "6020 bob 1")
}

func TestLostPacketsAreChargedAgainARoundTripLater(t *testing.T) {
	const frames = 2000
	p := connected(Config{Upload: 1e9, Loss: 0.2})
	before := p.links[ann].Usage(p.now).Sent()
	for range frames {
		p.send(block(1))
	}
	p.run(10 * time.Second)
	resends := 0
	for _, line := range p.diary {
		var at int
		fmt.Sscan(line, &at)
		resends += (at - 1020) / 40
	}
	sent := p.links[ann].Usage(p.now).Sent() - before
	if len(p.diary) != frames || sent != int64(frames+resends)*fullPacket || resends < 400 || resends > 600 {
		t.Errorf("%d frames arrived after %d resends, for %d bytes", len(p.diary), resends, sent)
	}
}

func TestFloodIsBoundedAndKeepsToTheRate(t *testing.T) {
	p := connected(Config{Upload: slow})
	for range 1000 {
		p.send(block(10), control(100))
	}
	p.run(time.Minute)
	u := p.links[ann].Usage(p.now)
	if u.Dropped == 0 || u.Sent() > 2*slow*int64(maxWait/time.Second) || u.Peak < slow || u.Peak > slow*105/100+lead {
		t.Errorf("usage %+v at %d bytes a second", u, slow)
	}
}

func TestBusiestSecondMayStraddleTwoOfTheClock(t *testing.T) {
	var m meter
	m.add(1000*ms, 10)
	m.add(2600*ms, 1048)
	m.add(3400*ms, 1048)
	m.add(3700*ms, 10)
	if m.peak() != 2096 {
		t.Errorf("the peak is %d", m.peak())
	}
}

func TestTableAgreesWithAMap(t *testing.T) {
	rng, model := rand.New(rand.NewPCG(1, 1)), map[mesh.Addr]state{}
	var tab table[state]
	for range 100_000 {
		a := mesh.Addr(1+rng.IntN(200)) << (rng.IntN(2) * 56)
		if got := tab.get(a); got != model[a] {
			t.Fatalf("address %d is %d, not %d", a, got, model[a])
		}
		if s := state(rng.IntN(2)) * open; s != closed {
			tab.set(a, s)
			model[a] = s
		} else if model[a] != closed {
			tab.remove(a)
			delete(model, a)
		}
	}
}
