package summary

// A stream that is carried as it is has no matches, so it is summed up by showings. All of a broadcast's minutes of those are in one book,
// which is saved, checked and copied like a match's. Where one showing ends and the next begins is read from the minutes that have files.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

// No segment has these numbers, so no match has these books.
const (
	showingsBook = math.MaxUint32
	earlierBook  = showingsBook - 1 // has release 0.5's showings, by their numbers
)

const (
	// A showing is over once no file has been signed for showingGap, which outlasts any break. One that never stops is cut after longestShowing.
	showingGap     = 30 * time.Minute
	longestShowing = 24 * time.Hour
	// Its end is proved by quietFor with no file, which is longer than any file lasts, and than its viewers take to report.
	quietFor = 20 * time.Second
	// An origin that has not looked for lookedWithin has been away.
	lookedWithin = 3 * time.Second
)

// ErrNoShowing says that a broadcast has carried no stream as it is.
var ErrNoShowing = errors.New("the stream has had no file signed yet")

// Showing is a stretch of time in which such a stream's files were being signed.
type Showing struct {
	Number     uint32      `json:"number"`
	Start      time.Time   `json:"start"`
	End        time.Time   `json:"end"` // when its latest file was signed
	UncountedS float64     `json:"uncounted_s"`
	Peak       int         `json:"peak_audience"`
	Renditions []Rendition `json:"renditions"`
}

// Rendition is what has been counted of one, or of all.
type Rendition struct {
	Name    string  `json:"name,omitzero"`
	Minutes float64 `json:"minutes_in_mesh"`
	// Files is the bytes of those that players had by way of the mesh, all of which the CDN would otherwise have sent. Ranges is what it did send for them.
	Files  float64 `json:"file_bytes"`
	Ranges float64 `json:"range_bytes"`
	// Encoders is what it sent the encoders, and Origin all that the origin sent, to its other members too.
	Encoders float64 `json:"encoder_bytes"`
	Origin   float64 `json:"origin_bytes"`
	// Unsigned marks news of bytes that made no file, and so begin or prolong no showing.
	Unsigned bool `json:"-"`
}

// Saved returns the bytes that the CDN was spared. A loss is negative.
func (r Rendition) Saved() float64 { return r.Files - r.Ranges - r.Encoders }

func (r Rendition) isSigned() bool { return r.Encoders > 0 && !r.Unsigned }

// Plus adds another's figures.
func (r Rendition) Plus(more Rendition) Rendition {
	return Rendition{r.Name, r.Minutes + more.Minutes, r.Files + more.Files, r.Ranges + more.Ranges, r.Encoders + more.Encoders, r.Origin + more.Origin, false}
}

// Total adds up some renditions.
func Total(all []Rendition) (sum Rendition) {
	for _, r := range all {
		sum = sum.Plus(r)
	}
	return sum
}

// addAll returns some renditions with more figures.
func addAll(all, more []Rendition) []Rendition {
	for _, r := range more {
		if i := slices.IndexFunc(all, func(had Rendition) bool { return had.Name == r.Name }); i >= 0 {
			all[i] = all[i].Plus(r)
		} else {
			all = append(all, r.Plus(Rendition{}))
		}
	}
	return all
}

// ReadEarlier returns the showings in release 0.5's file, if they are of the broadcast that has a tag.
func ReadEarlier(path, tag string) []Showing {
	var file struct {
		Tag string
		All []Showing
	}
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &file) != nil || file.Tag != tag {
		return nil
	}
	return file.All
}

func (f *shelf) takeEarlier(broadcast string, earlier []Showing) {
	for _, s := range earlier {
		f.improve(sheet{book{broadcast, earlierBook}, int64(s.Number)}, &minute{Groups: map[string]*group{}, Earlier: &s})
	}
}

// TakeEarlier keeps those with the rest. Call it before the clerk is run.
func (c *Clerk) TakeEarlier(earlier []Showing) { c.shelf.takeEarlier(c.broadcast, earlier) }

// extent is where a showing's files are.
type extent struct {
	book
	number      uint32
	first, last int64 // minutes
	next        int64 // the first of the next showing
}

// showings returns a broadcast's, from the oldest.
func (f *shelf) showings(broadcast string) (all []extent, failure error) {
	for _, b := range []book{{broadcast, earlierBook}, {broadcast, showingsBook}} {
		sheets, err := f.list(scope{book: b})
		failure = cmp.Or(failure, err)
		for _, s := range slices.SortedFunc(maps.Keys(sheets), func(a, b sheet) int { return cmp.Compare(a.minute, b.minute) }) {
			all = extend(all, s)
		}
	}
	return all, failure
}

// extend adds a sheet to the last showing, or begins another with it.
func extend(all []extent, s sheet) []extent {
	next := extent{s.book, 1, s.minute, s.minute, lastMinute}
	if s.Match == earlierBook {
		next.number = uint32(s.minute)
		return append(all, next)
	} else if len(all) == 0 {
		return append(all, next)
	}
	last := &all[len(all)-1]
	if last.book == s.book && s.minute-last.last <= int64(showingGap/time.Minute) && s.minute-last.first < int64(longestShowing/time.Minute) {
		last.last = s.minute
		return all
	}
	last.next, next.number = s.minute, last.number+1
	return append(all, next)
}

// findShowing returns the one with a number, or the latest if that is 0.
func (f *shelf) findShowing(broadcast string, number uint32) (extent, error) {
	all, err := f.showings(broadcast)
	if err != nil || len(all) == 0 {
		return extent{}, cmp.Or(err, ErrNoShowing)
	}
	latest := all[len(all)-1]
	i := slices.IndexFunc(all, func(x extent) bool { return x.number == cmp.Or(number, latest.number) })
	if i < 0 {
		return extent{}, fmt.Errorf("the stream has no showing %d; it has %d to %d", number, all[0].number, latest.number)
	}
	return all[i], nil
}

// add returns a showing as of a time, from its minutes, and any reason why it may have had more.
func (x extent) add(all minutes, now mesh.Time) (s Showing, why string) {
	if m := all[x.first]; m != nil && m.Earlier != nil {
		return *m.Earlier, ""
	}
	signed := span{mesh.Never, 0}
	for _, at := range slices.Sorted(maps.Keys(all)) {
		m := cmp.Or(all[at].AsIs, new(asIsMinute))
		s.Peak, s.Renditions = max(s.Peak, m.Peak), addAll(s.Renditions, m.Renditions)
		if m.First != 0 {
			signed = span{min(signed.from, m.First), m.Last}
		}
		if m.Restored && at == x.first {
			why = "it may have begun before the origin's folder was lost or restored"
		}
	}
	if signed.to == 0 {
		signed = span{mesh.Time(x.first) * time.Minute, mesh.Time(x.first) * time.Minute}
	}
	s.Number, s.Start, s.End = x.number, time.Unix(0, int64(signed.from)), time.Unix(0, int64(signed.to))
	s.UncountedS = all.uncounted(signed)
	if all.uncounted(span{signed.to, min(signed.to+quietFor, now-lookedWithin, mesh.Time(x.next)*time.Minute)}) > 0 {
		why = "the origin was off just after the last file that it knows of, or its folder has been restored"
	}
	return s, why
}

// uncounted returns for how many seconds of a span's whole slots nobody counted everything, unless that is only a moment.
func (all minutes) uncounted(during span) float64 {
	var missed time.Duration
	for at := (during.from + slotLength - 1).Truncate(slotLength); at+slotLength <= during.to; at += slotLength {
		missed += slotLength
		if m := all[int64(at/time.Minute)]; m != nil && m.AsIs != nil {
			missed -= m.AsIs.Counted[at%time.Minute/slotLength]
		}
	}
	if missed <= lookedWithin {
		return 0
	}
	return missed.Seconds()
}

func (f *shelf) sumShowing(broadcast string, number uint32, now mesh.Time) (Summary, error) {
	x, err := f.findShowing(broadcast, number)
	if err != nil {
		return Summary{}, err
	}
	margin := int64(0)
	if x.Match == showingsBook { // the files of its first or last minutes may be the ones that are lost
		margin = int64(showingGap / time.Minute)
	}
	k, err := f.minutesIn(x.book, x.first, min(x.last+margin, max(x.next-1, x.last)))
	for at := range f.witnessedIn(x.book, x.first-margin, x.first-1) {
		k.lost = k.lost || f.get(sheet{x.book, at}) == nil
	}
	one, why := x.add(k.minutes, now)
	total := Total(one.Renditions)
	s := Summary{Match: one.Number, Title: fmt.Sprint("Showing ", one.Number), Start: one.Start.Local(), End: one.End.Local(), AsIs: &one}
	s.Live = dated(now).Sub(one.End) < time.Minute
	s.Peak, s.Minutes, s.BytesSaved, s.Doubts = one.Peak, total.Minutes, total.Saved(), k.doubts(why)
	if one.UncountedS > 0 {
		const text = "For %s the origin was away, or had just returned, and does not know all that the mesh saved or cost then."
		s.Doubts = append(s.Doubts, fmt.Sprintf(text, length(one.UncountedS)))
	}
	return s, err
}

// SumShowing is [Clerk.Sum] for a showing, or for the latest if the number is 0.
func (c *Clerk) SumShowing(number uint32) (Summary, error) {
	return c.sumSaved(func(a Air) (Summary, error) { return c.shelf.sumShowing(c.broadcast, number, a.Now) })
}

// GatherShowing is [Clerk.Gather] for one.
func (c *Clerk) GatherShowing(ctx context.Context, client *http.Client, others []string, number uint32) (silent []string) {
	x, _ := c.shelf.findShowing(c.broadcast, number) // if this member has none, it takes all
	return c.gather(ctx, client, others, scope{book{c.broadcast, showingsBook}, x.first - int64(showingGap/time.Minute)})
}

// SavedShowing is [Saved] for one, which may be among some from [ReadEarlier].
func SavedShowing(root, broadcast string, earlier []Showing, number uint32, now mesh.Time) (Summary, error) {
	f := newShelf(root)
	f.takeEarlier(broadcast, earlier)
	return f.sumShowing(broadcast, number, now)
}

// findings says how it went.
func (s Showing) findings() []string {
	total := Total(s.Renditions)
	if total.Files+total.Ranges == 0 {
		return []string{fmt.Sprintf("No viewer has reported a file from the mesh. The encoders took %s from the CDN.", size(total.Encoders))}
	}
	outcome := fmt.Sprintf("So the CDN was spared %s, or %s of those files.", size(total.Saved()), Percent(total.Saved()/max(total.Files, 1)))
	if total.Saved() < 0 {
		outcome = fmt.Sprintf("So the CDN sent %s more than it would have with no mesh.", size(-total.Saved()))
	}
	said := []string{
		fmt.Sprintf("At most %s viewers were in the mesh at once, for %s minutes in all. Those who were not in it are not counted.", whole(s.Peak), amount(total.Minutes)),
		fmt.Sprintf("Their players had %s of files by way of it. For those, the CDN sent them %s, and the encoders %s.", size(total.Files), size(total.Ranges), size(total.Encoders)),
		outcome + fmt.Sprintf(" The origin sent %s.", size(total.Origin)),
	}
	for _, r := range s.Renditions {
		verb := "saved"
		if r.Saved() < 0 {
			verb = "lost"
		}
		said = append(said, fmt.Sprintf("%s: %s %s, of %s.", r.Name, size(max(r.Saved(), -r.Saved())), verb, size(r.Files)))
	}
	return said
}
