package origin

import (
	"errors"
	"maps"
	"slices"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/keeper"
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

// follower passes on to the mesh what the ledger signs, and to the ledger what the mesh is shown. It never waits for a disk.
type follower struct {
	server    *Server
	live      keeper.Signed // all that a seeder which starts now must be given
	bulletins map[stream.Topic]stream.Bulletin
	was       ledger.Status
	majority  time.Time // when this member last had one
	renamed   time.Time
}

// run follows the ledger until the server closes.
func (f *follower) run() {
	s := f.server
	defer s.leaveMesh()
	for ticks := time.Tick(followEvery); ; {
		select {
		case <-ticks:
			f.step()
		case <-s.keeper.News():
			f.step()
		case made := <-s.fresh.steps:
			f.step()
			close(made)
		case <-s.ctx.Done():
			return
		}
	}
}

func (f *follower) step() {
	s := f.server
	news, st, ahead := s.keeper.Take()
	if s.ctx.Err() != nil {
		return
	}
	f.keep(news, st)
	s.shelve(news)
	if len(news.Segments) > 0 {
		s.library.kept.Wake()
	}
	f.logChanges(news, st, ahead)
	if !errors.Is(st.Problem, ledger.ErrNoMajority) {
		f.majority = time.Now()
	}
	g := s.seeding.Load()
	if g != nil && (errors.Is(st.Problem, ledger.ErrOutside) || g.loop.Now()-s.keeper.Status().Time > longestStandstill) {
		s.leaveMesh()
		g = nil
	}
	// One that is lost takes children, since they may be its only witnesses, and lets them go once one has spoken.
	// A lone tracker that knows of any segment sends it none. A member whose disk fails signs nothing, so its children must go to another.
	serving := st.Serving && time.Since(f.majority) < cutOffAfter && (s.isAlone(st) || !errors.Is(st.Problem, ledger.ErrDisk)) || errors.Is(st.Problem, ledger.ErrLost)
	s.serving.Store(serving)
	s.lost.Store(st.Lost)
	if g == nil && f.mayJoin(st) {
		g, news = s.joinMesh(st, ahead, serving), f.live
		news.Bulletins = slices.Collect(maps.Values(f.bulletins))
	}
	if g == nil {
		return
	}
	for _, m := range g.follow(news, st, ahead, serving) {
		s.keeper.Witness(m)
	}
	s.reckonReserve(g, st.Format)
	if time.Since(f.renamed) > renameEvery && g.stoodStill.Swap(false) && s.isAlone(st) {
		f.renamed = time.Now()
		s.log.Warn("the machine's clock has stood still, so viewers will ask for the time again")
		s.keeper.DoubtClock()
	}
}

// mayJoin reports whether the seeder and tracker can start. They give viewers the time, so they wait for the ledger to have it,
// unless it has nothing to go by: the broadcast has not begun, or the disk is failing, or viewers must first show how far it had got.
func (f *follower) mayJoin(st ledger.Status) bool {
	return f.server.hasCaughtUp(st) && (st.Timed || st.Last.Seq == 0 || !st.Serving || errors.Is(st.Problem, ledger.ErrDisk))
}

func (f *follower) keep(news keeper.Signed, st ledger.Status) {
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

func (f *follower) logChanges(news keeper.Signed, st ledger.Status, ahead time.Duration) {
	s := f.server
	was := f.was
	f.was = st
	for _, seg := range news.Segments {
		s.log.Debug("announced", "seq", seg.Seq, "due_ms", seg.Due.Milliseconds(), "bytes", seg.Sizes)
	}
	if st.Timed && !was.Timed && ahead.Abs() >= clockNoise {
		s.log.Warn("the machine's clock is not the broadcast's, which is kept until another begins", "ahead", ahead.Round(time.Millisecond))
	}
	if was.Serving && st.Doubts > was.Doubts {
		s.log.Warn("a viewer, tracker or encoder holds a segment that the ledger does not, so the disk is an old one", "disk", was.Last.Seq, "seq", st.Last.Seq)
	}
	if st.Jumped > was.Last.Seq && s.hasCaughtUp(was) {
		s.log.Warn("moved on to a number that cannot have been used", "known", was.Last.Seq, "seq", st.Jumped)
	}
	if st.Reused != was.Reused {
		s.log.Error(reuse(st.Reused))
	}
	if now := addresses(st); len(was.Members) > 0 && !slices.Equal(now, addresses(was)) {
		s.log.Info("the group has changed", "members", now)
	}
	if now := leader(st); now != "" && now != leader(was) && !s.isAlone(st) {
		s.log.Info("the group has a leader", "leader", now, "self", st.Leads)
	}
}
