// Package stripe keeps a viewer's standing requests: which piece numbers it asks of which
// parent for every segment, and which of those it is still waiting for.
//
// A block that stands with a parent is sent as soon as that parent has it, which saves an advert's
// wait, a round's wait and a round trip. A piece number is promoted to a parent that keeps
// delivering it, so trees grow from the origin outwards without anyone planning them. It is
// demoted the first time that it is late or refused, and is then pulled like any other.
package stripe

import (
	"slices"
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/wire"
)

const (
	// MaxParents bounds the indexes of parents.
	MaxParents = 32
	// promoteAfter is how many segments in a row a parent must deliver a piece. With
	// fewer, more stands, but more of that has to be repaired and quality is less steady.
	promoteAfter = 3
	// A block is late once another parent has held it for lateAfter, and its own has not.
	lateAfter = 250 * time.Millisecond
	// leadMemory is the part of a parent's lead with manifests that outlasts a segment.
	leadMemory = 0.8

	manifest = stream.Set(1) << stream.ManifestPiece
)

// Book is one viewer's standing requests. Its zero value has none.
type Book struct {
	records [stream.MaxPieces]record
	parents [MaxParents]account
	awaited []awaited
}

// record is who has lately delivered a piece number.
type record struct {
	parent, streak int
	standing       bool
}

// account is what stands with one parent.
type account struct {
	stripe    wire.Stripe
	changed   bool       // it has yet to be told of the stripe
	withdrawn []wire.Ref // or of these
	lead      float64    // how often it has lately been first with a manifest
}

type state int

const (
	unseen    state = iota // no parent is known to hold it
	elsewhere              // another parent does
	queued                 // its own parent does, and so is about to send it
	withdrawn              // its parent is being told not to
)

// awaited is a block that stands with a parent, and has not begun to arrive.
type awaited struct {
	wire.Ref
	parent int
	state  state
	since  mesh.Time
}

// Delivered notes that a parent was first with a piece.
func (b *Book) Delivered(parent, piece int) {
	switch r := &b.records[piece]; {
	case piece == stream.ManifestPiece:
		b.parents[parent].lead++
	case r.parent == parent:
		r.streak++
	case !r.standing:
		*r = record{parent: parent, streak: 1}
	}
}

// Forget drops a parent that has gone.
func (b *Book) Forget(parent int) {
	for piece := range b.records {
		if b.records[piece].parent == parent {
			b.records[piece] = record{}
		}
	}
	b.parents[parent] = account{}
	b.awaited = slices.DeleteFunc(b.awaited, func(a awaited) bool { return a.parent == parent })
}

// Terms are what may stand for the next segment.
type Terms struct {
	Wanted   stream.Set
	Room     [MaxParents]float64 // bytes of a segment, with each parent
	Origin   int                 // its index among them, or -1
	Priority uint8
}

// Turn takes the newest manifest. It awaits the stripes of that segment, and sets those of the next.
// Everything stands with the origin, which sends only first copies, and so none of it is awaited.
func (b *Book) Turn(m *stream.Manifest, t Terms) {
	stripes, leader := b.promote(m, t), -1
	for i := range b.parents {
		if t.Room[i] > 0 && (leader < 0 || b.parents[i].lead > b.parents[leader].lead) {
			leader = i
		}
	}
	if leader >= 0 {
		stripes[leader] |= t.Wanted & manifest
	}
	for i := range b.parents {
		q := &b.parents[i]
		if i == t.Origin {
			stripes[i] = t.Wanted
		} else {
			for piece := range (q.stripe.Pieces & m.Upto(stream.MaxLayers) &^ manifest).All() {
				b.awaited = append(b.awaited, awaited{Ref: wire.Ref{Seq: m.Seq, Piece: piece}, parent: i})
			}
		}
		if stripes[i] != q.stripe.Pieces {
			q.stripe, q.changed = wire.Stripe{From: m.Seq + 1, Pieces: stripes[i]}, true
		}
		q.stripe.Priority, q.lead = t.Priority, q.lead*leadMemory
	}
}

// promote gives each parent the blocks that it has earned, as far as it has room. Those that stand already come first.
func (b *Book) promote(m *stream.Manifest, t Terms) (stripes [MaxParents]stream.Set) {
	var placed stream.Set
	for _, already := range [...]bool{true, false} {
		for piece := range (t.Wanted &^ manifest).All() {
			r, size := &b.records[piece], float64(m.Len(piece))
			if r.standing == already && r.streak >= promoteAfter && t.Room[r.parent] >= size/2 {
				t.Room[r.parent] -= size
				stripes[r.parent] |= stream.Only(piece)
				placed |= stream.Only(piece)
			}
		}
	}
	for piece := range b.records {
		b.records[piece].standing = placed.Has(piece)
	}
	return stripes
}

// Sighting is what a viewer knows of a block that it awaits from a parent.
type Sighting struct {
	Settled  bool          // it has come, or its segment has passed
	GiveUp   bool          // it is no longer wanted, or cannot be left to that parent
	Holders  uint32        // the parents that have advertised it
	Patience time.Duration // how long that parent may keep it queued
	RTT      time.Duration
}

// Review withdraws the blocks that are late, and calls expect for those that should not be asked for. One
// that is withdrawn is among them for a round trip more, in case it is already on its way.
func (b *Book) Review(now mesh.Time, look func(parent int, ref wire.Ref) Sighting, expect func(wire.Ref)) {
	kept := b.awaited[:0]
	for _, a := range b.awaited {
		s := look(a.parent, a.Ref)
		switch waited := now - a.since; {
		case s.Settled, a.state == withdrawn && waited > s.RTT:
			continue
		case a.state == withdrawn:
		case a.state < queued && s.Holders&(1<<a.parent) != 0 && !s.GiveUp:
			a.state, a.since = queued, now
		case s.GiveUp, a.state == elsewhere && waited >= lateAfter, a.state == queued && waited > s.Patience:
			a.state, a.since = withdrawn, now
			b.parents[a.parent].withdrawn = append(b.parents[a.parent].withdrawn, a.Ref)
			b.demote(a.parent, a.Piece)
		case a.state == unseen && s.Holders != 0:
			a.state, a.since = elsewhere, now
		}
		expect(a.Ref)
		kept = append(kept, a)
	}
	b.awaited = kept
}

func (b *Book) demote(parent, piece int) {
	if r := &b.records[piece]; r.standing && r.parent == parent {
		*r = record{}
	}
}

// Answered reports whether a block that has begun to arrive was awaited from that parent. It no longer is.
func (b *Book) Answered(parent int, ref wire.Ref) bool {
	k := slices.IndexFunc(b.awaited, func(a awaited) bool { return a.Ref == ref && a.parent == parent })
	if k >= 0 {
		b.awaited = slices.Delete(b.awaited, k, k+1)
	}
	return k >= 0
}

// Refused notes that a parent will not send a block after all.
func (b *Book) Refused(parent int, ref wire.Ref) {
	if b.Answered(parent, ref) {
		b.demote(parent, ref.Piece)
	}
}

// Blocks returns the blocks that stand with a parent.
func (b *Book) Blocks(parent int) stream.Set { return b.parents[parent].stripe.Pieces &^ manifest }

// HasNews reports whether a parent needs to be sent a Request.
func (b *Book) HasNews(parent int) bool {
	return b.parents[parent].changed || len(b.parents[parent].withdrawn) > 0
}

// Tell fills in a Request for a parent.
func (b *Book) Tell(parent int, m *wire.Request) {
	q := &b.parents[parent]
	n := min(len(q.withdrawn), wire.MaxWants)
	m.Stripe, m.Withdrawn = q.stripe, q.withdrawn[:n]
	q.changed, q.withdrawn = false, q.withdrawn[n:]
}
