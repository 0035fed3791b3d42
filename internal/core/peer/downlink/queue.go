package downlink

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// A frame has queued somewhere if it is over queued later than the quickest of late. Beyond surelyQueued,
	// and what a slow parent's uplink can add, that was probably in the viewer's own link.
	queued       = 40 * time.Millisecond
	surelyQueued = 90 * time.Millisecond
	// An uplink that can add over slowSender is often overfull, so lateness from there is no reason to begin a limit.
	slowSender = 50 * time.Millisecond
	// A frame that is later by a further repaired may have been lost instead. That happens on wide links too, so it counts for repairedWeight.
	repaired       = 150 * time.Millisecond
	repairedWeight = 0.05
	// Each frame speaks for the time since the last, but has at most frameWeight of the say in what share of them queue.
	// From crowdedShare, the link is crowded.
	frameWeight  = 0.06
	crowdedShare = 0.4
	// It is full once every frame for fullSpell has queued, and those that surely did outnumber the rest by fullVotes.
	fullSpell = 250 * time.Millisecond
	fullVotes = 5
)

// queue finds the spells in which a link is full, from the delays of its frames. They are measured against the least
// of the last few epochs, so that a path which has grown longer, or somebody else's queue, soon stops counting.
type queue struct {
	least [epochs]time.Duration // newest first
	share float64               // of frames that queue
	since mesh.Time             // when every frame has, or 0
	bytes int                   // of video since then
	votes int
	last  mesh.Time // when a frame came
}

func (q *queue) nextEpoch() {
	copy(q.least[1:], q.least[:])
	q.least[0] = mesh.Never
}

// excess notes a frame's delay, and returns the part that not every frame has lately had.
func (q *queue) excess(delay time.Duration) time.Duration {
	q.least[0] = min(q.least[0], max(delay, 0))
	return delay - slices.Min(q.least[:])
}

func (q *queue) crowded() bool { return q.share > crowdedShare }

// frame takes a frame's excess delay, and the most of it that its sender's uplink explains.
// If that ends a spell in which the link was full, it returns the rate that came through.
func (q *queue) frame(now mesh.Time, bytes int, excess, explained time.Duration) (through float64, full bool) {
	weight := min((now-q.last).Seconds()/epoch.Seconds(), frameWeight)
	switch q.last = now; {
	case excess < queued:
		q.share, q.since, q.votes = q.share*(1-weight), 0, 0
		return 0, false
	case excess < queued+explained+repaired, q.votes >= fullVotes: // a run of such frames is a long buffer
		q.share += weight * (1 - q.share)
	default:
		q.share += weight * repairedWeight * (1 - q.share)
	}
	if q.votes--; excess > surelyQueued+explained {
		q.votes += 2
	}
	if q.bytes += bytes; q.since == 0 {
		q.since, q.bytes = now, 0
	}
	if now-q.since < fullSpell || q.votes < fullVotes || !q.crowded() {
		return 0, false
	}
	return q.endSpell(now), true
}

func (q *queue) endSpell(now mesh.Time) (through float64) {
	through = float64(q.bytes) / (now - q.since).Seconds()
	q.since, q.bytes, q.votes = now, 0, 0
	return through
}

// passed counts bytes whose delay is not known.
func (q *queue) passed(bytes int) { q.bytes += bytes }
