package swarms

import (
	"net/http"
	"sync"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/tracks"
	"layermesh/internal/programs/origin/fresh"
)

const (
	// Viewers who are left out ask again after leastAgain, if that comes to no more than askRate a second.
	leastAgain = 3 * time.Second
	askRate    = 50
	// mostAgain keeps a flood from putting them off for good.
	mostAgain = time.Hour
	// cacheFor is short, so that a change of the rollout gets through a CDN within seconds.
	cacheFor = "public, max-age=1"
)

// turns books each viewer who is to ask again a time of its own, so that their requests never come to more than askRate.
type turns struct {
	mu   sync.Mutex
	last time.Time
}

// book takes the chance that this viewer will ask again, and returns how long it must wait.
func (t *turns) book(chance float64) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	wait := max(time.Until(t.last), leastAgain)
	t.last = time.Now().Add(min(wait+time.Duration(chance*float64(time.Second)/askRate), mostAgain))
	return wait
}

// List returns the handler of the list of tracks. A CDN asks for its whole audience, so that needs no turns.
// Whoever serves it must first confirm that the member is up to date.
func (k *Keeper) List(byCDN bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := *k.view.Load()
		v.plan = readPlan(k.cfg.Seat.Bulletin(stream.Tracks))
		v.doubt(k.cfg.Seat.Status().Doubts)
		l, whole := v.list()
		if !v.current || !whole {
			fresh.Unavailable(w, "this origin does not have the stream's tracks yet, or any longer")
			return
		}
		if l.Again = leastAgain; !byCDN {
			chance := 1 - float64(l.Rollout)/100
			if r.Header.Get("Accept") == tracks.Returning {
				chance = 1
			}
			l.Again = k.turns.book(chance)
		}
		listed, _ := k.cfg.Roster.Current()
		l.CDN = listed.CDN
		if !l.InUse {
			l.Note = "no stream has been offered yet; run `layermesh encode URL --as-is`"
		}
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		w.Header().Set("Cache-Control", cacheFor)
		w.Write(l.Sign(k.cfg.Key, k.cfg.Name))
	})
}

// list returns what is on offer, and whether this member has every track's link.
func (v *view) list() (l tracks.List, whole bool) {
	l.Head = v.head()
	for _, t := range v.Tracks {
		link, linked := v.running[t.Swarm].link()
		if !linked {
			return l, false
		}
		l.Tracks = append(l.Tracks, tracks.Track{Name: t.Name, Pattern: t.Pattern, Kbps: t.Kbps, Segment: t.Segment, Delay: t.Delay, Link: link})
	}
	return l, true
}

func (r *running) link() (streamlink.Link, bool) {
	if p := r.parts(); p != nil && p.Tender.Text() != "" {
		return p.Tender.Link(), true
	}
	return streamlink.Link{}, false
}

// Bulletin returns what a swarm's viewers are to be told, unsigned, if that is later than a version. The function counts them.
func (k *Keeper) Bulletin(swarm string, after uint64, audience func() int) (stream.Bulletin, bool) {
	v := k.view.Load()
	if v.Edition <= after || v.running[swarm] == nil { // the view is from before it was started
		return stream.Bulletin{}, false
	}
	head := v.head()
	head.Again = leastAgain
	if listed, _ := k.cfg.Roster.Current(); listed.CDN == "" { // so all of them will ask the origin what has changed
		head.Again = min(max(time.Duration(len(v.Tracks)*audience())*time.Second/askRate, leastAgain), mostAgain)
	}
	if !v.runs(swarm) {
		head.Rollout = 0
	}
	return stream.Bulletin{Topic: stream.Tracks, Version: v.Edition, Body: head.Encode()}, true
}
