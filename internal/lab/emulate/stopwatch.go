package emulate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/record"
)

// stopwatch times one viewer's segments, on the harness's clock.
type stopwatch struct {
	open  []arriving // by number, modulo its length
	ready record.Ready
}

// arriving is the age, in milliseconds, at which the latest block of each layer of a segment came.
type arriving struct {
	seq uint32
	age [stream.MaxLayers]uint16
}

func shortMillis(d time.Duration) uint16 {
	return uint16(min(max(d.Milliseconds(), 1), math.MaxUint16))
}

func (w *stopwatch) arrived(m *stream.Manifest, piece int, age time.Duration) {
	if w.open == nil {
		w.open = make([]arriving, m.Format.Window()+1)
	}
	s := &w.open[int(m.Seq)%len(w.open)]
	if s.seq != m.Seq {
		*s = arriving{seq: m.Seq}
	}
	s.age[m.LayerOf(piece)] = shortMillis(age)
}

func (w *stopwatch) played(seq uint32, layers int) {
	if w.open == nil || layers == 0 {
		return
	}
	s, r := &w.open[int(seq)%len(w.open)], &w.ready
	if s.seq != seq {
		return
	} else if r.Base == nil {
		r.From = seq
	}
	for r.From+uint32(len(r.Base)) < seq {
		r.Base, r.Played = append(r.Base, 0), append(r.Played, 0)
	}
	r.Base, r.Played = append(r.Base, s.age[0]), append(r.Played, slices.Max(s.age[:layers]))
}

// tracer reads the adverts and requests of a sampled viewer, to tell what each block waited for.
type tracer struct {
	journeys map[uint32]*[stream.MaxPieces]journey // by segment
	waits    [2]record.Waits                       // of the base, and of the layers above
	advert   wire.Advert
	request  wire.Request
}

// journey is when a block was first advertised, and first and last asked for. Each is 0 until it happens.
type journey struct{ heard, asked, askedLast mesh.Time }

// tap takes a frame that the viewer sends or receives.
func (t *tracer) tap(now mesh.Time, f mesh.Frame, sent bool) {
	piggyback, rest := wire.SplitPiggyback(f)
	for _, f := range [...]mesh.Frame{piggyback, rest} {
		if kind := wire.KindOf(f); !sent && kind == wire.KindAdvert && t.advert.Decode(f) == nil {
			t.heard(now)
		} else if sent && kind == wire.KindRequest && t.request.Decode(f) == nil {
			t.asked(now)
		}
	}
}

// of returns the journeys of a segment's pieces.
func (t *tracer) of(seq uint32) *[stream.MaxPieces]journey {
	journeys := t.journeys[seq]
	if journeys == nil {
		journeys = new([stream.MaxPieces]journey)
		t.journeys[seq] = journeys
	}
	return journeys
}

func (t *tracer) heard(now mesh.Time) {
	for _, h := range t.advert.Holdings {
		journeys := t.of(h.Seq)
		for piece := range h.Pieces.All() {
			journeys[piece].heard = cmp.Or(journeys[piece].heard, now)
		}
	}
}

func (t *tracer) asked(now mesh.Time) {
	for _, want := range t.request.Wants {
		if j := &t.of(want.Seq)[want.Piece]; !want.Cancel {
			j.asked, j.askedLast = cmp.Or(j.asked, now), now
		}
	}
}

func (t *tracer) arrived(now mesh.Time, m *stream.Manifest, piece int, age time.Duration) {
	j, w := t.of(m.Seq)[piece], &t.waits[min(m.LayerOf(piece), 1)]
	asked := cmp.Or(j.asked, now)
	heard := asked
	if j.asked != 0 {
		heard = min(cmp.Or(j.heard, asked), asked)
		w.Requests = append(w.Requests, shortMillis(now-j.askedLast))
	}
	w.Blocks++
	w.Unheard += (age - (now - heard)).Milliseconds()
	w.Unasked += (asked - heard).Milliseconds()
	w.Asked += (now - asked).Milliseconds()
}

// forget drops the journeys of a segment that has been played or skipped.
func (t *tracer) forget(seq uint32) { delete(t.journeys, seq) }
