package relay

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
)

// docs/relays.md: "An address that holds more places than others gives one up."
func TestAQueuedViewerGetsAPlaceFromASourceThatHoldsThemAll(t *testing.T) {
	s := newScene(4, 1)
	early := []mesh.Addr{100, 200, 300, 400} // each from a source of its own
	for _, addr := range early {
		s.come(addr)
	}
	for addr := range mesh.Addr(10) { // one source
		s.come(900 + addr)
	}
	const viewer = 500
	if s.come(viewer) {
		t.Fatal("the relay was meant to be full")
	}
	for _, addr := range early {
		s.leave(addr)
	}
	for seq := uint32(2); seq < 60; seq++ {
		s.announce(seq)
		s.pass(time.Second - tick)
		for addr, c := range s.children { // all behave as viewers do
			if s.say(addr, &wire.Hello{Stream: s.tag}); c.placed {
				s.say(addr, &wire.Subscribe{Stream: s.tag})
				s.fetch(addr, seq, 1)
			}
		}
	}
	if c := s.children[viewer]; c == nil || !c.placed {
		t.Errorf("after a minute it is still queued, while one source holds %d of 4 places", s.places.of[9])
	}
}

func TestASourceThatWastedAPlaceWaitsBehindTheOthers(t *testing.T) {
	s := newScene(1, 1)
	s.come(100)
	s.come(101)
	s.come(200)
	for seq := uint32(2); s.children[100] != nil; seq++ {
		s.announce(seq)
	}
	if !s.children[200].placed {
		t.Error("the place went to the same source again")
	}
}

// oneSource is the network of a scene in which the addresses from 1000 up are one machine's.
type oneSource struct{ *scene }

func (oneSource) SourceOf(a mesh.Addr) mesh.Source { return mesh.Source(min(a, 1000)) }

// docs/relays.md: "If all are [full], it waits at one and says queued."
func TestOneSourceCannotFillTheQueue(t *testing.T) {
	s := newScene(2, 1)
	s.net = oneSource{s}
	s.come(100)
	s.come(200)
	for addr := range mesh.Addr(mostQueued) {
		s.come(1000 + addr)
	}
	if s.say(300, &wire.Hello{Stream: s.tag}); slices.Contains(s.hungUp, 300) {
		t.Errorf("it was hung up on, for %d sockets from one address", len(s.places.queue))
	}
}

// docs/relays.md: /healthz gives "503 while it lacks the stream", and a viewer whose relay "loses the stream goes to the next".
func TestARelayThatGetsOnlyManifestsSendsItsChildrenOn(t *testing.T) {
	s := newScene(1, 1)
	s.come(100)
	for seq := uint32(2); seq < 32; seq++ {
		s.source.shelve(s.now, must(stream.Sign(s.key, "", format, seq, s.now+format.Delay, [][]byte{{1}, {2}, {3}})).Manifest)
		s.say(100, &wire.Hello{Stream: s.tag})
		s.pass(time.Second)
	}
	if s.source.well(s.now) || len(s.hungUp) == 0 || s.come(200) {
		t.Errorf("with no base for 30 s: healthy is %v, and it has hung up on %v", s.source.well(s.now), s.hungUp)
	}
}

// The origin's first notice of a pause comes a segment and a quarter of the delay after its last segment, and
// until then a late segment keeps its place (docs/ingest.md). So the relay has lost nothing.
func TestARelayKeepsItsChildrenUntilANoticeIsDue(t *testing.T) {
	long, s := format, newScene(1, 1)
	long.Delay, s.source.cache = 30*time.Second, serving.Cache{}
	s.source.shelve(s.now, must(stream.Sign(s.key, "", long, 2, s.now+long.Delay, [][]byte{{1}, {2}, {3}})).Manifest)
	s.come(100)
	if s.pass(long.Segment + long.Delay/5); len(s.hungUp) > 0 {
		t.Error("it hung up on", s.hungUp)
	}
}

func TestOneBaseThatIsLostToEveryoneCostsNobodyAPlace(t *testing.T) {
	s := newScene(1, 1)
	s.come(100)
	for seq := uint32(2); seq < 20; seq++ {
		if s.pass(time.Second - tick); seq == 5 {
			s.source.shelve(s.now, must(stream.Sign(s.key, "", format, seq, s.now+format.Delay, [][]byte{{1}, {2}, {3}})).Manifest)
		} else {
			s.announce(seq)
		}
	}
	if len(s.hungUp) > 0 {
		t.Error("it hung up on", s.hungUp)
	}
}

// serveFor runs a relay of 40 places, whose children each take the base if gets says so. It is
// also told how many have a place, and which of them this is. It returns how many bases were not taken.
func (s *scene) serveFor(seconds int, gets func(addr mesh.Addr, i, of int) bool) (short int) {
	for range seconds {
		seq := s.source.newest().Seq + 1
		s.follow(plan{places: 40, most: 40, layers: 1})
		s.announce(seq)
		held := slices.SortedFunc(s.places.held.All, func(a, b *child) int { return int(a.addr) - int(b.addr) })
		for addr := range s.children {
			s.say(addr, &wire.Hello{Stream: s.tag})
		}
		for i, c := range held {
			if s.say(c.addr, &wire.Subscribe{Stream: s.tag}); !gets(c.addr, (i+int(seq)*len(held)/3)%len(held), len(held)) || !s.fetch(c.addr, seq, 1) {
				short++
			}
		}
		s.pass(time.Second - tick)
	}
	return short
}

func TestARelayThatCannotServeItsPlacesQueuesTheLatest(t *testing.T) {
	s := newScene(40, 1)
	s.come(100)
	for addr := range mesh.Addr(29) {
		s.pass(time.Millisecond)
		s.come(20100 * addr)
	}
	carries := func(_ mesh.Addr, i, _ int) bool { return i < 12 }
	s.serveFor(12, carries)
	if short := s.serveFor(45, carries); short > 0 || s.places.held.Len() < 10 || !s.children[100].placed || s.come(9000) {
		t.Errorf("%d bases were missed, with %d places taken", short, s.places.held.Len())
	}
	if s.serveFor(300, func(mesh.Addr, int, int) bool { return true }); len(s.places.queue) > 0 {
		t.Error("with its upload back, it still queues", len(s.places.queue))
	}
}

func TestOneSourceCannotFeignAStrain(t *testing.T) {
	s := newScene(40, 1)
	s.come(100)
	for addr := range mesh.Addr(30) {
		s.come(200 + addr)
	}
	if s.serveFor(30, func(addr mesh.Addr, i, _ int) bool { return addr == 100 || i < 11 }); s.places.limit != 40 {
		t.Error("it has", s.places.limit, "places")
	}
}

// thinLink is the network of a scene in which only half of a child's bases leave.
type thinLink struct{ *scene }

func (l thinLink) Backlog(a mesh.Addr) int { return l.children[a].use.sent / 2 }

func TestABaseThatIsAskedForAndDoesNotLeaveShowsAStrain(t *testing.T) {
	s := newScene(40, 1)
	s.net = thinLink{s}
	for addr := range mesh.Addr(30) {
		s.come(100 + 100*addr)
	}
	if s.serveFor(30, func(mesh.Addr, int, int) bool { return true }); s.places.held.Len() > 15 {
		t.Error("it keeps", s.places.held.Len(), "children, who get every base late")
	}
}

// feignAmong has twelve addresses take one base in three, beside so many viewers who take all.
// It returns how many of twenty who come next are given a place, of the relay's 40.
func feignAmong(t *testing.T, viewers mesh.Addr) (placed int) {
	s := newScene(40, 1)
	for i := range 12 + viewers {
		s.pass(time.Millisecond)
		s.come(100 * (1 + i))
	}
	honest := func(addr mesh.Addr, _, _ int) bool { return addr > 1200 || s.source.newest().Seq%3 == 0 }
	if s.serveFor(30, honest); s.strain.past == 0 {
		t.Fatal("it took no notice of them, so this shows nothing")
	}
	for i := range viewers {
		if !s.children[1300+100*i].placed {
			t.Error("a viewer lost its place")
		}
	}
	for i := range mesh.Addr(20) {
		s.come(5000 + 100*i)
	}
	s.serveFor(30, honest)
	for c := range s.places.held.All {
		if c.addr >= 5000 {
			placed++
		}
	}
	return placed
}

func TestManyWhoFeignAStrainBesideOneViewerLoseOnlyTheirOwnPlaces(t *testing.T) {
	if placed := feignAmong(t, 1); placed < 20 {
		t.Errorf("only %d newcomers have a place", placed)
	}
}

func TestManyCannotFeignAStrainAtARelayThatHasNoViewer(t *testing.T) {
	if known.Bug(t, "K42", `newcomers have a place`) {
		return
	}
	if placed := feignAmong(t, 0); placed < 20 {
		t.Errorf("only %d newcomers have a place", placed)
	}
}

// TCP may give a near child all that it wants of a link that is too small for the rest.
func TestARelayThatCanServeOnlyTheNearestQueuesSomeOfTheRest(t *testing.T) {
	s := newScene(40, 1)
	for addr := range mesh.Addr(30) {
		s.pass(time.Millisecond)
		s.come(100 + 100*addr)
	}
	carries := func(addr mesh.Addr, i, _ int) bool { return addr == 100 || i < 12 }
	s.serveFor(12, carries)
	if short := s.serveFor(45, carries); short > 0 || s.places.held.Len() < 10 || !s.children[100].placed {
		t.Errorf("%d bases were missed, with %d places taken", short, s.places.held.Len())
	}
	if s.serveFor(300, func(mesh.Addr, int, int) bool { return true }); len(s.places.queue) > 0 {
		t.Error("with its upload back, it still queues", len(s.places.queue))
	}
}

func TestAStrainThatDrewHalfOfTheUploadHoldsForNewcomersToo(t *testing.T) {
	s := newScene(40, 1)
	for i := range mesh.Addr(24) {
		s.come(100 + i)
	}
	for i := range mesh.Addr(10) {
		s.come(200 + 100*i)
	}
	if s.serveFor(12, func(addr mesh.Addr, _, _ int) bool { return addr < 200 || s.source.newest().Seq%3 == 0 }); s.places.limit > 30 {
		t.Error("it has", s.places.limit, "places")
	}
}

// A viewer opens a new socket when its old one has been silent for 2 s, which a crowded link can do.
func TestAChildThatChangesItsSocketKeepsItsPlace(t *testing.T) {
	s := newScene(1, 1)
	s.come(100)
	s.come(200)
	s.Closed(s.now, 100)
	if s.pass(time.Second); !s.come(100) {
		t.Error("its place went to one who came later")
	}
}

func TestAPlaceIsKeptOnlyBriefly(t *testing.T) {
	s := newScene(1, 1)
	s.come(100)
	s.come(200)
	s.Closed(s.now, 100)
	for range placeKept / tick {
		s.source.heard = s.now
		s.pass(tick)
	}
	if s.pass(tick); !s.children[200].placed || s.come(100) {
		t.Error("it is still kept")
	}
}

func TestNewSocketsDoNotHideThatAPlaceIsUnused(t *testing.T) {
	s := newScene(1, 1)
	s.come(100)
	s.come(200)
	for seq := uint32(2); !s.children[200].placed; seq++ {
		s.Closed(s.now, 100)
		s.come(100)
		if s.announce(seq); seq > 2*idleAfter {
			t.Fatal("it still has the place")
		}
	}
}

// A relay that has stood still finds that it has lost the stream, and hangs up on everyone.
func TestAChildKeepsItsPlaceWhileItsRelayIsBrieflyUnwell(t *testing.T) {
	s := newScene(1, 1)
	s.come(100)
	s.pass(5 * time.Second)
	s.announce(2)
	if s.come(200) || !s.come(100) {
		t.Error("its place went to one who came later")
	}
}

// BenchmarkSiege has this on real sockets, where what a stranger never reads still leaves for the kernel's buffers.
func TestAHundredAddressesThatTakeEachBaseCannotKeepALatecomerQueued(t *testing.T) {
	if known.Bug(t, "K42", `still queued`) {
		return
	}
	s := newScene(40, 1)
	for addr := range mesh.Addr(200) {
		s.come(100*(1+addr%100) + addr/100)
	}
	const viewer = 50_000
	s.come(viewer)
	if s.serveFor(10, func(mesh.Addr, int, int) bool { return true }); !s.children[viewer].placed {
		t.Error("after 10 s it is still queued")
	}
}

// televisionAmong returns how many segments of 30 a television gets from a relay of 10 Mbps, while strangers take all that they can.
func televisionAmong(strangers mesh.Source) (got int) {
	const base, best = 30_000, 140_000
	var r ration
	for step := range 80 {
		now := mesh.Time(step) * planEvery
		r.refill(9*mesh.Mbps, headroom*base, planEvery)
		for i := range mesh.Source(200) {
			r.take(now, 1+i%strangers, best)
		}
		if step >= 20 && step%2 == 0 && r.take(now, 0, base) {
			got++
		}
	}
	return got
}

func TestAFewAddressesCannotTakeAllTheHLS(t *testing.T) {
	for _, strangers := range []mesh.Source{1, 10} {
		if got := televisionAmong(strangers); got < 30 {
			t.Errorf("beside %d, the television got %d of 30", strangers, got)
		}
	}
}

func TestAHundredAddressesCannotTakeAllTheHLS(t *testing.T) {
	if got := televisionAmong(100); got < 30 {
		t.Errorf("the television got %d of 30", got)
	}
}

// The silence, the new socket and a first base on it can together take as long as makes a child idle.
func TestAChildThatLostItsSocketIsNotTakenForIdle(t *testing.T) {
	s := newScene(1, 1)
	s.come(100)
	s.come(200)
	s.fetch(100, 1, 1)
	for seq := uint32(2); seq < 2*idleAfter; seq++ {
		if s.announce(seq); seq == idleAfter {
			s.Closed(s.now, 100)
			s.come(100)
		}
	}
	if s.children[200].placed {
		t.Error("its place went to one who came later")
	}
}

// Those who were queued wait there too, and are invited in no order.
func TestAChildThatWaitsOutAnOutageKeepsItsPlace(t *testing.T) {
	s := newScene(10, 1)
	for round := range 2 {
		for addr := range mesh.Addr(40) {
			s.say(100+100*addr, &wire.Hello{Stream: s.tag})
		}
		for range (5 + 10*round) * int(time.Second/tick) {
			s.pass(tick)
		}
	}
	s.announce(2)
	for addr := range mesh.Addr(10) {
		if !s.children[100+100*addr].placed {
			t.Fatal("its place went to one who was queued")
		}
	}
}

// A viewer in a queue dials again every few seconds, to look for a place elsewhere. It may then wait 12 s at each other server of the name.
func TestAQueuedViewerThatDialsAgainKeepsItsTurn(t *testing.T) {
	kept := []mesh.Addr{200, 300, 400}
	for away, want := range map[time.Duration][]mesh.Addr{time.Second: kept, 12 * time.Second: kept, 5 * 12 * time.Second: kept, 66 * time.Second: {400, 300, 200}} {
		s := newScene(1, 1)
		for _, addr := range []mesh.Addr{100, 200, 300} {
			s.come(addr)
		}
		s.Closed(s.now, 200)
		s.Closed(s.now, 300)
		if len(s.places.queue) > 0 {
			t.Fatal("a place could go to one who has left")
		}
		for range away / tick {
			s.source.heard = s.now
			s.say(100, &wire.Hello{Stream: s.tag})
			s.pass(tick)
		}
		var order []mesh.Addr
		for _, addr := range []mesh.Addr{400, 300, 200} {
			s.come(addr)
		}
		for _, c := range s.places.queue {
			order = append(order, c.addr)
		}
		if !slices.Equal(order, want) {
			t.Errorf("after %v away, the queue is %v, not %v", away, order, want)
		}
	}
}

func TestOneSourceCannotUseUpTheTurnsThatAreKept(t *testing.T) {
	s := newScene(1, 1)
	s.net = oneSource{s}
	s.come(100)
	for addr := range mesh.Addr(2 * mostQueued) {
		s.come(1000 + addr)
		if s.Closed(s.now, 1000+addr); addr == 1.5*mostQueued {
			s.come(200)
			s.Closed(s.now, 200)
		}
	}
	s.come(300)
	if s.come(200); s.places.queue[0].addr != 200 || len(s.places.away) > mostQueued {
		t.Errorf("%v is first, and %d turns are kept", s.places.queue[0].addr, len(s.places.away))
	}
}
