package link

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

func TestANeighbourRelaysAHandshakeAndPaysForIt(t *testing.T) {
	w := linked(Config{Upload: fast})
	ends, relay, origin := []func(...Use) int64{w.tab(ann), w.tab(cat)}, w.tab(bob), w.tab(mesh.Origin)
	w.dial(ann, cat, bob)
	w.want(t, "2280 ann connected") // two round trips of signals, and five more
	const signal = 148 + 97
	if ends[0](Handshakes) != signal+2100 || ends[1](Handshakes) != signal+2100 || relay(Handshakes) != 2*signal || origin() != 0 {
		t.Errorf("it cost the ends %d and %d, the relay %d and the origin %d", ends[0](Handshakes), ends[1](Handshakes), relay(Handshakes), origin())
	}
}

func TestAnOfferThatCannotBeRelayedTriesAnOpenSocket(t *testing.T) {
	w := introduced(Config{Upload: fast})
	w.dial(ann, cat, bob)
	w.dial(bob, crowd, tracker)
	w.want(t, "1040 bob closed; 1280 ann connected")

	w = newTestMesh(Config{Upload: fast}, Config{Upload: fast})
	w.dial(ann, cat, bob)
	if w.want(t, "500 ann closed"); w.links[mesh.Origin].Sent() > 0 {
		t.Error("it opened a socket for that")
	}
}

func TestAHandshakeWithNoPathCostsBothEndsAndTimesOut(t *testing.T) {
	w := linked(Config{Upload: fast})
	w.apart = [2]mesh.Addr{ann, cat}
	spent := w.tab(cat)
	w.dial(ann, cat, bob)
	w.run(time.Second)
	if w.want(t, "12000 ann closed"); spent(Handshakes) < 1000 {
		t.Errorf("the far end spent %d", spent(Handshakes))
	}
}

func TestRelaysKeepTheirLimits(t *testing.T) {
	for via, most := range map[mesh.Addr]int{bob: signalBurst, tracker: visitorBurst} {
		w := newTestMesh(Config{Upload: fast}, Config{Upload: fast})
		w.hello(ann, bob)
		w.dial(ann, bob, tracker)
		w.run(5 * time.Second)
		if via == bob {
			w.links[ann].wire.(*webrtc).client(mesh.Tracker(0)).close()
		}
		for i := range mesh.Addr(110) {
			w.dial(ann, crowd+i, via)
		}
		if w.run(time.Second); w.count("ann closed") < most-1 || w.count("ann closed") > most {
			t.Errorf("%d refused %d offers, and should have ignored all beyond %d", via, w.count("ann closed"), most)
		}
	}
}

func TestANeighbourMayBringOnlyAFewHandshakesAtOnce(t *testing.T) {
	w := linked(Config{Upload: fast})
	for i := range mesh.Addr(20) {
		w.add(crowd+i, "crowd", Config{Upload: fast})
		w.dial(crowd+i, bob, tracker)
	}
	w.run(time.Second)
	w.diary = nil
	for i := range mesh.Addr(20) {
		w.dial(crowd+i, cat, bob)
	}
	if w.run(time.Second); w.count("connected") != maxAnsweringEach || w.count("closed") != 20-maxAnsweringEach {
		t.Error(w.diary)
	}
}

func TestAConnectionLingersAfterAGoodbye(t *testing.T) {
	w := linked(Config{Upload: fast})
	w.do(ann, func(l *Link) { l.Hangup(bob) })
	w.run(time.Second)
	w.dial(ann, bob, tracker)
	w.run(time.Second)
	w.do(ann, func(l *Link) { l.Hangup(bob) })
	w.run(6 * time.Second)
	w.dial(ann, bob, tracker)
	w.want(t, "2020 bob closed; 3040 ann connected; 4020 bob closed; 10280 ann connected")
}

// Package transport resumes only a connection whose far end has returned the goodbye.
func TestAnUnansweredGoodbyeIsFollowedByANewHandshake(t *testing.T) {
	w := linked(Config{Upload: fast})
	w.cut = true
	w.do(ann, func(l *Link) { l.Hangup(bob) })
	w.run(time.Second)
	w.cut = false
	w.dial(ann, bob, tracker)
	w.want(t, "3260 bob closed; 3280 ann connected")
}

func TestAConnectionDoesNotLingerToSendBlocks(t *testing.T) {
	w := linked(Config{Upload: rtcSlow / 10})
	w.do(ann, func(l *Link) {
		for range 10 {
			l.Send(bob, block(4000))
		}
		l.Hangup(bob)
	})
	w.run(flushWait + sweepEvery)
	spent := w.tab(ann)
	if w.run(linger); spent(Blocks, Resends) > 0 {
		t.Errorf("it went on to send %d bytes of them", spent(Blocks, Resends))
	}
}

// In package transport, what is queued goes with the connection that a handshake replaces.
func TestANewConnectionDoesNotSendTheOldOnesBlocks(t *testing.T) {
	w := newTestMesh(Config{Upload: rtcSlow}, Config{Upload: fast})
	w.hello(ann)
	w.run(time.Second)
	w.dial(ann, mesh.Origin, tracker)
	w.run(time.Second)
	w.do(mesh.Origin, func(l *Link) {
		for range 60 {
			l.Send(ann, slice(4000))
		}
	})
	w.do(ann, func(l *Link) { l.Hangup(mesh.Origin) })
	w.dial(ann, mesh.Origin, tracker)
	for end := w.now + handshakeTimeout; w.count("ann connected") < 2; w.run(oneWay) {
		if w.now > end {
			t.Fatal("it did not connect again")
		}
	}
	spent := w.tab(mesh.Origin)
	if w.run(linger); spent(Blocks, Resends) > 0 {
		t.Errorf("it went on to send %d bytes of them", spent(Blocks, Resends))
	}
}

func TestBothMayDialAtOnce(t *testing.T) {
	w := introduced(Config{Upload: fast})
	w.dial(ann, bob, tracker)
	w.dial(bob, ann, tracker)
	w.want(t, "1260 bob connected; 1280 ann connected")
}

func TestAShunnedOfferIsNotAnswered(t *testing.T) {
	w := introduced(Config{Upload: fast})
	w.links[bob].Attach(w.now, refuser{eventLog{w.pair, "bob"}}, nil)
	spent := w.tab(bob)
	w.dial(ann, bob, tracker)
	if w.want(t, "11000 ann closed"); spent(Handshakes) > 0 {
		t.Errorf("it cost bob %d bytes", spent(Handshakes))
	}
}

func TestAGuestNeedsNoRelay(t *testing.T) {
	w := newTestMesh(Config{Upload: fast}, Config{Upload: fast})
	w.add(crowd, "guest", Config{Upload: fast, Signalled: true})
	w.dial(crowd, ann, 0)
	w.want(t, "200 guest connected")
}
