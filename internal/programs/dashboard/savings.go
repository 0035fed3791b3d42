package dashboard

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"time"

	"layermesh/internal/ledger/store"
)

// shareWindow is how many points the share that is saved is averaged over. Segments are sent
// in bursts, so until leastShare of video has been watched in that time, the share is unknown.
const (
	shareWindow = 30
	leastShare  = 5 * time.Second
)

// coversSlack is how far members' totals may seem to differ only because they look at different moments.
const coversSlack = 5 * time.Second

// savings is the broadcast's running total of bytes watched, less the bytes that the operator's servers and CDN sent.
type savings struct {
	Tag string `json:"tag"`
	// Balance dips whenever video has been sent and has yet to be played. A counter may not fall, so Most is the highest that it has been.
	Balance float64 `json:"balance"`
	Most    float64 `json:"most"`
	// Covers is how much of the broadcast went into the total. Of two members' totals, the one that covers more is nearer the truth.
	Covers time.Duration `json:"covers_ns"`
}

func (s *savings) add(bytes float64, made time.Duration) {
	s.Balance += bytes
	s.Most, s.Covers = max(s.Most, s.Balance), s.Covers+made
}

// adopt takes another member's total, if this one has missed some of the broadcast.
func (s *savings) adopt(other savings) {
	if other.Tag == s.Tag && other.Covers > s.Covers+coversSlack {
		s.Balance, s.Most, s.Covers = other.Balance, max(s.Most, other.Most), other.Covers
	}
}

// save adds a point to the total. What relays send televisions is both watched and sent.
func (d *Dashboard) save(p *point, hls float64) {
	f, watched := d.latest.Format, p.watched(d.layout(d.latest))
	if d.savings.Tag != d.latest.Tag {
		d.savings = savings{Tag: d.latest.Tag}
	}
	d.unplayed = min(d.unplayed+p.made, f.Delay+f.Segment)
	playing := min(p.elapsed, d.unplayed)
	if watched > 0 {
		d.unplayed -= playing
	}
	if p.Watched = hls; playing > 0 || p.made > 0 {
		p.Watched += watched
	}
	d.savings.add(watched*playing.Seconds()+(hls-p.Upload-p.RelayUpload)*p.elapsed.Seconds()-p.drawn, p.made)
}

// Keep takes the total from a file, if that is this broadcast's, and returns a function that keeps
// the file up to date until its context ends. Call it before the first snapshot.
func (d *Dashboard) Keep(path string) func(context.Context) {
	d.savings = loadSavings(path)
	d.stored = new(d.savings)
	var warn sync.Once
	dir := store.Peek(filepath.Dir(path))
	save := func() {
		d.mu.Lock()
		s, same := d.savings, d.savings == *d.stored || d.savings.Covers == 0
		d.mu.Unlock()
		if same {
			return
		}
		if err := s.store(dir, filepath.Base(path)); err != nil {
			warn.Do(func() { d.Log.Warn("the total of bandwidth saved will not outlive a restart", "error", err) })
			return
		}
		d.mu.Lock()
		d.stored = &s
		d.mu.Unlock()
	}
	return func(ctx context.Context) { store.Regularly(ctx, Interval, save) }
}

// savedTotal returns the counter. It is never ahead of the file, so that it does not fall after a crash.
func (d *Dashboard) savedTotal() float64 {
	if d.stored == nil {
		return d.savings.Most
	} else if d.stored.Tag != d.savings.Tag {
		return 0
	}
	return d.stored.Most
}

// loadSavings returns nothing if the file is missing or damaged: the total is only a figure, and begins again.
func loadSavings(path string) (s savings) {
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &s) != nil {
		return savings{}
	}
	return s
}

func (s savings) store(dir store.FS, name string) error {
	data, _ := json.Marshal(s) // fails only for numbers that are not finite
	return store.Replace(dir, name, data)
}

// savedShare returns the share of what was lately watched that the operator's servers did not send, or nil if that is unknown. A loss is negative.
// A segment is sent as it is made and watched a delay later, so it is counted as it is made. Otherwise, as a feed
// dies, the last seconds would be watched with nothing sent.
func savedShare(history []point) *float64 {
	var worth, sent float64
	var made time.Duration
	for _, p := range history[max(len(history)-shareWindow, 0):] {
		if p.Watched > 0 {
			made += p.made
			worth, sent = worth+p.Watched*p.made.Seconds(), sent+(p.Upload+p.RelayUpload)*p.elapsed.Seconds()+p.drawn
		}
	}
	if made < leastShare || history[len(history)-1].Watched == 0 {
		return nil
	}
	return new(1 - sent/worth)
}
