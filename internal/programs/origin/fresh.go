package origin

import (
	"context"
	"net/http"
	"sync"
	"time"

	"layermesh/internal/ledger/keeper"
)

// inquireEvery keeps a flood of requests off the ledger's loop. Those that come sooner after an inquiry share the next.
const inquireEvery = 5 * time.Millisecond

// freshness decides whether this member may answer from what it knows. See journal/fresh-reads.md.
type freshness struct {
	keeper *keeper.Keeper
	server context.Context
	steps  chan chan struct{} // asks the follower for one, and to say when it has made it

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

// confirm returns nil once the ledger, and all that follows it, has whatever the group had decided before the call.
func (f *freshness) confirm(ctx context.Context) error {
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

func (f *freshness) inquire() {
	f.mu.Lock()
	q, began := f.next, time.Now()
	f.next, f.began = nil, began
	f.mu.Unlock()
	defer close(q.done)
	if q.err = f.keeper.Confirm(); q.err == nil {
		made := make(chan struct{})
		select {
		case f.steps <- made:
			<-made
		case <-f.server.Done():
		}
		if f.server.Err() != nil {
			q.err = keeper.ErrStopped
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !began.Before(f.latest) {
		f.latest, f.outcome = began, q.err
	}
}

// doubt returns why the latest inquiry failed, or nil.
func (f *freshness) doubt() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.outcome
}

// need is what a route must know to answer rightly.
type need int

const (
	// current routes are refused unless the member is up to date.
	current need = iota
	// prompt routes are too, but need only the ledger. An encoder gives up on a member that a busy mesh holds up.
	prompt
	// candid routes say how the member is, which matters most when it is not up to date. They wait to find out, and then say so.
	candid
	// referred routes go to the group themselves, as a segment or an order does.
	referred
	// ageless routes give what is right however old it is.
	ageless
)

// router is a port's routes. None can be added without saying what it needs.
type router struct {
	fresh *freshness
	mux   http.ServeMux
	needs map[string]need // by pattern
}

func newRouter(f *freshness) *router { return &router{fresh: f, needs: map[string]need{}} }

func (rt *router) ServeHTTP(w http.ResponseWriter, r *http.Request) { rt.mux.ServeHTTP(w, r) }

// handle adds a route behind a door, which turns away those who may not use it.
func (rt *router) handle(pattern string, door func(http.Handler) http.Handler, n need, h http.Handler) {
	rt.needs[pattern] = n
	rt.mux.Handle(pattern, door(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var err error
		switch n {
		case current:
			err = rt.fresh.confirm(r.Context())
		case prompt:
			err = rt.fresh.keeper.Confirm()
		case candid:
			_ = rt.fresh.confirm(r.Context()) // the member's condition has the outcome
			err = r.Context().Err()
		}
		if err != nil {
			unavailable(w, err.Error()+"; ask another member")
			return
		}
		h.ServeHTTP(w, r)
	})))
}

// anyone is the door of a public route.
func anyone(next http.Handler) http.Handler { return next }

// unavailable answers that this origin does not know, so that a cache keeps nothing and asks another.
func unavailable(w http.ResponseWriter, why string) {
	w.Header().Set("Cache-Control", "no-store")
	http.Error(w, why, http.StatusServiceUnavailable)
}
