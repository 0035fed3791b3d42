// Package rendezvous lets the hosts of a swarm agree on when the run starts and
// what time it is, and gathers what each has to say on one of them.
//
// Nobody gives orders: each host calls a coordinator, and is told only the run's name
// and its clock. Rank 0 coordinates, and the next ranks stand in for it, so
// that no single host is needed for the run to start, to be rejoined or to end.
package rendezvous

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"
)

const (
	// coordinators is how many of the lowest ranks can coordinate.
	coordinators = 3

	// The start is set far enough ahead for every host to hear of it. If some
	// host is missing, calls to it may hold up the others' next poll.
	poll     = 250 * time.Millisecond
	lead     = 6 * poll
	longLead = 8 * time.Second

	// probes is how often a host reads the coordinator's clock. It believes the
	// quickest answer, which had the least room to be lopsided.
	probes = 16

	// callTimeout bounds an exchange that carries no part of the record.
	callTimeout = 3 * time.Second

	// longestGather is how long the coordinator waits for one more host at the end.
	// They all stop together, so it need not wait as long as for the start.
	longestGather = 30 * time.Second
)

// ErrNoRun says that too few hosts turned up.
var ErrNoRun = errors.New("the run never started; check that the first and last hosts in the list are running and can reach this one")

// Config describes one host.
type Config struct {
	Rank, Hosts int
	// Needed is a host without which the run does not start.
	Needed int
	// Wait is how long the others are waited for.
	Wait time.Duration
	// Prelude is how long the hosts need between agreeing and the start.
	Prelude time.Duration
	// Call opens a connection to a host's [Member.Serve].
	Call func(ctx context.Context, rank int) (net.Conn, error)
}

// Run is what the hosts agree on.
type Run struct {
	ID    string    // random, so that no two runs are confused
	Epoch time.Time // the start, on the wall clock of the host that chose it

	zero  time.Time     // the start, on this host's monotonic clock
	doubt time.Duration // how far from the coordinator's that may have been, when set
	drift atomic.Int64  // the furthest that it has since been proved to be
}

// ClockError returns about how far this host's Now has been from the coordinator's.
func (r *Run) ClockError() time.Duration { return max(r.doubt, time.Duration(r.drift.Load())) }

// Now returns the time since the start, which is negative before it.
func (r *Run) Now() time.Duration { return time.Since(r.zero) }

// Member is one host's part. Agree, Tell and HandIn are called in that order,
// one at a time.
type Member struct {
	cfg         Config
	coordinator coordinator
	calls       []call // to each coordinator
}

// New returns a host's member, ready to Serve.
func New(cfg Config) *Member {
	m := &Member{cfg: cfg, calls: make([]call, min(coordinators, cfg.Hosts))}
	m.coordinator = coordinator{present: map[int]bool{}, news: map[int]news{}, parts: map[int][]byte{}}
	return m
}

// Close hangs up on the coordinators.
func (m *Member) Close() {
	for i := range m.calls {
		m.calls[i].close()
	}
}

// Agree returns the run, which for a late or restarted host has already begun.
// It starts once every host has been ready, or the wait is over.
func (m *Member) Agree(ctx context.Context, ready func() bool) (*Run, error) {
	began := time.Now()
	for time.Since(began) < m.cfg.Wait*(coordinators+1)+longLead {
		for rank := range m.calls {
			if run := m.learn(ctx, rank, ready()); run != nil {
				m.coordinator.run.Store(run)
				return run, nil
			}
		}
		// Each stand-in gives those before it a whole wait to speak first.
		all, enough := m.coordinator.quorum(m.cfg)
		switch {
		case m.cfg.Rank == 0 && all:
			return m.begin(lead), nil
		case m.cfg.Rank < coordinators && enough && time.Since(began) > m.cfg.Wait*time.Duration(m.cfg.Rank+1):
			return m.begin(longLead), nil
		}
		if err := sleep(ctx, poll); err != nil {
			return nil, err
		}
	}
	return nil, ErrNoRun
}

func (m *Member) begin(lead time.Duration) *Run {
	zero := time.Now().Add(lead + m.cfg.Prelude)
	run := &Run{ID: rand.Text(), Epoch: zero.Truncate(time.Millisecond), zero: zero}
	m.coordinator.run.Store(run)
	return run
}

// learn returns the run, if the given coordinator knows it.
func (m *Member) learn(ctx context.Context, rank int, ready bool) (best *Run) {
	for range probes {
		asked := time.Now()
		r, err := m.ask(ctx, rank, request{Ready: ready}, callTimeout)
		if err != nil || r.ID == "" {
			return nil
		}
		if oneWay := time.Since(asked) / 2; best == nil || oneWay < best.doubt {
			best = &Run{ID: r.ID, Epoch: r.Epoch, doubt: oneWay, zero: asked.Add(oneWay - r.Now)}
		}
	}
	return best
}

// Tell leaves this host's latest news at the first coordinator that answers. If that
// is its own, it returns every host's that is no older than fresh.
func (m *Member) Tell(ctx context.Context, text []byte, fresh time.Duration) map[int][]byte {
	run := m.coordinator.run.Load()
	for rank := range m.calls {
		asked := run.Now()
		if r, err := m.ask(ctx, rank, request{News: text}, callTimeout); err == nil {
			run.drift.Store(max(run.drift.Load(), int64(asked-r.Now), int64(r.Now-run.Now())))
			if rank == m.cfg.Rank {
				return m.coordinator.latest(fresh)
			}
			break
		}
	}
	return nil
}

// HandIn leaves this host's part of the record at the first coordinator that answers,
// and returns the parts, by rank, that it is left holding: none if another host
// took it, all that came if the coordinator is its own, and its own if no coordinator answers.
func (m *Member) HandIn(ctx context.Context, part []byte) (map[int][]byte, error) {
	patience := min(m.cfg.Wait, longestGather)
	for rank := range m.calls {
		for began := time.Now(); time.Since(began) < patience/coordinators; {
			if _, err := m.ask(ctx, rank, request{Part: part}, callTimeout+longestGather); err == nil {
				if rank == m.cfg.Rank {
					return m.coordinator.gather(ctx, m.cfg.Hosts, patience)
				}
				return nil, nil
			}
			if err := sleep(ctx, poll); err != nil {
				return nil, err
			}
		}
	}
	return map[int][]byte{m.cfg.Rank: part}, nil
}

func (m *Member) ask(ctx context.Context, rank int, q request, timeout time.Duration) (r reply, err error) {
	if run := m.coordinator.run.Load(); run != nil {
		q.ID = run.ID
	}
	if rank == m.cfg.Rank {
		return m.coordinator.answer(rank, q), nil
	}
	l := &m.calls[rank]
	if l.conn == nil {
		conn, err := m.cfg.Call(ctx, rank)
		if err != nil {
			return r, err
		}
		*l = newCall(conn)
	}
	if r, err = l.exchange(ctx, q, timeout); err != nil {
		l.close()
	} else if q.ID != "" && r.ID != q.ID {
		err = fmt.Errorf("host %d is not in this run", rank)
	}
	return r, err
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}
