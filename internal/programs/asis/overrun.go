package asis

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"layermesh/internal/video/playlist"
)

// A break's length is only a plan until its end is marked, and the mark comes with the file after it. So a difference in the
// first overrunFiles after a planned end is held in doubt, and nothing is signed, until that mark comes.
const overrunFiles = 3

// An operator is told of a doubt that has lasted longer than an advert.
const usualOverrun = 30 * time.Second

var (
	errOverrun   = errors.New("it differs between viewers just after a break's planned end, which has yet to be marked")
	errNeverEnds = fmt.Errorf("%w after a break's planned end, which was never marked", errDiffers)
)

// doubt is such a difference. Its zero value is none.
type doubt struct {
	since time.Time
	files []playlist.File // that have been held back, of those that were not listed as in a break
}

func (d doubt) isOpen() bool { return !d.since.IsZero() }

// suspect begins one.
func (t *track) suspect() {
	t.doubt.since = time.Now()
	t.stream.differed.doubt(+1)
}

func (t *track) endDoubt() {
	t.doubt = doubt{}
	t.stream.differed.doubt(-1)
}

// resolve ends a doubt if a list now has its files in the break, or if no break could have lasted so long.
func (t *track) resolve(listed []playlist.File) {
	if !t.doubt.isOpen() {
		return
	}
	for _, held := range t.doubt.files {
		if i := t.find(listed, held); i >= 0 && listed[i].InBreak {
			t.endDoubt()
			return
		} else if i >= 0 {
			break
		}
		t.doubt.files = slices.Clone(t.doubt.files[1:])
	}
	if time.Since(t.doubt.since) > playlist.LongestBreak {
		t.condemn()
	} else if time.Since(t.doubt.since) > usualOverrun {
		t.stream.fault.note(fmt.Errorf("an encoder is leaving all files to the CDN: %w", errOverrun))
	}
}

// condemn takes any doubt for a difference.
func (t *track) condemn() {
	if t.doubt.isOpen() {
		t.stream.differ(errNeverEnds)
		t.endDoubt()
	}
}
