package httpd

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
)

const (
	// In each round of a lane, every waiting source may move a quantum of bytes, and then some
	// connections come in. So those who have begun always finish. They wait for no more
	// handshakes than take entryTime, or on a slow uplink their pings would time out.
	quantum    = 4096
	entryTime  = 100 * time.Millisecond
	maxEntries = 32
	// One more comes in for each turnsPerEntry sources in the round. Or the more were in, the fewer could follow, and a
	// viewer that had lost its socket would wait minutes for word of the segments that it has to report.
	turnsPerEntry = 32

	// A connection, a request, and each bytesPerAsk of a reply add askDebt to a source's
	// debt. Loading the page and joining come to about forty of them, so a source that
	// owes more than heavyDebt is many viewers, or a flood.
	askDebt     = 2 * time.Second
	bytesPerAsk = 64 << 10
	heavyDebt   = 64 * askDebt
	// A visit needs the player once. A source that asks for it again within downloadMemory is heavy at once.
	downloadMemory = time.Minute
	// mostLead is how many bytes one lane may make up for, after the other has had the port to itself.
	mostLead = 4 * quantum
	// What is reserved goes first, but only for reservedRun bytes. Then the rest have one for each reservedTimes of its.
	reservedTimes = 9
	reservedRun   = reservedTimes * quantum
)

// turn is a wait to read or write.
type turn struct {
	conn         *conn
	weight, cost int // against its source's quantum, and against the upload
	granted      chan struct{}
	posted       int // bytes of its outbox, for which nobody is waiting
}

// lane is the waiting of one class of source.
type lane struct {
	turns    fair.Queue[turn]
	arrivals fair.Queue[*conn] // its part of the backlog

	entriesPerRound          int
	sourcesLeft, entriesLeft int // of this round
	bytes, lastBytes         int // of the turns in this round, and in the one before
}

// lanes decides who is next at a gate. Sources that have asked for no more than a visit
// needs are in the light lane, and the rest in the heavy one. While both are busy they
// get half each. So a hundred floods together cost a newcomer half of its speed, and a
// carrier's NAT is not held to one viewer's share of a crowd. What has been reserved goes before both, but leaves them a tenth.
type lanes struct {
	reserved     lane
	light, heavy lane
	asked        fair.Tally
	downloads    fair.Tally
	welcome      fair.Tally // see [Prefer]
	lead         int        // how many more bytes the light lane has had
	ahead        int        // and the reserved one, of those that it may
}

func newLanes(upload float64) lanes {
	entries := int(min(max(upload*entryTime.Seconds()/handshakeCost, 1), maxEntries))
	return lanes{reserved: lane{entriesPerRound: entries}, light: lane{entriesPerRound: entries}, heavy: lane{entriesPerRound: entries}}
}

func (l *lane) busy() bool { return l.turns.Sources()+l.arrivals.Sources() > 0 }

func (ls *lanes) busy() bool { return ls.reserved.busy() || ls.light.busy() || ls.heavy.busy() }

// note adds to what a source has asked for.
func (ls *lanes) note(now mesh.Time, source mesh.Source, asks float64) {
	ls.asked.Add(now, source, time.Duration(asks*float64(askDebt)), 2*heavyDebt)
}

// noteDownload adds a request for something that a visit needs only once.
func (ls *lanes) noteDownload(now mesh.Time, source mesh.Source) {
	ls.downloads.Add(now, source, downloadMemory, 2*downloadMemory)
}

// of returns the lane in which a source waits.
func (ls *lanes) of(now mesh.Time, source mesh.Source) *lane {
	if ls.asked.Debt(now, source) > heavyDebt || ls.downloads.Debt(now, source) > downloadMemory {
		return &ls.heavy
	}
	return &ls.light
}

// arrive puts a new connection in its lane.
func (ls *lanes) arrive(c *conn) {
	l := ls.of(c.moved, c.source)
	if ls.welcome.Debt(c.moved, c.source) > 0 {
		ls.welcome.Add(c.moved, c.source, -welcomeFor, mostWelcome)
		c.preferred = handshakeCost + exchangeLen
	}
	if c.preferred > 0 {
		l = &ls.reserved
	}
	l.arrivals.Push(c.source, c)
}

// step either hands one source's quantum of turns to grant, or one arrival to admit.
// Each reports false if that connection has gone, and then the next is tried. It returns the weight of that.
func (ls *lanes) step(grant func(turn) bool, admit func(*conn) bool) (weight int) {
	if ls.reserved.busy() && (ls.ahead < reservedRun || !ls.light.busy() && !ls.heavy.busy()) {
		weight = ls.reserved.step(grant, admit)
		ls.ahead = min(ls.ahead+weight, reservedRun)
		return weight
	}
	if ls.light.busy() && (ls.lead <= 0 || !ls.heavy.busy()) {
		weight = ls.light.step(grant, admit)
		ls.lead = min(ls.lead+weight, mostLead)
	} else {
		weight = ls.heavy.step(grant, admit)
		ls.lead = max(ls.lead-weight, -mostLead)
	}
	ls.ahead = max(ls.ahead-reservedTimes*weight, -reservedRun)
	return weight
}

func (l *lane) step(grant func(turn) bool, admit func(*conn) bool) (weight int) {
	if l.sourcesLeft == 0 && (l.entriesLeft == 0 || l.arrivals.Sources() == 0) {
		l.sourcesLeft, l.entriesLeft, l.lastBytes, l.bytes = l.turns.Sources(), l.entriesPerRound, l.bytes, 0
		l.entriesLeft = min(l.entriesLeft+l.sourcesLeft/turnsPerEntry, maxEntries)
	}
	if l.sourcesLeft > 0 {
		l.sourcesLeft--
		l.turns.Serve(func(t turn) bool {
			if grant(t) {
				weight += t.weight
			}
			return weight < quantum
		})
		l.bytes += weight
	} else {
		l.arrivals.Serve(func(c *conn) bool {
			if admit(c) {
				weight, l.entriesLeft = handshakeCost, l.entriesLeft-1
			}
			return weight == 0
		})
	}
	return weight
}

// stretch returns how many bytes the port is sending for each that one more of a source's
// connections would get. Arrivals do not count: they come in bursts, and what is set aside for them
// may never be used. Those that go on to download are counted by their turns.
func (ls *lanes) stretch(now mesh.Time, source mesh.Source) float64 {
	l := ls.of(now, source)
	stretch := float64(l.turns.Waiting(source) + 1)
	if l.busy() {
		stretch *= max(float64(l.lastBytes)/quantum, 1)
	}
	if l == &ls.light && ls.heavy.busy() || l == &ls.heavy && ls.light.busy() {
		stretch *= 2
	}
	return stretch
}
