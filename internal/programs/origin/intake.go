package origin

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/network/extras"
	"layermesh/internal/network/node"
	"layermesh/internal/video/media"
)

// intake is the ledger as encoders reach it.
type intake struct {
	*keeper.Keeper
	upload float64
	log    *slog.Logger

	overdue atomic.Int64 // when a new segment was last refused as too late, by [node.Now]
	slow    rate.Sometimes
	preview preview
}

// Submit refuses a ladder of which the origin cannot send even one copy, and passes on any other segment.
func (in *intake) Submit(h ledger.Handover) (ledger.Receipt, error) {
	if need := (stream.Format{Ladder: h.Ladder}).Rate(stream.MaxLayers); need > in.upload {
		return ledger.Receipt{}, fmt.Errorf("%w: its ladder takes %v Mbps, which is more than the origin's upload_mbps; lower one or raise the other", ledger.ErrInvalid, need/mesh.Mbps)
	}
	st, began := in.Status(), node.Now()
	if len(h.Layers) > 0 {
		h.Long = media.IsLong(h.Layers[0], st.Format.Segment)
		h.Extras = extras.Extras{Lines: media.Lines(h.Layers)}.Encode()
	}
	got, err := in.Keeper.Submit(h)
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
