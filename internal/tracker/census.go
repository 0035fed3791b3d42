package tracker

import (
	"math"
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/wire"
)

// memory is the time over which the census forgets a report by a factor of e.
const memory = 8 * time.Second

// Census estimates the audience from the viewers who keep their appointments.
// It rests on their word, so it informs the operator and decides nothing.
type Census struct {
	Audience   int
	States     [mesh.OffAir + 1]int      // viewers in each state
	Layers     [stream.MaxLayers + 1]int // viewers playing each number of layers
	BaseOnTime float64                   // the share of base segments that they played
	Spare      float64                   // the share of their upload that the base leaves free
	Joins      int64                     // since the tracker started
}

// census holds fading sums. A viewer that comes back every w seconds counts w
// each time, so each viewer adds one a second however rarely it is asked. In a
// large audience the first wait is many minutes, so until then it is counted by head.
type census struct {
	began, at     mesh.Time
	states        [mesh.OffAir + 1]float64
	layers        [stream.MaxLayers + 1]float64
	onTime, spare float64
	joins         int64
	newcomers     []cohort // in order of due
}

// cohort is the newcomers whose first appointments fall in one second.
type cohort struct {
	due     mesh.Time
	viewers int
}

func (c *census) fade(now mesh.Time) {
	keep := math.Exp(-float64(now-c.at) / float64(memory))
	for i := range c.states {
		c.states[i] *= keep
	}
	for i := range c.layers {
		c.layers[i] *= keep
	}
	c.onTime, c.spare, c.at = c.onTime*keep, c.spare*keep, now
	for len(c.newcomers) > 0 && c.newcomers[0].due < now {
		c.newcomers = c.newcomers[1:]
	}
}

// count takes in a Hello, whose sender will be back soon after due.
func (c *census) count(now, due mesh.Time, m wire.Hello) {
	if m.First {
		c.joins++
		due = (due + leastAway).Truncate(time.Second)
		if n := len(c.newcomers); n == 0 || c.newcomers[n-1].due < due {
			c.newcomers = append(c.newcomers, cohort{due: due})
		}
		c.newcomers[len(c.newcomers)-1].viewers++
	}
	c.fade(now)
	weight := m.Away.Seconds()
	c.states[m.State] += weight
	c.layers[m.Layers] += weight
	c.onTime += weight * m.BaseOnTime
	c.spare += weight * m.Room
}

// Census returns the present estimate.
func (t *Tracker) Census(now mesh.Time) Census {
	c := &t.census
	c.fade(now)
	out, total := Census{Joins: c.joins}, 0.0
	for _, w := range c.states {
		total += w
	}
	if total == 0 {
		return out
	}
	span := -memory.Seconds() * math.Expm1(-float64(max(now-c.began, time.Second))/float64(memory))
	audience := total / span
	for _, n := range c.newcomers {
		audience += float64(n.viewers)
	}
	viewers := func(w float64) int { return int(audience*w/total + 0.5) }
	for i, w := range c.states {
		out.States[i] = viewers(w)
	}
	for i, w := range c.layers {
		out.Layers[i] = viewers(w)
	}
	out.Audience, out.BaseOnTime, out.Spare = viewers(total), c.onTime/total, c.spare/total
	return out
}
