package serving

// Blocks wait their turn at the uplink, but other answers go at once, and a few
// bytes can call for a kilobyte. So each neighbour runs up a debt for them, which
// is counted in time and paid off as time passes.

import (
	"errors"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// answerPrice is for a small answer. An honest node needs a few a second.
	answerPrice = 30 * time.Millisecond
	// A node may have manifestsPerSegment times the manifests that it could need.
	manifestsPerSegment = 4
	// floodPrice is for leaving after opening more requests than were earned.
	floodPrice = 2 * time.Minute
	// leeway is how much it may owe, beyond the price of a full cache of manifests.
	leeway = 2 * time.Second
	// rationBurst is how much of a [Ration] may be saved up.
	rationBurst = 2 * time.Second
	// maxDebtors bounds the table, at which the oldest is written off. Honest debts are
	// soon paid, so it stays short.
	maxDebtors = 1024
)

// ErrFlood is the reason for parting with a node that calls for too many answers.
var ErrFlood = errors.New("too many messages")

type debt struct {
	addr mesh.Addr
	paid mesh.Time
}

// ChargeAnswer accounts for a small answer to any node, unless it has had too many.
func (s *Server) ChargeAnswer(now mesh.Time, addr mesh.Addr) error {
	return s.charge(now, addr, answerPrice)
}

func manifestPrice(newest *stream.Manifest) time.Duration {
	if newest == nil {
		return 0
	}
	return newest.Format.Segment / manifestsPerSegment
}

func (s *Server) charge(now mesh.Time, addr mesh.Addr, price time.Duration) error {
	s.debts = slices.DeleteFunc(s.debts, func(t debt) bool { return t.paid <= now })
	i := slices.IndexFunc(s.debts, func(t debt) bool { return t.addr == addr })
	switch {
	case i < 0:
		s.debts = append(s.debts[len(s.debts)/maxDebtors:], debt{addr, now + price})
	case price < floodPrice && s.debts[i].paid-now > leeway+time.Duration(len(s.slots))*manifestPrice(s.newest):
		return ErrFlood
	default:
		s.debts[i].paid += price
	}
	return nil
}

// Ration is for the answers that a child can do without. Debts bound what one address
// draws, and this bounds what all of them draw together. Its zero value allows everything.
type Ration struct {
	Rate float64   // bytes a second
	paid mesh.Time // when those sent so far will have been paid for
}

// Allow reports whether a frame may be sent, and accounts for it. One that is short costs as much as an advert.
func (r *Ration) Allow(now mesh.Time, bytes int) bool {
	if r.Rate == 0 {
		return true
	}
	if r.paid > now+rationBurst {
		return false
	}
	r.paid = max(r.paid, now) + time.Duration(float64(max(bytes, advertCost))/r.Rate*float64(time.Second))
	return true
}
