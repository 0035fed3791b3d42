package origin

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/group"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/ledger/store"
	"layermesh/internal/ledger/upgrade"
	"layermesh/internal/network/host"
)

const (
	// censusLane carries what the members' trackers tell each other. The lanes before it are the ledger's.
	censusLane = group.Lanes - 1
	// handOverWithin is how long a leader that is asked to stop waits for another to take the lead. That usually takes a round trip or two.
	handOverWithin = 2 * time.Second
	// catchUpWithin is how long a member that starts is given before it reports a problem. With the others running, that is ample.
	catchUpWithin = 500 * time.Millisecond
	// glanceEvery is how often the ledger is looked at while something waits for it.
	glanceEvery = 2 * time.Millisecond
)

// openFolder takes the data folder, and the broadcast's folder in it. It refuses whatever it can before anything is changed.
func (s *Server) openFolder(o Options) error {
	dir, err := s.hold(s.cfg.Data)
	if err != nil {
		return err
	}
	s.folder = folder{dir, s.cfg.Data}
	if err := s.folder.checkOwn(); err != nil {
		return err
	}
	if s.broadcast, err = s.folder.choose(s.cfg, o.New); err != nil {
		return err
	}
	b := &s.broadcast
	if err := s.folder.claim(s.cfg, b, o.New); err != nil {
		return err
	}
	s.saved.path = filepath.Join(s.cfg.Data, broadcastsDir, b.Name)
	if s.saved.Dir, err = s.hold(s.saved.path); err != nil {
		return err
	}
	// Left in a service's command line, --new would one day bless a lost disk.
	used, err := s.folder.used(*b)
	if err != nil {
		return err
	}
	format, last, err := upgrade.Peek(s.saved, *b)
	if errors.Is(err, ledger.ErrFormat) && s.cfg.Member == "" { // a member's disk may be out of date, so the ledger judges
		return s.unusable(err)
	} else if o.New && (last.Seq > 0 || used && len(b.Members) > 1) {
		return s.alreadyBegun(false)
	}
	b.New, b.Alone = b.New && !used && last.Seq == 0, o.Alone
	if b.Boot, b.Wall = keeper.Machine(); o.machine != nil {
		o.machine(b)
	}
	s.opened = format
	return s.cfg.carries(format)
}

func (s *Server) unusable(err error) error {
	return fmt.Errorf("%s: %w; put that right, or %s", s.saved.path, err, beginAnew)
}

func (s *Server) alreadyBegun(lost bool) error {
	return fmt.Errorf("the broadcast %q has already begun; resume it without --new, or choose another name%s", s.broadcast.Name, s.ifNeverFed(lost))
}

// ifNeverFed ends an error with how to keep a link whose folder was moved before its first segment. That looks just like a backup from
// before the match, so it takes the operator's word, and in a form that cannot be left in a command line.
func (s *Server) ifNeverFed(lost bool) string {
	if used, _ := s.folder.used(s.broadcast); !used || !lost {
		return ""
	}
	return fmt.Sprintf("; only if it has never been fed, here or anywhere, delete its line from %s, and start once with --new --name %s",
		filepath.Join(s.cfg.Data, usedFile), s.broadcast.Name)
}

// openLedger starts the ledger, and its link to the other members. An origin that is alone has caught up once it returns, unless its disk is failing.
func (s *Server) openLedger(o Options) error {
	opened := make(chan struct{})
	defer close(opened)
	send := func(string, int, []byte) {}
	if s.cfg.Member != "" {
		if err := s.joinGroup(opened, o.line); err != nil {
			return err
		}
		send = s.group.Send
	}
	converted, damage, err := upgrade.Run(s.saved, s.broadcast)
	if err != nil {
		return s.unusable(err)
	} else if converted {
		s.log.Info("converted the broadcast's folder, which earlier releases can no longer open", "folder", s.saved.path)
	}
	if s.keeper, err = keeper.Start(s.broadcast, s.saved, send); err != nil {
		return s.unusable(err)
	}
	// It stops ahead of the ports, so that an encoder whose request it holds is told at once to ask another member.
	s.tasks.Go(func() {
		<-s.ctx.Done()
		s.keeper.Close()
	})
	s.intake = &intake{Keeper: s.keeper, upload: s.cfg.upload(), log: s.log, slow: rate.Sometimes{Interval: time.Minute}}

	st := s.keeper.Status()
	if damage = errors.Join(damage, st.Damage); damage != nil {
		s.log.Warn("some of what was saved cannot be used; check the disk", "error", damage)
	}
	if s.group == nil && !s.isAlone(st) {
		return notAMember(s.saved.path, addresses(st))
	}
	// A disk that says that the origin is alone may be from before it grew. If so, the other members will soon call.
	for limit := time.Now().Add(catchUpWithin); s.group != nil && time.Now().Before(limit) && (st.Problem != nil || s.isAlone(st)); st = s.keeper.Status() {
		time.Sleep(glanceEvery)
	}
	for ; s.isAlone(st) && errors.Is(st.Problem, ledger.ErrCatchingUp); st = s.keeper.Status() {
		time.Sleep(glanceEvery)
	}
	switch {
	case !s.isAlone(st):
	case s.broadcast.New && errors.Is(st.Problem, ledger.ErrDisk): // the next start would not know that it was new
		return fmt.Errorf("%s: %w", s.saved.path, st.Problem)
	case o.New && errors.Is(st.Problem, ledger.ErrLost):
		return s.alreadyBegun(true)
	case len(s.cfg.Members) > 1:
		s.log.Warn("this broadcast has only this member, whatever the settings list; bring in each other one with `layermesh group add member`")
	}
	return nil
}

// joinGroup opens the port for the other members. What they send waits until the ledger has been opened, or has failed to be.
func (s *Server) joinGroup(opened <-chan struct{}, line func(deliver func())) error {
	if line == nil {
		line = func(deliver func()) { deliver() }
	}
	l, err := host.Listen(s.cfg.MemberListen)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --member or member_listen", err)
	}
	s.onClose(func() { l.Close() })
	s.membersMux = http.NewServeMux()
	s.group, err = group.New(group.Config{
		Key: s.broadcast.Key, Name: s.cfg.terms(s.broadcast.Name), Alias: s.cfg.otherTerms(s.broadcast.Identity()), Self: s.cfg.Member, Handler: s.membersMux, Log: s.log,
		Receive: func(from string, lane int, message []byte) {
			if <-opened; s.keeper != nil && lane != censusLane {
				line(func() { s.keeper.Receive(from, message) })
			} else if g := s.seeding.Load(); g != nil {
				s.clerk.Met("http://" + from)
				g.loop.Do(func(now mesh.Time) { g.Shared(now, message) })
			}
		},
	}, l)
	if err == nil {
		s.onClose(s.group.Close)
	}
	return err
}

// isAlone reports whether this origin is the only member.
func (s *Server) isAlone(st ledger.Status) bool {
	return slices.Equal(addresses(st), []string{s.cfg.Member})
}

// hasCaughtUp reports whether this origin is a member, and knows all that it may once have acknowledged.
func (s *Server) hasCaughtUp(st ledger.Status) bool {
	return slices.ContainsFunc(st.Members, func(m ledger.Member) bool { return m.Address == s.cfg.Member && m.Running })
}

// addresses returns the members'.
func addresses(st ledger.Status) (all []string) {
	for _, m := range st.Members {
		all = append(all, m.Address)
	}
	return all
}

// leader returns the address of the member that leads, or "" if none is known to.
func leader(st ledger.Status) string {
	if i := slices.IndexFunc(st.Members, func(m ledger.Member) bool { return m.Leads }); i >= 0 {
		return st.Members[i].Address
	}
	return ""
}

// handOver passes the lead to another member, so that a clean stop costs no election, and then takes leave of the group.
func (s *Server) handOver() {
	defer func() {
		for limit := time.Now().Add(handOverWithin); !s.keeper.Leave() && time.Now().Before(limit); {
			time.Sleep(glanceEvery)
		}
	}()
	st := s.keeper.Status()
	if s.keeper.Resign(); !st.Leads || s.isAlone(st) {
		return
	}
	for limit := time.Now().Add(handOverWithin); time.Now().Before(limit); time.Sleep(glanceEvery) {
		if st := s.keeper.Status(); !st.Leads && leader(st) != "" || st.Problem != nil {
			return
		}
	}
}

// hold locks a folder until the server closes.
func (s *Server) hold(path string) (*store.Dir, error) {
	dir, err := store.OpenDir(path)
	if errors.Is(err, store.ErrLocked) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("cannot use the data folder: %w; choose another with --data", err)
	}
	s.onClose(func() { dir.Close() })
	return dir, nil
}
