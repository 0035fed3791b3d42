package node

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// alarm is a machine that wants to be woken once.
type alarm struct {
	at    mesh.Time
	woken chan mesh.Time
}

func (a *alarm) NextWake() mesh.Time { return a.at }
func (a *alarm) Wake(now mesh.Time)  { a.at = mesh.Never; a.woken <- now }

func TestTheLoopWakesAMachineWhenItAsks(t *testing.T) {
	l, a := NewLoop(), &alarm{mesh.Never, make(chan mesh.Time, 1)}
	l.Do(func(now mesh.Time) {
		a.at = now + time.Hour
		l.Add(a)
	})
	for _, wait := range []time.Duration{-time.Second, 10 * time.Millisecond, longestNap * 3 / 2} {
		want := Now() + wait
		l.Do(func(mesh.Time) { a.at = want })
		if got := <-a.woken; got < want {
			t.Errorf("woken %v early", want-got)
		}
	}
	l.Stop()
	l.Do(func(mesh.Time) { t.Error("a stopped loop ran something") })
}

func TestALoopKeepsTheTimeThatItIsSetToAndNeverRunsBackwards(t *testing.T) {
	l, a := NewLoop(), &alarm{mesh.Never, make(chan mesh.Time, 1)}
	defer l.Stop()
	l.Do(func(mesh.Time) {
		l.SetClock(-time.Hour, 7)
		a.at = l.Now() + time.Minute
		l.Add(a)
	})
	l.Do(func(now mesh.Time) {
		if off := Now() - time.Hour - now; off < 0 || off > time.Minute || l.ClockName() != 7 {
			t.Errorf("clock %d is %v out", l.ClockName(), off)
		}
		l.SetClock(0, 8)
	})
	woken := <-a.woken
	l.Do(func(mesh.Time) { l.SetClock(-time.Minute, 9) })
	if now := l.Now(); now < woken {
		t.Errorf("it ran back by %v", woken-now)
	}
}

func TestALoopThatIsDrivenWakesOnlyOnItsBeatsAndThenByItselfAgain(t *testing.T) {
	l, a := NewLoop(), &alarm{mesh.Never, make(chan mesh.Time, 1)}
	defer l.Stop()
	always := func(mesh.Time) bool { return true }
	l.Beat(always)
	l.Do(func(now mesh.Time) {
		a.at = now
		l.Add(a)
	})
	if len(a.woken) > 0 {
		t.Fatal("it was woken between beats")
	}
	if !l.Beat(always) || len(a.woken) == 0 {
		t.Fatal("it was not woken on the beat")
	}
	<-a.woken
	l.Beat(func(now mesh.Time) bool {
		a.at = now + 10*time.Millisecond
		return false
	})
	<-a.woken
	if l.Stop(); l.Beat(always) {
		t.Error("a stopped loop wants more beats")
	}
}

// tally is a network that counts what it is given.
type tally struct {
	mesh.Network
	bulk, control int
}

func (n *tally) Hangup(mesh.Addr) {}

func (n *tally) Send(_ mesh.Addr, f mesh.Frame) {
	if wire.Bulk(f) {
		n.bulk += mesh.Cost(f.Len())
	} else {
		n.control += mesh.Cost(f.Len())
	}
}

var (
	block  = wire.Split(append([]byte{byte(wire.KindPiece), 1}, make([]byte, 10_000)...))
	advert = mesh.Frame{Head: []byte{byte(wire.KindAdvert)}}
)

const rate = 100_000

// limited returns a limiter whose time passes only when it is woken.
func limited() (*Limiter, *tally, mesh.Time) {
	net, start := &tally{}, Now()+time.Hour
	return &Limiter{loop: NewLoop(), Network: net, rate: rate, filled: start}, net, start
}

func TestBlocksWaitForTheLimitAndControlDoesNot(t *testing.T) {
	l, net, start := limited()
	for range 1000 {
		l.Send(100, block)
	}
	l.Send(100, advert)
	if net.control == 0 {
		t.Error("control waited behind blocks")
	}
	for now := start; now != mesh.Never; now = l.NextWake() {
		l.Wake(now)
		if over := float64(net.bulk+net.control) - rate*(now-start).Seconds(); over < 0 || over > 11_000 {
			t.Fatalf("after %v it is %.0f bytes over the limit; want at most a block", now-start, over)
		}
	}
	if net.bulk < backlog*rate || net.bulk > (backlog+1)*rate {
		t.Errorf("%d bytes were held; want about %d", net.bulk, backlog*rate)
	}
}

func TestAFloodOfControlIsLimitedToo(t *testing.T) {
	l, net, _ := limited()
	for range 100_000 {
		l.Send(100, advert)
	}
	if net.control > backlog*rate+100 {
		t.Errorf("%d bytes left at once", net.control)
	}
}

func TestHangingUpDropsWaitingBlocks(t *testing.T) {
	l, net, start := limited()
	l.Spent(start, rate)
	l.Send(100, block)
	l.Send(101, block)
	l.Hangup(100)
	l.SetRate(start, 0)
	if net.bulk != mesh.Cost(block.Len()) {
		t.Errorf("%d bytes left; want one block", net.bulk)
	}
}
