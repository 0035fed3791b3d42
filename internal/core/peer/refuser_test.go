package peer_test

// One parent that offers a block of the base, and turns down every request for it.

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// refuserTarget is the block of each segment that a refuser keeps from its children.
const refuserTarget = 1

// refuserQueue is a refuser's open requests from one child. It answers each just before the child
// would give up on it, and sends a block after every few refusals, which wipes its record clean.
type refuserQueue struct {
	owed    []refuserDebt
	refused int // since the last block
}

type refuserDebt struct {
	wire.Ref
	by mesh.Time
}

func (q *refuserQueue) ask(now mesh.Time, ref wire.Ref, left time.Duration) {
	hold := 800 * time.Millisecond
	if ref.Piece == refuserTarget && left < 3*time.Second {
		hold = 150 * time.Millisecond
	}
	q.owed = append(q.owed, refuserDebt{ref, now + hold})
}

func (q *refuserQueue) answer(now mesh.Time, holds func(wire.Ref) bool, refuse, send func(wire.Ref)) {
	serves := func(ref wire.Ref) bool { return ref.Piece != refuserTarget && holds(ref) }
	for {
		i := slices.IndexFunc(q.owed, func(d refuserDebt) bool { return serves(d.Ref) && (q.refused >= 3 || d.by <= now) })
		if i < 0 {
			i = slices.IndexFunc(q.owed, func(d refuserDebt) bool { return d.by <= now })
		}
		if i < 0 {
			return
		}
		ref := q.owed[i].Ref
		if q.owed = slices.Delete(q.owed, i, i+1); !serves(ref) {
			q.refused++
			refuse(ref)
		} else {
			q.refused = 0
			send(ref)
		}
	}
}

// Eve claims to be fast, and offers seven blocks of each base. She serves six, and refuses the
// other for as long as she is asked. Six honest parents hold it too, and are idle.
func TestOneParentThatRefusesOneBlockCannotTakeThePicture(t *testing.T) {
	v := newViewer(t, eve, ann, bob, cat, dan, script.Crowd, script.Crowd+1)
	v.show.Format.Ladder, v.cover = []int{400, 500, 700}, 8
	v.join(8).run(20 * time.Second)
	v.wantUnbroken()

	var open refuserQueue
	v.parent(eve).report = func(r *wire.Report) { r.Upload, r.Share = 4e9, 4e9 }
	v.parent(eve).holds = func(stream.Segment) stream.Set { return stream.Only(8) - 1 }
	v.parent(eve).serve = func(seg stream.Segment, piece int) []byte {
		if piece == stream.ManifestPiece {
			return seg.Raw
		}
		open.ask(v.Now, wire.Ref{Seq: seg.Seq, Piece: piece}, seg.Due-v.Now)
		return nil
	}
	askedOthers := 0
	for _, q := range v.parents[1:] {
		q.serve = func(seg stream.Segment, piece int) []byte {
			if piece == refuserTarget {
				askedOthers++
			}
			return seg.Pieces[piece]
		}
	}
	from := len(v.picture) + v.show.Format.Window()
	for range 68 * 20 {
		v.run(50 * time.Millisecond)
		open.answer(v.Now, func(wire.Ref) bool { return true },
			func(ref wire.Ref) { v.Say(eve, &wire.Refusal{Refs: []wire.Ref{ref}}) },
			func(ref wire.Ref) { v.Give(eve, v.show.Segment(ref.Seq), ref.Piece) })
	}
	if got := v.picture[from:]; bytes.Count(got, []byte("0")) > 0 {
		t.Errorf("it played %q, and says %v; its six honest parents were asked for that block of %d segments in 68", got, v.reason, askedOthers)
	}
}

// refuser is an ordinary viewer, but that it invites everyone it hears of to be its child. It offers each
// the target block and half of the rest of the base before it has them, and fetches that half as anyone would.
type refuser struct {
	*peer.Peer
	stream.Identity
	net      *townNode
	held     map[uint32]stream.Segment
	known    []mesh.Addr
	children map[mesh.Addr]*refuserQueue
	ticks    int
}

func (r *refuser) Open(raw []byte) (*stream.Manifest, error) {
	m, err := r.Identity.Open(raw)
	if err == nil {
		r.held[m.Seq] = stream.Segment{Manifest: m, Pieces: make([][]byte, stream.MaxPieces)}
	}
	return m, err
}

func (r *refuser) Check(m *stream.Manifest, piece int, data []byte) bool {
	r.held[m.Seq].Pieces[piece] = data
	return r.Identity.Check(m, piece, data)
}

func (r *refuser) Dial(to, via mesh.Addr)          { r.net.Dial(to, via) }
func (r *refuser) Hangup(mesh.Addr)                {}
func (r *refuser) Bars(mesh.Time, mesh.Addr) bool  { return false }
func (r *refuser) Send(to mesh.Addr, f mesh.Frame) { r.net.Send(to, f) }

func (r *refuser) say(to mesh.Addr, m script.Message, body []byte) {
	r.net.Send(to, mesh.Frame{Head: m.Append(nil), Body: body})
}

func (r *refuser) Connected(now mesh.Time, to mesh.Addr) {
	if r.Peer.Connected(now, to); to != mesh.Origin && r.children[to] == nil {
		r.say(to, &wire.Invite{Stream: r.Tag(), Share: 4e9}, nil)
		r.advertise(now, to) // with no wait for the Subscribe, so that it seems to be no distance away
	}
}

func (r *refuser) Closed(now mesh.Time, addr mesh.Addr) {
	delete(r.children, addr)
	r.Peer.Closed(now, addr)
}

func (r *refuser) advertise(now mesh.Time, to mesh.Addr) {
	s := r.Stats()
	m := wire.Advert{Sent: wire.StampAt(now), HasReport: true, Report: wire.Report{Upload: 4e9, Share: 4e9, Supply: s.Supply, Yield: 0.9, Aim: 1}}
	offer := stream.Only(refuserTarget)
	for piece := 2 + int(to%2); piece < 12; piece += 2 {
		offer |= stream.Only(piece)
	}
	for _, seq := range slices.Sorted(maps.Keys(r.held)) {
		if m.Holdings = append(m.Holdings, wire.Holding{Seq: seq, Pieces: offer}); r.held[seq].Due < now {
			delete(r.held, seq)
		}
	}
	if n := len(m.Holdings); n > 0 {
		m.Holdings = append(m.Holdings, wire.Holding{Seq: m.Holdings[n-1].Seq + 1, Pieces: offer})
	}
	r.say(to, &m, nil)
}

func (r *refuser) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	piggyback, rest := wire.SplitPiggyback(f)
	if piggyback.Len() > 0 {
		r.Receive(now, from, piggyback)
	}
	switch m, _ := script.Decode(rest); m := m.(type) {
	case *wire.Subscribe:
		r.children[from] = new(refuserQueue)
		return
	case *wire.Request:
		for _, w := range m.Wants {
			if q := r.children[from]; q != nil && r.held[w.Seq].Manifest != nil {
				q.ask(now, w.Ref, r.held[w.Seq].Due-now)
			} else if q != nil {
				q.ask(now, w.Ref, time.Minute)
			}
		}
		return
	case *wire.Introduction:
		for _, addr := range m.Contacts {
			if addr != mesh.Origin && !slices.Contains(r.known, addr) {
				r.known = append(r.known, addr)
			}
		}
	case wire.Kind:
		if m == wire.KindUnsubscribe {
			delete(r.children, from)
		}
	}
	r.Peer.Receive(now, from, rest)
}

func (r *refuser) tick() {
	now := r.net.now
	if r.ticks++; r.ticks%20 == 0 {
		r.say(mesh.Tracker(0), &wire.Hello{Stream: r.Tag(), Seeded: true}, nil)
	}
	for _, addr := range r.known {
		q := r.children[addr]
		if q == nil {
			if r.ticks%40 == 0 {
				r.net.Dial(addr, mesh.Tracker(0))
			}
			continue
		}
		if r.ticks%4 == 0 {
			r.advertise(now, addr)
		}
		q.answer(now, func(ref wire.Ref) bool {
			return r.held[ref.Seq].Manifest != nil && r.held[ref.Seq].Pieces[ref.Piece] != nil
		},
			func(ref wire.Ref) { r.say(addr, &wire.Refusal{Refs: []wire.Ref{ref}}, nil) },
			func(ref wire.Ref) {
				r.say(addr, &wire.Piece{Ref: ref, Sent: wire.StampAt(now)}, r.held[ref.Seq].Pieces[ref.Piece])
			})
	}
	r.net.after(25*time.Millisecond, r.tick)
}

// Sixty viewers, each with eight times the base to give, and one refuser.
func TestOneRefuserCannotTakeThePictureFromAWholeAudience(t *testing.T) {
	t.Parallel()
	w := newTown(t, []int{400, 500, 700}, 20*mesh.Mbps)
	for range 60 {
		w.join(3.2 * mesh.Mbps)
		w.run(200 * time.Millisecond)
	}
	if w.run(10 * time.Second); w.watch(10*time.Second) < 1 {
		t.Fatal("the mesh was not well to begin with")
	}
	n := w.add(eve)
	r := &refuser{Identity: w.show.Identity, net: n, held: map[uint32]stream.Segment{}, children: map[mesh.Addr]*refuserQueue{}}
	r.Peer = peer.New(w.now, peer.Config{Stream: w.show.Identity, Verifier: r, Trackers: 1, Self: eve, Upload: 25 * mesh.Mbps}, r, n, script.Rand(5, 5))
	n.machine = r
	n.call(r.tick)
	w.run(20 * time.Second)
	before := n.sent
	if got := w.watch(time.Minute); got < 0.99 {
		t.Errorf("the audience had %.1f%% of its pictures, while one node sent %.1f Mbps", 100*got, float64(n.sent-before)/60/mesh.Mbps)
	}
}

// Each of the boasters would be the first choice, and holds a request for as long as it can.
func TestManyParentsCannotRefuseABlockInTurnUntilItIsDue(t *testing.T) {
	const boasters = 9
	addrs := []mesh.Addr{ann, bob, cat}
	for i := range mesh.Addr(boasters) {
		addrs = append(addrs, script.Crowd+i)
	}
	v := newViewer(t, addrs...)
	v.show.Format.Ladder, v.cover = []int{400, 500, 700}, 8
	open := map[mesh.Addr]*refuserQueue{}
	for _, q := range v.parents[3:] {
		open[q.addr] = new(refuserQueue)
		q.report = func(r *wire.Report) { r.Upload = 4e9 }
		q.serve = func(seg stream.Segment, piece int) []byte {
			if piece != refuserTarget {
				return seg.Pieces[piece]
			}
			open[q.addr].ask(v.Now, wire.Ref{Seq: seg.Seq, Piece: piece}, seg.Due-v.Now)
			return nil
		}
	}
	v.join(8)
	for range 60 * 20 {
		v.run(50 * time.Millisecond)
		for _, q := range v.parents[3:] {
			open[q.addr].answer(v.Now, func(wire.Ref) bool { return false }, func(ref wire.Ref) { v.Say(q.addr, &wire.Refusal{Refs: []wire.Ref{ref}}) }, nil)
		}
	}
	if v.wantUnbroken(); len(v.picture) < 50 {
		t.Errorf("it played only %q", v.picture)
	}
}
