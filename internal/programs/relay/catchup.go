package relay

import (
	"context"
	"slices"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/hls"
)

// catchUp gives a server of HLS the last segments before a pause or a match's end, if it has missed them. No later
// manifest will tell of those, and the mesh no longer has them.
func catchUp(ctx context.Context, to *hls.Server, from *memory) {
	for ticks := time.Tick(reachEvery); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		from.Reach(ctx) // or, if the origin were lost, the relay would go by one from when a viewer last rewound
		var found []stream.Segment
		for _, seq := range slices.Backward(to.Lacks()) {
			seg, err := from.base(ctx, seq)
			if err != nil {
				break
			}
			found = append(found, seg)
		}
		for _, seg := range slices.Backward(found) {
			to.Add(seg, 1) // if it is not video, the operator has been told by the live segments
		}
	}
}
