// Package score judges a run from its record alone: how close it came to what
// the audience's links allowed, and whether every promise was kept.
//
// Each figure and violation is defined in docs/developers/lab.md. Times here are
// milliseconds and rates kbit/s, as in a record.
package score

import (
	"sync"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/record"
)

// Score is the verdict on a run, with the workings that a report draws.
type Score struct {
	Figures    Figures
	Violations Violations
	Moments    []Moment  // one for each of the record's segments
	Outcomes   []Outcome // one for each of the record's viewers
	Moot       []string  // the figures of things that the run does not have, which are not printed
	BySpeed    []int     // indexes of the honest viewers, slowest upload first
}

// byLayers is indexed by a number of layers, from none to all.
type byLayers[T any] = [stream.MaxLayers + 1]T

// Moment is one segment, across the viewers who were live for it.
type Moment struct {
	record.Segment
	Scored bool
	OffAir bool // the origin was down for too much of its delay

	Kbps       byLayers[float64] // the segment's own rate
	Nominal    byLayers[float64] // the ladder's
	LogWorth   byLayers[float64] // the logarithm of what the picture is worth
	Live       int
	UploadKbps float64 // the live viewers' and the origin's
	BoundKbps  float64 // the most that they could have played together
	CapsKbps   float64 // the most that their downloads could have taken, from wherever
	Cover      float64 // upload, in base layers for each live viewer
	FairLayers int     // what everyone could have had
	MayQueue   bool    // upload is, or lately was, too short to let all in

	Served
}

// Served is how the live viewers fared with one segment.
type Served struct {
	Playing     byLayers[int] // how many played so many layers, up to their caps
	Queued      int           // those among Playing[0] who were rightly queued
	Owed        int           // how many were owed the base
	Missed      int           // and did not get it
	CDNKbps     float64       // how much of what they played came from the CDN
	FetchedKbps float64       // and all that they fetched from it, played or not
	Changed     int           // how many played more or fewer layers than just before
}

// PlayedKbps returns what the live viewers played together.
func (m *Moment) PlayedKbps() float64 { return m.total(m.Playing, stream.MaxLayers) }

// total returns the rate of a crowd of viewers, if none takes over most layers.
func (m *Moment) total(viewers byLayers[int], most int) (kbps float64) {
	for layers, n := range viewers {
		kbps += float64(n) * m.Kbps[min(layers, most)]
	}
	return kbps
}

// Outcome is one viewer, across the scored segments for which it was owed the base.
type Outcome struct {
	Owed, Missed int
	Misses       []int // the indexes of the segments missed
	// Sums over those segments, in kbit/s: divide by Owed for means.
	Played, Fair, Cap float64
	LogWorth          float64 // the like sum of Moment.LogWorth

	Evicted  bool
	Newcomer bool    // it counts towards the times to a first picture
	JoinS    float64 // from arrival to first picture, or NoPicture
	SettleS  float64 // from then until it first played its median number of layers, or -1 if it was not timed

	// Over its whole stay, scored or not.
	Watched, Lost int     // segments for which it was live after its first picture, and those of them with no picture
	WaitS         float64 // for a first picture, or until it gave up; 0 unless it was live for its first ten seconds
	CanSend       float64 // bytes that its upload allowed
	PlayedBytes   int64
	MeshBytes     int64 // those of them that did not come from the CDN
}

// NoPicture is the time to a first picture of a viewer who never had one.
const NoPicture = 999

// scorer holds what the passes over a record share.
type scorer struct {
	*record.Record
	*Score
	ladder  byLayers[float64] // the scenario's nominal rates
	outages []window
}

// Of scores a record, using all cores.
func Of(r *record.Record) *Score {
	s := &scorer{Record: r, Score: &Score{Figures: Figures{}}}
	for j, kbps := range r.Scenario.Stream.LayersKbps {
		s.ladder[j+1] = s.ladder[j] + kbps
	}
	for _, span := range r.Scenario.Outages() {
		s.outages = append(s.outages, window{record.Millis(span.From), record.Millis(span.To)})
	}
	if s.wellFormed() {
		s.auditOrigin()
		s.auditAudience()
		s.describeSegments()
		s.measureSupply()
		s.measureService()
		s.summarise()
	}
	s.Figures["violations"] = float64(s.Violations.Count())
	return s.Score
}

// shards is fixed, so that sums come out the same on any number of cores.
const shards = 64

// eachShard divides the viewers among goroutines, and returns their results in order.
func eachShard[T any](s *scorer, work func(first int, viewers []*record.Viewer) T) []T {
	results := make([]T, shards)
	var wg sync.WaitGroup
	for i := range results {
		first, end := i*len(s.Viewers)/shards, (i+1)*len(s.Viewers)/shards
		wg.Go(func() { results[i] = work(first, s.Viewers[first:end]) })
	}
	wg.Wait()
	return results
}
