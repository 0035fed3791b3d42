package origin

// How the channels of one origin divide its upload. journal/two-matches.md has the alternatives.

import (
	"cmp"
	"math"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/node"
)

const (
	// Of an equal part of the upload, a channel always has idlePart, so that it can answer a first visitor.
	// If it can use keptPart, it has that before any other's base: anyone can pose as another channel's children.
	idlePart = 0.1
	keptPart = 0.5
	// A child costs childCost times the video that it takes, with headers, manifests and segments that are over their rate.
	childCost = 1.4
	// The public port may use only half of a small share. So it asks for portGrowth times its rate over the last portSpan,
	// or its share would not grow with a crowd. That claim fades over portMemory, so that it holds between a CDN's bursts.
	portGrowth = 4
	portSpan   = 200 * time.Millisecond
	portMemory = 2 * time.Second
	// A gain of under leastGain is not taken up, since each change unsettles the seeder's pacing.
	leastGain = 0.01
)

// demand is the upload that a channel has a use for, in bytes a second.
type demand struct {
	base float64 // to give every child the base, and go on answering visitors
	all  float64 // to give them every layer, and answer more
}

// divide returns each channel's share. It meets their claims in order of urgency, and the rest is spread evenly.
func divide(upload float64, demands []demand) []float64 {
	shares, equal := make([]float64, len(demands)), upload/float64(len(demands))
	for _, claim := range []func(demand) float64{
		func(demand) float64 { return idlePart * equal },
		func(d demand) float64 { return min(d.all, keptPart*equal) },
		func(d demand) float64 { return d.base },
		func(d demand) float64 { return d.all },
		func(demand) float64 { return upload },
	} {
		// The smallest shares rise first, each as far as its claim, to the highest level that the upload allows.
		at := func(level float64) (raised []float64) {
			for i, d := range demands {
				raised = append(raised, max(shares[i], min(claim(d), level)))
			}
			return raised
		}
		level := sort.Search(int(upload), func(level int) bool { return sum(at(float64(level+1))) > upload })
		shares = at(float64(level))
	}
	return shares
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

// pool is an upload that several channels draw on.
type pool struct {
	upload float64

	mu      sync.Mutex
	demands []demand
	held    []float64 // never more than the upload, together
}

func newPool(upload float64, channels int) *pool {
	demands := make([]demand, channels)
	return &pool{upload: upload, demands: demands, held: divide(upload, demands)}
}

// claim returns the most that a channel may send until it next asks. It gains only what the others have already given up.
func (p *pool) claim(channel int, d demand) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.demands[channel], p.held[channel] = d, 0
	p.held[channel] = min(divide(p.upload, p.demands)[channel], p.upload-sum(p.held))
	return p.held[channel]
}

// release gives up the share of a channel that has stopped.
func (p *pool) release(channel int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.demands[channel], p.held[channel] = demand{}, min(p.held[channel], idlePart*p.upload/float64(len(p.held)))
}

// share is a channel's part in a pool. It belongs to the follower, but for upload and visited.
type share struct {
	pool    *pool // nil if it is the only channel
	channel int
	whole   float64 // the upload of all channels together

	upload  atomic.Int64 // as it stands, or 0 until it has been claimed
	visited atomic.Int64 // bytes that were not seeding, since the last claim
	rate    float64      // of those
	port    float64      // its recent peak
	claimed mesh.Time
}

// channels returns how many draw on the upload.
func (p *pool) channels() int {
	if p == nil {
		return 1
	}
	return len(p.held)
}

// equalPart returns the upload that a channel can count on.
func (sh *share) equalPart() float64 { return sh.whole / float64(sh.pool.channels()) }

// limit returns the most that it may send at present.
func (sh *share) limit() float64 { return cmp.Or(float64(sh.upload.Load()), sh.equalPart()) }

// renew holds the seeder and the public port to the channel's share. The seeding is nil while it has no part in the mesh.
func (sh *share) renew(g *seeding, gate *httpd.Gate, st ledger.Status) {
	now, f := node.Now(), ledger.WithLadder(st.Format)
	if sh.pool == nil {
		return
	}
	left := func(memory time.Duration) float64 { return math.Exp(-float64(now-sh.claimed) / float64(memory)) }
	sh.rate = sh.rate*left(portSpan) + float64(sh.visited.Swap(0))/portSpan.Seconds()
	sh.port, sh.claimed = max(sh.rate, sh.port*left(portMemory)), now
	copies := 0.0
	if g != nil && st.Last.Due > st.Time {
		g.loop.Do(func(mesh.Time) { copies = childCost * float64(max(g.Seeder.Stats().Children, 1)) })
	}
	upload := sh.pool.claim(sh.channel, demand{base: copies*f.Rate(1) + sh.port, all: copies*f.Rate(stream.MaxLayers) + portGrowth*sh.port})
	if was := float64(sh.upload.Load()); upload >= was && upload < (1+leastGain)*was {
		return
	}
	sh.upload.Store(int64(upload))
	if g == nil {
		gate.SetUpload(seeder.Spare(upload, f))
		return
	}
	g.loop.Do(func(now mesh.Time) { // and reckonReserve then sets the port's
		g.Seeder.SetUpload(paced * upload)
		g.limiter.SetRate(now, upload)
	})
}
