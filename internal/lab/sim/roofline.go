package sim

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/scenario"
)

// rooflineBlock is a block of eight packets, which is the longest at a delay of 2 s.
const rooflineBlock = 8 * stream.PacketLen

// Roofline returns how soon one block could reach 99% of a plan's viewers if nothing else were being sent, anyone
// could send to anyone, and the fastest were served first. Each hop crosses the network so many times: once
// on a standing request, and three times with an advert and a request. Every link has the mean round trip.
func Roofline(plan *scenario.Plan, crossings int) (took time.Duration) {
	var uploads []float64
	var hop time.Duration
	for i := range plan.Audience {
		v := &plan.Audience[i]
		uploads = append(uploads, v.Rates[0].Upload)
		hop += time.Duration(crossings) * v.RTT / 2 / time.Duration(len(plan.Audience))
	}
	slices.SortFunc(uploads, func(a, b float64) int { return cmp.Compare(b, a) })

	var holders senders
	hold := func(from time.Duration, upload float64) {
		each := time.Duration(float64(mesh.Cost(rooflineBlock)) / max(upload, 1) * float64(time.Second))
		heap.Push(&holders, sender{from + hop + each, each})
	}
	hold(0, plan.OriginUpload())
	for _, upload := range uploads[:len(uploads)-len(uploads)/100] {
		took = holders[0].next
		holders[0].next += holders[0].each
		heap.Fix(&holders, 0)
		hold(took, upload)
	}
	return took
}

// sender is a node that holds the block: when its next copy would arrive, and how long each takes it.
type sender struct{ next, each time.Duration }

// senders is a [heap.Interface], soonest first.
type senders []sender

func (s senders) Len() int           { return len(s) }
func (s senders) Less(i, j int) bool { return s[i].next < s[j].next }
func (s senders) Swap(i, j int)      { s[i], s[j] = s[j], s[i] }
func (s *senders) Push(x any)        { *s = append(*s, x.(sender)) }

func (s *senders) Pop() any {
	last := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return last
}
