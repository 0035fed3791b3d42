package encode

import "layermesh/internal/core/stream"

// Above the base, x264 is held to one pattern: after a key frame come three B-frames and an anchor, again and again. The middle
// B-frame is referred to by the other two, and nothing refers to those.
//
// A segment can end only on an anchor, and ffmpeg has no way to ask for one. So x264 is shown a few pictures twice, in places
// to which nothing refers, until the segment's last picture falls on an anchor. What it makes of those fillers is thrown away.
const (
	patternParams = ":b-adapt=0:bframes=3:b-pyramid=normal"
	patternFrames = 4
	// leastFrames in a segment leave room for the fillers.
	leastFrames = 3
)

// filler is in an order in place of a picture's number.
const filler = -1

// order returns what an encoder is shown of a segment: the number of each picture, and a filler before any that is shown twice.
func order(frames int, g stream.Group, key bool) []int {
	var all []int
	first := 0
	if key {
		all, first = []int{0}, 1
	}
	fillers := -(frames - first) & (patternFrames - 1)
	if g.Next().Place == 0 { // the picture before a key frame is always an anchor
		fillers = 0
	}
	for i := first; i < frames; i++ {
		if i-first < fillers {
			all = append(all, filler)
		}
		all = append(all, i)
	}
	return all
}

// shownFrom returns how many pictures an encoder is shown from a key frame at some place, until its group ends.
func shownFrom(frames int, g stream.Group) int {
	count := len(order(frames, g, true))
	for g = g.Next(); g.Place > 0; g = g.Next() {
		count += len(order(frames, g, false))
	}
	return count
}
