package demux

import (
	"fmt"
	"slices"

	"layermesh/internal/video/identity"
	"layermesh/internal/video/playlist"
)

// Track describes one of a feed's tracks of sound, or of subtitles.
type Track struct {
	identity.Track
	Default  bool
	Spliced  bool   // it is in a playlist's segment
	Doubtful bool   // it may not be sound at all
	Type     byte   // in a transport stream
	Fault    string // why it cannot be carried, unless as the main sound
}

// Number is [identity.Roster.Number] for these.
func Number(roster *identity.Roster, tracks []Track, usual int) []int {
	var all []identity.Track
	for _, t := range tracks {
		all, roster.Spliced = append(all, t.Track), t.Spliced
	}
	return roster.Number(all, usual)
}

// Untagged returns so many sound tracks, of a source that can put only one, and knows them only by their numbers.
func Untagged(count int) (tracks []Track) {
	for n := range count {
		tracks = append(tracks, Track{Track: identity.Track{ID: fmt.Sprint(n)}, Fault: "only one is read from this kind of source; send MPEG-TS"})
	}
	return tracks
}

// Usual returns the index of the track that an operator means or, with no wish, of the default. It is -1 if there is none.
func Usual(tracks []Track, wish string) int {
	chosen, best := -1, -1
	for i, t := range tracks {
		rank := map[bool]int{false: 2}[t.Doubtful] + map[bool]int{true: 1}[t.Default]
		if rank > best && (wish == "" || t.IsMeantBy(wish, i)) {
			chosen, best = i, rank
		}
	}
	return chosen
}

// Hold returns a [Sink.Choose] that has one choice made, and from then on gives that track or none. See [identity.Roster.Insists].
func Hold(insists bool, choose func([]Track) int) func([]Track) int {
	roster := identity.Roster{Main: -1, Insists: insists}
	return func(tracks []Track) int {
		i := choose(tracks)
		numbers := Number(&roster, tracks, i)
		if roster.Main >= 0 {
			return slices.Index(numbers, roster.Main)
		}
		if i >= 0 {
			roster.Main = numbers[i]
		}
		return i
	}
}

// Within returns the index of a rendition among the tracks that its segments hold, or -1.
// Only a language ties the two together. Failing that, the renditions of a group that have no lists of their own are taken to be in order.
func Within(tracks []Track, group []playlist.Rendition, r playlist.Rendition) int {
	sharing := []playlist.Rendition{r}
	if !r.IsApart() && len(group) > 0 {
		sharing = slices.DeleteFunc(slices.Clone(group), playlist.Rendition.IsApart)
	}
	place, rank := 0, 0 // among those, and among those in its language
	for ; place < len(sharing)-1 && sharing[place].Identity != r.Identity; place++ {
		rank += map[bool]int{true: 1}[sharing[place].Tag() == r.Tag()]
	}
	for i, t := range tracks {
		if r.Tag() != "" && t.Tag() == r.Tag() {
			if rank--; rank < 0 {
				return i
			}
		}
	}
	if len(sharing) == 1 {
		return Usual(tracks, "")
	}
	isAnother := func(other playlist.Rendition) bool { return other.Tag() != "" && other.Tag() == tracks[place].Tag() }
	if place >= len(tracks) || slices.ContainsFunc(sharing, isAnother) {
		return -1
	}
	return place
}
