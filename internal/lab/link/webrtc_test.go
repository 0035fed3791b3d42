package link

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	cat, crowd = bob + 1, bob + 2
	tracker    = mesh.FirstTracker
	fast       = 1e9
	// On the WebRTC wire a full packet is rtcPacket, and takes 10 ms at rtcSlow.
	rtcPacket = 1253
	rtcSlow   = 100 * rtcPacket
)

// testMesh is an origin, its tracker and some viewers, on the WebRTC wire.
type testMesh struct {
	*pair
	apart [2]mesh.Addr // cannot reach each other
}

func (w *testMesh) Route(now mesh.Time, from, to mesh.Addr) (time.Duration, bool) {
	return oneWay, !w.cut && w.apart != [2]mesh.Addr{from, to} && w.apart != [2]mesh.Addr{to, from}
}

// echoTracker answers every frame with 100 bytes.
type echoTracker struct {
	eventLog
	net mesh.Network
}

func (r echoTracker) Receive(_ mesh.Time, from mesh.Addr, _ mesh.Frame) {
	r.net.Send(from, control(100))
}

func newTestMesh(origin, viewers Config) *testMesh {
	w := &testMesh{pair: &pair{links: map[mesh.Addr]*Link{}}}
	w.add(mesh.Origin, "origin", origin)
	w.restart()
	for i, name := range []string{"ann", "bob", "cat"} {
		w.add(ann+mesh.Addr(i), name, viewers)
	}
	return w
}

func (w *testMesh) add(a mesh.Addr, name string, cfg Config) {
	cfg.Self, cfg.World, cfg.Carrier, cfg.WebRTC = a, w, w, true
	w.links[a] = New(w.now, cfg)
	w.links[a].Attach(w.now, eventLog{w.pair, name}, nil)
}

func (w *testMesh) restart() {
	l := w.links[mesh.Origin]
	l.Detach(w.now)
	l.Attach(w.now, eventLog{w.pair, "origin"}, echoTracker{eventLog{w.pair, "tracker"}, l.TrackerNetwork()})
}

func (w *testMesh) hello(viewers ...mesh.Addr) {
	for _, a := range viewers {
		w.do(a, func(l *Link) { l.Send(tracker, control(wire.HelloLen)) })
	}
}

func (w *testMesh) dial(from, to, via mesh.Addr) { w.do(from, func(l *Link) { l.Dial(to, via) }) }

// introduced returns a testMesh at one second, in which ann, bob and cat have sockets.
func introduced(viewers Config) *testMesh {
	w := newTestMesh(Config{Upload: fast}, viewers)
	w.hello(ann, bob, cat)
	w.run(time.Second)
	w.diary = nil
	return w
}

// linked returns a testMesh at two seconds, in which bob has connections with ann and cat.
func linked(viewers Config) *testMesh {
	w := introduced(viewers)
	w.dial(ann, bob, tracker)
	w.dial(cat, bob, tracker)
	w.run(500 * ms)
	for _, a := range []mesh.Addr{ann, cat} { // or they would end as strangers
		w.do(a, func(l *Link) { l.Send(bob, control(1)) })
		w.do(bob, func(l *Link) { l.Send(a, control(1)) })
	}
	w.run(500 * ms)
	w.diary = nil
	return w
}

// tab returns a function that says what a node has since spent on some uses, or on all.
func (w *testMesh) tab(a mesh.Addr) func(...Use) int64 {
	before := w.links[a].Usage(w.now)
	return func(uses ...Use) (bytes int64) {
		u := w.links[a].Usage(w.now)
		for _, use := range uses {
			bytes += u.Bytes[use] - before.Bytes[use]
		}
		if len(uses) == 0 {
			return u.Sent() - before.Sent()
		}
		return bytes
	}
}

func (w *testMesh) count(words string) int { return strings.Count(strings.Join(w.diary, ";"), words) }

func slice(bytes int) mesh.Frame {
	f := block(bytes/mesh.PacketPayload + 1)
	f.Body = f.Body[:bytes-len(f.Head)]
	return f
}

func TestPacketsAndTheirAcknowledgementsAreCharged(t *testing.T) {
	for _, c := range []struct{ frames, bytes, sent, atOnce, later int }{
		{1, 20, 20 + 97, 0, 1},
		{2, 20, 2 * (20 + 97), 1, 1},
		{1, 1156, rtcPacket, 0, 1},
		{1, 1157, 1157 + 2*97, 1, 1},
		{3, 3 * 1156, 9 * rtcPacket, 4, 5},
	} {
		w := linked(Config{Upload: fast})
		sender, receiver := w.tab(ann), w.tab(bob)
		w.send(slices.Repeat([]mesh.Frame{slice(c.bytes)}, c.frames)...)
		w.run(oneWay + 199*ms)
		w.do(bob, func(l *Link) { l.Send(ann, control(1)) }) // no acknowledgement rides with it
		atOnce := receiver(Acks)
		w.run(2 * ms)
		if sender() != int64(c.sent) || atOnce != int64(93*c.atOnce) || receiver(Acks) != int64(93*c.later) {
			t.Errorf("%+v: %d were sent, and %d and then %d in acknowledgements", c, sender(), atOnce, receiver(Acks))
		}
	}
}

func TestAnIdleConnectionCostsEachEndAKeepalive(t *testing.T) {
	w := linked(Config{Upload: fast})
	end, middle := w.tab(ann), w.tab(bob)
	if w.run(15 * time.Second); end() != 3*250 || middle() != 6*250 {
		t.Errorf("one connection cost %d, and two %d", end(), middle())
	}
}

func TestControlDoesNotOvertakeBlocksInTheUplink(t *testing.T) {
	w := linked(Config{Upload: rtcSlow})
	w.send(slice(14*1156), control(1156))
	if u := w.links[ann].Usage(w.now); u.Buffered != 10*rtcPacket {
		t.Errorf("%d bytes are in the buffer", u.Buffered)
	}
	w.want(t, "2110 bob 16184; 2120 bob 1156")
}

func TestWhatOverflowsTheUplinkIsRepairedLater(t *testing.T) {
	w := linked(Config{Upload: rtcSlow / 5}) // 50 ms a packet: the bucket holds one, and the buffer three more
	spent := w.tab(ann)
	w.send(slice(6*1156), slice(100))
	// The first four have left by 2150. The repair follows that by two round trips and 105 ms.
	w.want(t, "2405 bob 6936; 2405 bob 100")
	if u := w.links[ann].Usage(w.now); u.Overflowed != 2 || spent(Resends) != 2*rtcPacket {
		t.Errorf("%d bytes were sent again: %+v", spent(Resends), u)
	}
}

func TestAMomentsSlumpDoesNotCountSecondsOfSendingAsOne(t *testing.T) {
	w := linked(Config{Upload: rtcSlow})
	w.links[ann].SetRates(w.now, rtcSlow/400, fast)
	w.send(control(1156), control(1156)) // four seconds each
	w.links[ann].SetRates(w.now, rtcSlow, fast)
	for range 100 {
		w.send(control(1156), control(1156))
		w.run(40 * ms)
	}
	if peak := w.links[ann].Usage(w.now).Peak; peak > rtcSlow {
		t.Errorf("%d bytes were counted in one second", peak)
	}
}

func TestLossCostsTimeAndBytesButNeverOrder(t *testing.T) {
	for seed := range uint64(10) {
		w := linked(Config{Upload: fast, Seed: seed})
		w.links[ann].up.loss = 1 << 32 / 5
		spent, repaired := w.tab(ann), int64(0)
		for i := range 200 {
			began := w.now
			w.send(control(1000+i%100), control(20))
			for w.diary = nil; len(w.diary) < 2 && w.now < began+time.Minute; {
				w.run(5 * ms)
			}
			var at, first int
			fmt.Sscanf(w.diary[0], "%d bob %d", &at, &first)
			if took := w.now - began; first != 1000+i%100 || took > oneWay+5*ms && took < oneWay+4*oneWay+105*ms {
				t.Fatalf("seed %d: after %v: %v", seed, took, w.diary)
			} else if took > oneWay+5*ms {
				repaired++
			}
		}
		if repaired < 30 || spent(Resends) < repaired*(20+97) {
			t.Errorf("seed %d: %d repairs cost %d bytes", seed, repaired, spent(Resends))
		}
	}
}

// A pair is missing only if it is lost so often that its lifetime ends.
func TestLostBlocksAreRepairedInOrderUntilTheyAreTooOld(t *testing.T) {
	for seed := range uint64(10) {
		w := linked(Config{Upload: fast, Seed: seed})
		w.links[ann].up.loss = 1 << 32 / 5
		spent, repaired, missing := w.tab(ann), int64(0), 0
		for i := range 200 {
			began := w.now
			w.send(slice(1000+i%100), slice(20))
			for w.diary = nil; len(w.diary) < 2 && w.now < began+2*mesh.BulkLifetime; {
				w.run(5 * ms)
			}
			if len(w.diary) < 2 {
				missing++
				continue
			}
			var at, first int
			fmt.Sscanf(w.diary[0], "%d bob %d", &at, &first)
			if took := w.now - began; first != 1000+i%100 || took > oneWay+5*ms && took < oneWay+4*oneWay+105*ms {
				t.Fatalf("seed %d: after %v: %v", seed, took, w.diary)
			} else if took > oneWay+5*ms {
				repaired++
			}
		}
		if repaired < 30 || missing > 10 || spent(Resends) < repaired*(20+97) {
			t.Errorf("seed %d: %d repairs cost %d bytes, and %d pairs are missing", seed, repaired, spent(Resends), missing)
		}
	}
}

func TestTheWindowGrowsWithUseAndIsHalvedByAFullDownlink(t *testing.T) {
	w := linked(Config{Upload: fast})
	window := func() int32 { return leastWindow + w.links[ann].wire.(*webrtc).conns[bob].grown }
	w.send(slice(20 * 1156))
	w.want(t, "2060 bob 23120") // two flights
	w.send(slice(1_000_000))
	w.run(10 * time.Second)
	grown, spent := window(), w.tab(ann)
	w.links[bob].SetRates(w.now, fast, rtcSlow)
	w.send(slice(30 * 1156))
	if w.run(time.Second); grown < 2*leastWindow || window() != grown/2 || spent(Resends) == 0 {
		t.Errorf("the window went from %d to %d, and %d bytes were sent again", grown, window(), spent(Resends))
	}
}

func TestWhatOverflowsADownloadComesAgainAndHoldsUpItsChannel(t *testing.T) {
	w := linked(Config{Upload: fast, Download: rtcSlow, DownloadBuffer: 50 * ms})
	spent := w.tab(ann)
	w.send(slice(12 * 1156)) // the bucket and the buffer hold just under ten packets
	w.run(100 * ms)
	w.send(slice(100))
	w.send(control(20))
	if w.run(150 * ms); len(w.diary) != 1 {
		t.Errorf("before the repair, Bob had %v", w.diary)
	}
	w.run(time.Second)
	if len(w.diary) != 3 || !strings.HasSuffix(w.diary[1], " 13872") {
		t.Errorf("after it, he had %v", w.diary)
	}
	if spilt := w.links[bob].Usage(w.now).Spilt; spilt != 3 || spent(Resends) != 3*rtcPacket {
		t.Errorf("%d packets were dropped, and %d bytes sent again", spilt, spent(Resends))
	}
}

func TestAFloodOfAConnectionIsBoundedAndKeepsToTheRate(t *testing.T) {
	w := linked(Config{Upload: rtcSlow})
	for range 2000 {
		w.send(control(1000))
		w.run(ms)
	}
	w.run(time.Minute)
	if u := w.links[ann].Usage(w.now); u.Dropped < 1400 || int(u.Dropped)+len(w.diary) != 2000 || u.Peak > rtcSlow*105/100+rtcPacket {
		t.Errorf("%d arrived, with %+v", len(w.diary), u)
	}
}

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

// The buffer would have taken 10 s to empty, had the uplink not recovered.
func TestARepairDoesNotWaitForABufferThatHasEmptied(t *testing.T) {
	w := linked(Config{Upload: rtcSlow})
	w.do(bob, func(l *Link) {
		for range 4 {
			l.Send(cat, block(4000))
		}
		l.SetRates(w.now, rtcSlow/80, fast)
		l.Send(ann, control(1))
	})
	w.run(time.Second)
	w.do(bob, func(l *Link) { l.SetRates(w.now, rtcSlow, fast) })
	w.diary = nil
	if w.run(longestRepair + 2*buffer); !strings.Contains(fmt.Sprint(w.diary), "ann") {
		t.Errorf("ann has yet to hear: %v", w.diary)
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

func TestAVisitCostsTheOriginWhatTheKernelCounted(t *testing.T) {
	w := newTestMesh(Config{Upload: fast}, Config{Upload: fast})
	costs := func(what string, want int64, do func()) {
		t.Helper()
		spent := w.tab(mesh.Origin)
		do()
		if w.run(time.Second); spent() != want {
			t.Errorf("%s cost %d bytes, not %d", what, spent(), want)
		}
	}
	const introduction = 100 + 76
	costs("a first visit", 3190+introduction, func() { w.hello(ann, ann) })
	if !slices.Equal(w.diary, []string{"160 ann 100"}) { // three round trips, and one for the latest Hello
		t.Error(w.diary)
	}
	costs("a Hello on an open socket", introduction, func() { w.hello(ann) })
	costs("an offer and its answer", 3190+2*200, func() { w.dial(bob, ann, tracker) })
	w.links[ann].wire.(*webrtc).client(mesh.Tracker(0)).close()
	costs("a return", 930+introduction, func() { w.hello(ann) })

	w.run(5 * time.Second)
	costs("a Hello after a while", introduction, func() { w.hello(ann) })
	w.restart()
	w.hello(ann) // finds the socket dead
	w.run(time.Second)
	costs("a return after a restart", 3190+introduction, func() { w.hello(ann) })
}

func TestASocketEndsWithItsViewer(t *testing.T) {
	w := introduced(Config{Upload: fast})
	w.links[ann].Quit(w.now)
	w.links[bob].Detach(w.now)
	w.run(time.Minute)
	w.want(t, "1020 tracker closed; 54500 tracker closed")
}

func TestAViewerGivesUpOnASilentTrackerAndTriesAfresh(t *testing.T) {
	w := introduced(Config{Upload: fast})
	w.links[mesh.Origin].Detach(w.now)
	w.run(5 * time.Second)
	w.hello(ann)
	w.run(5 * time.Second)
	w.hello(ann)
	w.run(2 * time.Second)
	w.restart()
	if w.run(2 * time.Second); w.count("ann 100") != 1 {
		t.Error(w.diary)
	}
}

func TestAViewerThatWasCutOffIsLetBackInThoughItsOldSocketRemains(t *testing.T) {
	w := introduced(Config{Upload: fast})
	w.hello(ann)
	w.run(5 * time.Second)
	w.cut, w.diary = true, nil
	w.hello(ann) // and gives the socket up
	w.run(5 * time.Second)
	w.hello(ann) // whose first knock is lost
	w.run(500 * ms)
	w.cut = false
	if w.run(2 * time.Second); w.count("ann 100") != 1 {
		t.Error(w.diary)
	}
}

func TestACrowdIsRefusedForLittleAndToldWhenToCome(t *testing.T) {
	const perSecond, size = 20, 100
	w := newTestMesh(Config{Upload: fast, Spare: perSecond * 4700}, Config{Upload: fast})
	for i := range mesh.Addr(size) {
		w.add(crowd+i, "crowd", Config{Upload: fast, NoUDP: i == size-1})
		w.hello(crowd + i)
	}
	w.run(2 * time.Second)
	in := w.count("crowd 100")
	if sent := w.links[mesh.Origin].Sent(); in < perSecond-2 || in > perSecond || int(sent) > in*(socketBytes+300)+(size-in)*refusalBytes {
		t.Fatalf("%d were introduced, for %d bytes", in, sent)
	}
	for i := range mesh.Addr(size) {
		l := w.links[crowd+i]
		l.Do(w.now, func(mesh.Time) { l.Send(tracker, mesh.Frame{Head: wire.KindKnock.Append(nil)}) })
	}
	w.run(time.Second)
	if booked := w.links[mesh.Origin].wire.(*webrtc).server.door.Counts().Booked; int(booked) != size-in-1 || !w.links[mesh.Origin].Crowded() {
		t.Errorf("%d of the rest were given turns", booked)
	}
}

func TestTheSocketThatSaidHelloLongestAgoGivesWay(t *testing.T) {
	w := introduced(Config{Upload: fast})
	w.hello(ann, cat)
	w.run(time.Second)
	origin := w.links[mesh.Origin]
	for i := range mesh.Addr(pool - 2) {
		o := signalling(crowd+i, tracker, visit, 0)
		origin.Arrive(w.now, &o.Packet)
		w.run(time.Microsecond)
	}
	w.run(time.Second)
	for a, open := range map[mesh.Addr]bool{ann: true, bob: false, cat: true} {
		if w.links[a].wire.(*webrtc).client(mesh.Tracker(0)).open() != open || w.count("tracker closed") != 1 {
			t.Errorf("whether %d has a socket should be %v: %v", a, open, w.diary)
		}
	}
}

func TestAnOfferFailsAsSoonAsItsSocketIsFoundDead(t *testing.T) {
	w := introduced(Config{Upload: fast})
	w.restart()
	w.dial(ann, mesh.Origin, tracker)
	if w.run(100 * time.Millisecond); w.count("ann closed") != 1 {
		t.Errorf("it was told %q", w.diary)
	}
}

func TestAFallenUplinkSoonStopsResendingBlocks(t *testing.T) {
	w := linked(Config{Upload: rtcSlow})
	w.do(bob, func(l *Link) {
		l.SetRates(w.now, rtcSlow/20, fast)
		for range 40 {
			l.Send(cat, block(4000))
		}
	})
	resent := func() (bytes int64) {
		w.do(bob, func(l *Link) { bytes = l.Usage(w.now).Bytes[Resends] })
		return bytes
	}
	w.run(mesh.BulkLifetime + buffer)
	before := resent()
	if w.run(10 * time.Second); resent() != before {
		t.Errorf("it sent %d bytes again after their lifetime", resent()-before)
	}
}

func TestAVisitByADataChannelCostsTheOriginWhatTheKernelCounted(t *testing.T) {
	w := newTestMesh(Config{Upload: fast}, Config{Upload: fast, Channels: true})
	costs := func(what string, want int64, do func()) {
		t.Helper()
		spent := w.tab(mesh.Origin)
		do()
		if w.run(time.Second); spent() != want {
			t.Errorf("%s cost %d bytes, not %d", what, spent(), want)
		}
	}
	const opening, introduction, signal, ack = 936, 85 + 16 + 100, 85 + 84, 85
	costs("a first visit", opening+introduction, func() { w.hello(ann) })
	if !slices.Equal(w.diary, []string{"200 ann 100"}) { // five round trips
		t.Error(w.diary)
	}
	costs("an offer and its answer", opening+signal+ack+signal+16, func() { w.dial(bob, ann, tracker) })
	costs("hanging up", 0, func() { w.do(bob, func(l *Link) { l.Hangup(tracker) }) })
	spent := w.tab(mesh.Origin)
	if w.run(16 * time.Second); spent() != 9*92 {
		t.Errorf("a channel that stayed for 16 s cost %d bytes", spent())
	}
}

func TestACrowdWithUDPIsQuotedTurnsAndComesInAtThem(t *testing.T) {
	const perSecond, size = 20, 100
	w := newTestMesh(Config{Upload: fast, Spare: perSecond * 1700}, Config{Upload: fast})
	for i := range mesh.Addr(size) {
		w.add(crowd+i, "crowd", Config{Upload: fast, Channels: true})
		w.hello(crowd + i)
		w.run(10 * ms)
	}
	w.run(time.Second)
	in, refused := w.count("crowd 100"), w.count("crowd closed")
	if sent := w.links[mesh.Origin].Sent(); in+refused != size || in < perSecond/2 || in > 2*perSecond || int(sent) != in*(936+201)+refused*quoteBytes {
		t.Fatalf("%d were introduced and %d refused, for %d bytes", in, refused, sent)
	}
	last := w.links[crowd+size-1]
	last.Do(w.now, func(mesh.Time) { last.Send(tracker, mesh.Frame{Head: wire.KindKnock.Append(nil)}) })
	w.run(100 * ms)
	w.run(last.wire.(*webrtc).client(tracker).turn.at - w.now)
	spent := w.tab(mesh.Origin)
	w.hello(crowd + size - 1)
	if w.run(time.Second); w.count("crowd 100") != in+1 || spent() != channelBytes+201 {
		t.Errorf("at its turn, the last cost %d bytes: %v", spent(), w.diary[size:])
	}
}
