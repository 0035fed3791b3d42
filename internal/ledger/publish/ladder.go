package publish

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// A broadcast whose settings have no ladder takes that of its first segment, and
// keeps it for life, since viewers plan by it. So an operator sets it only once.

// ladderPrefix starts the name of the file that records that ladder. The rates
// are in the name, which is as safe as the segments' numbers are.
const ladderPrefix = "ladder-"

// WithLadder returns a format that has a ladder: its own, or else the one that
// is assumed of a feed that names none.
func WithLadder(f stream.Format) stream.Format {
	if len(f.Ladder) == 0 {
		f.Ladder = []int{400, 500, 700, 1000, 1400}
	}
	return f
}

// Agree returns the format that a broadcast has once it takes a segment, or
// says why it cannot take it.
func Agree(f stream.Format, h Handover) (stream.Format, error) {
	if len(f.Ladder) == 0 {
		f.Ladder = h.Ladder
	} else if len(h.Ladder) > 0 && !slices.Equal(h.Ladder, f.Ladder) {
		return f, fmt.Errorf("%w: its ladder is %v kbit/s, but this broadcast's is %v; encode to that, or begin another broadcast", ErrInvalid, h.Ladder, f.Ladder)
	}
	f = WithLadder(f)
	err := f.Validate()
	if err == nil {
		err = f.Fits(h.Layers)
	}
	if err != nil {
		return f, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return f, nil
}

// savedLadder returns the ladder that a disk records, if any.
func savedLadder(fs store.FS) (ladder []int, err error) {
	names, err := fs.List()
	for _, name := range names {
		rates, ok := strings.CutPrefix(name, ladderPrefix)
		for text := range strings.SplitSeq(rates, "-") {
			kbps, _ := strconv.Atoi(text)
			ladder, ok = append(ladder, kbps), ok && kbps > 0
		}
		if ok {
			return ladder, nil
		}
		ladder = nil
	}
	return nil, err
}

func saveLadder(fs store.FS, ladder []int) error {
	rates := strings.Trim(fmt.Sprint(ladder), "[]")
	return store.WriteFile(fs, ladderPrefix+strings.ReplaceAll(rates, " ", "-"), []byte(rates+"\n"))
}
