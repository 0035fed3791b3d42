package origin

import (
	"cmp"
	"errors"
	"fmt"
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
	// listedWithin is how long the link waits for a member to list itself. After that, a link that lacks one is better than none.
	listedWithin = 5 * time.Second
	// tendEvery is how often the list of servers and the data folder are brought up to date.
	tendEvery = 100 * time.Millisecond
)

// follower passes on to the mesh what the ledger signs, and to the ledger what the mesh is shown. It never waits for a disk.
type follower struct {
	*Server
	live      keeper.Signed // all that a seeder which starts now must be given
	bulletins map[stream.Topic]stream.Bulletin
	was       ledger.Status
	majority  time.Time // when this member last had one
	renamed   time.Time
}

// run follows the ledger until the server closes.
func (f *follower) run() {
	defer f.leaveMesh()
	for ticks := time.Tick(followEvery); ; f.step() {
		select {
		case <-ticks:
		case <-f.keeper.News():
		case <-f.ctx.Done():
			return
		}
	}
}

func (f *follower) step() {
	news, st, ahead := f.keeper.Take()
	if f.ctx.Err() != nil {
		return
	}
	f.keep(news, st)
	f.logChanges(news, st, ahead)
	if !errors.Is(st.Problem, ledger.ErrNoMajority) {
		f.majority = time.Now()
	}
	g := f.seeding.Load()
	if g != nil && (errors.Is(st.Problem, ledger.ErrOutside) || g.loop.Now()-f.keeper.Status().Time > longestStandstill) {
		f.leaveMesh()
		g = nil
	}
	// One that is lost takes children, since they may be its only witnesses, and lets them go once one has spoken.
	// A lone tracker that knows of any segment sends it none.
	serving := st.Serving && time.Since(f.majority) < cutOffAfter || errors.Is(st.Problem, ledger.ErrLost)
	if g == nil && f.mayJoin(st) {
		g, news = f.joinMesh(st, ahead, serving), f.live
		news.Bulletins = slices.Collect(maps.Values(f.bulletins))
	}
	if g == nil {
		return
	}
	for _, m := range g.follow(news, st, ahead, serving) {
		f.keeper.Witness(m)
	}
	f.reckonReserve(g, st.Format)
	if time.Since(f.renamed) > renameEvery && g.stoodStill.Swap(false) && f.isAlone(st) {
		f.renamed = time.Now()
		f.log.Warn("the machine's clock has stood still, so viewers will ask for the time again")
		f.keeper.DoubtClock()
	}
}

// mayJoin reports whether the seeder and tracker can start. They give viewers the time, so they wait for the ledger to have it,
// unless it has nothing to go by: the broadcast has not begun, or the disk is failing, or viewers must first show how far it had got.
func (f *follower) mayJoin(st ledger.Status) bool {
	return f.hasCaughtUp(st) && (st.Timed || st.Last.Seq == 0 || !st.Serving || errors.Is(st.Problem, ledger.ErrDisk))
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
		f.roster.posted(b)
	}
}

func (f *follower) logChanges(news keeper.Signed, st ledger.Status, ahead time.Duration) {
	was := f.was
	f.was = st
	for _, seg := range news.Segments {
		f.log.Debug("announced", "seq", seg.Seq, "due_ms", seg.Due.Milliseconds(), "bytes", seg.Sizes)
	}
	if st.Timed && !was.Timed && ahead.Abs() >= clockNoise {
		f.log.Warn("the machine's clock is not the broadcast's, which is kept until another begins", "ahead", ahead.Round(time.Millisecond))
	}
	if was.Serving && errors.Is(st.Problem, ledger.ErrDoubt) {
		f.log.Warn("a viewer, tracker or encoder holds a segment that the ledger does not, so the disk is an old one", "disk", was.Last.Seq, "seq", st.Last.Seq)
	}
	if st.Jumped > was.Last.Seq && f.hasCaughtUp(was) {
		f.log.Warn("moved on to a number that cannot have been used", "known", was.Last.Seq, "seq", st.Jumped)
	}
	if st.Reused != was.Reused {
		f.log.Error(reuse(st.Reused))
	}
	if now := addresses(st); len(was.Members) > 0 && !slices.Equal(now, addresses(was)) {
		f.log.Info("the group has changed", "members", now)
	}
	if now := leader(st); now != "" && now != leader(was) && !f.isAlone(st) {
		f.log.Info("the group has a leader", "leader", now, "self", st.Leads)
	}
}

// tend does what may wait for the disk or for other members, until the server closes.
func (s *Server) tend() {
	began, failed := time.Now(), ""
	for ticks := time.Tick(tendEvery); ; {
		st := s.keeper.Status()
		err := s.updateFolder(st)
		if st.Problem == nil {
			if listErr := s.roster.settle(s.keeper); errors.Is(listErr, ledger.ErrInvalid) { // anything else passes
				err = listErr
			}
		}
		if err != nil && err.Error() != failed {
			failed = err.Error()
			s.log.Warn("cannot bring the data folder or the list of servers up to date", "error", err)
		}
		if errors.Is(st.Problem, ledger.ErrLost) && s.isAlone(st) && time.Since(began) > time.Duration(s.cfg.RecoverS)*time.Second {
			s.fail(fmt.Errorf("%s has no trace of the broadcast %q, and no viewer or encoder has shown how far it had got; restore the folder, or %s%s",
				s.cfg.Data, s.broadcast.Name, beginAnew, s.ifNeverFed(true)))
		}
		select {
		case <-ticks:
		case <-s.ctx.Done():
			return
		}
	}
}

// updateFolder makes the broadcast the folder's own, and leaves the link there, as soon as each can be done.
func (s *Server) updateFolder(st ledger.Status) error {
	if !s.hasCaughtUp(st) && !s.isAlone(st) {
		return nil
	}
	// Until the broadcast is found, its name may be a slip of the finger.
	if !s.adopted && (st.Serving || st.Last.Seq > 0) {
		if err := s.folder.adopt(s.broadcast); err != nil {
			return err
		}
		s.adopted = true
	}
	list, _ := s.roster.current()
	if s.isAlone(st) {
		list = s.roster.wanted(st)
	} else if s.roster.complete(list, st) {
		s.incomplete = time.Time{}
	} else if s.incomplete = cmp.Or(s.incomplete, time.Now()); time.Since(s.incomplete) < listedWithin {
		return nil
	}
	if encoded := string(list.Encode()); encoded != s.linked {
		link, err := s.roster.link(list)
		if err != nil {
			return nil // this member has yet to list itself
		}
		// The link is given out even if the disk is full.
		err = s.folder.note(linkFile, link.String())
		if s.link.Swap(&link) == nil {
			close(s.hasLink)
		}
		if err != nil {
			return err
		}
		s.linked = encoded
	}
	return nil
}
