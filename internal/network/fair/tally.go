package fair

import (
	"maps"
	"time"

	"layermesh/internal/core/mesh"
)

// Tally remembers what each source has asked for lately, as a debt that time pays off.
// The zero value is empty.
type Tally struct {
	clear  map[mesh.Source]mesh.Time // when each will owe nothing
	pruned mesh.Time
}

// Add increases a source's debt, up to a limit.
func (t *Tally) Add(now mesh.Time, source mesh.Source, debt, most time.Duration) {
	if t.clear == nil {
		t.clear = map[mesh.Source]mesh.Time{}
	}
	if now > t.pruned+time.Second {
		t.pruned = now
		maps.DeleteFunc(t.clear, func(_ mesh.Source, clear mesh.Time) bool { return clear < now })
	}
	t.clear[source] = now + min(t.Debt(now, source)+debt, most)
}

// Debt returns what a source owes.
func (t *Tally) Debt(now mesh.Time, source mesh.Source) time.Duration {
	return max(t.clear[source]-now, 0)
}
