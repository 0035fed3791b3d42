package transport

// An endpoint has only so many places for handshakes and connections. Addresses
// cost nothing, so in a shortage the places are shared by source.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// A tracker knows whom each offer is from, and shares those that it passes on by source. A neighbour's
	// are hearsay, and count against its own source. So each kind has maxAnswering places, and
	// answerRate a second, which bounds the upload and CPU that they use: a handshake sends about 2 kB.
	maxAnswering = 128
	answerRate   = 50
	// Only the origin needs so many. At a viewer they would fill the uplink that it asks for video on.
	viewerAnswerRate = 10
	// Any one neighbour may bring only a few.
	maxAnsweringEach = 16
	// fairHandshake is the time that an honest one needs.
	fairHandshake = 3 * time.Second
	// maxConns is several times the neighbours of the busiest viewer. A relay has a place more for each child that it can feed.
	maxConns = 1024
	// It answers fast enough to find those children in fillTime, up to mostAnswerRate, which takes a third of a core.
	fillTime       = 30 * time.Second
	mostAnswerRate = 200
)

// payer returns whose share it comes out of when a neighbour or a tracker asks for something. A
// browser cannot tell where its neighbours are, and takes each for a source of its own.
func (e *Endpoint) payer(addr mesh.Addr) mesh.Source {
	return cmp.Or(e.SourceOf(addr), mesh.Source(addr))
}

// roomToAnswer reports whether an offer may be answered, and if need be ends another handshake for it.
// The one that it would replace, if any, is not counted.
func (e *Endpoint) roomToAnswer(now mesh.Time, via mesh.Addr, replaced *conn) bool {
	var rivals []*conn
	same, payer, bucket := 0, e.payer(via), &e.hearsay
	if via.IsTracker() {
		bucket = &e.answers
	}
	for _, c := range e.handshakes {
		if !c.offerer && c != replaced && c.via.IsTracker() == via.IsTracker() {
			if rivals = append(rivals, c); c.via == via {
				same++
			}
		}
	}
	if same >= maxAnsweringEach && !via.IsTracker() {
		return false
	}
	places := maxAnswering
	if via.IsTracker() && e.id.addr == mesh.Origin {
		places *= 2 // more than a tracker passes on for one source in the time of a fair handshake
	}
	var victim *conn
	if len(rivals) >= places {
		// A tracker's offer never waits for a place, or one source's burst would shut out the rest until it was old.
		var held map[mesh.Source]int
		victim, held = mostCrowded(rivals, func(c *conn) mesh.Time { return c.deadline })
		if !via.IsTracker() && victim.age(now) < fairHandshake && held[victim.source] <= held[payer]+1 {
			return false
		}
	}
	rate := float64(viewerAnswerRate)
	if e.id.addr == mesh.Origin {
		rate = answerRate
	}
	rate = max(rate, min(e.feeds()/fillTime.Seconds(), mostAnswerRate))
	if !bucket.Take(now, payer, rate, 2*maxAnswering) {
		return false
	}
	if victim != nil {
		victim.fail(now)
	}
	return true
}

// feeds returns how many children a relay's upload could feed, or 0 for any other node.
func (e *Endpoint) feeds() float64 {
	if s, ok := e.stack.(Server); ok && e.id.addr != mesh.Origin {
		return s.Capacity() / mesh.LeastFeed
	}
	return 0
}

// roomToConnect ends a connection if there are too many.
func (e *Endpoint) roomToConnect(now mesh.Time) {
	if len(e.conns) >= maxConns+int(e.feeds()) {
		victim, _ := mostCrowded(slices.Collect(maps.Values(e.conns)), func(c *conn) mesh.Time { return c.used })
		victim.fail(now)
	}
}

// mostCrowded returns the earliest connection of the sources that have most, and how many each has.
func mostCrowded(all []*conn, when func(*conn) mesh.Time) (victim *conn, held map[mesh.Source]int) {
	held = map[mesh.Source]int{}
	for _, c := range all {
		held[c.source]++
	}
	for _, c := range all {
		if victim == nil || cmp.Or(cmp.Compare(held[victim.source], held[c.source]), cmp.Compare(when(c), when(victim))) < 0 {
			victim = c
		}
	}
	return victim, held
}
