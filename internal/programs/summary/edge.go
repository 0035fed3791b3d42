package summary

// A report is answered before it is saved, so a crash can lose it. Its viewer therefore sends it once more, with the next.
// Each minute is saved with enough to tell, after a restart, whether that report is in it.

import (
	"maps"
	"time"

	"layermesh/internal/core/mesh"
)

// underway is how long a report may take to reach a member, by way of another tracker. Its times are uncertain by as much.
const underway = 2 * time.Second

// edge says which reports are in a count: all that ended before From, and of the later ones, those in Since.
type edge struct {
	From  mesh.Time            `json:"from"`
	Since map[uint64]mesh.Time `json:"since,omitempty"` // when each ended, by its ID
}

// has reports whether an entry is in the count already. One that is sent for the first time may be of any age.
func (g edge) has(e entry) bool {
	_, listed := g.Since[e.id]
	return listed && e.id != 0 || e.repeated && e.to < g.From
}

func (g *edge) add(e entry) {
	if g.Since == nil {
		g.Since = map[uint64]mesh.Time{}
	}
	g.Since[e.id] = e.to
}

// advance moves it up to the time at which the count is saved, and reports whether that has dropped any ID.
func (g *edge) advance(now mesh.Time) bool {
	had := len(g.Since)
	g.From = max(g.From, now-underway)
	maps.DeleteFunc(g.Since, func(_ uint64, ended mesh.Time) bool { return ended < g.From-underway })
	return len(g.Since) < had
}

// closed returns one that has no IDs, and so claims every report that the count may have.
func (g edge) closed() edge { return edge{From: g.From + 2*underway} }
