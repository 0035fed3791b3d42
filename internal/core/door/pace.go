package door

import (
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/x"
)

// Way is how a visit is carried.
type Way uint8

// The ways.
const (
	Socket Way = iota // a WebSocket, with TLS
	Direct            // a data channel straight to the tracker's UDP port
)

// cost is what a visit in a crowd takes of its host's upload, and of a core.
type cost struct {
	bytes float64
	cpu   time.Duration
}

// costs has that for each way, with some to spare.
var costs = [...]cost{Socket: {socketBytes, socketCPU}, Direct: {directBytes, directCPU}}

const (
	socketBytes, socketCPU = 4700, 3 * time.Millisecond
	directBytes, directCPU = 1650, 1200 * time.Microsecond
	// The next visits are taken to come by the same ways as the last mixMemory.
	mixMemory = 200
	// A refusal and its answer take refusalBytes. If those take over lastingRefusals of the upload, that is a stampede,
	// which will be over before the turns that it books. They are spaced as if it were, the more so the larger it is.
	refusalBytes    = 172
	lastingRefusals = 0.19
	// The door aims to use fill of the upload. A port with a standing queue would slow every visit, and slow visits ask again.
	fill = 0.96
	// What else the port sends is taken to be between these parts of the upload. It is negative if visits are cheaper than was thought.
	leastOther, mostOther = -0.1, 0.7
	// The estimates are renewed every reviewEvery, and remember about memory.
	reviewEvery = 250 * time.Millisecond
	memory      = 2 * time.Second
	longMemory  = 10 * time.Second
	// With under fullUse of the upload taken, visits are not waiting for that.
	fullUse = 0.8
	// A turn cannot be brought forward, but it can be put off. So a shortage of CPU, which may pass, slows those beyond farAhead by mostSlowed at most.
	farAhead   = 2 * time.Minute
	mostSlowed = 2
)

// pace is how many visits a second the host can finish.
type pace struct {
	cpu             cpu
	offered         float64 // the upload, as it stands
	upload          float64 // and on average
	used            float64 // bytes a second that the port sends
	other           float64 // and of those, beyond the cost of the visits
	refusing        float64 // and of those, for refusals, which other leaves out
	settled         float64 // seconds of upload for a visit, over longMemory
	usual           cost    // of recent visits
	audience, ahead int
	begun           int // how many those are, up to mixMemory

	// Since the last review:
	reviewed mesh.Time
	spent    float64
	refusals float64
	visits   float64 // bytes, by their costs
}

func newPace(now mesh.Time, cfg Config) pace {
	return pace{cpu: newCPU(now, cfg.Cores), settled: socketBytes / cfg.Upload, offered: cfg.Upload, upload: cfg.Upload, usual: costs[Socket], reviewed: now}
}

// begin counts a visit, which has waited inside for some time.
func (p *pace) begin(now mesh.Time, waited time.Duration, way Way) {
	c := costs[way]
	p.cpu.begin(now, waited, c.cpu)
	p.visits += c.bytes
	p.begun = min(p.begun+1, mixMemory)
	p.usual.bytes += (c.bytes - p.usual.bytes) / float64(p.begun)
	p.usual.cpu += (c.cpu - p.usual.cpu) / time.Duration(p.begun)
}

// advance renews the estimates, if it is time to.
func (p *pace) advance(now mesh.Time) {
	span := now - p.reviewed
	if span < reviewEvery {
		return
	}
	weight := 1 - math.Exp(-float64(span)/float64(memory))
	p.upload += weight * (p.offered - p.upload)
	p.refusing += weight * (p.lasting(p.refusals*refusalBytes/span.Seconds()) - p.refusing)
	p.other += weight * ((p.spent-p.visits-p.refusals*refusalBytes)/span.Seconds() - p.other)
	p.used += weight * (p.spent/span.Seconds() - p.used)
	p.settled += (1 - math.Exp(-float64(min(span, 2*reviewEvery))/float64(longMemory))) * (p.byUpload().Seconds() - p.settled)
	p.cpu.review(span, max(p.used, p.spent/span.Seconds()) < fullUse*p.offered)
	p.reviewed, p.spent, p.visits, p.refusals = now, 0, 0, 0
}

// lasting returns how much of what refusals now take is to be expected when their turns come.
func (p *pace) lasting(refusing float64) float64 {
	if most := lastingRefusals * p.upload; refusing > most {
		return most * math.Pow(most/refusing, 3)
	}
	return refusing
}

// each returns the time from one visit to the next.
func (p *pace) each() time.Duration { return max(p.byUpload(), p.cpu.span(p.usual.cpu), p.byMesh()) }

// byMesh is the time in which the mesh can take one more, once all who are in or booked have come.
func (p *pace) byMesh() time.Duration {
	if x.R0 == 0 || float64(p.audience) < x.N0 {
		return 0
	}
	return time.Duration(float64(time.Second) / (x.R0 + x.G*float64(p.audience)))
}

// booking is each for a turn that is so far ahead.
func (p *pace) booking(ahead time.Duration) time.Duration {
	if ahead > farAhead {
		return min(p.each(), mostSlowed*max(p.byUpload(), time.Duration(float64(p.usual.cpu)/p.cpu.most)))
	}
	return max(p.byUpload(), p.cpu.span(p.usual.cpu), p.meshAt(p.audience+p.ahead))
}

func (p *pace) meshAt(n int) time.Duration {
	if x.R0 == 0 || float64(n) < x.N0 {
		return 0
	}
	return time.Duration(float64(time.Second) / (x.R0 + x.G*float64(n)))
}

// lateTurn is each for a queue that is running late. A stall's refusals and backlog take much of the upload just then, but will be over by its turns.
func (p *pace) lateTurn() time.Duration {
	return max(min(p.byUpload(), time.Duration(p.settled*float64(time.Second))), p.cpu.span(p.usual.cpu), p.byMesh())
}

func (p *pace) byUpload() time.Duration {
	other := min(max(p.other/p.upload, leastOther)+p.refusing/p.upload, mostOther)
	return p.span(p.usual.bytes / (fill - other))
}

// telling returns the time from one handshake that only tells a turn to the next, if those have a share of the host.
func (p *pace) telling(share float64) time.Duration {
	return max(p.span(tellBytes/share), p.cpu.span(time.Duration(float64(tellCPU)/share)))
}

// span returns how long the upload needs for some bytes.
func (p *pace) span(bytes float64) time.Duration {
	return time.Duration(bytes/p.upload*float64(time.Second)) + 1
}
