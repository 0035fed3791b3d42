package pacer_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/pacer"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

const (
	ms    = time.Millisecond
	start = 1000 * time.Hour
	slice = 2500
	// buffer is what a home router holds.
	buffer = 200 * ms
)

// link is a real queue behind a pacer that always has more to send, to ten children.
type link struct {
	*pacer.Pacer
	rng       *rand.Rand
	now, free mesh.Time
	rate      float64
	acks      float64                                // bytes a second that leave unpaced
	says      func(int, time.Duration) time.Duration // a child's word on a delay
	round     time.Duration                          // if set, the sender runs only so often
	receipts  []receipt
}

type receipt struct {
	at   mesh.Time
	from mesh.Addr
	wire.Receipt
}

// onEverySeed runs a story for uplinks from 0.3 to 20 Mbps.
func onEverySeed(t *testing.T, story func(l *link, rate float64) (failure string, got any)) {
	t.Helper()
	for seed := range uint64(20) {
		for _, rate := range []float64{40e3, 125e3, 600e3, 2500e3} {
			l := &link{Pacer: pacer.New(start, 0), rng: script.Rand(seed, 1), now: start, rate: rate}
			if failure, got := story(l, rate); failure != "" {
				t.Errorf("seed %d, at %.0f bytes a second: %s: %v", seed, rate, failure, got)
			}
		}
	}
}

func (l *link) carry(bytes int64) {
	l.Spend(l.now, bytes)
	l.free = max(l.free, l.now) + time.Duration(float64(bytes)/l.rate*float64(time.Second))
}

// outcome is the part of the link that was used, and the queue that nine slices in ten stayed under.
type outcome struct {
	use   float64
	queue time.Duration
}

func (o outcome) good() bool { return o.use > 0.9 && o.queue < buffer }

func (l *link) run(d time.Duration) outcome {
	before, queues := l.Sent(), []time.Duration{0}
	for end := l.now + d; l.now < end; l.now += ms {
		if l.now%(500*ms) == 0 {
			l.Review(l.now)
		}
		if l.acks > 0 && l.now%(20*ms) == 0 {
			l.carry(int64(l.acks / 50))
		}
		if l.round > 0 {
			if l.now%l.round != 0 {
				continue
			}
			l.WokenLate(time.Duration(l.rng.Int64N(int64(l.round))))
		}
		for ; len(l.receipts) > 0 && l.receipts[0].at <= l.now; l.receipts = l.receipts[1:] {
			l.Receipt(l.now, l.receipts[0].from, l.receipts[0].Receipt)
		}
		for l.Next() <= l.now {
			child := l.rng.IntN(10)
			queues = append(queues, l.free-l.now)
			l.carry(slice)
			l.Expect(l.now, mesh.FirstViewer+mesh.Addr(child), slice)
			r := receipt{l.free + time.Duration(30+10*child)*ms, mesh.FirstViewer + mesh.Addr(child), wire.Receipt{Sent: wire.StampAt(l.now), Delay: l.free - l.now + time.Duration(l.rng.IntN(5))*ms}}
			if l.says != nil {
				r.Delay = l.says(child, r.Delay)
			}
			if l.rng.IntN(2) == 0 { // not every slice draws one
				i, _ := slices.BinarySearchFunc(l.receipts, r.at, func(r receipt, at mesh.Time) int { return int(r.at - at) })
				l.receipts = slices.Insert(l.receipts, i, r)
			}
		}
	}
	slices.Sort(queues)
	return outcome{float64(l.Sent()-before) / d.Seconds() / l.rate, queues[len(queues)*9/10]}
}

func TestAnUnknownLinkIsKeptFullWithAShortQueue(t *testing.T) {
	onEverySeed(t, func(l *link, rate float64) (string, any) {
		if l.Measured() {
			return "a guess passes for a measurement", l.Rate()
		}
		l.run(15 * time.Second)
		if o := l.run(15 * time.Second); !o.good() || !l.Measured() {
			return "after 15 s", o
		}
		return "", nil
	})
}

func TestRoomIsLeftForWhatLeavesUnpaced(t *testing.T) {
	onEverySeed(t, func(l *link, rate float64) (string, any) {
		l.acks = min(rate/4, 25e3)
		l.run(15 * time.Second)
		if o := l.run(15 * time.Second); !o.good() {
			return "with acknowledgements", o
		}
		return "", nil
	})
}

func TestHowOftenAChangeOfRateIsNotFollowed(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `after a change`, Failed: 1, Of: 200, Few: 3}).Holds(t) {
		return
	}
	onEverySeed(t, func(l *link, rate float64) (string, any) {
		l.run(15 * time.Second)
		for _, l.rate = range []float64{rate / 2, rate * 2} {
			l.run(15 * time.Second)
			if o := l.run(10 * time.Second); !o.good() {
				return "15 s after a change", []any{l.rate, o}
			}
		}
		return "", nil
	})
}

func TestOneChildInTenCannotMisleadIt(t *testing.T) {
	for _, lie := range []time.Duration{0, 300 * ms, time.Second} {
		onEverySeed(t, func(l *link, rate float64) (string, any) {
			l.says = func(child int, delay time.Duration) time.Duration {
				if child == 0 {
					return lie
				}
				return delay
			}
			l.run(15 * time.Second)
			if o := l.run(30 * time.Second); !o.good() {
				return "with a child that always says " + lie.String(), o
			}
			return "", nil
		})
	}
}

func TestALimitHoldsWhateverChildrenSay(t *testing.T) {
	onEverySeed(t, func(l *link, rate float64) (string, any) {
		l.SetLimit(rate / 2)
		l.says = func(int, time.Duration) time.Duration { return 0 }
		for range 20 {
			if o := l.run(time.Second); o.use*rate > 1.05*rate/2+slice || l.Rate() > rate/2 {
				return "in one second", o
			}
		}
		if o := l.run(5 * time.Second); o.use < 0.48 {
			return "it stays under its limit", o
		}
		return "", nil
	})
}

func TestAFloorHoldsWhateverChildrenSay(t *testing.T) {
	onEverySeed(t, func(l *link, rate float64) (string, any) {
		l.Pacer = pacer.New(start, rate)
		l.SetFloor(rate / 2)
		l.says = func(int, time.Duration) time.Duration { return 5 * time.Second }
		if o := l.run(20 * time.Second); o.use < 0.49 {
			return "it was talked down", o
		}
		return "", nil
	})
}

func TestSlicesWithoutReceiptsAreStuckUnlessTheirChildHasGone(t *testing.T) {
	for _, gone := range []bool{false, true} {
		p, now := pacer.New(start, 0), start
		guess := p.Rate()
		for range 5 {
			now += 100 * ms
			p.Spend(now, slice)
			p.Expect(now, mesh.FirstViewer, slice)
		}
		if gone {
			p.Excuse(mesh.FirstViewer)
		}
		if p.Review(now + 3*time.Second); (p.Rate() == guess) != gone {
			t.Errorf("the rate went from %.0f to %.0f; the child had gone: %v", guess, p.Rate(), gone)
		}
	}
}

func TestAChokedUplinkIsNeverSilencedForGood(t *testing.T) {
	p, now := pacer.New(start, 0), start
	guess := p.Rate()
	for range 10 {
		now += 2 * time.Second
		p.Choked(now)
	}
	choked := p.Rate()
	for range 60 {
		now += 500 * ms
		p.Review(now)
	}
	if choked != pacer.LeastRate || p.Rate() < guess/2 {
		t.Errorf("from %.0f it fell to %.0f, and came back to %.0f", guess, choked, p.Rate())
	}
}

func TestReceiptsThatGetThroughShowThatItIsNotChoked(t *testing.T) {
	onEverySeed(t, func(l *link, _ float64) (string, any) {
		l.run(5 * time.Second)
		if before := l.Rate(); l.Choked(l.now) || l.Rate() != before {
			return "it believed so", l.Rate()
		}
		return "", nil
	})
}

func TestALinkIsFasterThanWhatItCarriesUnpacedUnlessThatHasChokedIt(t *testing.T) {
	for _, choked := range []bool{false, true} {
		p := pacer.New(start, 0)
		if choked {
			p.Choked(start)
		}
		unpaced := 2 * p.Rate()
		if p.Carries(start+time.Second, unpaced); p.Rate() > unpaced == choked {
			t.Errorf("choked: %v; it carries %.0f, and the estimate is %.0f", choked, unpaced, p.Rate())
		}
	}
}

func TestALinkThatIsBusyWithHandshakesIsNotTakenToBeMuchFaster(t *testing.T) {
	p := pacer.New(start, 0)
	unpaced := p.Rate()
	if p.Carries(start+time.Second, unpaced); p.Rate() > 1.3*unpaced {
		t.Errorf("it carries %.0f, and the estimate is %.0f", unpaced, p.Rate())
	}
}

// sparse sends so many slices of a size, one in each period, on a link of the given rate.
func sparse(p *pacer.Pacer, n int, size int64, period time.Duration, rate float64) {
	for i := range n {
		now := start + time.Duration(i)*period
		p.Spend(now, size)
		p.Expect(now, mesh.FirstViewer, size)
		p.Receipt(now+period/2, mesh.FirstViewer, wire.Receipt{Sent: wire.StampAt(now), Delay: time.Duration(float64(size) / rate * float64(time.Second))})
	}
}

func TestAnEmptyQueueProvesNothingOfALinkThatWasHardlyUsed(t *testing.T) {
	p := pacer.New(start, 0)
	guess := p.Rate()
	if sparse(p, 50, 2*slice, 200*ms, 1e6); p.Rate() > guess {
		t.Errorf("the estimate went from %.0f to %.0f", guess, p.Rate())
	}
}

func TestADeepCutIsUndoneInLargeSteps(t *testing.T) {
	p := pacer.New(start, 0)
	p.Choked(start)
	cut := p.Rate()
	if sparse(p, 3, slice, 400*ms, 1.5*cut); p.Rate() < 1.2*cut {
		t.Errorf("after one round the estimate has gone from %.0f to %.0f", cut, p.Rate())
	}
}

func TestOneSliceShowsARateThatTheLinkCanReach(t *testing.T) {
	p := pacer.New(start, 0)
	p.Choked(start)
	if sparse(p, 25, slice, 400*ms, 1e6); p.Time(slice) > 100*ms {
		t.Errorf("slices take 3 ms, and are expected to take %v", p.Time(slice))
	}
}

// thin returns a pacer that has found its link to be thin, though not choked.
func thin(t *testing.T) (*pacer.Pacer, mesh.Time) {
	l := &link{Pacer: pacer.New(start, 0), rng: script.Rand(1, 1), now: start, rate: 12e3}
	if l.run(time.Minute); !l.Thin() {
		t.Fatalf("it takes 12,000 bytes a second for %.0f", l.Rate())
	}
	return l.Pacer, l.now
}

// Its buffer drops what it cannot hold, and each loss will be repaired.
func TestAThinLinkIsSentLittleWhileNoReceiptsCome(t *testing.T) {
	const packet = 1250
	p, began := thin(t)
	before := p.Sent()
	for now := began; now < began+3*time.Second; now += ms {
		if p.Next() <= now {
			p.Spend(now, packet)
			p.Expect(now, mesh.FirstViewer, packet)
		}
	}
	if sent := float64(p.Sent() - before); sent > 2*p.Rate() {
		t.Errorf("in 3 s it sent %.0f bytes, at an estimate of %.0f a second", sent, p.Rate())
	}
}

// A child that came while the queue was full finds every slice quick.
func TestAThinLinkIsProbedInSmallSteps(t *testing.T) {
	const packet = 1000
	p, began := thin(t)
	for now := began; p.Thin(); now += ms {
		if now > began+10*time.Second {
			t.Fatalf("the estimate stays at %.0f", p.Rate())
		}
		if was := p.Rate(); p.Next() <= now {
			p.Spend(now, packet)
			p.Expect(now, mesh.FirstViewer, packet)
			if p.Receipt(now, mesh.FirstViewer, wire.Receipt{Sent: wire.StampAt(now)}); p.Rate() > 1.11*was {
				t.Errorf("the estimate went from %.0f to %.0f", was, p.Rate())
			}
		}
	}
}

// At a short delay a fast viewer is busy for a moment after each segment, and sends odd slices in between.
func TestALinkThatIsBusyOnlyInBurstsIsFoundOut(t *testing.T) {
	const rate = 2e6
	p, free := pacer.New(start, 0), mesh.Time(0)
	for n := range 20_000 {
		now := start + time.Duration(n)*ms
		if n%500 >= 130 && n%40 != 0 || p.Next() > now {
			continue
		}
		child := mesh.FirstViewer + mesh.Addr(n)
		free = max(free, now) + time.Duration(slice/rate*float64(time.Second))
		p.Spend(now, slice)
		p.Expect(now, child, slice)
		p.Receipt(free+ms, child, wire.Receipt{Sent: wire.StampAt(now), Delay: free - now + ms})
	}
	if p.Rate() < 0.8*rate {
		t.Errorf("after 20 s the estimate is %.0f of %.0f", p.Rate(), rate)
	}
}

func TestAStatedLimitIsNoEvidenceThatAChokedUplinkHasRecovered(t *testing.T) {
	p, now := pacer.New(start, 20*mesh.Mbps), start
	for range 3 {
		now += 2 * time.Second
		p.Choked(now)
	}
	for range 120 {
		now += 500 * ms
		p.Review(now)
	}
	if guess := pacer.New(start, 0).Rate(); p.Rate() != guess {
		t.Errorf("with nothing sent, it came back to %.0f, where a newcomer assumes %.0f", p.Rate(), guess)
	}
}
