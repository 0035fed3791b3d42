package seeding

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/programs/origin/seat"
)

const (
	// followEvery is how soon the mesh hears of a change in the ledger that signs nothing, such as of its clock.
	followEvery = 50 * time.Millisecond
	// longestStandstill is how long the mesh's clock may wait for the ledger's, when that is put back. Any longer, and the mesh is started again.
	longestStandstill = 500 * time.Millisecond
	// cutOffAfter is how long a member goes on serving without a majority. It outlasts an election.
	cutOffAfter = time.Second
	// renameEvery spares the trackers, since each new name of the clock draws a Hello from every viewer.
	renameEvery = time.Minute
	// clockNoise is less than anyone would notice, and more than two readings of one clock differ by.
	clockNoise = 20 * time.Millisecond
)

// follower is what one step leaves for the next.
type follower struct {
	live      keeper.Signed // all that a seeder which starts now must be given
	bulletins map[stream.Topic]stream.Bulletin
	was       ledger.Status
	majority  time.Time // when this member last had one
	renamed   time.Time
	portCost  float64 // bytes a second that the public port has lately been charged to it
}

// Run follows the ledger until the context ends, and then leaves the mesh.
func (s *Seeding) Run(ctx context.Context) {
	defer s.Leave()
	for ticks := time.Tick(followEvery); ; {
		select {
		case <-ticks:
			s.Step(ctx)
		case <-s.seat.News():
			s.Step(ctx)
		case made := <-s.steps:
			s.Step(ctx)
			close(made)
		case <-ctx.Done():
			return
		}
	}
}

// CatchUp waits until Run, which has that context, has made a step that began after the call.
func (s *Seeding) CatchUp(ctx context.Context) error {
	made := make(chan struct{})
	select {
	case s.steps <- made:
		<-made
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return keeper.ErrStopped
	}
	return nil
}

// Step passes on to the mesh what the ledger has signed, and to the ledger what the mesh has been shown. It never waits for a disk.
func (s *Seeding) Step(ctx context.Context) {
	f := &s.follower
	news, st, ahead := s.seat.Take()
	if ctx.Err() != nil {
		return
	}
	news.Bulletins = append(news.Bulletins, s.foreign()...)
	f.keep(news, st)
	s.cfg.Signed(news)
	s.logChanges(news, st, ahead)
	g := s.present.Load()
	if g != nil && (errors.Is(st.Problem, ledger.ErrOutside) || g.loop.Now()-s.seat.Status().Time > longestStandstill) {
		s.part(false)
		g = nil
	}
	serving := s.mayServe(st)
	s.serving.Store(serving)
	s.lost.Store(st.Lost)
	if g == nil && s.mayJoin(st) {
		g, news = s.join(st, ahead, serving), f.live
		news.Bulletins = slices.Collect(maps.Values(f.bulletins))
	}
	defer s.renewUpload(g, st)
	if g == nil {
		return
	}
	for _, m := range g.follow(news, st, ahead, serving) {
		s.seat.Witness(m)
	}
	if time.Since(f.renamed) > renameEvery && s.stoodStill.Swap(false) && s.seat.IsAlone(st) {
		f.renamed = time.Now()
		s.cfg.Log.Warn("the machine's clock has stood still, so viewers will ask for the time again")
		s.seat.DoubtClock()
	}
}

// foreign returns any new bulletin that is not the ledger's.
func (s *Seeding) foreign() []stream.Bulletin {
	if s.cfg.Bulletin == nil {
		return nil
	} else if b, news := s.cfg.Bulletin(s.follower.bulletins[stream.Tracks].Version); news {
		return []stream.Bulletin{b}
	}
	return nil
}

// mayServe reports whether the seeder may take children. One that is lost does, since they may be its only witnesses, and lets them go once one has spoken.
// A lone tracker that knows of any segment sends it none. A member whose disk fails signs nothing, so its children must go to another.
func (s *Seeding) mayServe(st ledger.Status) bool {
	return st.Serving && time.Since(s.follower.majority) < cutOffAfter && (s.seat.IsAlone(st) || !errors.Is(st.Problem, ledger.ErrDisk)) || errors.Is(st.Problem, ledger.ErrLost)
}

// mayJoin reports whether the seeder and tracker can start. They give viewers the time, so they wait for the ledger to have it,
// unless it has nothing to go by: the broadcast has not begun, or the disk is failing, or viewers must first show how far it had got.
func (s *Seeding) mayJoin(st ledger.Status) bool {
	return s.seat.HasCaughtUp(st) && (st.Timed || st.Last.Seq == 0 || !st.Serving || errors.Is(st.Problem, ledger.ErrDisk))
}

func (f *follower) keep(news keeper.Signed, st ledger.Status) {
	if !errors.Is(st.Problem, ledger.ErrNoMajority) {
		f.majority = time.Now()
	}
	f.live.Segments = append(f.live.Segments, news.Segments...)
	f.live.Segments = slices.DeleteFunc(f.live.Segments, func(seg stream.Segment) bool { return seg.Due < st.Time && seg.Seq < st.Last.Seq })
	if n := len(news.Notices); n > 0 {
		f.live.Notices = news.Notices[n-1:]
	}
	f.live.Notices = slices.DeleteFunc(slices.Clone(f.live.Notices), func(n stream.Notice) bool { return n.Newest != st.Last })
	for _, b := range news.Bulletins {
		f.bulletins[b.Topic] = b
	}
}

func (s *Seeding) logChanges(news keeper.Signed, st ledger.Status, ahead time.Duration) {
	was := s.follower.was
	s.follower.was = st
	for _, seg := range news.Segments {
		s.cfg.Log.Debug("announced", "seq", seg.Seq, "due_ms", seg.Due.Milliseconds(), "bytes", seg.Sizes)
	}
	if st.Timed && !was.Timed && ahead.Abs() >= clockNoise {
		s.cfg.Log.Warn("the machine's clock is not the broadcast's, which is kept until another begins", "ahead", ahead.Round(time.Millisecond))
	}
	if was.Serving && st.Doubts > was.Doubts {
		s.cfg.Log.Warn("a viewer, tracker or encoder holds a segment that the ledger does not, so the disk is an old one", "disk", was.Last.Seq, "seq", st.Last.Seq)
	}
	if st.Jumped > was.Last.Seq && s.seat.HasCaughtUp(was) {
		s.cfg.Log.Warn("moved on to a number that cannot have been used", "known", was.Last.Seq, "seq", st.Jumped)
	}
	if st.Reused != was.Reused {
		s.cfg.Log.Error(Reuse(st.Reused))
	}
	if now := seat.Addresses(st); len(was.Members) > 0 && !slices.Equal(now, seat.Addresses(was)) {
		s.cfg.Log.Info("the group has changed", "members", now)
	}
	if now := seat.Leader(st); now != "" && now != seat.Leader(was) && !s.seat.IsAlone(st) {
		s.cfg.Log.Info("the group has a leader", "leader", now, "self", st.Leads)
	}
}

// Reuse tells the operator of a number that was signed twice.
func Reuse(seq uint32) string {
	return fmt.Sprintf("number %d, and perhaps those near it, was signed twice, after a disk image or by a second origin; see \"A lost disk\" in the guide", seq)
}
