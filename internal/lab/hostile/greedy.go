package hostile

import (
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// mostVictims is several times the parents that an honest viewer keeps.
	mostVictims = 96
	// raidEvery is how often the victims are asked for more.
	raidEvery = 100 * time.Millisecond
	// dialsPerRaid is how many new victims are tried each time.
	dialsPerRaid = 2
	// A victim is reminded of its child after remindAfter, and given up after
	// deadAfter of silence.
	remindAfter = time.Second
	deadAfter   = 3 * time.Second
)

// greedy is an overclaimer who subscribes to everyone that it hears of, leaves
// nobody, and asks each for every piece at top priority. Only its own download
// holds it back, as any real transport would. It asks nobody for a piece twice,
// so that no single victim sees anything but a keen child.
type greedy struct {
	overclaimer
	cfg     Config
	next    mesh.Time
	credit  float64 // bytes that its download has room for
	leads   []mesh.Addr
	victims []*victim
	raid    func(mesh.Time, *victim) // what it does to each, every raidEvery

	heard   wire.Advert
	refusal wire.Refusal
}

type victim struct {
	addr        mesh.Addr
	dialing     bool
	heard, told mesh.Time
	unasked     []wire.Holding

	// These are an overreacher's.
	grant       wire.Grant
	claimed     mesh.Time
	unreceipted *wire.Receipt
}

func newGreedy(now mesh.Time, h *host, cfg Config) *greedy {
	g := &greedy{overclaimer: overclaimer{h}, cfg: cfg, next: now}
	g.raid = g.askForAll
	return g
}

func (g *greedy) victim(addr mesh.Addr) *victim {
	if i := slices.IndexFunc(g.victims, func(v *victim) bool { return v.addr == addr }); i >= 0 {
		return g.victims[i]
	}
	return nil
}

func (g *greedy) release(addr mesh.Addr) {
	g.victims = slices.DeleteFunc(g.victims, func(v *victim) bool { return v.addr == addr })
}

// Send keeps the peer from being modest, or from leaving a victim.
func (g *greedy) Send(to mesh.Addr, f mesh.Frame) {
	switch wire.KindOf(f) {
	case wire.KindRequest:
		_ = g.request.Decode(f)
		g.demand(to)
		return
	case wire.KindUnsubscribe:
		if g.victim(to) != nil {
			return
		}
	}
	g.overclaimer.Send(to, f)
}

func (g *greedy) Hangup(to mesh.Addr) {
	if g.victim(to) == nil {
		g.Network.Hangup(to)
	}
}

// demand sends the request that has been prepared.
func (g *greedy) demand(to mesh.Addr) {
	m := &g.request
	m.Aim, m.Upload = stream.MaxLayers, topSpeed
	for i := range m.Wants {
		m.Wants[i].Priority = math.MaxUint8
		g.credit -= g.size(m.Wants[i].Ref)
	}
	g.say(to, m, nil)
}

// size guesses a piece's length from the newest segment's.
func (g *greedy) size(ref wire.Ref) float64 {
	if g.newest == nil {
		return 0
	}
	return float64(mesh.Cost(g.newest.Len(ref.Piece)))
}

func (g *greedy) Connected(now mesh.Time, to mesh.Addr) {
	if v := g.victim(to); v != nil && v.dialing {
		v.dialing, v.heard = false, now
		g.say(to, &wire.Subscribe{Stream: g.cfg.Peer.Stream.Tag(), Aim: stream.MaxLayers, Upload: topSpeed}, nil)
	}
	g.Peer.Connected(now, to)
}

func (g *greedy) Closed(now mesh.Time, to mesh.Addr) {
	g.release(to)
	g.Peer.Closed(now, to)
}

func (g *greedy) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	piggyback, rest := wire.SplitPiggyback(f)
	g.overhear(now, from, piggyback)
	g.overhear(now, from, rest)
	g.Peer.Receive(now, from, f)
}

func (g *greedy) overhear(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	switch v := g.victim(from); wire.KindOf(f) {
	case wire.KindAdvert:
		if v == nil { // one of the peer's own parents
			v = &victim{addr: from}
			g.victims = append(g.victims, v)
		}
		v.heard = now
		if g.heard.Decode(f) == nil {
			for _, h := range g.heard.Holdings {
				v.offer(h)
			}
		}
	case wire.KindRefusal:
		if v != nil && g.refusal.Decode(f) == nil {
			for _, ref := range g.refusal.Refs {
				g.credit += g.size(ref)
			}
		}
	case wire.KindDismiss:
		g.release(from)
	case wire.KindContacts:
		var m wire.Contacts
		if m.Decode(f) == nil {
			g.leads = append(append(g.leads, m.Children...), m.Parents...)
		}
	case wire.KindIntroduction:
		var m wire.Introduction
		if m.Decode(f) == nil {
			g.leads = append(g.leads, m.Contacts...)
		}
	}
}

func (v *victim) offer(h wire.Holding) {
	if i := slices.IndexFunc(v.unasked, func(u wire.Holding) bool { return u.Seq == h.Seq }); i >= 0 {
		v.unasked[i].Pieces |= h.Pieces
	} else if len(v.unasked) < wire.MaxHoldings {
		v.unasked = append(v.unasked, h)
	}
}

func (g *greedy) NextWake() mesh.Time { return min(g.next, g.Peer.NextWake()) }

func (g *greedy) Wake(now mesh.Time) {
	g.Peer.Wake(now)
	if now < g.next {
		return
	}
	g.next = now + raidEvery
	g.credit = min(g.credit, 0) + g.cfg.Download*raidEvery.Seconds()
	g.rng.Shuffle(len(g.victims), func(i, j int) { g.victims[i], g.victims[j] = g.victims[j], g.victims[i] })
	for _, v := range slices.Backward(g.victims) {
		if now-v.heard > deadAfter {
			g.Network.Hangup(v.addr)
			g.Closed(now, v.addr)
		} else if !v.dialing {
			g.raid(now, v)
		}
	}
	g.hunt(now)
}

// askForAll asks a victim for as many of its pieces as it will queue.
func (g *greedy) askForAll(now mesh.Time, v *victim) {
	v.unasked = slices.DeleteFunc(v.unasked, func(h wire.Holding) bool {
		return h.Pieces == 0 || g.newest != nil && h.Seq+uint32(g.newest.Format.Window()) <= g.newest.Seq+1
	})
	g.request = wire.Request{Wants: g.request.Wants[:0]}
	for i := range v.unasked {
		h := &v.unasked[i]
		for piece := range h.Pieces.All() {
			if g.credit > 0 && len(g.request.Wants) < serving.MaxOpen {
				g.request.Wants = append(g.request.Wants, wire.Want{Ref: wire.Ref{Seq: h.Seq, Piece: piece}})
				h.Pieces &^= stream.Only(piece)
			}
		}
	}
	if len(g.request.Wants) > 0 || now-v.told > remindAfter {
		v.told = now
		g.demand(v.addr)
	}
}

// hunt dials more victims, or asks one for names.
func (g *greedy) hunt(now mesh.Time) {
	g.leads = slices.Delete(g.leads, 0, max(len(g.leads)-mostVictims, 0))
	for dials := 0; dials < dialsPerRaid && len(g.victims) < mostVictims; {
		if len(g.leads) == 0 {
			if len(g.victims) > 0 {
				g.say(g.victims[0].addr, wire.KindAskContacts, nil)
			}
			return
		}
		addr := g.leads[len(g.leads)-1]
		if g.leads = g.leads[:len(g.leads)-1]; addr != g.cfg.Peer.Self && g.victim(addr) == nil {
			g.victims = append(g.victims, &victim{addr: addr, dialing: true, heard: now})
			g.Dial(addr, mesh.Tracker(0))
			dials++
		}
	}
}
