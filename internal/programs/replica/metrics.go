package replica

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/metrics"
)

// Figures returns its metrics.
func (r *Replica) Figures() (all []metrics.Figure) {
	r.loop.Do(func(now mesh.Time) {
		all = []metrics.Figure{
			metrics.Flag("ok", "1 if an origin that is serving is connected.", now-r.heard < originSilence),
			metrics.Flag("knows_time", "1 if the tracker has the broadcast's time, without which it answers nobody.", r.machine.KnowsTime()),
			metrics.Of("visitors", "Viewers that have a socket open.", r.board.Visitors()),
			metrics.Of("visitors_limit", "The most sockets that it keeps.", r.board.Pool+transport.Places(r.board.Pool, true)),
			metrics.Of("joins_total", "Viewers that have joined through it.", r.machine.Census(now).Joins),
		}
	})
	return all
}
