// Package summary says how a match went. It adds up the census's testimonies and the relays' reports, minute by minute,
// keeps those sums on disk, and makes a page of them. Nothing in it is of any one viewer. See journal/the-summary.md.
//
//	figures.go  what is added up
//	clerk.go    putting each report in its match and its minutes
//	stalls.go   the time for which the feed was missing; showings.go, a stream that is carried as it is
//	files.go    the disk; edge.go, what a crash lost; witness.go, what the disk has lost
//	members.go  what the other members have counted; apart.go, what they missed
//	summary.go  a whole match; proof.go and awaited.go, whether that is all of it; words.go and page.go, that for people
package summary

import (
	"cmp"
	"encoding/json"
	"hash/crc32"
	"math"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/diary"
)

const (
	// The audience is counted in slots, which are long enough to be steady, and short beside any peak.
	slotLength = 5 * time.Second
	slots      = int(time.Minute / slotLength)
	// Each bin of first pictures is for waits that are longer by binRatio than the last's.
	binRatio = 1.02
)

// figures is the sums for some viewers. Times are in seconds.
type figures struct {
	Watched    [stream.MaxLayers]float64 `json:"watched"`
	Shown      float64                   `json:"shown,omitzero"` // the bytes of the pictures in that time
	Replayed   float64                   `json:"replayed,omitzero"`
	Dark       float64                   `json:"dark,omitzero"`
	Bytes      [wire.Carriers]float64    `json:"bytes"`
	InSite     float64                   `json:"in_site,omitzero"`     // of those from viewers
	InProvider float64                   `json:"in_provider,omitzero"` // likewise, with those
	Starts     map[int]float64           `json:"starts,omitzero"`      // viewers, by the bin of their wait for a first picture
}

func binOf(wait time.Duration) int {
	return int(math.Round(math.Log(wait.Seconds()) / math.Log(binRatio)))
}

func (f *figures) add(other figures, times float64) {
	for j, seconds := range other.Watched {
		grow(&f.Watched[j], times*seconds)
	}
	for by, n := range other.Bytes {
		grow(&f.Bytes[by], times*n)
	}
	for bin, viewers := range other.Starts {
		if f.Starts == nil {
			f.Starts = map[int]float64{}
		}
		f.Starts[bin] = max(f.Starts[bin]+times*viewers, 0)
	}
	grow(&f.InSite, times*other.InSite)
	grow(&f.InProvider, times*other.InProvider)
	grow(&f.Shown, times*other.Shown)
	grow(&f.Replayed, times*other.Replayed)
	grow(&f.Dark, times*other.Dark)
}

// grow adds to a sum. When a guess is taken back, rounding could otherwise leave that below zero.
func grow(sum *float64, by float64) { *sum = max(*sum+by, 0) }

// present returns the time for which the viewers had a picture, or wanted one.
func (f figures) present() float64 { return sum(f.Watched[:]) + f.Replayed + f.Dark }

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

// believed returns as much of an experience as can be true. A busy player reports segments late, so a few more may be in a span than fit.
func believed(e wire.Experience, format stream.Format) figures {
	const mostLate = 4
	const mostFetched = 3 // times the stream: an encoder may be over its rates, and a viewer who rewinds fetches live video too
	told := figures{Replayed: e.Replayed.Seconds(), Dark: e.Dark.Seconds()}
	for j, d := range e.Watched {
		told.Watched[j] = d.Seconds()
	}
	var f figures
	f.add(told, min((e.Span+mostLate*format.Segment).Seconds()/max(told.present(), 1e-9), 1))
	for by, n := range e.Bytes {
		f.Bytes[by] = min(float64(n), mostFetched*format.Rate(stream.MaxLayers)*(e.Span+format.Delay).Seconds())
	}
	f.InSite, f.InProvider = e.Inside.Kept(f.Bytes[wire.ByViewers])
	if e.FirstPicture > 0 {
		f.Starts = map[int]float64{binOf(e.FirstPicture): 1}
	}
	return f
}

// group is the viewers of one kind, in one minute.
type group struct {
	figures
	Audience [slots]float64 `json:"audience"`
}

// minute is all that one member has counted in one minute of one match.
type minute struct {
	Ladder []int             `json:"ladder"`
	Groups map[string]*group `json:"groups"` // a viewer is in three: its device's, its network's and its route's
	// Relayed is the bytes that relays have sent their neighbours in the mesh, who took those for a viewer's.
	Relayed float64 `json:"relayed,omitzero"`
	// Sent is all that the origin's members sent, but for what they sent each other. Releases up to 0.5 did not count it.
	Sent float64 `json:"sent,omitzero"`
	// Sealed is only in the [sealMinute]. It is the weight of all the others.
	Sealed float64 `json:"sealed,omitzero"`
	// Short says that it went on from less than had been saved.
	Short bool `json:"short,omitzero"`
	// Outages counts those of the whole origin that began in it. Unheard says that a viewer who was there never reported again.
	Outages int  `json:"outages,omitzero"`
	Unheard bool `json:"unheard,omitzero"`
	// Lapsed is the part of its dark time that was for want of a ticket.
	Lapsed float64 `json:"lapsed,omitzero"`
	// Held is only in the [heldBook].
	Held []heldTime `json:"held,omitempty"`

	// These are only of streams that are carried as they are.
	AsIs    *asIsMinute `json:"as_is,omitzero"`
	Earlier *Showing    `json:"earlier,omitzero"` // a whole one, as release 0.5 kept it

	Edge    edge `json:"edge"`
	resumed edge // as it was when this run of the member took the count from its disk
}

// weight says how much of the audience a minute has. Of two members' counts, the heavier has missed less.
func (m *minute) weight() (seconds float64) {
	if m == nil {
		return -1
	} else if m.AsIs != nil {
		return m.AsIs.weight()
	} else if s := m.Earlier; s != nil {
		return max(s.End.Sub(s.Start).Seconds()-s.UncountedS, 0)
	}
	for _, h := range m.Held {
		seconds += sum(h.Seconds[:])
	}
	for _, device := range diary.Devices {
		if g := m.Groups[device]; g != nil {
			seconds += g.present()
		}
	}
	return seconds
}

// rank puts the counts of a minute in one order, so that all members end with the same. One that is added to never falls in it.
type rank struct {
	Weight, Bytes float64
	Doubts        int `json:",omitzero"`
	Digest        uint32
}

func (m *minute) rank() rank {
	if m == nil {
		return rank{Weight: -1}
	}
	r := rank{Weight: m.weight(), Bytes: m.Relayed + m.Sent, Doubts: m.Outages}
	if m.Unheard {
		r.Doubts++
	}
	for _, device := range diary.Devices {
		if g := m.Groups[device]; g != nil {
			r.Bytes += sum(g.Bytes[:])
		}
	}
	if m.AsIs != nil {
		total := Total(m.AsIs.Renditions)
		r.Bytes = total.Files + total.Ranges + total.Encoders + total.Origin
	}
	counts := *m
	counts.Edge = edge{}
	text, _ := json.Marshal(counts) // fails only for numbers that are not finite
	r.Digest = crc32.ChecksumIEEE(text) >> 1
	if !m.Short {
		r.Digest |= 1 << 31
	}
	return r
}

func (r rank) over(other rank) bool {
	fuller := cmp.Or(cmp.Compare(r.Weight, other.Weight), cmp.Compare(r.Bytes, other.Bytes))
	return cmp.Or(fuller, cmp.Compare(r.Doubts, other.Doubts), cmp.Compare(r.Digest, other.Digest)) > 0
}

// minutes is those of a match, by their numbers from the Unix epoch.
type minutes map[int64]*minute
