package asis

import (
	"slices"
	"time"
)

const (
	// A track's length is that of its latest steadyFiles if they are alike, or else of most of its latest lengthFiles, or else their mean.
	lengthFiles, steadyFiles = 30, 5
	// Each new length needs a new swarm, so an unsteady one must be out by unsteadySlack.
	unsteadySlack = 0.25
	// Its rate is that of its latest rateFiles. Viewers plan by it, so a change of under rateSlack is not passed on.
	rateFiles, rateSlack = 8, 0.1
)

// measure is how long a track's files are, and how large.
type measure struct {
	lengths []time.Duration
	sizes   []size
	kbps    int
}

type size struct {
	bytes  int
	length time.Duration
}

func (m *measure) listed(length time.Duration) {
	m.lengths = append(latest(m.lengths, lengthFiles-1), length)
}

func (m *measure) fetched(bytes int, length time.Duration) {
	m.sizes = append(latest(m.sizes, rateFiles-1), size{bytes, length})
	var all size
	for _, s := range m.sizes {
		all.bytes, all.length = all.bytes+s.bytes, all.length+s.length
	}
	kbps := 8 * float64(all.bytes) / float64(max(all.length.Milliseconds(), 1))
	if kbps < (1-rateSlack)*float64(m.kbps) || kbps > (1+rateSlack)*float64(m.kbps) {
		m.kbps = min(max(int(kbps), 1), 1_000_000)
	}
}

// length returns the one to give the track's swarm, given what that has now, or 0. Files that are cut short, as before a break, do not count.
func (m *measure) length(has time.Duration) time.Duration {
	if len(m.lengths) == 0 {
		return has
	}
	if m.isSteady() {
		return mean(latest(m.lengths, steadyFiles))
	}
	sorted := slices.Sorted(slices.Values(m.lengths))
	median := sorted[len(sorted)/2]
	usual := mean(sorted)
	if alike := slices.DeleteFunc(slices.Clone(sorted), func(d time.Duration) bool { return !areAlike(d, median) }); 2*len(alike) > len(sorted) {
		usual = mean(alike)
	}
	if has > 0 && (float64((usual-has).Abs()) < unsteadySlack*float64(has) || len(m.lengths) < 2*steadyFiles) {
		return has
	}
	return usual
}

func (m *measure) isSteady() bool {
	last := latest(m.lengths, steadyFiles)
	return len(last) == steadyFiles && areAlike(slices.Min(last), slices.Max(last))
}

// lull returns for how long after one file is listed the next is not worth looking for. A list that goes back for hours is as large as the video.
func (m *measure) lull() time.Duration {
	if m.isSteady() {
		return m.length(0) * 4 / 5
	}
	return m.length(0) / 2
}

func areAlike(a, b time.Duration) bool { return (a - b).Abs() <= b/100 }

func mean(lengths []time.Duration) (sum time.Duration) {
	for _, d := range lengths {
		sum += d
	}
	return (sum / time.Duration(len(lengths))).Round(time.Millisecond)
}

func latest[T any](all []T, most int) []T { return all[max(len(all)-most, 0):] }
