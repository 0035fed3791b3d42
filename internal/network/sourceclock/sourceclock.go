// Package sourceclock names the clock of a live feed, so that two encoders can show that they share it.
//
// A name is a list of entries with commas between. Each is a digest of some of the feed. If the clock has jumped since then,
// digests are joined by dots, and followed by @ and the ticks that turn the present clock's times into theirs.
package sourceclock

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// LongestName is in bytes.
	LongestName = 128
	// mostDigests is how many seconds, or segments, two encoders may be apart.
	mostDigests = 8
	// Repeats are looked for among the last longestLoop. Two encoders are too near to be at different showings of a longer one.
	longestLoop = 4 * mostDigests
	// A clock is as in MPEG-TS.
	ticksPerSecond, tickBits = 90_000, 33
)

type digest struct {
	text   string
	offset int64
}

// parse returns those of a name, from the oldest.
func parse(name string) (all []digest) {
	for entry := range strings.SplitSeq(name, ",") {
		texts, number, _ := strings.Cut(entry, "@")
		if offset, err := strconv.ParseInt(number, 10, 64); err == nil {
			for text := range strings.SplitSeq(texts, ".") {
				all = append(all, digest{text, offset})
			}
		} else if entry != "" {
			all = append(all, digest{entry, 0})
		}
	}
	return all
}

// Between returns how much later one time is than another, given the name of each one's clock, and whether they share that.
// If they do not, it is the difference of the times as they stand.
func Between(from int64, fromName string, to int64, toName string) (d time.Duration, shared bool) {
	earlier := parse(fromName)
	for _, late := range slices.Backward(parse(toName)) {
		if i := slices.IndexFunc(earlier, func(early digest) bool { return early.text == late.text }); i >= 0 {
			from, to, shared = from+earlier[i].offset, to+late.offset, true
			break
		}
	}
	ticks := (to - from) << (64 - tickBits) >> (64 - tickBits)
	return time.Duration(ticks) * time.Second / ticksPerSecond, shared
}

// Namer keeps a feed's latest digests through the jumps of its clock. Its zero value is ready.
type Namer struct {
	seen  []sighting // from the oldest
	given string
	shift int64
	name  string
}

type sighting struct {
	digest      // with the shift that it came with
	vague  bool // it does not show the place, since it has come again, as a looped slate does, or the feed has lost some since
}

// Begin says that the last of the next digests is another segment's, even if they are the same as before.
// If some were lost before that, the shifts no longer lead back to any earlier one.
func (n *Namer) Begin(afterLoss bool) {
	n.given = ""
	for i := range n.seen {
		n.seen[i].vague = n.seen[i].vague || afterLoss
	}
}

// Name takes the digests since the last jump, with commas between, and the shift that puts the clock on one that never jumps.
// It returns nothing if none of them shows the place.
func (n *Namer) Name(digests string, shift int64) string {
	shift &= 1<<tickBits - 1
	if digests == n.given && shift == n.shift {
		return n.name
	}
	if digests != n.given {
		n.add(parse(digests), shift)
	}
	n.given, n.shift = digests, shift
	telling := slices.DeleteFunc(slices.Clone(n.seen), func(s sighting) bool { return s.vague })
	telling = telling[max(len(telling)-mostDigests, 0):]
	for n.name = format(telling, shift); len(n.name) > LongestName; n.name = format(telling, shift) {
		telling = telling[1:]
	}
	return n.name
}

// add keeps those that are new. The last has only just come, so it is a repeat if it is not.
func (n *Namer) add(all []digest, shift int64) {
	for i, d := range all {
		old := slices.IndexFunc(n.seen, func(s sighting) bool { return s.text == d.text })
		if old < 0 {
			n.seen = append(n.seen, sighting{digest: digest{d.text, shift}})
		} else if i == len(all)-1 {
			n.seen[old].vague = true
		}
	}
	n.seen = n.seen[max(len(n.seen)-longestLoop, 0):]
}

func format(all []sighting, shift int64) string {
	var name string
	for i, d := range all {
		offset := (shift - d.offset) & (1<<tickBits - 1)
		switch {
		case offset == 0:
			name += d.text + ","
		case i+1 < len(all) && all[i+1].offset == d.offset:
			name += d.text + "."
		default:
			name += fmt.Sprint(d.text, "@", offset, ",")
		}
	}
	return strings.TrimSuffix(name, ",")
}
