package congestion

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// A frame is late if it has queued for lateBy. That is put down to the viewer's
	// download, and not to its sender, if no other has been prompt for as long.
	lateBy = 500 * time.Millisecond
	// Two prompt parents that offer nothing new for a segment and idleAfter have nothing to send, and
	// then the link is not why nothing comes. One alone may be in as much trouble as the viewer.
	idleAfter = 2 * time.Second
)

// Signs tells a viewer whose own link is too full for news of the stream from one that has no
// news because there is none, or because its link is down. Its zero value has no evidence.
//
// A full link shows itself only now and then, and the fuller the more seldom. So a sign
// stands until there is one to the contrary. Silence is no sign of either.
type Signs struct {
	prompt   mesh.Time // when a parent's frame last was
	promptBy mesh.Addr
	seconded mesh.Time // when another parent's last was before that
	jammed   bool      // the download, going by those since
	strained bool      // either way, since a request was last answered promptly

	claimed   uint32    // the newest segment that any parent has offered
	claimant  mesh.Addr // the first to
	offered   uint32    // the newest that is not one parent's word against the others'
	offeredAt mesh.Time
}

// Heard notes a frame that is so much later than the quickest from a parent, which has been one since the given time.
func (s *Signs) Heard(now mesh.Time, by mesh.Addr, late time.Duration, since mesh.Time) {
	switch {
	case late > lateBy && now-s.prompt > lateBy:
		s.jammed, s.strained = true, true
	case late > lateBy:
	case s.jammed && since > s.prompt: // its quickest came through the same queue
	default:
		if by != s.promptBy {
			s.seconded = s.prompt
		}
		s.prompt, s.promptBy, s.jammed = now, by, false
	}
}

// HeldUp notes that something small has been slow to get out.
func (s *Signs) HeldUp() { s.strained = true }

// Served notes that a request has been answered promptly.
func (s *Signs) Served() { s.jammed, s.strained = false, false }

// Offered notes that a parent has advertised a segment. That is believed
// once another has too, or at once if it is the origin or the only one still heard.
func (s *Signs) Offered(now mesh.Time, seq uint32, by mesh.Addr, only bool) {
	seconded := seq <= s.claimed && by != s.claimant
	if seq > s.claimed {
		s.claimed, s.claimant = seq, by
	}
	if seq > s.offered && (seconded || only || by == mesh.Origin) {
		s.offered, s.offeredAt = seq, now
	}
}

// Congested reports whether, by the latest signs, the link is what keeps a stream
// with segments of the given length from the viewer.
func (s *Signs) Congested(segment time.Duration) bool {
	return s.jammed || s.strained && s.seconded-s.offeredAt < segment+idleAfter
}
