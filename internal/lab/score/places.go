package score

import "layermesh/internal/lab/record"

// place is what the viewers of a site or a provider did with the scored segments, in bytes.
type place struct {
	played, upload float64
	in, out, video float64 // what crossed its line
	best           []uint8 // for each segment, the most layers that any of them played
}

// places are by their numbers. A map's order would change the sums.
type places []place

func (p *places) at(number, segments int) *place {
	for len(*p) < number {
		*p = append(*p, place{best: make([]uint8, segments)})
	}
	return &(*p)[number-1]
}

// summarisePlaces finds how much crossed the shared lines.
func (s *scorer) summarisePlaces() {
	var sites, outerSites, providers places
	for _, v := range s.Viewers {
		if v.Site > 0 {
			s.countIn(sites.at(v.Site, len(s.Segments)), v)
		}
		if v.Provider > 0 {
			s.countIn(providers.at(v.Provider, len(s.Segments)), v)
		} else if v.Site > 0 {
			s.countIn(outerSites.at(v.Site, len(s.Segments)), v)
		}
	}
	if len(sites) == 0 {
		s.Moot = append(s.Moot, "site_copies", "site_copies_out")
	}
	if len(sites)+len(providers) == 0 {
		s.Moot = append(s.Moot, "crossing_share")
	}
	var played, needless, in, out float64
	for _, p := range append(providers, outerSites...) {
		played += p.played
		needless += max(p.video-max(p.played-p.upload, s.oneCopy(p)), 0)
	}
	for _, p := range sites {
		if 2*s.watched(p) > s.watched(place{}) { // a site that was mostly empty has only its newcomers' backlogs to show
			in, out = max(in, ratio(p.in, s.oneCopy(p))), max(out, ratio(p.out, s.oneCopy(p)))
		}
	}
	s.Figures["crossing_share"], s.Figures["site_copies"], s.Figures["site_copies_out"] = ratio(needless, played), in, out
}

// countIn adds a viewer to its place.
func (s *scorer) countIn(p *place, v *record.Viewer) {
	p.in, p.out, p.video = p.in+float64(v.Imported.SiteIn), p.out+float64(v.Imported.SiteOut), p.video+float64(v.Imported.Video)
	for play := range v.Plays.All() {
		i, ok := s.index(play.Seq)
		if !ok || !s.Moments[i].Scored || int(play.Layers) > len(s.Segments[i].Bytes) {
			continue
		}
		m := &s.Moments[i]
		_, upload := s.capacity(v, flight(&m.Segment), &m.Nominal)
		p.played, p.upload = p.played+float64(m.Size(int(play.Layers))), p.upload+bytesIn(s.Scenario.Stream.SegmentMs, upload)
		p.in, p.video = p.in+float64(play.CDNBytes), p.video+float64(play.CDNBytes)
		p.best[i] = max(p.best[i], play.Layers)
	}
}

// oneCopy returns the least that a place could have drawn in, for what it played.
func (s *scorer) oneCopy(p place) (bytes float64) {
	for i, layers := range p.best {
		bytes += float64(s.Moments[i].Size(int(layers)))
	}
	return bytes
}

// watched counts the scored segments that anyone in a place played, or all of them for the zero place.
func (s *scorer) watched(p place) (n int) {
	for i := range s.Moments {
		if s.Moments[i].Scored && (p.best == nil || p.best[i] > 0) {
			n++
		}
	}
	return n
}
