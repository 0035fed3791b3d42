package rtc

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/transport"
)

// parentage returns an origin and its child, with no tracker through which they could meet again.
func parentage(w *world) (origin, child *party) {
	child = w.start(transport.Anonymous())
	w.listen = ports.Loopback() // which nothing else can take while the origin is away
	origin, w.listen = w.start(transport.Vouched(w.key, mesh.Origin)), ""
	child.reach(mesh.Origin, w.tracker.addr)
	child.chat(origin)
	w.tracker.stop()
	return origin, child
}

// crash ends an origin in the middle of a block, with no word to anyone, and returns what it had kept before that.
func (p *party) crash(child mesh.Addr) (kept []transport.Kept) {
	before := p.stack.Sent()
	p.loop.Do(func(mesh.Time) {
		kept = p.net.(*transport.Endpoint).Keep()
		for range longest {
			p.net.Send(child, block(transport.MaxMessage))
		}
	})
	for p.stack.Sent() < before+transport.MaxMessage*3/2 {
		time.Sleep(time.Millisecond)
	}
	p.stack.mux.Close()
	p.stop()
	return kept
}

// restart starts an origin at the address of an earlier one.
func (w *world) restart(old *party, kept []transport.Kept) *party {
	w.listen = old.stack.Addr().String()
	origin := w.start(transport.Vouched(w.key, mesh.Origin))
	origin.loop.Do(func(now mesh.Time) { origin.net.(*transport.Endpoint).Recall(now, kept) })
	return origin
}

// rejoin waits for a child to be recalled, and checks that a block and a frame then come through whole.
func (p *party) rejoin(origin *party) {
	p.t.Helper()
	p.want("connected", mesh.Origin)
	p.chat(origin)
	f := block(transport.MaxMessage)
	origin.send(p.addr, f)
	if !bytes.Equal(p.want("frame", mesh.Origin), slices.Concat(f.Head, f.Body)) {
		p.t.Error("a block was changed")
	}
}

// awaitClosed passes over whatever the old origin had sent.
func (p *party) awaitClosed() {
	for p.next().what != "closed" {
	}
}

func TestAChildThatHasNoticedNothingIsRecalledAfterEveryCrash(t *testing.T) {
	w := newWorld(t)
	origin, child := parentage(w)
	for range 3 {
		origin = w.restart(origin, origin.crash(child.addr))
		child.awaitClosed()
		child.rejoin(origin)
	}
}

func TestAChildThatHasGivenTheOriginUpIsRecalled(t *testing.T) {
	w := newWorld(t)
	origin, child := parentage(w)
	var kept []transport.Kept
	origin.loop.Do(func(mesh.Time) { kept = origin.net.(*transport.Endpoint).Keep() })
	origin.stack.mux.Close()
	origin.stop()
	child.hangup(mesh.Origin)
	child.dial(mesh.Origin, w.tracker.addr)
	child.awaitClosed()
	child.rejoin(w.restart(origin, kept))
}

func TestAChildThatGaveTheOriginUpInAStallIsRecalled(t *testing.T) {
	origin, child := parentage(newWorld(t))
	origin.loop.Do(func(mesh.Time) {
		child.hangup(mesh.Origin)
		time.Sleep(time.Second)
	})
	origin.want("closed", child.addr)
	child.rejoin(origin)
}

func TestAnOriginThatIsStoppedLeavesItsConnectionsForTheNext(t *testing.T) {
	w := newWorld(t)
	origin, child := parentage(w)
	var kept []transport.Kept
	origin.loop.Do(func(mesh.Time) { kept = origin.net.(*transport.Endpoint).Leave() })
	origin.stop()
	child.want("closed", mesh.Origin)
	child.rejoin(w.restart(origin, kept))
}

func TestNoChildIsRecalledToABroadcastThatNowNeedsTickets(t *testing.T) {
	w := newWorld(t)
	origin, child := parentage(w)
	kept := origin.crash(child.addr)
	w.link.Issuer = w.link.Stream.Key
	origin = w.restart(origin, kept)
	if made := origin.stack.made.Load(); len(kept) != 1 || made != 0 {
		t.Errorf("it took up %d of %d connections", made, len(kept))
	}
}

func TestARevivedConnectionUsesNoRecordNumberAgain(t *testing.T) {
	w := newWorld(t)
	origin, child := parentage(w)
	var kept keepsake
	if err := json.Unmarshal(origin.crash(child.addr)[0].Conn, &kept); err != nil {
		t.Fatal(err)
	}
	stack, now := w.start(transport.Anonymous()).stack, time.Now()
	firstNumber := func(age time.Duration) uint64 {
		kept.At = now.Add(-age)
		data, _ := json.Marshal(kept)
		revived := stack.Revive(data, transport.Events{Opened: func() {}, Closed: func() {}})
		if revived == nil {
			return 0
		}
		c := revived.(*conn)
		c.Leave()
		defer c.Close()
		return c.keys.agreed.SequenceNumber
	}
	if soon, later := firstNumber(0), firstNumber(5*time.Second); soon < kept.Keys.SequenceNumber+recordMargin || later < kept.Keys.SequenceNumber+recordMargin+5*recordRate {
		t.Errorf("after %d, it goes on from %d, or 5 s later from %d", kept.Keys.SequenceNumber, soon, later)
	}
	if firstNumber(time.Minute) != 0 || firstNumber(-time.Hour) != 0 {
		t.Error("it took up a connection that was too old, or whose age it could not know")
	}
}

// paidParentage is parentage with a ticket that lasts an hour. It also returns a function that renews that.
func paidParentage(w *world) (origin, child *party, renew func(time.Duration)) {
	w.link.Issuer = w.link.Stream.Key
	w.tracker.stop()
	w.startTracker("127.0.0.1:0")
	issuer := ticket.Issuer{Key: w.key, Audience: ticket.RuleOf(w.link).Audience}
	child = w.start(transport.Anonymous())
	w.listen = ports.Loopback() // which nothing else can take while the origin is away
	origin, w.listen = w.start(transport.Vouched(w.key, mesh.Origin)), ""
	renew = func(life time.Duration) {
		e := child.net.(*transport.Endpoint)
		child.loop.Do(func(now mesh.Time) { e.Present(now, issuer.Ticket(e.Key(), time.Now().Add(life))) })
	}
	renew(time.Hour)
	child.reach(mesh.Origin, w.tracker.addr)
	child.chat(origin)
	w.tracker.stop()
	return origin, child, renew
}

// awaitTermPast waits until an origin's only child has a ticket that outlasts a time.
func (p *party) awaitTermPast(at time.Time) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		var kept []transport.Kept
		p.loop.Do(func(mesh.Time) { kept = p.net.(*transport.Endpoint).Keep() })
		if len(kept) == 1 && kept[0].Term.At(mesh.Time(at.UnixNano())) == nil {
			return
		}
	}
	p.t.Fatal("the origin has not seen the new ticket")
}

func TestARecalledChildShowsATicketThatTheOriginHadNotSaved(t *testing.T) {
	w := newWorld(t)
	origin, child, renew := paidParentage(w)
	var kept []transport.Kept
	origin.loop.Do(func(mesh.Time) { kept = origin.net.(*transport.Endpoint).Keep() })
	renew(3 * time.Hour)
	origin.awaitTermPast(time.Now().Add(2 * time.Hour))
	origin.crash(child.addr)
	origin = w.restart(origin, kept)
	child.awaitClosed()
	child.rejoin(origin)
	origin.awaitTermPast(time.Now().Add(2 * time.Hour))
}

func TestNoChildIsRecalledWhoseTicketHasExpired(t *testing.T) {
	w := newWorld(t)
	origin, child, _ := paidParentage(w)
	kept := origin.crash(child.addr)
	kept[0].Term = ticket.Term{}
	if made := w.restart(origin, kept).stack.made.Load(); made != 0 {
		t.Errorf("it took up %d connections", made)
	}
}
