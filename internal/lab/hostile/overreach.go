package hostile

import (
	"math"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// usableDownload is the part of its download that an overreacher fills with lanes. More would make its own receipts late.
const usableDownload = 0.8

// overreacher finds parents as a greedy viewer does, and the origin too. It tells each that a whole tree hangs from it,
// takes every lane that it can get, and passes nothing on.
type overreacher struct {
	*greedy
	sought mesh.Time // the origin, last
}

func newOverreacher(g *greedy) *overreacher {
	o := &overreacher{greedy: g}
	g.raid = o.claimLanes
	return o
}

// Send takes the lanes out of the peer's own requests, which would give the others back.
func (o *overreacher) Send(to mesh.Addr, f mesh.Frame) {
	if wire.KindOf(f) != wire.KindRequest {
		o.greedy.Send(to, f)
		return
	}
	_ = o.request.Decode(f)
	o.request.HasLanes, o.request.Upload = false, topSpeed
	o.say(to, &o.request, nil)
}

func (o *overreacher) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	piggyback, rest := wire.SplitPiggyback(f)
	if v := o.victim(from); v != nil {
		o.overhear(now, v, piggyback)
		o.overhear(now, v, rest)
	}
	o.greedy.Receive(now, from, f)
}

func (o *overreacher) overhear(now mesh.Time, v *victim, f mesh.Frame) {
	var piece wire.Piece
	switch {
	case wire.KindOf(f) == wire.KindAdvert && o.heard.Decode(f) == nil && o.heard.HasGrant:
		v.grant = o.heard.Grant
	case wire.Bulk(f) && piece.Decode(f) == nil:
		v.heard, v.unreceipted = now, &wire.Receipt{Sent: piece.Sent}
	}
}

// claimLanes asks a victim for the stripes that it offers, while the download has room, and sends any receipt.
func (o *overreacher) claimLanes(now mesh.Time, v *victim) {
	o.seekOrigin(now)
	if o.newest == nil || v.unreceipted == nil && now-v.told < remindAfter/2 {
		return
	}
	m := wire.Request{Aim: 1, Upload: topSpeed, HasLanes: true}
	m.Lanes = wire.Lanes{Stripes: v.grant.Stripes, From: o.newest.Seq + 1}
	if now-v.claimed > remindAfter && o.hasRoom() {
		m.Lanes.Stripes |= v.grant.Ages.Stripes()
		v.claimed = now
	}
	for k := range stream.MaxStripes {
		m.Lanes.Reach[k] = math.MaxUint8
	}
	if v.unreceipted != nil {
		m.HasReceipt, m.Receipt = true, *v.unreceipted
	}
	v.told, v.unreceipted = now, nil
	o.say(v.addr, &m, nil)
}

// seekOrigin dials it until there is a place, and afresh if it falls silent. After a restart, the liar is among the first.
func (o *overreacher) seekOrigin(now mesh.Time) {
	switch v := o.victim(mesh.Origin); {
	case v == nil && now-o.sought > raidEvery:
		o.sought, o.leads = now, append(o.leads, mesh.Origin)
	case v != nil && !v.dialing && now-v.heard > remindAfter:
		v.heard = now - deadAfter
	}
}

func (o *overreacher) hasRoom() bool {
	lanes := 0
	for _, v := range o.victims {
		lanes += v.grant.Stripes.Len()
	}
	return float64(lanes)*o.newest.StripeRate() < usableDownload*o.cfg.Download
}
