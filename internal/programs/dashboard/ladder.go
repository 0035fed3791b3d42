package dashboard

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// measuredOver is how much of the video that has come on screen the rates are the mean of.
// That is about as old as the census's reports, and is whole groups, whose first segments are the larger.
const measuredOver = 8 * time.Second

// segments is the layouts of those that are on screen, lately were or soon will be, oldest first. It is safe for concurrent use.
type segments struct {
	mu  sync.Mutex
	all []segment
}

type segment struct {
	ladder.Layout // as it was made
	due           mesh.Time
}

// Signed takes each new segment's manifest, which says how large its layers are, and which are renditions. It never waits.
func (d *Dashboard) Signed(m *stream.Manifest) {
	for _, size := range m.Sizes {
		d.signed.Add(int64(size))
	}
	s := &d.segments
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = slices.DeleteFunc(s.all, func(old segment) bool { return old.due >= m.Due || old.due < m.Due-m.Format.Delay-2*measuredOver })
	s.all = append(s.all, segment{ladder.MadeLayout(m), m.Due})
}

// nominal returns a snapshot's layout at the rates that the encoder may use.
func (d *Dashboard) nominal(s Snapshot) ladder.Layout {
	d.segments.mu.Lock()
	defer d.segments.mu.Unlock()
	l := ladder.Layout{Kbps: s.Format.Ladder}
	if all := d.segments.all; len(all) > 0 {
		l.Adds = all[len(all)-1].Adds
	}
	return l
}

// layout returns that of the video that is on screen at a snapshot, at the rates that it really has. Until it has seen a segment, it goes by the ladder.
func (d *Dashboard) layout(s Snapshot) ladder.Layout {
	d.segments.mu.Lock()
	defer d.segments.mu.Unlock()
	all := d.segments.all
	if len(all) == 0 {
		return ladder.Layout{Kbps: s.Format.Ladder}
	}
	if next := slices.IndexFunc(all[1:], func(one segment) bool { return one.due > s.At }); next >= 0 {
		all = all[:1+next]
	}
	last := all[len(all)-1]
	mean, n := ladder.Layout{Kbps: make([]int, len(last.Kbps)), Adds: last.Adds}, 0
	for _, one := range all {
		if one.due > last.due-measuredOver && one.Like(last.Layout) {
			n++
			for j, kbps := range one.Kbps {
				mean.Kbps[j] += kbps
			}
		}
	}
	for j := range mean.Kbps {
		mean.Kbps[j] /= n
	}
	return mean
}

// picture is the video of the mean viewer who has any, in bytes a second.
type picture struct {
	Shown   float64 `json:"shown"`
	Carried float64 `json:"carried"`
}

func (a audience) meanPicture(l ladder.Layout) picture {
	viewers := 0.0
	for _, n := range a.Layers[1:] {
		viewers += float64(n)
	}
	return picture{a.watched(l) / max(viewers, 1), a.played(l) / max(viewers, 1)}
}

// ladderView is the ladder as the page shows it.
type ladderView struct {
	Renditions []int  `json:"renditions_kbps"`
	Shown      []int  `json:"shown_kbps"` // by the number of layers, less one; 0 for a layer that is empty
	Bound      string `json:"bound"`
	Why        string `json:"why"`
}

// Besides the controller's reasons, a ladder may be fixed by the origin's settings, or by an encoder that does not follow.
const (
	boundFixed   = "fixed"
	boundEncoder = "encoder"
)

// bounds are all that can keep a ladder where it is, each with its explanation.
var bounds = map[string]string{
	boundFixed:               "The origin's settings fix these rates.",
	boundEncoder:             "The encoder keeps to its own rates.",
	string(ladder.Unknown):   "It holds until enough is known of the audience.",
	string(ladder.Rising):    "It is rising, a step at a time, since the audience can take more.",
	string(ladder.Resting):   "It was lately too much for the audience, so it waits before it tries again.",
	string(ladder.Limit):     "It is at your limit. The origin's most_kbps sets that.",
	string(ladder.Origin):    "The origin's upload cannot seed more. Raise upload_mbps if its line allows.",
	string(ladder.Supply):    "It is as much as the viewers' uploads can carry.",
	string(ladder.Downloads): "More would be too much for too many downloads.",
}

func (s Snapshot) bound() string {
	switch {
	case s.Fixed:
		return boundFixed
	case s.Ladder.Ignored:
		return boundEncoder
	case s.Status != OnAir || s.Ladder.Why == "":
		return string(ladder.Unknown)
	}
	return string(s.Ladder.Why)
}

func viewLadder(s Snapshot, l ladder.Layout) ladderView {
	v := ladderView{Renditions: l.Renditions(), Bound: s.bound(), Shown: make([]int, len(l.Kbps))}
	for j := range l.Kbps {
		if !l.Omits(j) {
			v.Shown[j] = l.Shown(j + 1)
		}
	}
	v.Why = bounds[v.Bound]
	if st := s.Ladder; s.Status == OnAir && st.Supply > 0 {
		v.Why += fmt.Sprintf(" The mesh can send %.1f Mbps to each viewer, and %.0f%% of downloads are too narrow for the top.", st.Supply*mesh.Kbps/mesh.Mbps, 100*st.Narrow)
	}
	return v
}
