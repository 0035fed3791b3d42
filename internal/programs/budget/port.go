package budget

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// Visits, and the bytes that they cost, are remembered for portMemory.
	portMemory = 2 * time.Second
	// A channel that has far fewer visits than another lends leastLent of what it could spare.
	leastLent = 0.1
	// fewVisits are too few to tell one channel from another by.
	fewVisits = 5
)

// Port is an origin's public port, which has only what the channels' seeders can spare. A connection is paid for before it says which
// channel it is for. So each channel lends, and is charged, by its part of the recent visits, and a rush on one leaves the others' seeding alone.
type Port struct {
	// Limit sets the port's upload.
	Limit func(float64)

	mu      sync.Mutex
	lenders []*Lender
	limit   float64
	faded   time.Time
}

// Lender is one channel's part in a port. It is safe for concurrent use.
type Lender struct {
	port *Port

	// Guarded by port.mu.
	charge        func(bytes int)
	spare, lent   float64
	visits, spent float64
	owed          float64 // less than a byte
}

// Join adds one that lends nothing yet.
func (p *Port) Join() *Lender {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := &Lender{port: p}
	p.lenders = append(p.lenders, l)
	return l
}

// Beside adds another to the same port.
func (l *Lender) Beside() *Lender { return l.port.Join() }

// Leave gives its part up for good.
func (l *Lender) Leave() {
	l.port.mu.Lock()
	defer l.port.mu.Unlock()
	l.port.lenders = slices.DeleteFunc(l.port.lenders, func(other *Lender) bool { return other == l })
}

// OnCharge says who is to be charged, or nil.
func (l *Lender) OnCharge(charge func(bytes int)) {
	l.port.mu.Lock()
	defer l.port.mu.Unlock()
	l.charge = charge
}

// Visited notes so many requests or newcomers.
func (l *Lender) Visited(n int) {
	l.port.mu.Lock()
	defer l.port.mu.Unlock()
	l.visits += float64(n)
}

// Offer says what the channel can spare, and returns what the port has lately cost it, both in bytes a second.
func (l *Lender) Offer(spare float64) (cost float64) {
	p := l.port
	p.mu.Lock()
	defer p.mu.Unlock()
	l.spare = spare
	p.fade()
	var most, limit float64
	for _, other := range p.lenders {
		most = max(most, other.visits)
	}
	for _, other := range p.lenders {
		other.lent = other.spare * max((other.visits+fewVisits)/(most+fewVisits), leastLent)
		limit += other.lent
	}
	if limit != p.limit && limit > 0 {
		p.limit = limit
		p.Limit(limit)
	}
	return l.spent / portMemory.Seconds()
}

func (p *Port) fade() {
	now := time.Now()
	left := math.Exp(-now.Sub(p.faded).Seconds() / portMemory.Seconds())
	p.faded = now
	for _, l := range p.lenders {
		l.visits, l.spent = left*l.visits, left*l.spent
	}
}

// Spent charges the channels for bytes that have left by the port.
func (p *Port) Spent(bytes int) {
	var charges []func()
	p.mu.Lock()
	for _, l := range p.lenders {
		if l.charge == nil || p.limit == 0 {
			continue
		}
		part := float64(bytes) * (l.lent / p.limit)
		whole, rest := math.Modf(l.owed + part)
		l.owed, l.spent = rest, l.spent+part
		charge := l.charge
		charges = append(charges, func() { charge(int(whole)) })
	}
	p.mu.Unlock()
	for _, charge := range charges { // each waits for a channel's loop
		charge()
	}
}
