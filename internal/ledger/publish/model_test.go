package publish

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

const tick = 250 * time.Millisecond

var modelSeeds = flag.Int("model-seeds", 3000, "how many seeds TestPublisherAgainstAModel tries")

// made is a segment, whose id is also its video.
type made struct {
	id    string
	ready mesh.Time // in true time
	place Receipt
}

// modelEncoder keeps the rules of docs/ingest.md.
type modelEncoder struct {
	filming, linked  bool
	tried, resumed   bool // a segment since acked; acked is an earlier run's
	leftover         bool // the first in the queue is an earlier run's too
	waiting, stoodBy bool // it has been turned away, and not invited since; its first call on this origin said so
	run              int
	standby          int       // the other encoder's run, if acked names it
	called           mesh.Time // when it last called on this origin
	queue, kept      []made
	acked, earlier   Receipt
	ahead            time.Duration // the broadcast's clock, of true time, as of acked
}

// world is all that can befall a publisher. The model is a map from each number to its video.
type world struct {
	*testing.T
	rng    *rand.Rand
	cfg    Config
	format stream.Format
	story  []string
	hasty  bool // each crash comes as one encoder takes over from the other, and answers are often lost

	now            mesh.Time     // true time
	ahead, most    time.Duration // the origin's clock is, and has ever been
	disk           *store.Mem
	images         []*store.Mem
	origin         *Publisher
	encoders       [2]modelEncoder
	floor          int // the run that has it
	heard          mesh.Time
	given          [2]int           // the standby that this origin named in its last two receipts
	last           Receipt          // and the last of those
	first          uint32           // the number in the first that gave an encoder the floor
	tracker        *stream.Manifest // what a lone one holds
	vouches        mesh.Time        // when it will show that
	frozen, behind bool             // it is missing manifests; it knows that it may have
	shows          map[mesh.Time][]*stream.Manifest
	count          int
	video          map[uint32]string
	manifests      []*stream.Manifest
	newest         *stream.Manifest
	saved          uint32 // at the last start; it may have been due before it could be announced
	swapped        bool   // the disk has been, since a new number was last given
	image, wrong   bool   // and for an image; the settings are wrong
}

func (w *world) say(format string, args ...any) {
	w.story = append(w.story, fmt.Sprint(w.now-time.Hour, " ")+fmt.Sprintf(format, args...))
}

func (w *world) fail(format string, args ...any) {
	w.Helper()
	for _, line := range w.story {
		w.Log(line)
	}
	w.Fatalf(format, args...)
}

func (w *world) clock() mesh.Time { return w.now + w.ahead }

func (w *world) span(most time.Duration) time.Duration {
	return time.Duration(w.rng.Int64N(int64(most/tick)+1)) * tick
}

// announce holds a manifest to the model.
func (w *world) announce(seg stream.Segment) {
	id := string(seg.Pieces[1])
	if was, used := w.video[seg.Seq]; used && was != id {
		w.fail("number %d was signed for %s, and again for %s", seg.Seq, was, id)
	} else if !seg.Format.Equal(w.format) {
		w.fail("segment %d was signed as %v", seg.Seq, seg.Format)
	}
	if w.format.Began = cmp.Or(w.format.Began, seg.Format.Began); seg.Format.Began != w.format.Began {
		w.fail("segment %d says that the broadcast began at %v, not %v", seg.Seq, seg.Format.Began, w.format.Began)
	}
	w.video[seg.Seq], w.manifests = id, append(w.manifests, seg.Manifest)
	if w.newest != nil && seg.Seq > w.newest.Seq {
		if seg.Seq > max(w.newest.Seq, w.saved)+1 && !w.swapped {
			w.fail("%d followed %d, though the disk had lost nothing", seg.Seq, w.newest.Seq)
		} else if seg.Due <= w.newest.Due {
			w.fail("%d is due before %d", seg.Seq, w.newest.Seq)
		}
	}
	if w.newest == nil || seg.Seq > w.newest.Seq {
		w.newest, w.most = seg.Manifest, max(w.most, w.ahead)
	}
	if w.cfg.Trackers && !w.frozen && w.origin.Whole() && (w.tracker == nil || seg.Seq > w.tracker.Seq) {
		w.tracker, w.behind = seg.Manifest, false
	}
}

func (w *world) open() {
	var err error
	if w.origin, err = Open(w.clock(), w.cfg, w.disk); err != nil {
		w.fail("%v", err)
	}
	w.floor, w.ahead = 0, w.ahead+w.origin.Slow(w.clock())
	w.saved, w.given, w.last, w.first = w.origin.Last().Seq, [2]int{}, Receipt{}, 0
	w.encoders[0].called, w.encoders[1].called = 0, 0
	saved, _ := w.origin.Saved(w.clock())
	for _, seg := range saved {
		w.announce(seg)
	}
}

// put is the ingest, and the origin around the publisher.
func (w *world) put(e *modelEncoder, h Handover) (Receipt, error) {
	h.Layers, h.Format = [][]byte{[]byte(h.ID)}, w.format
	w.origin.Overhear(w.clock(), h)
	if by := w.origin.Slow(w.clock()); by > 0 {
		w.ahead += by
		return Receipt{}, ErrListening
	}
	wait := Notice(w.format)
	if h.Unheard, h.Contested = w.doubts(e); !h.Leftover {
		if e.called == 0 {
			e.stoodBy = e.waiting
		}
		e.called = w.now
	}
	if w.given == [2]int{e.run, e.run} || cmp.Or(h.Acked, h.Earlier) == w.last {
		wait = Floor(w.format)
	}
	if h.Again.Seq == 0 && w.floor != 0 && w.floor != e.run && w.now < w.heard+wait {
		if w.origin.Lacks(w.clock(), h) {
			return Receipt{}, ErrMissing
		}
		return Receipt{}, ErrStale
	}
	e.waiting = e.waiting && h.Leftover // it is invited, and sends the segment again
	if by := w.origin.Skew(w.clock(), h); by != 0 {
		w.ahead += by
		w.disk.Heal()
		w.open()
		w.audience()
		return Receipt{}, ErrListening
	}
	newest := w.newest
	r, err := w.origin.Publish(w.clock(), h)
	if err == nil {
		w.say("%s got %v", h.ID, r.Receipt)
		if w.announce(r.Segment); w.newest != newest && w.origin.signing {
			w.swapped, w.image = false, false
		}
	}
	if !h.Leftover && (w.floor == e.run || err == nil) {
		w.floor, w.heard, w.first = e.run, w.now, cmp.Or(w.first, r.Seq)
	}
	if err == nil && r.Seq > w.last.Seq {
		w.given, w.last = [2]int{w.standby(e, r.Receipt), w.given[0]}, r.Receipt
	}
	return r.Receipt, err
}

func (w *world) other(e *modelEncoder) *modelEncoder {
	if e == &w.encoders[0] {
		return &w.encoders[1]
	}
	return &w.encoders[0]
}

// doubts returns what the ingest makes of the standby that an encoder's receipt names.
func (w *world) doubts(e *modelEncoder) (unheard, contested bool) {
	other := w.other(e)
	unheard = e.standby != 0 && (e.standby != other.run || other.called == 0)
	return unheard, unheard || e.standby != 0 && !other.stoodBy
}

// standby returns the run that a receipt would name.
func (w *world) standby(e *modelEncoder, r Receipt) int {
	if _, contested := w.doubts(e); contested && r.Seq <= cmp.Or(w.first, r.Seq) {
		return -1
	}
	if other := w.other(e); other.run != w.floor && w.now < other.called+Floor(w.format) {
		return other.run
	}
	return 0
}

// restore hands over what an encoder keeps. Unless the disk fails, or two histories have met, all that is not yet due is then on it.
func (w *world) restore(e *modelEncoder) {
	for _, k := range e.kept {
		_, err := w.put(e, Handover{ID: k.id, Handed: k.ready + w.ahead, Again: k.place, Leftover: true})
		if errors.Is(err, ErrStale) && k.place.Due > w.clock() && w.origin.Reused() == 0 {
			w.fail("%s did not come back as %v", k.id, k.place)
		}
	}
}

func (w *world) hand(e *modelEncoder) {
	for e.linked && len(e.queue) > 0 {
		s := e.queue[0]
		h := Handover{ID: s.id, Handed: s.ready + w.ahead, Acked: e.acked, Earlier: e.earlier, Keeps: true, Resumed: e.resumed, Leftover: e.leftover}
		if e.tried = true; e.acked.Seq > 0 && !e.resumed {
			h.Skew = e.ahead - w.ahead
		}
		r, err := w.put(e, h)
		if errors.Is(err, ErrMissing) {
			w.restore(e)
			h.Keeps = false
			r, err = w.put(e, h)
		}
		switch {
		case err == nil && w.rng.IntN(8) > 0 && (!w.hasty || w.rng.IntN(3) > 0): // or else the answer is lost
			s.place, e.acked, e.earlier, e.ahead = r, r, Receipt{}, w.ahead
			e.tried, e.resumed, e.standby = false, e.leftover, w.standby(e, r)
			e.kept = append(e.kept[max(len(e.kept)-3, 0):], s)
		case errors.Is(err, ErrStale):
			e.demote()
			e.waiting = e.waiting || !e.leftover
		default:
			return
		}
		e.queue, e.leftover = e.queue[1:], false
	}
	if idle := (Handover{Earlier: cmp.Or(e.acked, e.earlier), Format: w.format, Keeps: true}); e.linked && w.rng.IntN(6) == 0 {
		w.origin.Overhear(w.clock(), idle)
		if w.ahead += w.origin.Slow(w.clock()); w.origin.Lacks(w.clock(), idle) || w.rng.IntN(4) == 0 {
			w.restore(e)
		}
	}
}

// demote is for a receipt that no longer leads up to the next segment.
func (e *modelEncoder) demote() {
	if e.acked.Seq > 0 {
		e.acked, e.earlier = Receipt{}, e.acked
	}
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += tick
		for _, m := range w.shows[w.now] {
			if w.origin != nil {
				w.origin.Witness(w.clock(), m)
				w.ahead += w.origin.Slow(w.clock())
			}
		}
		if w.now == w.vouches && w.origin != nil && w.tracker != nil {
			if w.behind {
				w.origin.Witness(w.clock(), w.tracker)
			} else {
				w.origin.Vouch(w.clock(), w.tracker)
			}
			w.ahead += w.origin.Slow(w.clock())
		}
		for _, i := range w.rng.Perm(2) {
			e := &w.encoders[i]
			if w.count++; e.filming && w.now%w.format.Segment == 0 {
				e.queue = append(e.queue, made{id: fmt.Sprint(i, "/", w.count), ready: w.now})
			}
			if w.origin != nil {
				w.hand(e)
			}
		}
	}
}

// audience has the witnesses come after a start. It leaves the honest ones away only where the rule
// claims to do without: the disk is no image, and the clock is not behind the broadcast's. A lone tracker
// may be slow, or have restarted or been frozen, but is not cut off while segments are signed.
func (w *world) audience() {
	clear(w.shows)
	if w.vouches = w.now + tick + w.span(2*listenFor); w.rng.IntN(4) == 0 {
		w.tracker = nil
	}
	honest, hurried := w.now+tick+w.span(listenFor-2*tick), false
	for _, e := range w.encoders {
		// An image that ends where an encoder was cut off looks like a plain crash to both. Only here does the
		// model spare the rule a witness that is slow, or behind a replay: see TestAReplayHidesNoStandbysTurn.
		if w.image && e.acked.Seq > 0 && w.saved-e.acked.Seq <= 1 {
			honest, hurried = w.now+tick+w.span(lastCall-tick), true
		}
	}
	if w.image || w.wrong || w.ahead < w.most || w.rng.IntN(2) == 0 {
		w.shows[honest] = []*stream.Manifest{w.newest}
	} else if w.rng.IntN(3) == 0 {
		return
	}
	// The worst replay is the one that agrees with an encoder, and comes first.
	liar := w.encoders[w.rng.IntN(2)].acked
	if i := slices.IndexFunc(w.manifests, func(m *stream.Manifest) bool { return m.Seq == liar.Seq }); i >= 0 && !hurried {
		w.shows[w.now+tick] = append(w.shows[w.now+tick], w.manifests[i])
	}
	for range w.rng.IntN(3) {
		at := w.now + tick + w.span(10*time.Second)
		if hurried {
			at += honest - w.now
		}
		w.shows[at] = append(w.shows[at], w.manifests[w.rng.IntN(len(w.manifests))])
	}
}

func (w *world) upsetEncoder() {
	i := w.rng.IntN(2)
	e, what := &w.encoders[i], w.rng.IntN(7)
	switch what {
	case 0, 1:
		e.filming = !e.filming
	case 2, 3:
		e.linked = !e.linked
	case 4:
		// It restarts with a disk that was too full for segments.
		if e.resumed = true; e.tried {
			e.demote()
		}
		e.queue, e.kept, e.leftover = nil, nil, false
	case 5:
		*e = modelEncoder{filming: true, linked: true}
	case 6:
		if e.resumed, e.leftover = true, e.tried && e.acked.Seq > 0; e.leftover {
			e.queue = e.queue[:1]
		} else {
			e.queue = nil
		}
	}
	if w.count++; what >= 4 {
		e.run, e.called, e.waiting = w.count+len(w.encoders), 0, false
	}
	w.say("encoder %d has upset %d", i, what)
}

// failOver cuts off the encoder that has the floor, for about as long as its standby takes to get that. A lone tracker may be frozen meanwhile.
func (w *world) failOver() {
	for i := range w.encoders {
		w.encoders[i].filming, w.encoders[i].linked = true, true
	}
	w.run(2*listenFor + w.span(time.Second))
	e := &w.encoders[0]
	if e.run != w.floor {
		e = w.other(e)
	}
	w.say("run %d is cut off", e.run)
	e.linked, w.frozen = false, w.rng.IntN(3) == 0
	w.run(time.Second + w.span(2*time.Second))
	e.linked, w.frozen, w.behind = true, false, w.behind || w.frozen
}

func (w *world) crash() {
	if w.hasty {
		w.failOver()
	} else {
		w.disk.FailAfter(w.rng.IntN(24))
		w.run(w.span(2 * time.Second))
	}
	if w.disk.Heal(); w.rng.IntN(2) == 0 {
		w.disk.PowerLoss(w.rng)
	}
	w.origin = nil
	for range w.rng.IntN(3) {
		w.upsetEncoder()
	}
	w.run(w.span([]time.Duration{0, 2 * time.Second, 12 * time.Second}[w.rng.IntN(3)]))

	fate, backup := w.rng.IntN(8), w.images[w.rng.IntN(len(w.images))]
	switch w.cfg.Format, w.wrong = w.format, false; fate {
	case 0:
		w.disk, w.swapped, w.image = backup.Snapshot(), true, true
	case 1:
		w.disk, w.swapped, w.image = backup.Copy(), true, false
	case 2:
		w.disk, w.swapped, w.image = &store.Mem{}, true, false
		if w.wrong = w.rng.IntN(3) == 0; w.wrong {
			w.cfg.Format.Delay *= 2
		}
	case 3:
		names, _ := w.disk.List()
		for _, name := range names {
			if name[0] == '0' {
				w.disk.Remove(name)
			}
		}
	}
	if w.rng.IntN(4) == 0 {
		w.ahead += w.span(30*time.Second) - 15*time.Second
	}
	w.say("restart, with fate %d and a clock %v ahead", fate, w.ahead)
	w.open()
	w.audience()
}

func TestPublisherAgainstAModel(t *testing.T) { model(t, *modelSeeds, false) }

func TestFailoversAgainstAModel(t *testing.T) { model(t, *modelSeeds/2, true) }

func model(t *testing.T, seeds int, hasty bool) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	format := stream.Format{Segment: second, Delay: 4 * second, Ladder: []int{400}}
	for seed := range seeds {
		w := &world{
			T: t, hasty: hasty, rng: rand.New(rand.NewPCG(uint64(seed), 0)), cfg: Config{Key: key, Name: "final", Format: format, New: true, Trackers: seed%2 == 0}, format: format,
			now: time.Hour, disk: &store.Mem{}, video: map[uint32]string{}, shows: map[mesh.Time][]*stream.Manifest{},
		}
		w.say("seed %d", seed)
		w.live()
	}
}

func (w *world) live() {
	w.encoders = [2]modelEncoder{{run: 1, filming: true, linked: true}, {run: 2, linked: true}}
	w.open()
	w.cfg.New = false
	w.origin.Watched()
	w.run(2 * time.Second)
	for range 4 {
		for i := range 1 + w.rng.IntN(3) {
			if w.origin.Watched(); !w.wrong && !w.image && i == 0 || len(w.images) == 0 {
				w.images = append(w.images, w.disk.Snapshot())
			}
			w.upsetEncoder()
			w.run(w.span(6 * time.Second))
		}
		w.crash()
	}

	// Whatever has happened, an encoder and a viewer are enough to go on.
	if w.wrong {
		w.cfg.Format = w.format
		w.open()
		w.audience()
	}
	before := w.newest
	w.encoders[0].filming, w.encoders[0].linked = true, true
	w.shows[w.now+tick] = append(w.shows[w.now+tick], w.newest)
	if w.run(20 * time.Second); w.newest == before {
		w.fail("the broadcast never went on: %v", w.origin.Fault())
	}
}
