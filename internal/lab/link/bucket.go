package link

import (
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// burst is how much of its rate a bucket holds.
	burst = 50 * time.Millisecond
	// maxWait bounds every queue. Nothing that waits longer is of use to a live
	// stream, and no real buffer is deeper.
	maxWait = 5 * time.Second
	// maxFrozen is how many packets wait for a frozen node.
	maxFrozen = 256
)

// bucket is a token bucket, kept as the time at which it is out of debt.
type bucket struct {
	free    mesh.Time
	perByte float64 // nanoseconds; 0 has no limit
}

// span returns how long the given bytes take, rounded up.
func (b *bucket) span(bytes int) time.Duration { return time.Duration(float64(bytes)*b.perByte) + 1 }

// refill discards the tokens that an idle bucket could not have held.
func (b *bucket) refill(now mesh.Time) { b.free = max(b.free, now-burst) }

// spend takes bytes, whether or not they are there.
func (b *bucket) spend(now mesh.Time, bytes int) {
	b.refill(now)
	b.free += b.span(bytes)
}

// outlet is a node's upload bucket, and the way from there to the others.
type outlet struct {
	bucket
	departed mesh.Time // when the last frame left
	member   uint8     // on an origin's link, its own number; on a viewer's, that of the origin it last reached
	world    World
	carrier  Carrier
	loss     uint64 // out of 1<<32
	Usage
	total int64 // of Usage
	meter meter
	rng   rand.PCG
}

// stamp says in a packet which member is meant. A lone tracker's say so already.
func (o *outlet) stamp(p *Packet) { p.Member = max(p.Member, o.member) }

// charge takes a packet's bytes from the bucket, and reports whether it is then lost.
func (o *outlet) charge(use Use, payload, headers int32) (lost bool) {
	o.Packets++
	o.Bytes[use] += int64(payload)
	if use <= Blocks {
		use = Headers
	}
	o.Bytes[use] += int64(headers)
	o.total += int64(payload + headers)
	o.meter.add(o.free, int64(payload+headers))
	o.free += o.span(int(payload + headers))
	return o.loss > 0 && o.rng.Uint64()>>32 < o.loss
}

// downlink passes packets in the order of their arrival.
type downlink struct {
	bucket
	queue   ring[waiting]
	dropped int64
}

type waiting struct {
	through mesh.Time
	Packet
}

// admit reports whether a packet passes at once. If not, it is queued or dropped.
func (d *downlink) admit(now mesh.Time, p *Packet, cost int, frozen bool) bool {
	if d.free > now+maxWait || frozen && d.queue.n >= maxFrozen {
		d.dropped++
		return false
	}
	d.spend(now, cost)
	if d.free <= now && d.queue.n == 0 && !frozen {
		return true
	}
	d.enqueue(p)
	return false
}

// enqueue takes a packet that has been paid for.
func (d *downlink) enqueue(p *Packet) { *d.queue.push() = waiting{d.free, *p} }

func (d *downlink) nextWake() mesh.Time {
	if d.queue.n == 0 {
		return mesh.Never
	}
	return d.queue.front().through
}

// setRate applies to the packets that are waiting too.
func (d *downlink) setRate(now mesh.Time, rate float64) {
	was := d.perByte
	if d.perByte = 0; rate > 0 {
		d.perByte = float64(time.Second) / rate
	}
	if was == 0 || was == d.perByte {
		return
	}
	rescale := func(t *mesh.Time) {
		if *t > now {
			*t = now + time.Duration(float64(*t-now)*d.perByte/was)
		}
	}
	rescale(&d.free)
	for i := range d.queue.n {
		rescale(&d.queue.at(i).through)
	}
}
