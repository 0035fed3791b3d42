package scenario

// Where viewers are: in sites and providers, each behind a line that its viewers share.

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"layermesh/internal/core/mesh"
)

// Places is some sites or some providers, which differ only in size.
type Places struct {
	Share   float64  `toml:"share"`             // of the viewers that they may hold
	Classes []string `toml:"classes,omitempty"` // of those viewers; any if empty
	Count   int      `toml:"count,omitempty"`   // 1 if zero
	Falloff float64  `toml:"falloff,omitempty"` // the k'th holds k to this power fewer than the first
	RTTMs   Range    `toml:"rtt_ms"`            // inside each

	UploadMbps   float64 `toml:"upload_mbps,omitempty"` // of each one's line; no limit if zero
	DownloadMbps float64 `toml:"download_mbps,omitempty"`
	PerViewer    bool    `toml:"per_viewer,omitempty"` // those rates are for each viewer that it ever has
	BufferMs     float64 `toml:"buffer_ms,omitempty"`  // 200 if zero

	// Split says that a site's viewers share an address, but cannot reach each other, as behind many carriers' NATs.
	Split bool `toml:"split,omitempty"`
}

// Place is one site or provider.
type Place struct {
	*Places
	Viewers int // that it ever has
}

// Line returns what its line carries each way, in bytes a second, and how much of that its buffers hold.
func (p Place) Line() (upload, download float64, buffer time.Duration) {
	scale := float64(mesh.Mbps)
	if p.PerViewer {
		scale *= float64(p.Viewers)
	}
	return p.UploadMbps * scale, p.DownloadMbps * scale, millis(p.BufferMs)
}

// Seat is a viewer's part in a site or a provider.
type Seat struct {
	Number int           // of the place, from 1, or 0 if it is in none
	RTT    time.Duration // its draw for round trips inside
}

// HasPlaces reports whether any viewer may be in a site or a provider.
func (s *Scenario) HasPlaces() bool { return len(s.Sites)+len(s.Providers) > 0 }

// NeedsSimulator reports whether the scenario has what a swarm cannot emulate.
func (s *Scenario) NeedsSimulator() bool { return s.HasPlaces() || s.CDN.Fill != "" }

// Place returns the place of a seat in one.
func (s Seat) Place(in []Place) Place { return in[s.Number-1] }

// Shares reports whether two seats are in one place.
func (s Seat) Shares(other Seat) bool { return s.Number != 0 && s.Number == other.Number }

// atlas deals viewers into the places of some tables.
type atlas struct {
	tables  []Places
	weights [][]float64 // of each table's places, as running sums
	places  []Place
}

func newAtlas(tables []Places) *atlas {
	a := &atlas{tables: tables, weights: make([][]float64, len(tables))}
	for i := range tables {
		sum := 0.0
		for k := range max(tables[i].Count, 1) {
			sum += math.Pow(float64(k+1), -tables[i].Falloff)
			a.weights[i], a.places = append(a.weights[i], sum), append(a.places, Place{Places: &tables[i]})
		}
	}
	return a
}

// draw returns the number of a place for a viewer of a class, or 0.
func (a *atlas) draw(class string, lot float64) int {
	before := 0
	for i, t := range a.tables {
		sums := a.weights[i]
		if len(t.Classes) == 0 || slices.Contains(t.Classes, class) {
			if lot < t.Share {
				return before + 1 + min(sort.SearchFloat64s(sums, lot/t.Share*sums[len(sums)-1]), len(sums)-1)
			}
			lot -= t.Share
		}
		before += len(sums)
	}
	return 0
}

// seat puts a viewer in a place. No way inside is longer than the way out.
func (a *atlas) seat(number int, lot float64, outside time.Duration) Seat {
	if number == 0 {
		return Seat{}
	}
	place := &a.places[number-1]
	place.Viewers++
	return Seat{number, min(time.Duration(between(place.RTTMs, lot)*float64(time.Millisecond)), outside)}
}

// locate seats the audience. A site is in the provider that its first viewer drew.
func (p *Plan) locate(rng *rand.Rand) {
	sites, providers := newAtlas(p.Scenario.Sites), newAtlas(p.Scenario.Providers)
	first := map[int]*Viewer{}
	for i := range p.Audience {
		v := &p.Audience[i]
		site, provider := sites.draw(v.Class.Name, rng.Float64()), providers.draw(v.Class.Name, rng.Float64())
		if elder := first[site]; elder != nil {
			provider, v.RTT = elder.Provider.Number, elder.RTT
		} else if site != 0 {
			first[site] = v
		}
		v.Provider = providers.seat(provider, rng.Float64(), v.RTT)
		v.Site = sites.seat(site, rng.Float64(), cmp.Or(v.Provider.RTT, v.RTT))
	}
	p.Sites, p.Providers = sites.places, providers.places
}

// places checks the tables of one kind.
func (c *checker) places(s *Scenario, kind string, tables []Places, classes []string) {
	for i, t := range tables {
		c.table = fmt.Sprintf("[[%s]] %d: ", kind, i+1)
		c.that(s.Network.Wire == WebRTC, `only the WebRTC wire has shared lines; set wire = "webrtc" in [network]`)
		c.within("share", t.Share, 0, 1)
		for _, class := range t.Classes {
			oneOf(c, "one of classes", class, classes...)
		}
		c.within("count", float64(t.Count), 0, maxViewers)
		c.within("falloff", t.Falloff, 0, 10)
		c.pair("rtt_ms", t.RTTMs, 0, 60_000)
		c.within("upload_mbps", t.UploadMbps, 0, maxMbps)
		c.within("download_mbps", t.DownloadMbps, 0, maxMbps)
		c.within("buffer_ms", t.BufferMs, 0, 4000)
		c.that(!t.Split || kind == "site", "split is for sites; remove it")
	}
}

// placed checks an event that picks viewers by where they are.
func (c *checker) placed(s *Scenario, e Event) {
	c.that(e.Pick != PickProvider || len(s.Providers) > 0, "pick is %q; add a [[provider]] table", e.Pick)
	if e.Pick == PickImporters {
		c.that(len(s.Sites) > 0 && e.Do == Leave && e.OverS == 0 && e.How != HowBye, "%q crash at once, and need a [[site]] table; use leave, with no over_s or how", e.Pick)
	}
}
