package files_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/peer/files"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/script"
)

// riot is a home whose mesh, player and CDN each do anything at any time.
type riot struct {
	*home
	signed  []stream.Segment
	waiting map[string]bool
}

// step acts on three bytes of a story.
func (h *riot) step(what, which, n int) {
	if what == 0 || len(h.signed) == 0 {
		h.tail = which % 4 * which * 100
		h.signed = append(h.signed, h.sign(max(h.tail, 1+n*n*3)))
		return
	}
	seg := h.signed[len(h.signed)-1-which%min(len(h.signed), 6)]
	switch name := seg.File(); what {
	case 1, 2:
		if h.Window.Slot(seg.Seq) != nil {
			h.bring(seg, all>>(n%64)<<(n/64))
			h.Keep(seg.Seq)
		}
	case 3, 4:
		h.waiting[name] = true
		h.Want(h.now, name, h.now+time.Duration(n-20)*30*ms)
	case 5:
		delete(h.waiting, name)
		h.Unwant(name)
	case 6:
		h.viewer = files.Viewer{Fed: n%8 > 0, Shares: n&8 > 0, Leads: n&16 > 0, Upstream: n&32 > 0, Tide: float64(which) * 2000}
	case 7, 8:
		h.now += time.Duration(n*n) * ms / 32
	default:
		h.answerOne(which, n)
	}
}

// answerOne answers an open request, now and then wrongly.
func (h *riot) answerOne(which, how int) {
	h.asked = slices.DeleteFunc(h.asked, func(r files.Range) bool { return h.open[r] == 0 })
	if len(h.asked) == 0 {
		return
	}
	r := h.asked[which%len(h.asked)]
	delete(h.open, r)
	if r.From < 0 || r.From >= r.To || r.To > len(h.cdn[r.Name]) {
		h.Fatalf("it asked for %+v", r)
	}
	outcome, body := h.answer(r)
	switch body = slices.Clone(body); how {
	case 0, 1, 2, 3:
		outcome = files.Failed
	case 4:
		outcome, body = files.Entire, h.cdn[r.Name]
	case 5:
		body = body[:len(body)*which/256]
	case 6:
		body[len(body)*which/256]++
	}
	h.Answer(h.now, r, outcome, body)
}

// check ends a step. Each wait has at most one result, and a whole file is the one that was signed.
func (h *riot) check() {
	h.Round(h.now, h.viewer)
	for name, r := range h.done {
		if !h.waiting[name] {
			h.Fatalf("%s had a result that nobody waited for", name)
		}
		if r.Verdict == files.Whole && !bytes.Equal(slices.Concat(r.Blocks...), h.cdn[name]) {
			h.Fatalf("%s is not what was signed", name)
		}
		delete(h.waiting, name)
	}
	if clear(h.done); h.NextWake() <= h.now {
		h.Fatal("it would be woken at once")
	}
	for r := range h.open {
		if !h.waiting[r.Name] {
			h.Fatalf("%+v is open for nobody", r)
		}
	}
}

func FuzzShelf(f *testing.F) {
	for seed := range byte(12) {
		f.Add(script.Noise(seed, 600))
	}
	f.Fuzz(func(t *testing.T, story []byte) {
		h := &riot{home: proven(t), waiting: map[string]bool{}}
		clear(h.done)
		for ; len(story) >= 3 && len(h.signed) < 100; story = story[3:] {
			h.step(int(story[0]%12), int(story[1]), int(story[2]))
			h.check()
		}
		for range 100 { // with a CDN that answers, every wait ends
			h.now += s
			h.answerOne(0, 255)
			h.check()
		}
		if len(h.waiting) > 0 && len(h.open) == 0 {
			t.Errorf("it still waits for %v", slices.Collect(maps.Keys(h.waiting)))
		}
	})
}
