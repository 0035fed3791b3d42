// Package seat is one member's place in a broadcast's group: its ledger, and its link to the other members. An origin that is alone is a group of one.
package seat

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/group"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/ledger/upgrade"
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

// Config describes a seat.
type Config struct {
	Ledger ledger.Config
	Disk   upgrade.Folder
	// Members is where the other members call, or nil if this origin has no address for them.
	Members *group.Port
	// Channel, Name and Alias are as in [group.Config].
	Channel, Name, Alias string
	// Line, if set, carries what the other members' ledgers say, so that a test can hold it up or lose it.
	Line func(deliver func())
	Log  *slog.Logger
}

// Seat is a running ledger, with the way to the other members.
type Seat struct {
	*keeper.Keeper
	self   string
	link   *group.Link // nil if it has no address for other members
	routes http.ServeMux
	census atomic.Pointer[func(from string, message []byte)]
}

// Open converts an older release's folder, and starts the ledger. An origin that is alone has caught up once it returns, unless its disk is failing.
func Open(cfg Config) (*Seat, error) {
	s, opened := &Seat{self: cfg.Ledger.Self}, make(chan struct{})
	err := s.join(cfg, opened)
	if err == nil {
		err = s.start(cfg)
	}
	close(opened)
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// join answers the other members. What they send waits until the ledger has been opened, or has failed to be.
func (s *Seat) join(cfg Config, opened <-chan struct{}) (err error) {
	if cfg.Members == nil {
		return nil
	}
	line := cfg.Line
	if line == nil {
		line = func(deliver func()) { deliver() }
	}
	s.link, err = group.New(group.Config{
		Key: cfg.Ledger.Key, Channel: cfg.Channel, Name: cfg.Name, Alias: cfg.Alias, Self: s.self, Handler: &s.routes, Log: cfg.Log,
		Receive: func(from string, lane int, message []byte) {
			<-opened
			hear := s.census.Load()
			if lane == censusLane && hear != nil {
				(*hear)(from, message)
			} else if lane != censusLane && s.Keeper != nil {
				line(func() { s.Receive(from, message) })
			}
		},
	}, cfg.Members)
	return err
}

func (s *Seat) start(cfg Config) error {
	converted, damage, err := upgrade.Run(cfg.Disk, cfg.Ledger)
	if err != nil {
		return err
	} else if converted {
		cfg.Log.Info("converted the broadcast's folder, which earlier releases can no longer open")
	}
	k, err := keeper.Start(cfg.Ledger, cfg.Disk, s.send)
	if err != nil {
		return err
	}
	s.Keeper = k
	damage = errors.Join(damage, s.Status().Damage)
	if damage != nil {
		cfg.Log.Warn("some of what was saved cannot be used; check the disk", "error", damage)
	}
	s.awaitOthers()
	return nil
}

// awaitOthers gives a member a moment to catch up. A disk that says that the origin is alone may be from before it grew. If so, the others will soon call.
func (s *Seat) awaitOthers() {
	st := s.Status()
	for limit := time.Now().Add(catchUpWithin); s.CanBeJoined() && time.Now().Before(limit) && (st.Problem != nil || s.IsAlone(st)); st = s.Status() {
		time.Sleep(glanceEvery)
	}
	for ; s.IsAlone(st) && errors.Is(st.Problem, ledger.ErrCatchingUp); st = s.Status() {
		time.Sleep(glanceEvery)
	}
}

func (s *Seat) send(to string, lane int, message []byte) {
	if s.link != nil {
		s.link.Send(to, lane, message)
	}
}

// HandOver passes the lead to another member, so that a clean stop costs no election, and then takes leave of the group.
func (s *Seat) HandOver() {
	st := s.Status()
	s.Resign()
	if st.Leads && !s.IsAlone(st) {
		await(func() bool {
			st := s.Status()
			return !st.Leads && Leader(st) != "" || st.Problem != nil
		})
	}
	await(s.Leave)
}

func await(done func() bool) {
	for limit := time.Now().Add(handOverWithin); !done() && time.Now().Before(limit); {
		time.Sleep(glanceEvery)
	}
}

// Close stops the ledger, and hangs up on the other members.
func (s *Seat) Close() {
	if s.Keeper != nil {
		s.Keeper.Close()
	}
	if s.link != nil {
		s.link.Close()
	}
}

// Invalid returns the refusal of a change that is wrong, however often it is tried.
func Invalid(format string, a ...any) error {
	return fmt.Errorf("%w: %s", ledger.ErrInvalid, fmt.Sprintf(format, a...))
}
