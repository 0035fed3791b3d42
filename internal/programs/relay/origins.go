package relay

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// An origin visits each listed relay every few seconds. One that has not for invitationLasts has gone.
const invitationLasts = time.Minute

// visitors is the origins that have lately said where they are. So a relay finds one that has moved, even if no later list reaches it.
type visitors struct {
	mu   sync.Mutex
	came map[string]time.Time
}

func (v *visitors) add(address string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.came[address] = time.Now()
}

func (v *visitors) list() []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.came, func(_ string, at time.Time) bool { return time.Since(at) > invitationLasts })
	return slices.Collect(maps.Keys(v.came))
}

// origins returns the members, by the broadcaster's own word. A report draws the secrets of paid
// video, and its answer sets them, so no tracker that stands alone may be sent one.
func (r *Relay) origins() []string {
	all := append(r.visitors.list(), r.viewer.Servers().Origins()...)
	slices.Sort(all)
	return slices.Compact(all)
}
