package swarms

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/programs/chore"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/condition"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/tender"
)

const (
	// followEvery is how soon a member runs what the ledger says, and so how soon viewers hear of it.
	followEvery = 100 * time.Millisecond
	// tendEvery is how often the swarms' members and trackers are compared with the channel's.
	tendEvery = 250 * time.Millisecond
	// A swarm that has been unable to sign for replacedAfter, while its channel could, is replaced. That outlasts an election, or a member's joining.
	replacedAfter = 8 * time.Second
	// One that is given up goes on for farewell, so that its viewers hear of that.
	farewell = 3 * time.Second
)

// Swarm is one that is kept running until it is stopped.
type Swarm interface {
	// Parts returns nil while it is starting, or has failed.
	Parts() *Parts
	// Weigh tells it its track's latest rate, by which it shares the upload.
	Weigh(kbps int)
	Stop()
}

// Parts are those of a swarm that a keeper needs.
type Parts struct {
	Seat      *seat.Seat
	Roster    *roster.Roster
	Tender    *tender.Tender
	Judge     *condition.Judge
	Dashboard *dashboard.Dashboard
}

// running is a swarm at this member.
type running struct {
	Swarm
	began    time.Time
	wanted   time.Time    // when the plan last had it; this is the follower's
	unwell   atomic.Int64 // for how many looks in a row
	changing atomic.Bool  // its members or trackers are being changed
}

func (r *running) parts() *Parts {
	if r == nil {
		return nil
	}
	return r.Parts()
}

func (r *running) isUnfed() bool {
	p := r.parts()
	return p != nil && min(time.Since(r.began), p.sinceFed()) > droppedAfter
}

func (p *Parts) sinceFed() time.Duration {
	st := p.Seat.Status()
	return st.Time - st.Fed
}

// Run keeps the swarms as the ledger has them until the context ends, and then stops them.
func (k *Keeper) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { chore.Every(ctx, tendEvery, func() { k.tend(&tasks) }) })
	swept := sync.OnceFunc(k.sweep)
	for ticks := time.Tick(followEvery); ctx.Err() == nil; {
		if k.follow(&tasks) {
			swept()
		}
		select {
		case <-ticks:
		case <-k.nudge:
		case <-ctx.Done():
		}
	}
	for _, r := range k.view.Load().running {
		tasks.Go(r.Stop)
	}
	tasks.Wait()
}

// follow reads the plan, and starts and stops swarms by it. It reports whether the member could, and never waits.
func (k *Keeper) follow(tasks *sync.WaitGroup) bool {
	was, st := k.view.Load(), k.cfg.Seat.Status()
	v := &view{plan: was.plan, current: st.Serving && !errors.Is(st.Problem, ledger.ErrNoMajority), running: map[string]*running{}}
	maps.Copy(v.running, was.running)
	if b := k.cfg.Seat.Bulletin(stream.Tracks); b.Version != 0 { // a ledger that has stopped has none
		v.plan = readPlan(b)
	}
	v.doubt(st.Doubts)
	defer k.view.Store(v)
	if !v.current {
		return false
	}
	for _, t := range v.Tracks {
		if v.running[t.Swarm] == nil {
			_, isNew := k.drawn.LoadAndDelete(t.Swarm)
			v.running[t.Swarm] = &running{Swarm: k.cfg.Start(t, isNew), began: time.Now()}
		}
		v.running[t.Swarm].wanted = time.Now()
		v.running[t.Swarm].Weigh(t.Kbps)
	}
	for name, r := range v.running {
		if time.Since(r.wanted) > farewell {
			delete(v.running, name)
			tasks.Go(func() {
				r.Stop()
				os.RemoveAll(filepath.Join(k.cfg.Folder, name)) // or the next start does
			})
		}
	}
	return true
}

// sweep deletes the folders of swarms that were given up while this member was away.
func (k *Keeper) sweep() {
	entries, _ := os.ReadDir(k.cfg.Folder) // most channels have none
	for _, entry := range entries {
		if lineup.IsTrack(entry.Name()) && !k.view.Load().runs(entry.Name()) {
			os.RemoveAll(filepath.Join(k.cfg.Folder, entry.Name())) // if that fails, it is only clutter
		}
	}
}

// tend applies this member's settings. The channel's leader also looks after the swarms.
func (k *Keeper) tend(tasks *sync.WaitGroup) {
	v := k.view.Load()
	if !v.current {
		return
	}
	_, _ = k.change(false, func(p *plan, st ledger.Status) error { // it is tried again
		if !st.Leads {
			return nil
		} else if hasLayers(st) || awaitsLayers(st) && k.isAbandoned(p, v, st.Time) {
			p.Tracks, p.Differs, p.Note = nil, "", ""
		}
		for i := range p.Tracks {
			k.review(&p.Tracks[i], v.running[p.Tracks[i].Swarm], st, tasks)
		}
		return nil
	})
}

// awaitsLayers reports whether the channel has a match to come, or an encoder that is waiting for one.
func awaitsLayers(st ledger.Status) bool {
	_, scheduled := st.Programme.Next()
	live, _ := st.Programme.Live()
	isWaiting := func(f ledger.Feed) bool {
		return st.Time < f.Heard+ledger.QuietSegments*max(st.Format.Segment, time.Second)
	}
	return scheduled || live.State != 0 && live.First == 0 || slices.ContainsFunc(st.Feeds, isWaiting)
}

// isAbandoned reports whether nothing has lately come of the stream. A difference between its viewers is remembered for its whole time.
func (k *Keeper) isAbandoned(p *plan, v *view, now mesh.Time) bool {
	isFed := func(t Track) bool { return !v.running[t.Swarm].isUnfed() }
	isSaid := p.Differs != "" && now <= p.Differed+ingest.WithheldFor || p.Note != "" && now <= p.Noted+notedFor
	return !isSaid && !k.isInBreak(v) && !slices.ContainsFunc(p.Tracks, isFed)
}

// review takes a track's swarm from it if that cannot go on, and otherwise keeps that up with the channel.
func (k *Keeper) review(t *Track, r *running, channel ledger.Status, tasks *sync.WaitGroup) {
	if r == nil {
		return
	}
	p, st := r.Parts(), ledger.Status{Problem: errors.New("it is not running")}
	if p != nil {
		st = p.Seat.Status()
	}
	if st.Problem == nil {
		r.unwell.Store(0)
	}
	switch {
	case st.Doubts > 0:
		k.replace(t, "its disk is blank, old or a copy")
	case st.Problem != nil && r.unwell.Add(1) > int64(replacedAfter/tendEvery):
		k.replace(t, st.Problem.Error())
	case t.Delay != k.delay(t.Segment):
		k.replace(t, "delay_ms has changed")
	case st.Problem == nil:
		t.Members = seat.Addresses(st)
		if a, needed := k.mend(t.Swarm, p, st, channel); needed && r.changing.CompareAndSwap(false, true) {
			tasks.Go(func() {
				defer r.changing.Store(false)
				_ = p.Seat.Amend(a) // it is tried again
			})
		}
	}
}

func (k *Keeper) replace(t *Track, why string) {
	k.cfg.Log.Warn("a rendition is given a new swarm, and its viewers use the CDN until they have joined that", "track", t.Name, "why", why)
	t.Swarm = ""
}

// mend returns the next change that gives a swarm the channel's members and trackers.
func (k *Keeper) mend(swarm string, p *Parts, st, channel ledger.Status) (ledger.Amendment, bool) {
	members := seat.Addresses(st)
	for _, m := range members {
		if !slices.Contains(seat.Addresses(channel), m) {
			return ledger.Amendment{Remove: m}, true
		}
	}
	for _, m := range seat.Addresses(channel) {
		if !slices.Contains(members, m) && seat.IsRunning(channel, m) {
			return ledger.Amendment{Add: m}, true
		}
	}
	var wanted []string
	for _, address := range k.cfg.Roster.Wanted(channel).Addresses(servers.Tracker) {
		wanted = append(wanted, lineup.Address(address, swarm))
	}
	listed := p.Roster.Wanted(st).Addresses(servers.Tracker)
	retired, added := trackerBeyond(listed, wanted), trackerBeyond(wanted, listed)
	if retired.Address == "" && added.Address == "" {
		return ledger.Amendment{}, false
	}
	a, err := p.Roster.Replace(retired, added)
	return a, err == nil
}

// trackerBeyond returns the first that one list has and another lacks. If there is none, it has no address.
func trackerBeyond(these, those []string) servers.Server {
	for _, address := range these {
		if !slices.Contains(those, address) {
			return servers.Server{Role: servers.Tracker, Address: address}
		}
	}
	return servers.Server{Role: servers.Tracker}
}
