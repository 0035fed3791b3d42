package emulate

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/lab/link"
)

const (
	// A request costs requestBytes, and an answer one part in ackDivisor of its own cost in acknowledgements.
	requestBytes = 200
	ackDivisor   = 50
	// A viewer's first request waits connectTrips for TCP and TLS.
	connectTrips = 2
)

// httpsClient carries one viewer's requests to the CDN. It is a [cdn.Driver].
type httpsClient struct {
	*Viewer
	agenda
	now       mesh.Time
	connected map[string]mesh.Time
	open      []*exchange
	missed    []*exchange // those that the cache has had to fetch
	sent      mesh.Time   // the last packet to the broadcaster
}

type exchange struct {
	cdn.Request
	reaches mesh.Time // the CDN
}

// Get implements [cdn.Driver].
func (c *httpsClient) Get(r cdn.Request, _ int) {
	now, x := c.link.Now(), &exchange{Request: r}
	if _, ok := c.connected[r.Source]; !ok {
		c.connected[r.Source] = now + connectTrips*c.env.Plan.CDN.RTT()
	}
	c.open = append(c.open, x)
	c.at(max(now, c.connected[r.Source]), func() { c.send(x) })
}

// Cancel implements [cdn.Driver]. An answer that is already in the downlink is still paid for.
func (c *httpsClient) Cancel(r cdn.Request) {
	c.open = slices.DeleteFunc(c.open, func(x *exchange) bool { return x.Request == r })
}

func (c *httpsClient) wake(now mesh.Time) {
	c.now = now
	c.keep(now)
}

func (c *httpsClient) reachable(at mesh.Time) bool {
	return c.env.Plan.HasCDN(at, at) && !c.env.Plan.Partitioned(c.Plan.Addr(), mesh.Origin, at)
}

func (c *httpsClient) send(x *exchange) {
	if !slices.Contains(c.open, x) {
		return
	}
	at, sent := c.link.Upload(c.now, requestBytes)
	if !sent {
		c.at(at, func() { c.send(x) })
		return
	}
	half, way := c.env.Plan.CDN.RTT()/2, c.env.Leg(c.Plan.Addr())+c.env.Leg(mesh.Origin)
	if x.reaches = at + half; !c.reachable(x.reaches) {
		return
	}
	if entry, ok := c.env.cache.get(x.Object); ok && entry.written+way < c.now && c.now+way < entry.until {
		c.answer(x, entry.Answer, entry.from+half)
		return
	}
	c.missed = append(c.missed, x)
	c.at(x.reaches+half-way, func() {
		c.sent = max(c.sent+1, c.now)
		c.carrier.Carry(objectPacket(c.Plan.Addr(), mesh.Origin, c.sent+way, x.Object, Answer{}))
	})
}

// arrive takes what the cache has had to fetch.
func (c *httpsClient) arrive(now mesh.Time, p *link.Packet) {
	o, a := objectIn(p)
	if i := slices.IndexFunc(c.missed, func(x *exchange) bool { return x.Object == o }); i >= 0 {
		c.answer(c.missed[i], a, now)
		c.missed = slices.Delete(c.missed, i, i+1)
	}
}

// answer has an answer reach the viewer's downlink, no sooner than a given time.
func (c *httpsClient) answer(x *exchange, a Answer, soonest mesh.Time) {
	if c.env.Tamper != nil {
		a = c.env.Tamper(x.reaches, x.Request, a)
	}
	c.at(max(soonest, x.reaches+c.env.Plan.CDN.RTT()/2)+a.Delay, func() {
		if !slices.Contains(c.open, x) || !c.reachable(c.now) {
			return
		}
		if through, ok := c.link.Download(c.now, answerCost(len(a.Body))); ok {
			c.at(through, func() { c.deliver(x, a) })
		}
	})
}

func (c *httpsClient) deliver(x *exchange, a Answer) {
	c.acknowledge(answerCost(len(a.Body)) / ackDivisor)
	if x.Kind == cdn.Layer || x.Kind == cdn.Block {
		c.recorder.Fetched(x.Seq, len(a.Body))
	}
	if slices.Contains(c.open, x) {
		c.Cancel(x.Request)
		c.link.Do(c.now, func(clock mesh.Time) { c.Peer.Sources.Answer(clock, x.Request, a.Outcome, a.Body) })
	}
}

func (c *httpsClient) acknowledge(bytes int) {
	if at, sent := c.link.Upload(c.now, bytes); !sent {
		c.at(at, func() { c.acknowledge(bytes) })
	}
}
