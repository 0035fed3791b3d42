// Package tracker introduces viewers to each other, tells them the time and how
// far the broadcast has got, and keeps a census of the audience.
//
// All of its state is soft. It asks each viewer to come back after a wait that
// grows with the audience, so its load stays the same at any size, and a
// tracker that has lost its memory fills up again by itself.
package tracker

import (
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/supply"
	"layermesh/internal/wire"
)

const (
	// returnRate is how many viewers a second are asked to come back, and
	// leastAway and mostAway how soon and how late. A viewer's clock drifts meanwhile.
	returnRate = 200
	mostAway   = 20 * time.Minute
	leastAway  = 10 * time.Second
	// mostVisitors bounds the table.
	mostVisitors = 1 << 20
	// turnSlots is the appointments in the longest round. Addresses may share a slot.
	turnSlots = returnRate * mesh.Addr(mostAway/time.Second)
	// replyShare is the most of its host's upload that the tracker takes, and
	// replyBurst how much of that it may save up. Viewers left over ask again.
	replyShare = 0.3
	replyBurst = 500 * time.Millisecond
	// referralRate is how many viewers a second are sent to the origin, and
	// referralBurst how many at once. Only for the lastReferrals must a viewer claim to be
	// faster than referralRivals others, so the origin's first children are a fair sample.
	referralRate   = 6
	referralBurst  = 40
	referralRivals = 3
	lastReferrals  = 2
	// A small origin gets one a second for each uploadPerReferral bytes a second,
	// or it would spend its upload on handshakes. At once, it gets as many as it
	// can greet in burstTime, or leastBurst.
	uploadPerReferral = 60_000
	burstTime         = 125 * time.Millisecond
	leastBurst        = 4
)

// Config names the broadcast, and the upload of the tracker's host.
type Config struct {
	Stream stream.Identity
	Upload float64 // bytes a second; 0 for no limit
	// SourceOf, if set, is asked for the source of a viewer whose frame is being received.
	SourceOf func(mesh.Addr) mesh.Source
}

// Tracker is the [mesh.Machine] at a tracker's address.
type Tracker struct {
	tag      uint64
	net      mesh.Network
	rng      *rand.Rand
	visitors []visitor
	index    map[mesh.Addr]int
	census   census
	newest   stream.Mark
	booked   mesh.Time               // the latest appointment given out
	turns    map[mesh.Addr]mesh.Time // see takeTurn

	replies, referrals allowance
	reply              wire.Introduction
	head               []byte
}

type visitor struct {
	addr         mesh.Addr
	upload       float64
	seen, expiry mesh.Time
}

// allowance is a token bucket.
type allowance struct {
	rate, most, tokens float64
	at                 mesh.Time
}

func (a *allowance) refill(now mesh.Time) {
	a.tokens, a.at = min(a.most, a.tokens+a.rate*(now-a.at).Seconds()), now
}

// HelloRate returns how many Hellos a second a tracker answers on a host with this upload.
func HelloRate(upload float64) float64 {
	return replyShare * upload / float64(mesh.Cost(wire.HelloLen))
}

// New returns a tracker that knows nobody.
func New(now mesh.Time, cfg Config, net mesh.Network, rng *rand.Rand) *Tracker {
	rate := replyShare * cfg.Upload
	most := rate*replyBurst.Seconds() + float64(mesh.Cost(wire.HelloLen))
	referrals, burst := float64(referralRate), float64(referralBurst)
	if cfg.Upload > 0 {
		referrals = min(referralRate, cfg.Upload/uploadPerReferral)
		burst = min(burst, max(cfg.Upload*burstTime.Seconds()/supply.HandshakeBytes, leastBurst))
	}
	return &Tracker{
		tag: cfg.Stream.Tag(), net: net, rng: rng, index: map[mesh.Addr]int{}, turns: map[mesh.Addr]mesh.Time{},
		census:    census{began: now, at: now},
		replies:   allowance{rate, most, most, now},
		referrals: allowance{referrals, burst, burst, now},
	}
}

// Announce tells the tracker of the origin's newest segment. It passes that on, so that
// a viewer who hears nothing can tell whether the broadcast has stopped.
func (t *Tracker) Announce(newest stream.Mark) { t.newest = newest }

// Receive implements [mesh.Machine].
func (t *Tracker) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	var m wire.Hello
	if from < mesh.FirstViewer || m.Decode(f) != nil || m.Stream != t.tag {
		return
	}
	if t.replies.refill(now); t.replies.rate > 0 {
		cost := float64(mesh.Cost(wire.HelloLen))
		if t.replies.tokens < cost {
			return
		}
		t.replies.tokens -= cost
	}
	t.Closed(now, from)

	t.booked = min(max(t.booked+time.Second/returnRate, now+leastAway), now+mostAway)
	t.census.count(now, t.booked, m)
	away := (t.booked - now + time.Duration(t.rng.Int64N(int64(leastAway)))).Truncate(time.Second)
	referred := !m.Seeded && t.refer(now, from, m.Upload)
	t.reply = wire.Introduction{Nonce: m.Nonce, Time: now, ComeBack: away, Newest: t.newest, Contacts: t.contacts(now, referred)}
	t.head = t.reply.Append(t.head[:0])
	t.net.Send(from, mesh.Frame{Head: t.head})

	if supply.Feeble(m.Upload) {
		return
	}
	if len(t.visitors) == mostVisitors {
		t.Closed(now, t.visitors[t.rng.IntN(mostVisitors)].addr)
	}
	t.index[from] = len(t.visitors)
	t.visitors = append(t.visitors, visitor{from, m.Upload, now, now + away + leastAway})
}

// contacts chooses whom to introduce to a viewer, besides the origin if it is referred. Half
// lean to fast viewers, who can serve it at once, and half to those seen
// lately, who are likely to be there still. Neither leans far: an even spread is
// what keeps the mesh shallow, and claims of speed are free.
func (t *Tracker) contacts(now mesh.Time, referred bool) []mesh.Addr {
	contacts := t.reply.Contacts[:0]
	if referred {
		contacts = append(contacts, mesh.Origin)
	}
	for try := 0; try < 2*wire.MaxContacts && len(contacts) < wire.MaxContacts; try++ {
		a, b := t.draw(now), t.draw(now)
		if try%2 == 0 && b.upload > a.upload || try%2 == 1 && b.seen > a.seen {
			a = b
		}
		if a.addr != 0 && !slices.Contains(contacts, a.addr) {
			contacts = append(contacts, a.addr)
		}
	}
	return contacts
}

// refer decides whether to send a viewer to the origin. It is choosy only when
// more viewers come than the origin could greet. One who comes out of turn gets only
// a referral that would go to waste, as they do when most of the audience has gone.
func (t *Tracker) refer(now mesh.Time, addr mesh.Addr, upload float64) bool {
	t.referrals.refill(now)
	if !t.takeTurn(now, addr) && t.referrals.tokens < t.referrals.most || t.referrals.tokens < 1 {
		return false
	}
	if t.referrals.tokens < lastReferrals {
		for range referralRivals {
			if t.draw(now).upload > upload {
				return false
			}
		}
	}
	t.referrals.tokens--
	return true
}

// takeTurn reports whether an address has its one turn in a round of appointments.
// Liars, whom everyone shuns, come back every few seconds, and would otherwise be most
// of those referred. Turns are kept apart from visitors, whom a liar can have forgotten.
func (t *Tracker) takeTurn(now mesh.Time, addr mesh.Addr) bool {
	slot := addr % turnSlots
	if now < t.turns[slot] {
		return false
	}
	t.turns[slot] = t.booked - leastAway
	return true
}

// draw returns a random visitor, or the zero one if there are none. It forgets
// those that it finds overdue.
func (t *Tracker) draw(now mesh.Time) visitor {
	for len(t.visitors) > 0 {
		v := t.visitors[t.rng.IntN(len(t.visitors))]
		if now <= v.expiry {
			return v
		}
		t.Closed(now, v.addr)
	}
	return visitor{}
}

// Closed implements [mesh.Machine]: the viewer is no longer introduced to others.
func (t *Tracker) Closed(_ mesh.Time, addr mesh.Addr) {
	i, ok := t.index[addr]
	if !ok {
		return
	}
	last := len(t.visitors) - 1
	t.visitors[i] = t.visitors[last]
	t.index[t.visitors[i].addr] = i
	t.visitors = t.visitors[:last]
	delete(t.index, addr)
}

// Connected implements [mesh.Machine].
func (t *Tracker) Connected(mesh.Time, mesh.Addr) {}

// Wake implements [mesh.Machine].
func (t *Tracker) Wake(mesh.Time) {}

// NextWake implements [mesh.Machine]. A tracker only ever answers.
func (t *Tracker) NextWake() mesh.Time { return mesh.Never }
