package origin

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"layermesh/internal/ledger"
)

const (
	// listedWithin is how long the link waits for a member to list itself. After that, a link that lacks one is better than none.
	listedWithin = 5 * time.Second
	// tendEvery is how often the list of servers and the data folder are brought up to date.
	tendEvery = 100 * time.Millisecond
)

// tender keeps the list of servers and the data folder up with the ledger. Unlike the follower, it may wait for the disk or for other members.
type tender struct {
	server     *Server
	adopted    bool
	linked     string    // the list of servers that the folder's link was made from
	incomplete time.Time // since when a member has been missing from the list
}

// run goes on until the server closes.
func (t *tender) run() {
	s := t.server
	began, failed := time.Now(), ""
	for ticks := time.Tick(tendEvery); ; {
		st := s.keeper.Status()
		err := cmp.Or(t.updateFolder(st), s.folder.notePlanned(st))
		if st.Serving {
			if overruled, listErr := s.roster.settle(); errors.Is(listErr, ledger.ErrInvalid) { // anything else passes
				err = listErr
			} else if len(overruled) > 0 {
				s.log.Warn("the settings do not change a server that a command has added or retired; use `layermesh group`", "servers", overruled)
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
			if err := t.adopt(s.keeper.Status()); err != nil { // it may have been found since the last tick
				s.log.Warn("cannot save the broadcast's name in the data folder", "error", err)
			}
			return
		}
	}
}

// adopt makes the broadcast the folder's own, once it has been found. Until then, its name may be a slip of the finger.
func (t *tender) adopt(st ledger.Status) error {
	s := t.server
	if found := (s.hasCaughtUp(st) || s.isAlone(st)) && (st.Serving || st.Last.Seq > 0); t.adopted || !found {
		return nil
	}
	err := s.folder.adopt(s.broadcast)
	t.adopted = err == nil
	return err
}

// updateFolder makes the broadcast the folder's own, and leaves the link there, as soon as each can be done.
func (t *tender) updateFolder(st ledger.Status) error {
	s := t.server
	if !s.hasCaughtUp(st) && !s.isAlone(st) {
		return nil
	}
	if err := t.adopt(st); err != nil {
		return err
	}
	list, version := s.roster.current()
	if s.isAlone(st) {
		list = s.roster.wanted(st)
	} else if s.roster.complete(list, st) {
		t.incomplete = time.Time{}
	} else if t.incomplete = cmp.Or(t.incomplete, time.Now()); time.Since(t.incomplete) < listedWithin {
		return nil
	}
	if encoded := fmt.Sprint(version, list.Encode()); encoded != t.linked && s.ctx.Err() == nil { // a ledger that has stopped has no list
		link, err := s.roster.link(list)
		if err != nil {
			return nil // this member has yet to list itself
		}
		// The link is given out even if the disk is full.
		err = cmp.Or(s.folder.note(pullFile, strings.TrimRight(s.roster.url, "/")+cdnPath(s.broadcast.Key)), s.folder.note(linkFile, link.String()), s.roster.carry(s.folder))
		if s.link.Swap(&link) == nil {
			close(s.hasLink)
		}
		if err != nil {
			return err
		}
		t.linked = encoded
	}
	return nil
}
