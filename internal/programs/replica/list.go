package replica

import (
	"context"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
)

// seekEvery is how often a tracker that no origin is calling asks the others for the list of servers.
const seekEvery = 2 * time.Second

// seek keeps the list fresh while no origin sends it. A tracker that has just been added learns from it the name
// by which the origin will call. One that has been retired goes on sending those who have the old link to the right place.
func (r *Replica) seek(ctx context.Context, link streamlink.Link) {
	for ticks := time.Tick(seekEvery); ; {
		ask, called := link, false
		r.loop.Do(func(mesh.Time) {
			if list, signed := r.site.List(); signed {
				ask.Trackers = append(link.With(list).Trackers, link.Trackers...)
			}
			called = r.board.HasOrigin()
		})
		if !called {
			if b, err := rtc.FetchBulletin(ctx, ask); err == nil {
				r.loop.Do(func(now mesh.Time) { r.machine.Post(now, b) })
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
