package serving_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// line is a real uplink under a fixture, of which the fixture knows nothing. Each child
// keeps one request open, and sends a receipt with the next.
type line struct {
	*fixture
	rate     float64
	slow     mesh.Addr // a child whose own downlink delays everything
	liar     mesh.Addr // a child who says that nothing is ever delayed
	free     mesh.Time
	arrivals []arrival
}

type arrival struct {
	at, sent mesh.Time
	child    mesh.Addr
	block    bool // rather than a refusal
}

func newLine(t *testing.T, rate, limit float64) *line {
	return newLineFor(t, rate, limit, int(max(8, rate/30_000))) // a viewer keeps children in proportion to its upload
}

func newLineFor(t *testing.T, rate, limit float64, children int) *line {
	l := &line{fixture: newFixture(t, limit), rate: rate}
	for i := range mesh.Addr(children) {
		l.Adopt(l.Now, script.Crowd+i, *l.show.Subscribe(0))
		l.arrivals = append(l.arrivals, arrival{child: script.Crowd + i})
	}
	l.Hear = func(f script.Sent) {
		l.free = max(l.free, f.At) + time.Duration(float64(f.Cost)/l.rate*float64(time.Second))
		switch m := f.Message().(type) {
		case *wire.Advert:
			return
		case *wire.Piece:
			if m.Offset+len(f.Body) < l.Slot(m.Seq).Len(m.Piece) {
				return // a child answers only a whole block
			}
		}
		a := arrival{l.free, f.At, f.To, wire.Bulk(f.Frame)}
		if f.To == l.slow {
			a.at += 300 * time.Millisecond
		}
		l.arrivals = append(l.arrivals, a)
		slices.SortStableFunc(l.arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	}
	return l
}

// run returns the median estimate, and the median queue, over the time that passes.
func (l *line) run(d time.Duration) (estimate float64, queue time.Duration) {
	var estimates []float64
	var queues []time.Duration
	for end := l.Now + d; l.Now < end; l.Run(5 * time.Millisecond) {
		for len(l.arrivals) > 0 && l.arrivals[0].at <= l.Now {
			a := l.arrivals[0]
			l.arrivals = l.arrivals[1:]
			m := script.Ask(l.seq, 0, 1)
			m.HasReceipt, m.Receipt = a.block, wire.Receipt{Sent: wire.StampAt(a.sent), Delay: a.at - a.sent}
			if a.child == l.liar {
				m.Receipt.Delay = 0
			}
			l.Say(a.child, m)
		}
		estimates, queues = append(estimates, l.up.Rate()), append(queues, max(l.free-l.Now, 0))
	}
	slices.Sort(estimates)
	slices.Sort(queues)
	return estimates[len(estimates)/2], queues[len(queues)/2]
}

// wantFound lets the estimate settle, then checks it and the household's queue.
func (l *line) wantFound(rate float64) {
	l.T.Helper()
	l.run(25 * time.Second)
	if estimate, queue := l.run(15 * time.Second); estimate < 0.8*rate || estimate > 1.2*rate || queue > 300*time.Millisecond {
		l.T.Errorf("%.0f was estimated at %.0f, with a queue of %v", rate, estimate, queue)
	}
}

func TestAnUnknownUploadIsFound(t *testing.T) {
	for _, rate := range []float64{25_000, 120_000, 1_000_000} {
		newLine(t, rate, 0).wantFound(rate)
	}
}

func TestAChangeOfUploadIsFollowed(t *testing.T) {
	l := newLine(t, 400_000, 0)
	for _, l.rate = range []float64{400_000, 100_000, 300_000} {
		l.wantFound(l.rate)
	}
}

func TestALimitIsKeptToButNotBelieved(t *testing.T) {
	l := newLine(t, 1_000_000, 200_000)
	l.Wipe()
	if l.wantFound(200_000); l.Spent() > 200_000*41 {
		t.Errorf("%d bytes were sent in 40 s", l.Spent())
	}
	newLine(t, 100_000, 500_000).wantFound(100_000)
}

func TestOneChildsSlowDownlinkIsNotBlamedOnTheUplink(t *testing.T) {
	l := newLine(t, 300_000, 0)
	l.slow = script.Crowd
	l.wantFound(300_000)
}

func TestOneChildThatDeniesAllDelayDoesNotSwayTheEstimate(t *testing.T) {
	l := newLine(t, 240_000, 0)
	l.liar = script.Crowd
	l.wantFound(240_000)
}

func TestAnUploadIsFoundWithFewChildren(t *testing.T) {
	newLineFor(t, 1_000_000, 0, 8).wantFound(1_000_000)
}

func TestAChildHasNoSayOnTheUploadUntilItIsSentABlock(t *testing.T) {
	s := newFixture(t, 500_000, ann, eve)
	for range 10 {
		sent := wire.StampAt(s.Now)
		s.Say(ann, script.Ask(s.seq, 0, 1))
		s.Run(250 * time.Millisecond)
		// Eve has had no block, but guesses when ann's left, and says that it was slow.
		lie := script.Ask(s.seq, 0, stream.ManifestPiece)
		lie.HasReceipt, lie.Receipt = true, wire.Receipt{Sent: sent, Delay: time.Minute}
		s.Say(eve, lie)
	}
	if s.up.Rate() < 500_000 {
		t.Errorf("eve talked the estimate down to %.0f", s.up.Rate())
	}
}

// report has each child in turn fetch a block, and says how long each took.
func (s *fixture) report(gap time.Duration, delays map[mesh.Addr]time.Duration, order ...mesh.Addr) {
	for _, child := range order {
		sent := wire.StampAt(s.Now)
		s.Say(child, script.Ask(s.seq, 0, 1))
		s.Run(gap)
		s.Say(child, &wire.Request{Aim: 1, HasReceipt: true, Receipt: wire.Receipt{Sent: sent, Delay: delays[child]}})
	}
}

func TestTheFirstReceiptAfterALullDoesNotDecideAlone(t *testing.T) {
	s := newFixture(t, 500_000, ann, bob, eve)
	s.Run(2 * time.Second)
	if s.report(400*time.Millisecond, map[mesh.Addr]time.Duration{eve: time.Minute}, eve, ann, bob, ann); s.up.Rate() < 500_000 {
		t.Errorf("eve talked the estimate down to %.0f", s.up.Rate())
	}
}

func TestOneReceiptInThreeDoesNotHideAQueue(t *testing.T) {
	s := newFixture(t, 500_000, ann, bob, eve)
	const queue = 600 * time.Millisecond
	if s.report(queue, map[mesh.Addr]time.Duration{ann: queue, bob: queue}, eve, ann, bob); s.up.Rate() == 500_000 {
		t.Error("the estimate was not cut")
	}
}

func TestAChildThatSitsOnItsReceiptUntilItsKeepaliveCostsNothing(t *testing.T) {
	s := newFixture(t, 500_000, ann, bob, eve)
	s.Run(time.Second)
	for _, child := range []mesh.Addr{ann, bob, eve} {
		s.Say(child, script.Ask(s.seq, 0, 1))
		s.Run(100 * time.Millisecond)
	}
	if s.Run(2200 * time.Millisecond); s.up.Rate() < 500_000 {
		t.Errorf("the estimate fell to %.0f", s.up.Rate())
	}
}

func TestAnUplinkThatHasStoppedIsNoticedThoughChildrenKeepAsking(t *testing.T) {
	s := newFixture(t, 500_000, ann, bob, eve)
	for range 4 {
		for _, child := range []mesh.Addr{ann, bob, eve} {
			s.Say(child, script.Ask(s.seq, 0, 1))
			s.Run(300 * time.Millisecond)
		}
	}
	if s.up.Rate() > 250_000 {
		t.Errorf("the estimate is still %.0f", s.up.Rate())
	}
}

func TestAnEstimateThatSingleBlocksOutrunSoonRises(t *testing.T) {
	l := newLineFor(t, 16_000, 16_000, 3)
	l.Run(2 * time.Second)
	l.up.Choked(l.Now)
	if l.run(10 * time.Second); l.up.Rate() < 7000 {
		t.Errorf("ten seconds after a false alarm, the estimate is %.0f", l.up.Rate())
	}
}

func TestAnUplinkIsBackAtWorkOnceItsQueueHasDrained(t *testing.T) {
	l := newLine(t, 400_000, 0)
	l.wantFound(l.rate)
	l.rate /= 12
	l.run(5 * time.Second)
	l.Wipe()
	if l.run(5 * time.Second); float64(l.Spent()) < 0.7*5*l.rate {
		t.Errorf("%d bytes were sent in 5 s, where %.0f would fit", l.Spent(), 5*l.rate)
	}
}

func TestChildrenThatLeaveWithoutSendingReceiptsCostNothing(t *testing.T) {
	s := newFixture(t, 500_000, ann, bob, eve)
	for _, child := range []mesh.Addr{ann, bob, eve} {
		s.Say(child, script.Ask(s.seq, 0, 1))
		s.Run(100 * time.Millisecond)
		s.Forget(child)
	}
	if s.Run(3 * time.Second); s.up.Rate() < 500_000 {
		t.Errorf("the estimate fell to %.0f", s.up.Rate())
	}
}

// A convoy is a block to each of some children, convoyGap apart, from a fixture that may send
// convoyLimit. That is slowly enough for it to think its uplink idle in between.
const (
	convoyGap   = 210 * time.Millisecond
	convoyLimit = 32_000
)

// convoy sends n blocks through a queue that holds each for so many gaps. The last child
// reports a part of that delay. It returns the estimate, as a part of the rate that got through.
func convoy(t *testing.T, n, queue int, lastAdmits float64) float64 {
	var children []mesh.Addr
	for i := range mesh.Addr(n) {
		children = append(children, script.Crowd+i)
	}
	s := newFixture(t, convoyLimit, children...)
	s.Run(time.Second)
	for step := range n + queue {
		if step < n {
			s.Say(children[step], script.Ask(s.seq, 0, 1))
		}
		if i := step - queue; i >= 0 {
			delay := time.Duration(queue) * convoyGap
			r := wire.Receipt{Sent: wire.StampAt(s.Now - delay), Delay: delay}
			if i == n-1 {
				r.Delay = time.Duration(lastAdmits * float64(delay))
			}
			s.Say(children[i], &wire.Request{Aim: 1, HasReceipt: true, Receipt: r})
		}
		s.Run(convoyGap)
	}
	return s.up.Rate() / (float64(s.Spent()) / float64(n) / convoyGap.Seconds())
}

func TestACutGoesNoDeeperThanTheRateAtWhichTheQueueIsDraining(t *testing.T) {
	if part := convoy(t, 4, 2, 1); part < 0.9 || part > 1 {
		t.Errorf("the estimate is %.2f of what got through", part)
	}
}

func TestACutMadeOnOneLateReceiptIsMendedByThoseThatFollow(t *testing.T) {
	if part := convoy(t, 8, 9, 1); part < 0.9 || part > 1 {
		t.Errorf("the estimate is %.2f of what got through", part)
	}
}

func TestAChildThatUnderstatesItsDelayCannotMakeAQueueSeemToDrainFaster(t *testing.T) {
	if honest, lied := convoy(t, 8, 9, 1), convoy(t, 8, 9, 0.25); lied > honest {
		t.Errorf("the lie took the estimate from %.2f of what got through to %.2f", honest, lied)
	}
}

func TestAChildThatDeniesAllDelayCannotHurryAnUplinkPastItsLimit(t *testing.T) {
	s := newFixture(t, 30_000, eve)
	s.Say(eve, script.Ask(s.seq, 0, 1))
	s.up.Choked(s.Now) // so that her receipt is taken for news of the queue
	if s.askHonestly(eve, script.Ask(s.seq, 0, 2)); len(s.Blocks(eve)) != 1 {
		t.Errorf("eve was sent %v in one instant", s.Blocks(eve))
	}
}
