package viewer

import (
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/transport"
)

// While a viewer is asking relays for video, it looks every lookUpEvery for servers that have been added behind their names.
const lookUpEvery = 8 * time.Second

// A relay has leaveWait to hear that a viewer has left. By then it has freed the place anyway.
const leaveWait = 5 * time.Second

var kinds = map[cdn.Kind]objects.Kind{cdn.Manifest: objects.Manifest, cdn.Layer: objects.Layer, cdn.Video: objects.Video, cdn.News: objects.News}

// courier implements [cdn.Driver]. It turns the peer's requests into addresses, and at a broadcast with tickets gets the passes for that.
type courier struct {
	outdated bool // the last genuine manifest was one that only a later version can read
	v        *Viewer
	stack    transport.Stack
	names    objects.Names
	id       string // by which a relay knows the viewer's place. No neighbour may learn it

	sources []*source
	open    map[cdn.Request]*errand
	behind  map[string][]string // the servers of each relay's name, if it has several
	looked  mesh.Time
	bases   int // how many have been asked of relays

	stream.Verifier
	made [2 * stream.MaxWindow]uint32 // the periods of the latest manifests, by their numbers
}

// Open implements [stream.Verifier], so that the courier learns which pass each segment's video needs.
func (c *courier) Open(raw []byte) (*stream.Manifest, error) {
	m, err := c.Verifier.Open(raw)
	if err != nil {
		c.outdated = c.outdated || err == stream.ErrLater
		return nil, err
	}
	c.outdated = false
	if made := &c.made[int(m.Seq)%len(c.made)]; objects.PeriodOf(m) >= *made { // a parent can replay any old one
		*made = objects.PeriodOf(m)
	}
	return m, nil
}

// period returns that of the pass which a request needs.
func (c *courier) period(r cdn.Request) uint32 {
	if !r.IsVideo() {
		return objects.PeriodAt(c.v.endpoint.Clock.Earliest(c.v.loop.Now()))
	}
	return c.made[int(r.Seq)%len(c.made)]
}

type source struct {
	cdn.Source
	base      string // as listed, which Address is too unless that stands for one server of several
	hasPlaces bool   // it is a relay, and not an origin
	untrusted bool   // its last answer failed for its certificate
	lastBase  int    // which of the courier's bases it was last asked for, or 0 if the viewer has no place or turn there

	passes  objects.Passes
	asking  *errand   // for new ones
	waiting []*errand // for those
}

type errand struct {
	cdn.Request
	limit  int
	period uint32
	cancel func()
}

func newCourier(v *Viewer, stack transport.Stack) *courier {
	return &courier{v: v, stack: stack, names: objects.Names{Tag: v.link.Stream.Tag()}, id: rand.Text()[:16], open: map[cdn.Request]*errand{}, behind: map[string][]string{}}
}

// follow gives the peer its sources: those of the signed list, and as spares those that only the link names.
func (c *courier) follow(now mesh.Time) {
	var next []*source
	add := func(base string, relay, hasPlaces, spare bool) {
		addresses := c.behind[base]
		if addresses == nil {
			addresses = []string{base}
		}
		for _, address := range addresses {
			if address != "" && find(next, address) == nil {
				s := find(c.sources, address)
				if s == nil {
					s = &source{base: base, hasPlaces: hasPlaces}
				}
				s.Source, next = cdn.Source{Address: address, Relay: relay, Spare: spare}, append(next, s)
			}
		}
	}
	list, _ := c.v.site.List()
	for i, list := range []servers.List{list, c.v.link.Servers()} {
		if !c.v.aloof {
			for _, address := range list.Addresses(servers.Relay) {
				add(address, true, true, i > 0)
			}
			add(list.CDN, false, false, i > 0)
		}
	}
	for _, address := range c.v.origins {
		add(address, true, false, false)
	}
	c.sources = next
	var plain []cdn.Source
	for _, s := range next {
		plain = append(plain, s.Source)
	}
	c.v.peer.Sources.Use(now, plain)
}

func find(sources []*source, address string) *source {
	if i := slices.IndexFunc(sources, func(s *source) bool { return s.Address == address }); i >= 0 {
		return sources[i]
	}
	return nil
}

// lookUp makes each server behind a relay's name a source of its own, so that one which is full keeps nobody from the rest.
func (c *courier) lookUp(now mesh.Time) {
	resolver, can := c.stack.(transport.Resolver)
	if !can || now < c.looked+lookUpEvery {
		return
	}
	c.looked = now
	for i, s := range c.sources {
		if s.hasPlaces && (i == 0 || s.base != c.sources[i-1].base) {
			resolver.Servers(s.base, func(addresses []string) {
				c.v.loop.Do(func(now mesh.Time) {
					if !slices.Equal(addresses, c.behind[s.base]) {
						c.behind[s.base] = addresses
						c.follow(now)
					}
				})
			})
		}
	}
}

// Get implements [cdn.Driver].
func (c *courier) Get(r cdn.Request, limit int) {
	e, s := &errand{r, limit, c.period(r), func() {}}, find(c.sources, r.Source)
	c.open[r] = e
	c.lookUp(c.v.loop.Now())
	_, signed := c.v.site.List()
	ticketed := c.v.tickets != nil && c.v.tickets.Status(c.v.loop.Now()).State != ticket.Lacking
	switch {
	case s != nil && r.Kind == cdn.News && ticketed && !s.Spare && s.passes != nil && s.passes.For(e.period) == nil:
		s.passes = nil // they are renewed during a pause, or the whole audience would ask at kick-off
		c.awaitPasses(s, e)
	case s != nil && (!c.needsPass(r) || ticketed && s.passes.For(e.period) != nil):
		c.send(s, e)
	case s == nil || !ticketed || !signed || s.Spare: // a proof works for whoever is sent it, and anyone can write a link
		c.v.loop.After(0, func(now mesh.Time) { c.end(now, e, cdn.Failed, nil) })
	default:
		c.awaitPasses(s, e)
	}
}

func (c *courier) needsPass(r cdn.Request) bool {
	return c.v.link.Issuer != nil && (r.Kind == cdn.Manifest || r.IsVideo())
}

// Cancel implements [cdn.Driver].
func (c *courier) Cancel(r cdn.Request) {
	if e := c.open[r]; e != nil {
		delete(c.open, r)
		e.cancel()
	}
}

func (c *courier) end(now mesh.Time, e *errand, outcome cdn.Outcome, body []byte) {
	if c.open[e.Request] == e {
		delete(c.open, e.Request)
		c.v.peer.Sources.Answer(now, e.Request, outcome, body)
	}
}

func (c *courier) send(s *source, e *errand) {
	name := objects.NowName
	if kind, ok := kinds[e.Kind]; ok {
		name = s.passes.For(e.period).Name(objects.Object{Kind: kind, Seq: e.Seq, Layer: e.Index, Period: e.period})
	}
	base := 0
	if s.hasPlaces && e.Kind == cdn.Layer && e.Index == 1 {
		c.bases++
		base, s.lastBase = c.bases, c.bases
	}
	var byteRange string
	if e.To > 0 {
		byteRange = "bytes=" + strconv.Itoa(e.From) + "-" + strconv.Itoa(e.To-1)
	}
	e.cancel = c.fetch(s, name, byteRange, e.limit, func(now mesh.Time, reply transport.Reply) {
		if reply.Status == 403 { // the server has another secret now
			s.passes = nil
		} else if outcomeOf(reply) == cdn.Got {
			c.release(base)
		}
		c.end(now, e, outcomeOf(reply), reply.Body)
	})
}

// release gives up the viewer's place at any relay that it had left before it asked another for a base, which has now come.
func (c *courier) release(base int) {
	for _, s := range c.sources {
		if s.lastBase > 0 && s.lastBase < base && !c.awaitsVideo(s) {
			s.lastBase = 0
			cancel := c.fetch(s, objects.LeaveName, "", 0, func(mesh.Time, transport.Reply) {})
			c.v.loop.After(leaveWait, func(mesh.Time) { cancel() })
		}
	}
}

func (c *courier) awaitsVideo(s *source) bool {
	for r := range c.open {
		if r.Source == s.Address && r.IsVideo() {
			return true
		}
	}
	return false
}

// awaitPasses asks a source for passes, unless that has been done, and gives up when no request is left to wait for them.
func (c *courier) awaitPasses(s *source, e *errand) {
	s.waiting = append(s.waiting, e)
	e.cancel = func() {
		if s.waiting = slices.DeleteFunc(s.waiting, func(other *errand) bool { return other == e }); len(s.waiting) == 0 && s.asking != nil {
			s.asking.cancel()
			s.asking = nil
		}
	}
	if s.asking != nil {
		return
	}
	asking := new(errand)
	s.asking = asking
	proof := c.v.endpoint.ProveTicket(c.v.loop.Now(), c.names)
	asking.cancel = c.fetch(s, objects.PassesName+proof, "", objects.MaxPassesLen, func(now mesh.Time, reply transport.Reply) {
		if s.asking != asking {
			return
		}
		waiting, outcome := s.waiting, outcomeOf(reply)
		if s.asking, s.waiting = nil, nil; outcome == cdn.Got {
			s.passes, outcome = reply.Body, cdn.NotYet
		}
		for _, e := range waiting {
			if c.open[e.Request] == e && s.passes.For(e.period) != nil {
				c.send(s, e)
			} else {
				c.end(now, e, outcome, nil)
			}
		}
	})
}

func (c *courier) fetch(s *source, name, byteRange string, limit int, done func(mesh.Time, transport.Reply)) (cancel func()) {
	url := strings.TrimSuffix(s.base, "/") + c.names.Folder(objects.Manifest) + name
	if s.hasPlaces {
		url += "?" + objects.ViewerQuery + c.id
	}
	return c.stack.Fetch(url+strings.TrimPrefix(s.Address, s.base), byteRange, limit, func(reply transport.Reply) {
		c.v.loop.Do(func(now mesh.Time) {
			s.untrusted = reply.Untrusted
			done(now, reply)
		})
	})
}

// outcomeOf names statuses by number, since package http is too large for the page.
func outcomeOf(reply transport.Reply) cdn.Outcome {
	switch reply.Status {
	case 200, 206:
		return cdn.Got
	case 404:
		return cdn.NotYet
	case 429, 503:
		return cdn.Full
	}
	return cdn.Failed
}
