package rtc

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/network/knock"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

const (
	// A socket is tried as well if a knock has had no answer in knockHedge. A check has that and two of the knock's round trips, and the door is then asked again.
	// The channel then has openHedge to open, which allows for a wait inside the door.
	knockHedge = 300 * time.Millisecond
	openHedge  = 2500 * time.Millisecond
	// A quote is reserved only within quoteFresh, and a pass is shown from turnEarly before its turn until turnLate after.
	quoteFresh = 2 * time.Second
	turnEarly  = 250 * time.Millisecond
	turnLate   = 5 * time.Second
)

// Caller is a viewer's way to its trackers, as a [transport.Caller]. The page has the same in player/visit.js.
type Caller struct {
	// Local is the UDP address from which it calls, such as ":0".
	Local string
	// Fallback opens a WebSocket.
	Fallback func(url string, ev transport.Events) transport.Pipe
	// AsBrowser has it wait for the Challenge, and go on checking its path, as a browser must. It is off because that
	// costs a round trip, and the tracker's upload. Turn it on to stand in for a browser: see journal/a-visit-by-udp.md.
	AsBrowser bool

	sent  func(bytes int) // if not nil
	pipes *sync.WaitGroup // likewise
	noUDP atomic.Bool     // the last knock went unanswered, and the socket did not

	unheard atomic.Bool // the last channel has brought nothing

	// A door that is slow to answer must not be asked all the more. So each has one question and one reservation in progress at most.
	asking, reserving singleflight.Group

	mu    sync.Mutex
	turns map[servers.Direct]appointment
}

// appointment is a door's answer.
type appointment struct {
	knock.Reply
	told     mesh.Time
	trip     time.Duration
	reserved bool
	unheard  bool // it was shown in its time, to a tracker that said nothing
}

func (t appointment) at() mesh.Time { return t.told + t.Wait() }

// isDue reports whether its pass is to be shown now. A tracker that was restarting then will honour it later.
func (t appointment) isDue() bool {
	late := node.Now() - t.at()
	return t.reserved && late >= -turnEarly && (late < turnLate || t.unheard && late < knock.LongestLife)
}

// isNews reports whether it has only just been told, and is yet to come. The door would have nothing better to say.
func (t appointment) isNews() bool {
	now := node.Now()
	return now <= t.told+quoteFresh && t.at() > now+turnEarly
}

// ask returns a door's answer to a knock.
func (c *Caller) ask(d servers.Direct) (appointment, bool) {
	answer, _, _ := c.asking.Do(string(d), func() (any, error) { return c.knockAt(d), nil })
	t := answer.(appointment)
	return t, t.Door.IsValid()
}

// knockAt knocks at a tracker's ports. Those of IPv4 come first, since its packets are shorter.
func (c *Caller) knockAt(d servers.Direct) appointment {
	_, ports := streamlink.OpenDirect(d)
	rand.Shuffle(len(ports), func(i, j int) { ports[i], ports[j] = ports[j], ports[i] })
	slices.SortStableFunc(ports, func(a, b netip.AddrPort) int { return cmp.Compare(a.Addr().BitLen(), b.Addr().BitLen()) })
	began := node.Now()
	reply, ok := c.knocker().Ask(ports...)
	if ok {
		c.noUDP.Store(false)
	}
	now := node.Now()
	return appointment{Reply: reply, told: now, trip: now - began, reserved: reply.Booked()}
}

// keep holds a turn, unless it has a reserved one that is sooner and still to come.
func (c *Caller) keep(d servers.Direct, t appointment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.turns == nil {
		c.turns = map[servers.Direct]appointment{}
	}
	if held := c.turns[d]; !held.reserved || held.at() < node.Now() || t.reserved && t.at() < held.at() {
		c.turns[d] = t
	}
}

// recall removes the turn that it has at a tracker, if any.
func (c *Caller) recall(d servers.Direct) (t appointment, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, ok = c.turns[d]
	delete(c.turns, d)
	return t, ok
}

// Reserve implements [transport.Caller].
func (c *Caller) Reserve(d servers.Direct, told func(time.Duration)) {
	go c.reserving.Do(string(d), func() (any, error) {
		c.reserve(d, told)
		return nil, nil
	})
}

func (c *Caller) reserve(d servers.Direct, told func(time.Duration)) {
	t, ok := c.recall(d)
	if ok && t.unheard && t.isDue() { // it is shown again, at the next call
		c.keep(d, t)
		return
	}
	if !ok || node.Now() > t.told+quoteFresh {
		t, ok = c.ask(d)
	}
	if !ok {
		return
	}
	favoured := !t.reserved && t.Wait() > 0 && c.book(d, t)
	if favoured {
		t = c.sooner(d, t)
	}
	t.reserved = true
	c.recall(d)
	c.keep(d, t)
	if t.Booked() || t.Wait() > 0 { // otherwise there is no queue, and the viewer just calls again
		told(max(t.at()-node.Now(), 0))
	}
}

// sooner asks for the earlier turn that a door has booked.
func (c *Caller) sooner(d servers.Direct, t appointment) appointment {
	if again, ok := c.ask(d); ok && again.at() < t.at() {
		return again
	}
	return t
}

// Call implements [transport.Caller].
func (c *Caller) Call(url string, d servers.Direct, ev transport.Events) transport.Pipe {
	r := &race{ev: ev, socket: func(ev transport.Events) transport.Pipe { return c.Fallback(url, ev) }}
	t, held := c.recall(d)
	held = held && (t.isDue() || t.isNews())
	if c.noUDP.Load() && !held {
		r.hedge(0)
	} else {
		r.hedge(knockHedge)
	}
	run := func() {
		defer r.giveUpDirect()
		if !held {
			t, held = c.ask(d)
		}
		switch {
		case !held:
			c.noUDP.Store(r.socketHasWon())
		case t.at() > node.Now()+turnEarly:
			c.keep(d, t)
			r.refuse()
		default:
			c.visit(r, d, t)
		}
	}
	if c.pipes != nil {
		c.pipes.Go(run)
	} else {
		go run()
	}
	return r
}
