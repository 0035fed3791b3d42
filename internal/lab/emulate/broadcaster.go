package emulate

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/ledger/store"
)

const (
	// retryAfter is how long the encoder waits to repeat a refused segment.
	retryAfter = 100 * time.Millisecond
	// saveSteps is more than the disk operations in saving one segment.
	saveSteps = 22
)

// BroadcasterConfig describes the broadcaster's side of a run.
type BroadcasterConfig struct {
	Carrier link.Carrier
	// Disk is the origin's. A [store.Mem] loses power in each planned outage.
	Disk store.FS
	// Secret is what the payloads are made from. No peer is given it.
	Secret []byte
	// Period, if set, makes each layer only so many random bytes, over and over.
	Period int
	// Feed, if set, gives the layers of the n'th segment in place of random ones.
	Feed func(n int) [][]byte
	// Start is when the first segment is ready.
	Start mesh.Time
	// Resume is the lines noted by an earlier process of the same run, which had
	// the same disk, secret and start.
	Resume []record.Segment
	// Note is given each segment's line, in order, as it is announced.
	Note func(record.Segment)
}

// Broadcaster is the [Node] at [mesh.Origin] and mesh.Tracker(0): an encoder, and
// an origin and a tracker that share one link and crash together.
type Broadcaster struct {
	// Seeder and Tracker are nil during an outage. They are there to be observed.
	Seeder  *seeder.Seeder
	Tracker *tracker.Tracker
	// Err is why the origin last failed to start or to take a segment, if it has
	// not succeeded since. The broadcaster keeps trying.
	Err error

	env       *Env
	cfg       BroadcasterConfig
	link      *link.Link
	rng       *rand.Rand
	encoder   encoder
	publisher *publish.Publisher
	outages   []scenario.Span // that have yet to end
	nextEvent mesh.Time
	earlier   int64 // bytes sent by earlier processes
}

// NewBroadcaster returns a broadcaster that starts at its first Wake.
func (s *Env) NewBroadcaster(now mesh.Time, cfg BroadcasterConfig) *Broadcaster {
	b := &Broadcaster{env: s, cfg: cfg, rng: s.rng(mesh.Origin), outages: s.Plan.Outages(), nextEvent: now}
	upload := s.Plan.OriginUpload()
	b.link = s.newLink(now, link.Config{Self: mesh.Origin, Upload: upload, Spare: seeder.Spare(upload, s.Plan.Format()), Carrier: cfg.Carrier})
	b.encoder = encoder{format: s.Plan.Format(), jitter: s.Plan.Stream.SizeJitter, secret: cfg.Secret, period: cfg.Period, feed: cfg.Feed, start: cfg.Start, next: len(cfg.Resume)}
	if n := len(cfg.Resume); n > 0 {
		last := cfg.Resume[n-1]
		b.encoder.acked = publish.Receipt{Seq: last.Seq, Due: s.Epoch + mesh.Time(last.DueMs)*time.Millisecond}
		b.earlier = last.SentBytes
	}
	return b
}

// Arrive implements [Node].
func (b *Broadcaster) Arrive(now mesh.Time, p *link.Packet) {
	b.link.Arrive(now, p)
}

// Wake implements [Node].
func (b *Broadcaster) Wake(now mesh.Time) {
	if b.nextEvent <= now {
		b.follow(now)
	}
	b.link.Wake(now)
}

// NextWake implements [Node].
func (b *Broadcaster) NextWake() mesh.Time { return min(b.nextEvent, b.link.NextWake()) }

// Usage returns what the broadcaster's link has been charged for.
func (b *Broadcaster) Usage() link.Usage { return b.link.Usage(b.link.Now()) }

// follow crashes, restarts and publishes, as the time requires.
func (b *Broadcaster) follow(now mesh.Time) {
	for len(b.outages) > 0 && b.outages[0].From <= now {
		b.crash(now)
		if b.nextEvent = b.outages[0].To; now < b.nextEvent {
			return
		}
		b.outages = b.outages[1:]
	}
	if b.Err = b.broadcast(now); b.Err == nil && b.encoder.ready() > now {
		b.nextEvent = b.encoder.ready()
	} else {
		b.nextEvent = now + retryAfter
	}
	if len(b.outages) > 0 {
		b.nextEvent = min(b.nextEvent, b.outages[0].From)
	}
}

func (b *Broadcaster) broadcast(now mesh.Time) error {
	if b.publisher == nil {
		if err := b.start(now); err != nil {
			return fmt.Errorf("the origin cannot start: %w", err)
		}
	}
	for b.encoder.ready() <= now {
		handover, line := b.encoder.encode(b.env.Epoch)
		for _, m := range b.Seeder.Shown() {
			b.publisher.Witness(b.link.Clock(now), m)
		}
		if b.Seeder.Stats().Children > 0 {
			b.publisher.Watched()
		}
		r, err := b.publisher.Publish(b.link.Clock(now), handover)
		if errors.Is(err, publish.ErrListening) {
			break
		} else if err != nil {
			return fmt.Errorf("the origin refused segment %s: %w", handover.ID, err)
		}
		b.encoder.next, b.encoder.acked = b.encoder.next+1, r.Receipt
		line.Seq, line.DueMs = r.Seq, record.Millis(r.Due-b.env.Epoch)
		use := b.link.Usage(now)
		line.AnnouncedMs, line.SentBytes = record.Millis(now), b.earlier+use.Sent()-use.Buffered
		b.cfg.Note(line)
		if r.Fresh {
			b.announce(now, r.Segment)
		}
	}
	return nil
}

func (b *Broadcaster) start(now mesh.Time) (err error) {
	s, clock := b.env, b.link.Clock(now)
	b.publisher, err = publish.Open(clock, publish.Config{Key: s.Key, Name: s.Stream.Name, Format: b.encoder.format, New: true}, b.cfg.Disk)
	if err != nil {
		b.publisher = nil
		return err
	}
	upload := s.Plan.OriginUpload()
	b.Seeder = seeder.NewSeeder(clock, seeder.Config{Stream: s.Stream, Key: s.Key, Format: b.encoder.format, Upload: upload, Meter: b.link.Sent}, b.link, b.rng)
	b.Tracker = tracker.New(clock, tracker.Config{Stream: s.Stream, Upload: upload}, b.link.TrackerNetwork(), b.rng)
	b.link.Attach(now, b.Seeder, b.Tracker)
	saved, damage := b.publisher.Saved(clock)
	for _, seg := range saved {
		b.announce(now, seg)
	}
	return damage
}

func (b *Broadcaster) announce(now mesh.Time, seg stream.Segment) {
	b.Tracker.Announce(seg.Mark())
	b.link.Do(now, func(clock mesh.Time) {
		if seg.Due > clock {
			b.Seeder.Announce(clock, b.env.verifier.add(seg))
		}
	})
}

// crash loses all but the disk. If a segment is ready, the power fails at some
// step of saving it, and the encoder never hears how far it got.
func (b *Broadcaster) crash(now mesh.Time) {
	if b.publisher == nil {
		return
	}
	if disk, ok := b.cfg.Disk.(*store.Mem); ok {
		if b.encoder.ready() <= now {
			handover, _ := b.encoder.encode(b.env.Epoch)
			disk.FailAfter(b.rng.IntN(saveSteps))
			_, _ = b.publisher.Publish(b.link.Clock(now), handover)
		}
		disk.PowerLoss(b.rng)
	}
	b.link.Detach(now)
	b.publisher, b.Seeder, b.Tracker = nil, nil, nil
}

// SetLine changes what the broadcaster's line carries, in bytes a second. The origin is not told.
func (b *Broadcaster) SetLine(upload float64) { b.link.SetRates(b.link.Now(), upload, 0) }
