package link

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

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

func TestASmallTrackerThatIsFullOfTalkersStillLetsOthersIn(t *testing.T) {
	const talkers = 40
	w := newTestMesh(Config{Upload: fast, Spare: 30_000}, Config{Upload: fast, Channels: true})
	var in []mesh.Addr
	talk := func(length time.Duration) {
		for range length / (200 * ms) {
			w.hello(in...)
			w.run(200 * ms)
		}
	}
	for i := range mesh.Addr(talkers) {
		w.add(crowd+i, "crowd", Config{Upload: fast, Channels: true})
		w.hello(crowd + i)
		in = append(in, crowd+i)
		w.run(200 * ms)
	}
	talk(20 * time.Second)
	for range 30 {
		w.hello(ann)
		talk(time.Second)
	}
	if w.count("ann 100") == 0 {
		t.Error("a newcomer was not answered in 30 s")
	}
}
