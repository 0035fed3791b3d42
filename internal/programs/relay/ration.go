package relay

import (
	"net/http"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/node"
)

const (
	// rationBurst lets every television fetch its segment in the same moment, as they tend to.
	rationBurst = 3 * time.Second
	// A source owes what it takes in a shortage, as time at the rate of one television with the base.
	mostOwed = time.Minute
	// What it asks for is counted too, but only up to mostAsked, since a player that is refused asks again.
	mostAsked = 2 * rationBurst
)

// ration holds televisions and caches to a rate by refusing segments, since slowing them would slow the whole port.
// A player then tries a lower variant, and a CDN another relay. The last half of a burst is
// kept for sources that take no more than the base. Very many of those can still empty it, if each
// asks all the time. So the last quarter is for sources that ask for no more, either.
type ration struct {
	mu            sync.Mutex
	left, reserve float64 // bytes
	taken, spared float64 // for live video and for replays, since [ration.drawn] was last called
	base          float64 // bytes a second
	owed, asked   fair.Tally
	replayed      fair.Tally
	surplus, half float64 // bytes, as left and reserve are, of what the live viewers leave
}

// refill allows a rate for the span that has just passed. Rates are in bytes a second.
func (r *ration) refill(rate, base float64, span time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	burst := rate * rationBurst.Seconds()
	r.left, r.reserve, r.base = min(r.left+rate*span.Seconds(), burst), burst/2, base
}

// allow implements [hls.Server.Allow].
func (r *ration) allow(req *http.Request, bytes int) bool {
	return r.take(node.Now(), fair.SourceOf(httpd.Client(req)), bytes)
}

func (r *ration) take(now mesh.Time, source mesh.Source, bytes int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.left <= r.reserve {
		cost, modest := time.Duration(float64(bytes)/r.base*float64(time.Second)), r.asked.Debt(now, source) <= rationBurst
		r.asked.Add(now, source, cost, mostAsked)
		if r.left <= 0 || r.owed.Debt(now, source) > rationBurst || r.left <= r.reserve/2 && !modest {
			return false
		}
		r.owed.Add(now, source, cost, mostOwed)
	}
	r.left, r.taken = r.left-float64(bytes), r.taken+float64(bytes)
	return true
}

// spare is like take, for a replay. Those have only the top three eighths of a burst, and so never cause a shortage.
// The last of the three is for sources that take no more than the base.
func (r *ration) spare(now mesh.Time, source mesh.Source, layer, bytes int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.left <= 1.5*r.reserve || r.surplus <= r.half {
		if r.surplus <= 0 || r.left <= 1.25*r.reserve || layer > 1 || r.replayed.Debt(now, source) > rationBurst {
			return false
		}
		r.replayed.Add(now, source, timeFor(bytes, r.base), mostOwed)
	}
	r.left, r.surplus, r.spared = r.left-float64(bytes), r.surplus-float64(bytes), r.spared+float64(bytes)
	return true
}

// leave is like refill, for replays.
func (r *ration) leave(rate float64, span time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	burst := rate * rationBurst.Seconds()
	r.surplus, r.half = min(r.surplus+rate*span.Seconds(), burst), burst/2
}

// allowReplay implements [objectserver.Past.Allow].
func (r *ration) allowReplay(req *http.Request, layer, bytes int) bool {
	return r.spare(node.Now(), fair.SourceOf(httpd.Client(req)), layer, bytes)
}

// refund implements [hls.Server.Refund].
func (r *ration) refund(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.left, r.taken = r.left+float64(bytes), r.taken-float64(bytes)
}

// ample reports whether there is no shortage.
func (r *ration) ample() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.left > r.reserve
}

// drawn returns the bytes that have been allowed since it was last called.
func (r *ration) drawn() (live, replays float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	live, replays, r.taken, r.spared = r.taken, r.spared, 0, 0
	return live, replays
}
