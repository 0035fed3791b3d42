// Package fresh keeps a member that may be out of date from answering as if it were not. See journal/fresh-reads.md.
package fresh

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// inquireEvery keeps a flood of requests off the ledger's loop. Those that come sooner after an inquiry share the next.
const inquireEvery = 5 * time.Millisecond

// Gauge decides whether this member may answer from what it knows.
type Gauge struct {
	// Ledger is [keeper.Keeper.Confirm]. Follow waits until all else has caught up with the ledger.
	Ledger, Follow func() error

	mu      sync.Mutex
	next    *inquiry  // that has yet to begin, or nil
	began   time.Time // the last
	latest  time.Time // of those that have ended
	outcome error     // of that
}

type inquiry struct {
	done chan struct{}
	err  error
}

// Confirm returns nil once the ledger, and all that follows it, has whatever the group had decided before the call.
func (f *Gauge) Confirm(ctx context.Context) error {
	f.mu.Lock()
	if f.next == nil {
		f.next = &inquiry{done: make(chan struct{})}
		time.AfterFunc(inquireEvery-time.Since(f.began), f.inquire)
	}
	q := f.next
	f.mu.Unlock()
	select {
	case <-q.done:
		return q.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *Gauge) inquire() {
	f.mu.Lock()
	q, began := f.next, time.Now()
	f.next, f.began = nil, began
	f.mu.Unlock()
	defer close(q.done)
	q.err = f.Ledger()
	if q.err == nil {
		q.err = f.Follow()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !began.Before(f.latest) {
		f.latest, f.outcome = began, q.err
	}
}

// Doubt returns why the latest inquiry failed, or nil.
func (f *Gauge) Doubt() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.outcome
}

// Need is what a route must know to answer rightly.
type Need int

const (
	// Current routes are refused unless the member is up to date.
	Current Need = iota
	// Prompt routes are too, but need only the ledger. An encoder gives up on a member that a busy mesh holds up.
	Prompt
	// Candid routes say how the member is, which matters most when it is not up to date. They wait to find out, and then say so.
	Candid
	// Referred routes go to the group themselves, as a segment or an order does.
	Referred
	// Ageless routes give what is right however old it is.
	Ageless
)

// Router is a port's routes. None can be added without saying what it needs.
type Router struct {
	fresh    *Gauge
	mux      http.ServeMux
	patterns []string
}

// NewRouter returns one with no routes.
func NewRouter(f *Gauge) *Router { return &Router{fresh: f} }

func (rt *Router) ServeHTTP(w http.ResponseWriter, r *http.Request) { rt.mux.ServeHTTP(w, r) }

// Patterns returns those of all its routes.
func (rt *Router) Patterns() []string { return rt.patterns }

// Handle adds a route behind a door, which turns away those who may not use it.
func (rt *Router) Handle(pattern string, door func(http.Handler) http.Handler, n Need, h http.Handler) {
	rt.patterns = append(rt.patterns, pattern)
	rt.mux.Handle(pattern, door(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var err error
		switch n {
		case Current:
			err = rt.fresh.Confirm(r.Context())
		case Prompt:
			err = rt.fresh.Ledger()
		case Candid:
			_ = rt.fresh.Confirm(r.Context()) // the member's condition has the outcome
			err = r.Context().Err()
		}
		if err != nil {
			Unavailable(w, err.Error()+"; ask another member")
			return
		}
		h.ServeHTTP(w, r)
	})))
}

// Anyone is the door of a public route.
func Anyone(next http.Handler) http.Handler { return next }

// Unavailable answers that this origin does not know, so that a cache keeps nothing and asks another.
func Unavailable(w http.ResponseWriter, why string) {
	w.Header().Set("Cache-Control", "no-store")
	http.Error(w, why, http.StatusServiceUnavailable)
}
