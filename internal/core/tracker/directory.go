package tracker

import (
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/wire"
)

const (
	// mostVisitors bounds the directory.
	mostVisitors = 1 << 20
	// A contact that leans to the fast is the fastest of fastDraws.
	fastDraws = 3
	// vouchedContacts is how many of a stranded viewer's contacts are vouched for, if so
	// many are. The rest are for when none is yet, or liars have vouched for each other.
	vouchedContacts = 9
	// Of those, reachableContacts is vouched for by viewers that are walled in. No more, since liars can say that too.
	reachableContacts = 1
	// For one that has lost its parents, one contact in fellowDivisor may have said the same within fellowFresh. When nearly
	// all of an audience has just vanished, nobody else is known to be there. Again no more, since anyone can say so.
	fellowDivisor = 4
	fellowFresh   = 3 * time.Second
	// A source with over household visitors is a crowd, such as a carrier's NAT.
	household = 16
)

// visitor is a viewer that can be introduced to others.
type visitor struct {
	addr         mesh.Addr
	source       mesh.Source
	place        mesh.Place
	apart        bool // it meets the viewers of its site as mates
	upload       float64
	stranded     bool
	settled      bool // it has parents, and may be slow to dial those that it is given
	seen, expiry mesh.Time
	shift        shift
}

// suits reports whether v is worth introducing to another visitor. Two who share nothing have no use for each other.
func (v visitor) suits(to visitor) bool {
	leaving := v.shift.until != mesh.Never
	return v.addr != 0 && v.addr != to.addr && (v.upload > 0 || to.upload > 0) && !(leaving && to.settled) && !(to.apart && v.place.Site == to.place.Site)
}

// directory holds the visitors, and chooses among them.
type directory struct {
	rng      *rand.Rand
	visitors indexMap[mesh.Addr, visitor]
	// Of everyone; of those that another viewer says have served it; and of those that one which is walled in says
	// have. A viewer behind a strict NAT can reach few others, but the same few as the next such viewer.
	everyone, vouched, reachable bySource
	fellows                      []visitor // the last to lose their parents, one from each source, newest last
	elders                       elders
	providers                    bySource // of those that are in one, by that
	pleas                        pleas
}

// enter lists a visitor, or renews its entry.
func (d *directory) enter(v visitor) {
	if old := d.visitors.find(v.addr); old != nil && old.source == v.source && old.place == v.place {
		v.shift.from = max(v.shift.from, old.shift.from)
		*old = v
		return
	}
	if d.remove(v.addr); d.visitors.len() == mostVisitors {
		d.remove(d.everyone.drawFromMost(d.rng, d.visitors.draw(d.rng).source, v.source))
	}
	d.visitors.put(v.addr, v)
	if d.everyone.add(v); v.place.Provider != 0 {
		d.providers.add(v.inProvider())
	}
}

func (d *directory) remove(addr mesh.Addr) {
	if v := d.visitors.find(addr); v != nil {
		d.everyone.remove(*v)
		d.providers.remove(v.inProvider())
		d.vouched.remove(*v)
		d.reachable.remove(*v)
		d.visitors.remove(addr)
		if heir := d.visitors.find(d.elders.vacate(addr)); heir != nil {
			d.elders.seat(*heir)
		}
	}
}

// vouch notes that a visitor has served someone. That holds for as long as it is listed.
func (d *directory) vouch(addr mesh.Addr, byWalled bool) {
	if v := d.visitors.find(addr); v != nil {
		d.vouched.add(*v)
		d.elders.seat(*v)
		if byWalled {
			d.reachable.add(*v)
		}
	}
}

func (d *directory) isVouched(addr mesh.Addr) bool { return d.vouched.has(addr) }

// meetFellows adds others to a list for a viewer that has lost its parents, which is to have a length, and makes it one of them.
func (d *directory) meetFellows(now mesh.Time, list []mesh.Addr, most int, to visitor) []mesh.Addr {
	d.fellows = slices.DeleteFunc(d.fellows, func(v visitor) bool { return v.source == to.source || now-v.seen >= fellowFresh })
	for _, v := range d.fellows[max(len(d.fellows)-most/fellowDivisor, 0):] {
		if v.suits(to) {
			list = append(list, v.addr)
		}
	}
	if !serving.TooSlow(to.upload) {
		d.fellows = append(d.fellows, to)
		d.fellows = slices.Delete(d.fellows, 0, max(len(d.fellows)-wire.MaxContacts/fellowDivisor, 0))
	}
	return list
}

// draw returns a random visitor, or the zero one if there are none.
func (d *directory) draw(now mesh.Time) visitor {
	for d.visitors.len() > 0 {
		if v := *d.visitors.draw(d.rng); d.present(now, v) {
			return v
		}
	}
	return visitor{}
}

// drawBySource is like draw, but from part of the directory, and with one chance for each source.
func (d *directory) drawBySource(now mesh.Time, from *bySource) visitor {
	for from.sources.len() > 0 {
		if v := *d.visitors.find(from.draw(d.rng)); d.present(now, v) {
			return v
		}
	}
	return visitor{}
}

// drawFor draws a visitor for a viewer from a source. One machine can have any number of addresses, so each
// source has one chance. But a crowd's viewers are drawn for by address, or they would swamp the few outside it.
func (d *directory) drawFor(now mesh.Time, source mesh.Source) visitor {
	if group := d.everyone.sources.find(source); group != nil && len(*group) > household {
		return d.draw(now)
	}
	return d.drawBySource(now, &d.everyone)
}

// present reports whether a visitor is not yet overdue, and forgets it if it is.
func (d *directory) present(now mesh.Time, v visitor) bool {
	if now > v.expiry {
		d.remove(v.addr)
	}
	return now <= v.expiry
}

// contacts fills a list, up to a length, with visitors to introduce to a viewer.
//
// As a rule, half lean to fast viewers, who can serve it at once, and half to those seen
// lately, who are likely to be there still. Neither leans far: an even spread is what keeps
// the mesh shallow. But if that has left it stranded, the directory may be full of phantoms,
// and it is given those likeliest to be real. One will do, who can name the others.
func (d *directory) contacts(now mesh.Time, list []mesh.Addr, most int, to visitor, stranded bool) []mesh.Addr {
	if before := d.visitors.find(to.addr); stranded && before != nil && before.stranded {
		for range min(elderContacts, (most-len(list))/2) {
			if v := d.drawElder(now); v.suits(to) && !slices.Contains(list, v.addr) {
				list = append(list, v.addr)
			}
		}
	}
	for try := 0; try < 2*wire.MaxContacts && len(list) < most; try++ {
		var v visitor
		switch {
		case stranded && try < reachableContacts && d.reachable.sources.len() > 0:
			v = d.drawBySource(now, &d.reachable)
		case stranded && try < vouchedContacts:
			v = d.drawBySource(now, &d.vouched)
		case stranded:
			v = d.drawBySource(now, &d.everyone)
		default:
			v = d.drawNear(now, to, try)
			if rival := d.drawNear(now, to, try); try%2 == 0 && rival.upload > v.upload || try%2 == 1 && rival.seen > v.seen {
				v = rival
			}
			for k := 2; k < fastDraws && try%2 == 0; k++ {
				if rival := d.drawNear(now, to, try); rival.upload > v.upload {
					v = rival
				}
			}
		}
		if v.suits(to) && !slices.Contains(list, v.addr) {
			list = append(list, v.addr)
		}
	}
	return list
}

// bySource is a set of addresses, grouped by their sources.
type bySource struct {
	sources indexMap[mesh.Source, []mesh.Addr]
	places  map[mesh.Addr]int // in its source's group
}

func (s *bySource) has(addr mesh.Addr) bool {
	_, ok := s.places[addr]
	return ok
}

func (s *bySource) add(v visitor) {
	if s.has(v.addr) {
		return
	}
	if s.places == nil {
		s.places = map[mesh.Addr]int{}
	}
	group := s.sources.find(v.source)
	if group == nil {
		group = s.sources.put(v.source, nil)
	}
	s.places[v.addr], *group = len(*group), append(*group, v.addr)
}

func (s *bySource) remove(v visitor) {
	if !s.has(v.addr) {
		return
	}
	group := s.sources.find(v.source)
	i, last := s.places[v.addr], len(*group)-1
	(*group)[i], s.places[(*group)[last]] = (*group)[last], i
	delete(s.places, v.addr)
	if *group = (*group)[:last]; last == 0 {
		s.sources.remove(v.source)
	}
}

// drawFromMost draws an address of whichever source has more. The first must have one.
func (s *bySource) drawFromMost(rng *rand.Rand, source, other mesh.Source) mesh.Addr {
	group := *s.sources.find(source)
	if rival := s.sources.find(other); rival != nil && len(*rival) > len(group) {
		group = *rival
	}
	return group[rng.IntN(len(group))]
}

func (s *bySource) draw(rng *rand.Rand) mesh.Addr {
	group := *s.sources.draw(rng)
	return group[rng.IntN(len(group))]
}
