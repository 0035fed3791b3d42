// Package sharing holds a viewer to its choice of how much upload to give.
//
// One who shares nothing must still ask for video and acknowledge it, and is promised that this
// takes no more than 15% of what it plays, plus 50 kbit/s. Its uplink is nearly idle, so the uplink
// sets no limit: looking for parents that are not to be had would take several times as much.
package sharing

import (
	"cmp"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// The promise is playedShare of what is played, and flatRate bytes a second.
	playedShare = 0.15
	flatRate    = 50 * mesh.Kbps
	// Handshakes stop at dialShare of that, which leaves the rest for fetching.
	dialShare = 0.8
	// advance pays for the first handshakes, and for a visit to a tracker.
	advance = 20_000
	// reserve pays for acknowledging what has been asked for already, and for the base.
	reserve = 10_000
	// Asking for video and acknowledging it takes under askingShare of its rate, plus flatRate.
	askingShare = 0.06
	// A short block that is asked for by itself costs up to blockShare of its length.
	blockShare = 0.08
	// unforeseen is kept back from that, for acknowledging adverts and for a visit to a tracker.
	unforeseen = 3000
	// Two ways out that share a limit may make up for besideBurst of idle time.
	besideBurst = 30 * time.Millisecond
)

// Uplink is the viewer's. Rates are in bytes a second.
type Uplink interface {
	SetLimit(float64)
	Rate() float64
	Goodput() float64 // the part of that which can be video
	Sent() int64      // bytes of every kind, as the network charges them
	Hold(until mesh.Time)
}

// Budget is the choice, and the accounts of one who shares nothing.
type Budget struct {
	up       Uplink
	nothing  bool
	limit    float64
	confined float64 // see [Budget.Confine]

	total int64     // see [Budget.Beside]
	paid  mesh.Time // when that will have left, at the limit

	since      mesh.Time // when it chose so
	sentBefore int64
	played     int64 // bytes, since
	awaited    int   // bytes of blocks that have been asked for, and have yet to be acknowledged
	saved      int   // the layers that it has saved for since it last ran short, or 0 if it never has
}

// New returns the budget of a viewer that has just arrived. A negative limit shares nothing.
func New(now mesh.Time, up Uplink, limit float64) *Budget {
	return &Budget{up: up, nothing: limit < 0, limit: limit, since: now}
}

// SetLimit changes the choice.
func (b *Budget) SetLimit(now mesh.Time, limit float64) {
	if !b.nothing {
		b.since, b.sentBefore, b.played, b.saved = now, b.up.Sent(), 0, 0
	}
	b.nothing, b.limit = limit < 0, limit
	b.confined = 0
	b.up.SetLimit(max(limit, 0))
}

// Limit returns the choice.
func (b *Budget) Limit() float64 { return b.limit }

// Confine holds the uplink to less than that, or to the choice again if it is 0.
func (b *Budget) Confine(limit float64) {
	if limit != b.confined {
		b.confined = limit
		b.up.SetLimit(cmp.Or(limit, max(b.limit, 0)))
	}
}

// Beside takes all the bytes that have left by another way, as to mates. The limit covers those too, so the uplink waits for them.
func (b *Budget) Beside(now mesh.Time, sent int64) {
	total := b.up.Sent() + sent
	if sent > 0 && b.limit > 0 {
		takes := time.Duration(float64(total-b.total) / b.limit * float64(time.Second))
		b.paid = max(b.paid, now-besideBurst) + takes
		b.up.Hold(b.paid)
	}
	b.total = total
}

// Upload returns what the viewer offers the mesh.
func (b *Budget) Upload() float64 {
	if b.nothing {
		return 0
	}
	return b.up.Rate()
}

// Goodput returns the part of that which can be video.
func (b *Budget) Goodput() float64 {
	if b.nothing {
		return 0
	}
	return b.up.Goodput()
}

// Asking returns the most that it takes to ask for so many layers and acknowledge them.
func Asking(f stream.Format, layers int) float64 { return flatRate + askingShare*f.Rate(layers) }

// Layers returns how many can be asked for and acknowledged within the limit. The base always may be.
func (b *Budget) Layers(f stream.Format) int {
	layers := len(f.Ladder)
	for layers > 1 && b.limit > 0 && Asking(f, layers) > b.limit {
		layers--
	}
	return layers
}

// Play notes bytes of video that have been played.
func (b *Budget) Play(bytes int64) { b.played += bytes }

// Await notes how many bytes of blocks are on their way. What they will cost is as good as spent.
func (b *Budget) Await(bytes int) { b.awaited = bytes }

// Affords reports whether so many bytes may be spent on handshakes.
func (b *Budget) Affords(now mesh.Time, bytes int) bool {
	return !b.nothing || b.balance(now, dialShare) >= float64(bytes)
}

// Strained reports whether the viewer should fetch only the base. Video costs as it comes and earns
// only when it is played, so a newcomer that filled its buffer with every layer might leave in debt.
func (b *Budget) Strained(now mesh.Time) bool { return b.nothing && b.balance(now, 1) < reserve }

// Purse returns the bytes of blocks that the viewer can pay to ask for and acknowledge. They cost as they come,
// so one that filled even its buffer of the base at once would be in debt until it had played much of that.
// Handshakes in progress will yet cost up to so many bytes. One who shares is not bound by it.
func (b *Budget) Purse(now mesh.Time, handshakes int) (bytes float64, binds bool) {
	return (b.balance(now, 1) - unforeseen - float64(handshakes)) / blockShare, b.nothing
}

// Review returns the most layers to aim for, given how many are being played. A layer earns only if it is
// finished. So one that has run short takes them again one at a time, when it can pay for a delay of the next.
func (b *Budget) Review(now mesh.Time, f stream.Format, playing int) int {
	switch next := f.Rate(b.saved+1) - f.Rate(playing); {
	case b.Strained(now) && playing > 0:
		b.saved = playing
	case b.saved == 0 || !b.nothing:
		return len(f.Ladder)
	case b.saved < len(f.Ladder) && b.balance(now, 1) > reserve+askingShare*next*f.Delay.Seconds():
		b.saved++
	}
	return b.saved
}

// balance returns what is unspent of the advance and a share of the promise.
func (b *Budget) balance(now mesh.Time, share float64) float64 {
	earned := flatRate*(now-b.since).Seconds() + playedShare*float64(b.played)
	return advance + share*earned - float64(b.up.Sent()-b.sentBefore) - blockShare*float64(b.awaited)
}
