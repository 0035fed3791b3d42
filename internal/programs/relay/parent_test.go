package relay

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

var format = stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 1200, 2400}}

func TestUploadGoesToEveryBaseBeforeAnyOtherLayer(t *testing.T) {
	base, upload := format.Rate(1), 100.0*mesh.Mbps
	for name, c := range map[string]struct {
		demand
		places, layers int
		meshMbps       float64
	}{
		"idle":                 {demand{}, 180, 3, 90},
		"a few children":       {demand{children: 10}, 180, 3, 50},
		"more":                 {demand{children: 40}, 180, 2, 20},
		"full":                 {demand{children: 180}, 180, 1, 10},
		"a mesh short of base": {demand{children: 10, layers: 1}, 180, 1, 90},
		"televisions":          {demand{children: 10, hls: 40 * mesh.Mbps}, 100, 2, 30},
		"a flood of them":      {demand{children: 10, hls: 85 * mesh.Mbps}, 90, 1, 10},
	} {
		c.format, c.demand.layers = format, cmp.Or(c.demand.layers, 3)
		p := divide(upload, 1, c.demand)
		if p.places != c.places || p.most != 180 || p.layers != c.layers || p.mesh != c.meshMbps*mesh.Mbps || p.hls < 4*mesh.Mbps || p.hls+float64(c.children)*base > upload {
			t.Errorf("%s: %+v", name, p)
		}
	}
	if p := divide(2*uploadPerCore, 2, demand{format: format}); p.most != 2*placesPerCore {
		t.Errorf("two cores: %+v", p)
	}
}

func TestTheMeshIsGivenNoMoreThanTheCoresCanSendOverWebRTC(t *testing.T) {
	const measured = 279 * mesh.Mbps // for a core
	for _, d := range []demand{{}, {format: format, layers: 3}, {format: format, layers: 3, children: 100}, {format: format, layers: 3, children: 1000}} {
		p := divide(2*uploadPerCore, 2, d)
		sockets := float64(d.children) * format.Rate(p.layers)
		if cores := p.mesh/measured + sockets/uploadPerCore; cores > 2 || p.mesh < 20*mesh.Mbps {
			t.Errorf("with %d children, the mesh has %.0f Mbps, and all takes %.1f cores of 2", d.children, p.mesh/mesh.Mbps, cores)
		}
	}
}

func TestHLSIsRefusedUntilItsDebtIsPaid(t *testing.T) {
	var r ration
	served := 0
	for i := range 100 {
		if r.refill(1000, 1000, time.Second); r.take(mesh.Time(i)*time.Second, 1, 5000) {
			served++
		}
	}
	if served != 20 {
		t.Error(served, "were served")
	}
}

// scene is a parent whose children are played by a test. A child's source is its address's hundreds.
type scene struct {
	*parent
	now     mesh.Time
	key     ed25519.PrivateKey
	got     map[mesh.Addr][]wire.Kind
	hungUp  []mesh.Addr
	backlog int
}

func newScene(places, layers int) *scene {
	public, key, _ := ed25519.GenerateKey(nil)
	s := &scene{now: time.Hour, key: key, got: map[mesh.Addr][]wire.Kind{}}
	s.parent = newParent(s, newSource(stream.Identity{Key: public}), mesh.FirstViewer)
	s.source.clock.Observe(s.now, s.now, s.now)
	s.follow(plan{places: places, most: places, layers: layers})
	s.announce(1)
	return s
}

func (s *scene) Send(to mesh.Addr, f mesh.Frame)  { s.got[to] = append(s.got[to], wire.KindOf(f)) }
func (s *scene) Hangup(to mesh.Addr)              { s.hungUp = append(s.hungUp, to) }
func (s *scene) Abort(to mesh.Addr)               { s.Hangup(to) }
func (s *scene) Backlog(mesh.Addr) int            { return s.backlog }
func (s *scene) Reserve(mesh.Addr, float64)       {}
func (s *scene) SourceOf(a mesh.Addr) mesh.Source { return mesh.Source(a / 100) }

// announce gives the relay a segment with one block to a layer.
func (s *scene) announce(seq uint32) {
	seg := must(stream.Sign(s.key, "", format, seq, s.now+format.Delay, [][]byte{{1}, {2}, {3}}))
	s.source.shelve(s.now, seg.Manifest)
	for piece := 1; piece < len(seg.Pieces); piece++ {
		s.source.Check(seg.Manifest, piece, seg.Pieces[piece])
	}
	s.pass(tick)
}

func (s *scene) pass(d time.Duration) {
	s.now += d
	s.Wake(s.now)
}

// say returns the kinds of message that answer one.
func (s *scene) say(from mesh.Addr, m interface{ Append([]byte) []byte }) []wire.Kind {
	s.got[from] = nil
	s.Receive(s.now, from, mesh.Frame{Head: m.Append(nil)})
	return s.got[from]
}

func (s *scene) come(from mesh.Addr) (placed bool) {
	placed = slices.Contains(s.say(from, &wire.Hello{Stream: s.tag}), wire.KindInvite)
	s.say(from, &wire.Subscribe{Stream: s.tag})
	return placed
}

// leave says goodbye, as a viewer does that is not coming back.
func (s *scene) leave(from mesh.Addr) {
	s.say(from, wire.KindUnsubscribe)
	s.Closed(s.now, from)
}

func (s *scene) fetch(from mesh.Addr, seq uint32, piece int) bool {
	return slices.Contains(s.say(from, &wire.Request{Wants: []wire.Want{{Ref: wire.Ref{Seq: seq, Piece: piece}}}}), wire.KindPiece)
}

func TestOneSourceCannotHoldEveryPlace(t *testing.T) {
	s := newScene(4, 1)
	var placed []bool
	for _, addr := range []mesh.Addr{101, 102, 103, 104, 105, 201, 202, 203} {
		placed = append(placed, s.come(addr))
	}
	if !slices.Equal(placed, []bool{true, true, true, true, false, true, true, false}) || s.fetch(101, 1, 1) || s.fetch(105, 1, 1) {
		t.Fatal(placed)
	}
	s.leave(201)
	if s.pass(tick); !slices.Contains(s.got[203], wire.KindInvite) || len(s.places.queue) != 3 {
		t.Error("the source with fewer places was not given it")
	}
	s.leave(103)
	if s.pass(tick); !slices.Contains(s.got[105], wire.KindInvite) || len(s.places.queue) != 2 {
		t.Error("the first in the queue was not let in")
	}
}

func TestANewcomerGetsItsShareEvenAsAPlaceFallsEmpty(t *testing.T) {
	s := newScene(4, 1)
	for addr := range mesh.Addr(8) {
		s.come(100 + addr)
	}
	if s.leave(100); !s.come(200) {
		t.Error("it was queued behind the source that holds every place")
	}
}

func TestThePortIsReservedOnlyForWhatThePlanCounts(t *testing.T) {
	s := newScene(2, 3)
	s.come(100)
	s.come(200)
	s.come(300)
	s.fetch(100, 1, 1)
	s.pass(tick)
	for addr, want := range map[mesh.Addr]float64{100: format.Rate(3), 200: format.Rate(1), 300: 0} {
		if got := s.children[addr].reserved; got != headroom*want {
			t.Errorf("%d has %.0f bytes a second", addr, got)
		}
	}
}

func TestAPlaceThatIsNotUsedCostsNoUploadAndGoesToOneWhoWaits(t *testing.T) {
	for _, reads := range []bool{true, false} {
		s := newScene(2, 1)
		s.come(100)
		s.come(200) // and asks for nothing
		for seq := uint32(1); seq <= 2*idleAfter; seq++ {
			s.fetch(100, seq, 0)
			if s.fetch(100, seq, 1); !reads {
				s.backlog = s.children[100].use.sent
			}
			s.announce(seq + 1)
		}
		if s.taking == 1 != reads || s.taking > 1 || len(s.hungUp) > 0 {
			t.Errorf("with nobody waiting, it counts %d and hung up on %v", s.taking, s.hungUp)
		}
		s.come(300)
		if s.pass(tick); !s.children[300].placed || slices.Contains(s.hungUp, 100) == reads {
			t.Errorf("for one who waited, it hung up on %v", s.hungUp)
		}
	}
}

func TestNobodyIsIdleWhileTheRelayHasNoBaseToGive(t *testing.T) {
	s := newScene(1, 1)
	s.come(100)
	s.come(200)
	for seq := range uint32(2 * idleAfter) {
		s.source.shelve(s.now, must(stream.Sign(s.key, "", format, 2+seq, s.now+format.Delay, [][]byte{{1}, {2}, {3}})).Manifest)
		s.pass(3 * time.Second / 4) // not yet so late that the relay should send its children on
	}
	if len(s.hungUp) > 0 {
		t.Error("it hung up on", s.hungUp)
	}
}

func TestAChildGetsOnlyWhatIsOnOfferAndNoMoreThanTwice(t *testing.T) {
	s := newScene(1, 2)
	s.come(100)
	if first, second := s.fetch(100, 1, 1), s.fetch(100, 1, 1); !first || !second || s.fetch(100, 1, 1) || s.fetch(100, 1, 3) || s.fetch(100, 1, 63) || s.fetch(100, 2, 1) {
		t.Error("it got too much, or too little")
	}
	s.follow(plan{places: 1, most: 1, layers: 3})
	if s.announce(2); s.fetch(100, 1, 3) || !s.fetch(100, 2, 3) {
		t.Error("a new layer should begin with a new segment")
	}
	if s.backlog = 1 << 20; s.fetch(100, 2, 1) {
		t.Error("a socket that is behind was sent more")
	}
	if s.backlog = 1 << 22; s.fetch(100, 2, 1) || len(s.children) > 0 {
		t.Error("one that does not read was kept")
	}
}

func TestARelayWithoutTheStreamSendsItsChildrenAwayButNotInAPause(t *testing.T) {
	s := newScene(1, 1)
	s.come(100)
	for _, paused := range []bool{true, false} {
		for range 3 {
			if paused {
				s.source.noticed(s.now, wire.Notice(stream.Notice{At: s.now, Until: s.now + format.NoticeHolds(), Newest: s.source.newest()}.Sign(s.key, "")))
			}
			s.pass(2 * time.Second)
		}
		if kept := len(s.hungUp) == 0; kept != paused || !slices.Contains(s.got[100], wire.KindNotice) {
			t.Fatalf("kept: %v, having been sent %v", kept, s.got[100])
		}
	}
	if s.come(200) {
		t.Error("a newcomer was given a place")
	}
}

func TestARelayInvitesThoseItPutOffAsSoonAsItHasTheStream(t *testing.T) {
	s := newScene(1, 1)
	hello := &wire.Hello{Stream: s.tag}
	s.pass(10 * time.Second)
	s.say(100, hello)
	s.pass(childSilence)
	for _, addr := range []mesh.Addr{200, 300, 400} {
		if got := s.say(addr, hello); !slices.Equal(got, []wire.Kind{wire.KindRefusal}) {
			t.Fatal("with no stream, it answered", got)
		}
	}
	s.Closed(s.now, 400)
	s.pass(tick)
	s.announce(2)
	told := slices.Concat(s.got[200][1:], s.got[300][1:])
	if len(told) != 2 || !slices.Contains(told, wire.KindInvite) || !slices.Contains(told, wire.KindDismiss) {
		t.Error("with one place for two, it said", told)
	}
	if !slices.Equal(s.hungUp, []mesh.Addr{100}) || len(s.children) != 2 || len(s.early) > 0 {
		t.Errorf("it hung up on %v, and keeps %d and %d", s.hungUp, len(s.children), len(s.early))
	}
}

func TestARelayWithoutTheStreamKeepsOnlySoManySocketsAndAnswersEachOnce(t *testing.T) {
	s := newScene(1, 1)
	s.pass(10 * time.Second)
	hello, last := &wire.Hello{Stream: s.tag}, mesh.Addr(100+s.places.most+mostQueued)
	s.say(50, hello)
	s.say(50, hello)
	for addr := mesh.Addr(100); addr <= last; addr++ {
		s.say(addr, hello)
	}
	if !slices.Equal(s.hungUp, []mesh.Addr{50, 100}) {
		t.Errorf("it hung up on %v, and not on the one who asked twice and the oldest of a source that has most", s.hungUp)
	}
}

func TestOneSourceCannotTakeEverySocketAtARelayWithoutTheStream(t *testing.T) {
	s := newScene(4, 1)
	s.net = oneSource{s}
	s.pass(10 * time.Second)
	hello := &wire.Hello{Stream: s.tag}
	s.say(100, hello)
	for addr := range mesh.Addr(3 * mostQueued) {
		if s.say(1000+addr, hello); addr == 2*mostQueued {
			s.say(200, hello)
		}
	}
	if s.announce(2); !slices.Contains(s.got[100], wire.KindInvite) || !slices.Contains(s.got[200], wire.KindInvite) {
		t.Errorf("one who came before the stranger was told %v, and one who came after %v", s.got[100], s.got[200])
	}
}

func FuzzParent(f *testing.F) {
	f.Add((&wire.Request{Wants: []wire.Want{{Ref: wire.Ref{Seq: 1, Piece: 1}}}}).Append(nil))
	f.Fuzz(func(_ *testing.T, frame []byte) {
		s := newScene(1, 3)
		s.come(100)
		s.come(200)
		for _, from := range []mesh.Addr{100, 200, 300} {
			s.Receive(s.now, from, wire.Split(frame))
		}
		s.pass(tick)
	})
}

func TestARelayFetchesWhatTheMeshOrItsOwnUploadHasRoomForUnlessTheBaseIsLate(t *testing.T) {
	s := newScene(1, 1)
	q := quality{source: s.source, upload: 100 * mesh.Mbps}
	layers := func(children int, tide float64) int {
		return q.layers(s.now, peer.Stats{Played: 1, Children: children, Tide: tide * mesh.Mbps}, 0)
	}
	if got := []int{layers(10, 0.3), layers(40, 0.3), layers(100, 0.3), layers(100, 0.5), layers(100, 2)}; !slices.Equal(got, []int{3, 2, 1, 2, 3}) {
		t.Error(got)
	}
	s.source.shelve(s.now, must(stream.Sign(s.key, "", format, 2, s.now+3*time.Second, [][]byte{{1}, {2}, {3}})).Manifest)
	during := layers(10, 5)
	if s.now += retreat; during != 1 || layers(10, 5) != 3 {
		t.Error("with a late base, it took", during)
	}
}
