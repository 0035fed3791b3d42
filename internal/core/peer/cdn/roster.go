package cdn

// Which source to ask, by how each has done.

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// For distrust after a source has let the viewer down, any other is asked first.
// That doubles each time that it is trusted again in vain, up to mostDoublings.
const distrust = 30 * time.Second

// lane is a kind of request. A source is judged on each apart: a relay may have room for
// the base and no more, and a cache that has one object wrong is no reason to do without the others.
type lane uint8

const (
	signedLane lane = iota // manifests and the news
	baseLane
	topLane lane = stream.MaxLayers // each layer has its own
)

// source is what the viewer has seen of one.
type source struct {
	Source
	brake
	voter    mesh.Addr // its name to the clock
	lanes    [topLane + 1]standing
	letDown  mesh.Time // when it last failed the viewer, over anything but an upper layer
	onTrial  bool      // the last request to end came to nothing
	relapses int
	heard    mesh.Time
	baseAt   mesh.Time     // when it last gave one
	vain     mesh.Time     // when it was last asked for the news, unless that was up to date
	took     time.Duration // its last answer, or the wait for one that did not come
}

type standing struct {
	strikes int       // in a row
	full    bool      // was the reason for the last
	at      mesh.Time // when that was
}

func (s *source) served(now mesh.Time, l lane) {
	if l == baseLane {
		s.baseAt = now
	}
	s.lanes[l], s.onTrial = standing{}, false
	s.release(l)
}

func (s *source) timed(took time.Duration) { s.took = took }

func (s *source) answered(now mesh.Time, took time.Duration) { s.heard, s.took = now, took }

func (s *source) askedNews(inVain mesh.Time) { s.vain = inVain }

// doubt has any other source asked first.
func (s *source) doubt(now mesh.Time) {
	if s.letDown != 0 && now-s.letDown >= distrust<<s.relapses {
		s.relapses = min(s.relapses+1, mostDoublings)
	}
	s.letDown = now
}

// strike counts a failure against it.
func (s *source) strike(now mesh.Time, l lane, full bool) {
	if l == baseLane || l == signedLane && !s.Relay { // it leaves its place at a relay only if that fails it over the base
		s.doubt(now)
	}
	s.lanes[l], s.onTrial = standing{s.lanes[l].strikes + 1, full, now}, true
}

// The classes of source, best first. A CDN comes before a relay, whose upload the mesh is counting on.
const (
	trustedCDN = iota
	trustedRelay
	spare
	distrusted
)

// rank orders the sources by class, and then by which let the viewer down longest ago.
func (s *source) rank(now mesh.Time, l lane) (class int, letDown mesh.Time) {
	switch letDown = max(s.letDown, s.lanes[l].at); {
	case letDown != 0 && now-letDown < distrust<<s.relapses:
		return distrusted, letDown
	case s.Spare:
		return spare, letDown
	case s.Relay:
		return trustedRelay, letDown
	}
	return trustedCDN, letDown
}

// roster is all of a viewer's sources, in an order of its own so that an audience spreads over them.
type roster struct {
	all  []*source
	met  mesh.Addr // how many there have ever been
	shut bool      // out of any CDN, by the cap

	waryUntil mesh.Time // one of them has failed lately
}

// use replaces them. Those that stay keep their places, and their records.
func (r *roster) use(sources []Source, rng *rand.Rand) {
	var kept []*source
	for _, s := range r.all {
		if i := slices.IndexFunc(sources, func(n Source) bool { return n.Address == s.Address }); i >= 0 {
			s.Source, kept = sources[i], append(kept, s)
		}
	}
	r.all = kept
	for _, i := range rng.Perm(len(sources)) {
		if r.find(sources[i].Address) == nil {
			r.met++
			r.all = append(r.all, &source{Source: sources[i], voter: mesh.FirstViewer + r.met})
		}
	}
}

func (r *roster) setShut(shut bool) { r.shut = shut }

func (r *roster) find(address string) *source {
	if i := slices.IndexFunc(r.all, func(s *source) bool { return s.Address == address }); i >= 0 {
		return r.all[i]
	}
	return nil
}

// best returns the one to ask, of those that will do, or nil.
func (r *roster) best(now mesh.Time, l lane, willDo func(*source) bool) (best *source) {
	var bestClass int
	var bestTime mesh.Time
	for _, s := range r.all {
		if r.shut && !s.Relay || !willDo(s) {
			continue
		}
		if class, at := s.rank(now, l); best == nil || cmp.Or(cmp.Compare(class, bestClass), cmp.Compare(at, bestTime)) < 0 {
			best, bestClass, bestTime = s, class, at
		}
	}
	if best != nil && best.onTrial && bestClass < distrusted {
		best.timed(0) // it has earned no patience by being slow
	}
	return best
}

// informant returns the source to ask for the news. That is unsigned, and may be old, so any which has lately been asked in vain waits its turn.
func (r *roster) informant(now mesh.Time, willDo func(*source) bool) *source {
	var chosen *source
	for since := mesh.Never; since > now-distrust; since = chosen.vain {
		next := r.best(now, signedLane, func(s *source) bool { return s.vain < since && willDo(s) })
		if next == nil {
			break
		}
		chosen = next
	}
	return chosen
}

// outlook reports whether some source can be expected to give the base, and if not, whether that is for want of room.
func (r *roster) outlook() (sound, full bool) {
	for _, s := range r.all {
		signed, base := s.lanes[signedLane], s.lanes[baseLane]
		if signed.at < s.baseAt { // while manifests come from elsewhere, it has no other way to make that good
			signed = standing{}
		}
		switch {
		case r.shut && !s.Relay, signed.full, base.full:
			full = true
		case signed.strikes == 0 && base.strikes == 0:
			return true, false
		}
	}
	return false, full
}

// sells reports whether a CDN is open to the viewer, and has made good any recent failure.
func (r *roster) sells(now mesh.Time) bool {
	failing := func(l standing) bool { return l.strikes > 0 && now-l.at < distrust }
	return !r.shut && slices.ContainsFunc(r.all, func(s *source) bool { return !s.Relay && !slices.ContainsFunc(s.lanes[:], failing) })
}

// Voter returns a source's name to the clock, or 0 if there is no such source.
func (p *Parent) Voter(address string) mesh.Addr {
	if s := p.roster.find(address); s != nil {
		return s.voter
	}
	return 0
}
