package summary

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/diary"
	"layermesh/internal/network/programme"
)

const (
	// mostPoints is as many as a chart of the audience has room for.
	mostPoints = 240
	// sumWaits is how long a summary waits for the disk.
	sumWaits = 3 * time.Second
)

// Summary is how a match went. docs/operators/summary.md explains each figure.
type Summary struct {
	Match uint32    `json:"match"` // 0 for a broadcast with no programme
	Title string    `json:"title"`
	Live  bool      `json:"live"`
	Start time.Time `json:"start"` // on viewers' screens
	End   time.Time `json:"end"`   // or the newest picture so far
	// FeedPausedS is the time between those two for which no video was made.
	FeedPausedS float64 `json:"feed_paused_s"`
	LayersKbps  []int   `json:"layers_kbps"` // as the match began
	// Doubts has a sentence for each reason why the figures may not be whole.
	Doubts []string `json:"doubts,omitempty"`

	// AsIs is set for a stream that is carried as it is. Of the figures below, that has only the peak, the minutes, and the bytes that the CDN was spared.
	AsIs *Showing `json:"as_is,omitzero"`

	Viewers
	Devices  []Viewers `json:"devices"`
	Networks []Viewers `json:"networks"`
	Routes   []Viewers `json:"routes"`
	Audience []Point   `json:"audience"`
}

// Viewers is the figures of everyone, or of one kind.
type Viewers struct {
	Kind            string    `json:"kind,omitzero"`
	Peak            int       `json:"peak_audience"`
	PeakAt          time.Time `json:"peak_at,omitzero"`
	Minutes         float64   `json:"minutes_watched"`
	MinutesReplayed float64   `json:"minutes_replayed"` // of those
	MinutesByLayers []float64 `json:"minutes_by_layers"`
	MinutesDark     float64   `json:"minutes_without_picture"`
	FirstPicture    Waits     `json:"first_picture"`
	Bytes           Carried   `json:"bytes"`
	// BytesInSite is those that came from viewers in the same site, and BytesInProvider those from the same site or provider.
	BytesInSite     float64 `json:"bytes_in_site"`
	BytesInProvider float64 `json:"bytes_in_provider"`
	// ShownKbps is the mean rate of the pictures that were shown, and CarriedKbps that of all the video that was received for them.
	ShownKbps   float64 `json:"shown_kbps"`
	CarriedKbps float64 `json:"carried_kbps"`
	// BytesSaved is what servers would have sent to give each viewer only the picture that it showed, less what they did send. A loss is negative.
	BytesSaved float64 `json:"bytes_saved"`
}

// Waits is how long viewers waited for a first picture.
type Waits struct {
	Viewers int     `json:"viewers"`
	MedianS float64 `json:"median_s"`
	P95S    float64 `json:"p95_s"`
}

// Carried is the bytes of video that viewers had from each kind of sender. For the origin, it is all that was sent.
type Carried struct {
	Viewers float64 `json:"viewers"`
	Origin  float64 `json:"origin"`
	Relays  float64 `json:"relays"`
	CDN     float64 `json:"cdn"`
}

// Sum returns how a match went, by all that has been reported so far. It saves that first, so that a power cut lowers no figure.
func (c *Clerk) Sum(m programme.Match) (Summary, error) {
	return c.sumSaved(func(a Air) (Summary, error) { return c.shelf.sum(c.broadcast, a, m) })
}

func (c *Clerk) sumSaved(sum func(Air) (Summary, error)) (Summary, error) {
	s, err := sum(c.shelve())
	if unsaved := c.save(sumWaits); unsaved != nil {
		s.Doubts = append(s.Doubts, "The latest figures are not saved yet, so a restart may lower them. Check the disk.")
	}
	return s, err
}

// Saved returns how a match went, by what has been saved in a broadcast's folder under root.
func Saved(root, broadcast string, a Air, m programme.Match) (Summary, error) {
	return newShelf(root).sum(broadcast, a, m)
}

func (f *shelf) sum(broadcast string, a Air, m programme.Match) (Summary, error) {
	kept, err := f.minutesOf(book{broadcast, m.First})
	held, unread := f.heldFor(broadcast, a, m)
	if err := cmp.Or(err, unread); err != nil {
		return Summary{}, err
	}
	kept.lost = kept.lost || held.lost || held.damaged > 0
	doubts := a.doubts(m, kept)
	kept.addHeld(held.minutes, a, m)
	if a.Over && m.End == 0 { // it ended with its broadcast
		m.State, m.Last, m.End = programme.Ended, a.Last.Seq, a.Last.Due+a.Format.Segment
		a.Now = max(a.Now, m.End)
	}
	newest := a.Last.Due + a.Format.Segment
	shown, made := a.onScreen(m), span{m.Start + m.Lag + a.Format.Delay, cmp.Or(m.End, newest)}
	shown.to = max(min(made.to, a.Now), shown.from)
	s := Summary{Match: m.ID, Title: m.Title, Live: made.to > a.Now || m.ID > 0 && m.End == 0, Start: dated(shown.from), End: dated(shown.to)}
	s.Doubts, s.FeedPausedS = doubts, a.paused(m, made)

	t := add(kept.minutes)
	s.LayersKbps, s.Viewers = t.ladder, t.viewers("", diary.Devices[:]...)
	s.Devices, s.Networks, s.Routes = t.each(diary.Devices[:]), t.each(diary.Networks[:]), t.each(diary.Routes[:])
	if s.Live { // viewers have yet to report the last few seconds
		shown.to = min(shown.to, a.Now-2*slotLength)
	}
	s.Audience = chart(t.audience(diary.Devices[:]), shown)
	return s, nil
}

// kept is what the shelf has of a match or a showing.
type kept struct {
	minutes
	damaged int  // how many more there are
	lost    bool // some have less than was once saved
}

// minutesOf returns a match's.
func (f *shelf) minutesOf(b book) (kept, error) { return f.minutesIn(b, 0, lastMinute) }

// minutesIn returns those of a book between two, both included.
func (f *shelf) minutesIn(b book, first, last int64) (kept, error) {
	k, witnessed := kept{minutes: minutes{}}, f.witnessedIn(b, first, last)
	sheets, err := f.list(scope{b, first})
	for s := range sheets {
		if s.minute > last {
			continue
		} else if sound := f.get(s); sound != nil {
			k.minutes[s.minute], k.lost = sound, k.lost || sound.Short
		} else {
			k.damaged++
			delete(witnessed, s.minute)
		}
	}
	for at, weight := range witnessed {
		k.lost = k.lost || k.minutes[at].weight() < weight
	}
	return k, err
}

func (a Air) numbers(m programme.Match) archive.Span {
	return archive.Span{First: m.First, Last: cmp.Or(m.Last, a.Last.Seq)}
}

// video returns the seconds that a match has numbers for.
func (a Air) video(m programme.Match) float64 {
	numbers := a.numbers(m)
	return (float64(numbers.Last-numbers.First+1) - float64(a.Skipped.Within(numbers).Len())) * a.Format.Segment.Seconds()
}

// paused returns for how much of a match's time no video was made. What may have been lost with a disk is not put down to the feed.
func (a Air) paused(m programme.Match, made span) float64 {
	if m.Short > 0 { // viewers saw the last picture before the match was over
		made.to = m.Stop + m.Lag + a.Format.Delay
	}
	// A match is started and ended between two segments, and some last a thousandth longer.
	video := a.video(m)
	if paused := made.seconds() - video; paused > 2*a.Format.Segment.Seconds()+video/1000 && !a.wasCut(m) {
		return paused
	}
	return 0
}

func dated(t mesh.Time) time.Time { return time.Unix(0, int64(t)).Truncate(time.Second) }

// totals is a match's minutes, added up.
type totals struct {
	ladder  []int
	groups  map[string]*figures
	slots   map[string]map[int64]float64 // each group's audience, by the slot's number from the Unix epoch
	relayed float64                      // the share of what came from neighbours that was sent by relays
	// unreported is what the origin sent beyond what viewers kept, such as copies and headers, for each byte that they kept from anyone.
	unreported float64
}

func add(all minutes) totals {
	t, fromNeighbours := totals{groups: map[string]*figures{}, slots: map[string]map[int64]float64{}}, 0.0
	var unreported, received float64
	for _, n := range slices.Sorted(maps.Keys(all)) {
		m := all[n]
		unreported += m.Sent
		if t.relayed += m.Relayed; t.ladder == nil {
			t.ladder = m.Ladder
		}
		for name, g := range m.Groups {
			if t.groups[name] == nil {
				t.groups[name], t.slots[name] = new(figures), map[int64]float64{}
			}
			t.groups[name].add(m.whole(g), 1)
			for i, viewers := range g.Audience {
				t.slots[name][n*int64(slots)+int64(i)] = viewers
			}
			if slices.Contains(diary.Devices[:], name) {
				fromNeighbours += g.Bytes[wire.ByViewers]
				unreported, received = unreported-g.Bytes[wire.ByOrigin], received+sum(g.Bytes[:])
			}
		}
	}
	t.relayed = min(t.relayed/max(fromNeighbours, 1), 1)
	t.unreported = max(unreported, 0) / max(received, 1)
	return t
}

// audience returns that of some groups in each slot. Each is the median of three, since a television takes several segments at once as it begins.
func (t totals) audience(groups []string) map[int64]float64 {
	raw, steady := map[int64]float64{}, map[int64]float64{}
	for _, name := range groups {
		for slot, viewers := range t.slots[name] {
			raw[slot] += viewers
		}
	}
	for slot, viewers := range raw {
		before, after := raw[slot-1], raw[slot+1]
		steady[slot] = max(min(before, after), min(max(before, after), viewers))
	}
	return steady
}

// each returns the kinds that had any viewers, with those that watched most first.
func (t totals) each(kinds []string) (all []Viewers) {
	for _, kind := range kinds {
		if f := t.groups[kind]; f != nil && f.present() > 0 {
			all = append(all, t.viewers(kind, kind))
		}
	}
	slices.SortStableFunc(all, func(a, b Viewers) int { return cmp.Compare(b.Minutes, a.Minutes) })
	return all
}

func (t totals) viewers(kind string, groups ...string) Viewers {
	var f figures
	for _, name := range groups {
		f.add(*cmp.Or(t.groups[name], new(figures)), 1)
	}
	relayed := t.relayed * f.Bytes[wire.ByViewers]
	v := Viewers{
		Kind: kind, Minutes: (sum(f.Watched[:]) + f.Replayed) / 60, MinutesReplayed: f.Replayed / 60, MinutesDark: f.Dark / 60, FirstPicture: waits(f.Starts),
		Bytes: Carried{f.Bytes[wire.ByViewers] - relayed, f.Bytes[wire.ByOrigin], f.Bytes[wire.ByRelays] + relayed, f.Bytes[wire.ByCDN]},
	}
	v.BytesInSite, v.BytesInProvider = f.InSite, f.InProvider
	v.ShownKbps, v.CarriedKbps = f.kbps(f.worth(t.ladder)), f.kbps(v.Bytes.all())
	v.Bytes.Origin += t.unreported * sum(f.Bytes[:])
	v.BytesSaved = f.worth(t.ladder) - v.Bytes.served()
	for j := range t.ladder {
		v.MinutesByLayers = append(v.MinutesByLayers, f.Watched[j]/60)
	}
	for slot, viewers := range t.audience(groups) {
		if n, at := int(math.Round(viewers)), dated(mesh.Time(slot)*slotLength); n > v.Peak || n == v.Peak && at.Before(v.PeakAt) {
			v.Peak, v.PeakAt = n, at
		}
	}
	return v
}

func waits(starts map[int]float64) (w Waits) {
	all, sooner := sum(slices.Collect(maps.Values(starts))), 0.0
	for _, bin := range slices.Sorted(maps.Keys(starts)) {
		const rounding = 1e-6
		if sooner+rounding < 0.5*all {
			w.MedianS = math.Pow(binRatio, float64(bin))
		}
		if sooner+rounding < 0.95*all {
			w.P95S = math.Pow(binRatio, float64(bin))
		}
		sooner += starts[bin]
	}
	w.Viewers = int(math.Round(all))
	return w
}

// Point is the largest audience from one time until the next point's.
type Point struct {
	At      time.Time `json:"at"`
	Viewers int       `json:"viewers"`
}

func chart(audience map[int64]float64, shown span) (points []Point) {
	first, end := int64((shown.from+slotLength-1)/slotLength), int64(shown.to/slotLength)
	step := max(end-first, 0)/mostPoints + 1
	for slot := first; slot < end; slot += step {
		points = append(points, Point{At: dated(mesh.Time(slot) * slotLength)})
	}
	for slot, viewers := range audience {
		if slot >= first && slot < end {
			p := &points[(slot-first)/step]
			p.Viewers = max(p.Viewers, int(math.Round(viewers)))
		}
	}
	return points
}
