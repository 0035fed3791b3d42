package summary

// A stream that is carried as it is has no matches, so it is summed up by showings: the stretches of time in which its files were being signed.

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

const (
	// A showing is over once no file has been signed for showingGap, which outlasts any break. One that never stops is cut after longestShowing.
	showingGap     = 30 * time.Minute
	longestShowing = 24 * time.Hour
	mostShowings   = 100
	// An origin that has not looked for lookedWithin has been away.
	lookedWithin = 3 * time.Second
)

// Showings is a broadcast's, from the oldest. Its slices are replaced, and never changed.
type Showings struct {
	Tag string    `json:"tag"` // the broadcast's
	All []Showing `json:"all"`
	// Covers is for how long it has been kept. Of two members', the one that covers more is nearer the truth.
	Covers time.Duration `json:"covers_ns"`
	Looked time.Time     `json:"looked"`
	Away   time.Duration `json:"away_ns"` // since the last file
}

// Showing is one of them.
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

// Latest returns the zero one if there has been none.
func (b Showings) Latest() Showing {
	if len(b.All) == 0 {
		return Showing{}
	}
	return b.All[len(b.All)-1]
}

// Add counts what has happened since the last call. That is only partly known while viewers have yet to report to an origin that has been away.
func (b *Showings) Add(now time.Time, audience int, news []Rendition, partly bool) {
	if gap := max(now.Sub(b.Looked), 0); gap > lookedWithin || partly {
		b.Away += min(gap, showingGap)
	} else {
		b.Covers += gap
	}
	b.Looked = now
	s, signed := b.Latest(), slices.ContainsFunc(news, Rendition.isSigned)
	switch over := now.Sub(s.End) > showingGap; {
	case signed && (over || now.Sub(s.Start) > longestShowing):
		s, b.Away = Showing{Number: s.Number + 1, Start: now}, 0
		b.All = slices.Concat(b.All[max(len(b.All)+1-mostShowings, 0):], []Showing{s})
	case over:
		return
	}
	if signed && b.Away > lookedWithin {
		s.UncountedS += b.Away.Seconds()
	}
	if signed {
		s.End = now
	}
	if signed && (b.Away > lookedWithin || !partly) {
		b.Away = 0
	}
	s.Peak, s.Renditions = max(s.Peak, audience), slices.Clone(s.Renditions)
	for _, r := range news {
		if i := slices.IndexFunc(s.Renditions, func(had Rendition) bool { return had.Name == r.Name }); i >= 0 {
			s.Renditions[i] = s.Renditions[i].Plus(r)
		} else {
			s.Renditions = append(s.Renditions, r.Plus(Rendition{}))
		}
	}
	b.All = slices.Concat(b.All[:len(b.All)-1], []Showing{s})
}

// ReadShowings returns those in a file, or none if there is no such file.
func ReadShowings(path string) (b Showings, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return b, nil
	} else if err == nil && json.Unmarshal(text, &b) != nil {
		return Showings{}, fmt.Errorf("%s is damaged, so its figures are lost", path)
	}
	return b, err
}

// Sum returns how a showing went, or the latest if the number is 0.
func (b Showings) Sum(number uint32, now time.Time) (Summary, error) {
	i := slices.IndexFunc(b.All, func(s Showing) bool { return s.Number == number || number == 0 && s.Number == b.Latest().Number })
	if len(b.All) == 0 {
		return Summary{}, errors.New("the stream has had no file signed yet")
	} else if i < 0 {
		return Summary{}, fmt.Errorf("the stream has no showing %d; it has %d to %d", number, b.All[0].Number, b.Latest().Number)
	}
	one := b.All[i]
	total := Total(one.Renditions)
	s := Summary{Match: one.Number, Title: fmt.Sprint("Showing ", one.Number), Live: now.Sub(one.End) < time.Minute, Start: one.Start.Local(), End: one.End.Local(), AsIs: &one}
	s.Peak, s.Minutes, s.BytesSaved = one.Peak, total.Minutes, total.Saved()
	if one.UncountedS > 0 {
		s.Doubts = []string{fmt.Sprintf("For %s the origin was away, or had just returned, and does not know all that the mesh saved or cost then.", length(one.UncountedS))}
	}
	return s, nil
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
