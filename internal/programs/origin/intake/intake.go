// Package intake is the ledger as encoders reach it, and the operator's picture of what they send.
package intake

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/extras"
	"layermesh/internal/network/node"
	"layermesh/internal/video/media"
)

// Intake is an [ingest.Ledger] that checks and notes what it passes on.
type Intake struct {
	ingest.Ledger
	// Withheld is set for a track's swarm, which takes files. It says why none may be signed, or returns "".
	Withheld func() string
	// HasFiles, if set, reports whether the channel is being fed a stream as it is.
	HasFiles func() bool

	takes func(stream.Format) error
	log   *slog.Logger

	overdue atomic.Int64 // when a new segment was last refused as too late, by [node.Now]
	slow    rate.Sometimes
	preview preview
}

// New returns one that passes on only the ladders which the origin takes.
func New(l ingest.Ledger, takes func(stream.Format) error, log *slog.Logger) *Intake {
	return &Intake{Ledger: l, takes: takes, log: log, slow: rate.Sometimes{Interval: time.Minute}}
}

// SinceOverdue returns how long ago a new segment was last refused as too late.
func (in *Intake) SinceOverdue() time.Duration { return node.Now() - time.Duration(in.overdue.Load()) }

// Aired takes the base of a segment that has been signed.
func (in *Intake) Aired(base []byte, length time.Duration) { in.preview.add(onAir, base, length) }

// Submit passes on a segment, if it is of the kind that the channel takes.
func (in *Intake) Submit(h ledger.Handover) (ledger.Receipt, error) {
	if in.Withheld != nil {
		return in.submitFile(h)
	} else if h.Extras != nil {
		return ledger.Receipt{}, fmt.Errorf("%w: send a file to the channel that %s gives for its track", ledger.ErrInvalid, ingest.TracksPath)
	} else if h.Feed != "" && in.HasFiles != nil && in.HasFiles() {
		return ledger.Receipt{}, fmt.Errorf("%w: another encoder is feeding this channel with --as-is; stop it and wait half a minute, or give this one another --channel", ledger.ErrInvalid)
	}
	return in.submitLayers(h)
}

// submitLayers refuses a ladder of which the origin cannot send even one copy, and passes on any other segment.
func (in *Intake) submitLayers(h ledger.Handover) (ledger.Receipt, error) {
	if f := (stream.Format{Ladder: h.Ladder}); in.takes(f) != nil {
		return ledger.Receipt{}, fmt.Errorf("%w: its ladder takes %v Mbps, which is more than the origin's upload_mbps; "+
			"lower one or raise the other", ledger.ErrInvalid, f.Rate(stream.MaxLayers)/mesh.Mbps)
	}
	var err error
	h.Coding, err = media.ReadCoding(h.Layers)
	if err != nil {
		return ledger.Receipt{}, fmt.Errorf("%w: %w", ledger.ErrInvalid, err)
	}
	st, began := in.Status(), node.Now()
	if len(h.Layers) > 0 {
		h.Long = media.IsLong(h.Layers[0], st.Format.Segment)
		h.Sound = media.SoundOf(h.Layers[0])
		if err := describe(&h); err != nil {
			return ledger.Receipt{}, fmt.Errorf("%w: %w", ledger.ErrInvalid, err)
		}
	}
	got, err := in.Ledger.Submit(h)
	switch took := node.Now() - began; {
	case errors.Is(err, ledger.ErrOffAir), errors.Is(err, ledger.ErrBeforeStart):
		in.preview.add(h.Feed, h.Layers[0], st.Format.Segment)
	case errors.Is(err, ledger.ErrOverdue) && !h.Leftover && !h.Again:
		in.overdue.Store(int64(node.Now()))
	case err == nil && h.Feed != "" && h.Feed == st.Turn && took > st.Format.Segment: // a standby's request is held on purpose
		in.slow.Do(func() {
			in.log.Warn("a segment took longer to save than it lasts; if that goes on, video is lost, so check the disks and the lines between members", "took", took.Round(time.Millisecond))
		})
	}
	return got, err
}

// describe fills in what the manifest is to say of a segment, and moves its commentaries out of the base, which every viewer fetches.
func describe(h *ledger.Handover) error {
	base, sounds, tracks, err := media.SplitSounds(h.Layers[0])
	h.Extras = extras.Extras{Lines: media.Lines(h.Layers), Sounds: sounds}.Encode()
	h.Layers, h.Annexed = slices.Concat([][]byte{base}, h.Layers[1:], tracks), len(tracks)
	return err
}
