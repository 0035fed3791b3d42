// Package identity knows a feed's tracks from one listing to the next by what they are, and never by where they are listed.
package identity

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/language"
)

// mostKnown bounds a [Roster]. A feed has a dozen tracks at most.
const mostKnown = 256

// madeUpName is one that ffmpeg gives a rendition that has none, from its position.
var madeUpName = regexp.MustCompile(`^(audio|subtitle)_\d+$`)

// Track is what a feed says of one of its tracks of sound, or of subtitles. Any of it may be missing.
type Track struct {
	ID             string // a PID, or the like, which a packager that is restarted may give to another
	Name, Language string
	Role           string
	Special        bool // it is a description for the blind, a crowd with no voice, or the like
}

// Tag returns the shortest tag for its language, or "" if it names none.
func (t Track) Tag() string {
	tag, _ := language.All.Parse(t.Language)
	base, script, region := tag.Raw()
	if slices.Contains([]string{"und", "zxx", "mis"}, base.String()) {
		return ""
	}
	tag, _ = language.Compose(base, script, region)
	return tag.String()
}

// OwnName returns its name, unless that was made up.
func (t Track) OwnName() string { return madeUpName.ReplaceAllString(t.Name, "") }

// IsMeantBy reports whether an operator means it by a language, a name, or its number from 1 in a list where it has an index.
func (t Track) IsMeantBy(wish string, index int) bool {
	names := []string{strconv.Itoa(index + 1), t.Language, t.Tag(), t.Name}
	return wish != "" && slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, wish) })
}

// isLike reports whether two differ in nothing but their IDs.
func (t Track) isLike(other Track) bool {
	t.ID = other.ID
	return t == other
}

// mayBe reports whether two have one language, and nothing else tells them apart.
func (t Track) mayBe(other Track) bool {
	return t.Language != "" && t.Language == other.Language && t.Special == other.Special &&
		agree(t.Role, other.Role) && (t.sharesID(other) || agree(t.Name, other.Name))
}

// isRetagged reports whether two have one ID, and no language tells them apart.
func (t Track) isRetagged(other Track) bool {
	return t.sharesID(other) && t.Special == other.Special && agree(t.Language, other.Language) && agree(t.Role, other.Role)
}

func (t Track) sharesID(other Track) bool { return t.ID != "" && t.ID == other.ID }

func agree(a, b string) bool { return a == b || a == "" || b == "" }

// Roster numbers the tracks of one kind in the order that they are first listed. In any doubt, a track is taken for a new one.
// The zero value knows none.
type Roster struct {
	// Main is the number of the track that a lone one with no language stands for, as in an advert.
	Main int
	// Insists says that Main was asked for, so a feed's only track does not become one in another language.
	Insists bool
	// Spliced says that the listings are a playlist's, in which adverts are usual and private tracks are not.
	Spliced bool

	known []Track
	last  listing
}

// listing is one that is being matched with the tracks that are known.
type listing struct {
	tracks  []Track
	numbers []int // or -1
}

// Number returns that of each track in a listing, or -1 for one that there is no room to remember.
// Usual is the index of the one that would be chosen if there had been no listing before, or -1.
func (r *Roster) Number(tracks []Track, usual int) []int {
	l := listing{numbers: slices.Repeat([]int{-1}, len(tracks))}
	for _, t := range tracks {
		t.Language, t.Name = t.Tag(), t.OwnName()
		l.tracks = append(l.tracks, t)
	}
	for i, t := range l.tracks {
		if same := r.missing(l, func(k Track) bool { return k == t }); len(same) > 0 {
			l.numbers[i] = same[0]
		}
	}
	r.matchMoved(l)
	if r.Spliced {
		r.matchAdvert(l)
	}
	if len(r.known) != 1 || r.known[0].Language != "" { // a lone track with none may have been a slate
		r.match(l, Track.isLike)
	}
	r.match(l, Track.mayBe)
	r.match(l, func(t, known Track) bool {
		return t.isRetagged(known) && (len(r.known) == 1 || len(r.missing(l, t.isLike)) == 0)
	})
	r.matchFirst(l, usual)
	r.matchAdvert(l)
	for i, t := range l.tracks {
		if l.numbers[i] < 0 && len(r.known) < mostKnown {
			l.numbers[i], r.known = len(r.known), append(r.known, t)
		}
	}
	if len(tracks) > 0 {
		r.last = l
	}
	return l.numbers
}

// missing returns the numbers of the known tracks that fit, of those that a listing has not been seen to have.
func (r *Roster) missing(l listing, fits func(Track) bool) (numbers []int) {
	for n, known := range r.known {
		if !slices.Contains(l.numbers, n) && fits(known) {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// match pairs each listed track with a known one by some rule, if neither has a rival.
func (r *Roster) match(l listing, fits func(listed, known Track) bool) {
	for i, t := range l.tracks {
		candidates := r.missing(l, func(known Track) bool { return fits(t, known) })
		if l.numbers[i] >= 0 || len(candidates) != 1 {
			continue
		}
		rivalled := false
		for j, other := range l.tracks {
			rivalled = rivalled || j != i && l.numbers[j] < 0 && fits(other, r.known[candidates[0]])
		}
		if !rivalled {
			r.pair(l, i, candidates[0])
		}
	}
}

// pair remembers whatever is now said of a known track.
func (r *Roster) pair(l listing, index, number int) {
	t, old := l.tracks[index], r.known[number]
	t.Name, t.Language, t.Role = cmp.Or(t.Name, old.Name), cmp.Or(t.Language, old.Language), cmp.Or(t.Role, old.Role)
	l.numbers[index], r.known[number] = number, t
}

// matchMoved is for a listing that is the last one again, but with other IDs throughout, as a spare sender's is. Only their
// order is left to go by.
func (r *Roster) matchMoved(l listing) {
	isOld := func(t Track) bool { return t.ID == "" || slices.ContainsFunc(r.known, t.sharesID) }
	if slices.EqualFunc(l.tracks, r.last.tracks, Track.isLike) && !slices.ContainsFunc(l.tracks, isOld) && len(l.tracks) > 1 {
		for i, number := range r.last.numbers {
			if number >= 0 {
				r.pair(l, i, number)
			}
		}
	}
}

// matchFirst is for a feed whose only track so far has gone. That was no choice, and may have been an advert's, so the
// usual one takes its place.
// Among several, one with no language does not replace one that had a language.
func (r *Roster) matchFirst(l listing, usual int) {
	if len(r.known) != 1 || r.Insists || usual < 0 || slices.Contains(l.numbers, 0) {
		return
	}
	if len(l.tracks) == 1 || l.tracks[usual].Language != "" || r.known[0].Language == "" {
		r.pair(l, usual, 0)
	}
}

// matchAdvert has a lone track with no language stand for the main one, unless it could be another.
func (r *Roster) matchAdvert(l listing) {
	if len(l.tracks) != 1 || l.numbers[0] >= 0 || r.Main < 0 || r.Main >= len(r.known) {
		return
	}
	t := l.tracks[0]
	suspects := r.missing(l, func(known Track) bool { return known.Language == "" && !r.Spliced || known.sharesID(t) })
	isAnother := slices.ContainsFunc(suspects, func(n int) bool { return n != r.Main })
	if t.Language == "" && !t.Special && !isAnother {
		l.numbers[0] = r.Main
	}
}

// Again returns the index in one period's listing of the track that had an index in an earlier one, or -1. See [Roster.Number].
func Again(earlier []Track, index int, now []Track, usual int) int {
	r := Roster{Main: index, Spliced: true}
	r.Number(earlier, -1)
	return slices.Index(r.Number(now, usual), index)
}
