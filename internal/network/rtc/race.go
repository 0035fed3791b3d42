package rtc

import (
	"net/netip"
	"sync"
	"time"

	"layermesh/internal/network/transport"
)

// race is a call to a tracker: by a data channel, and by a socket too if that seems to be getting nowhere.
// It becomes whichever pipe is the first to bring a message.
type race struct {
	ev     transport.Events
	socket func(transport.Events) transport.Pipe

	mu               sync.Mutex
	timer            *time.Timer
	direct, fallback *runner // once each has begun
	directLost       bool
	winner           *runner
	over             bool
}

// runner is one of the two.
type runner struct {
	transport.Pipe
	ended bool
}

// hedge has the socket tried after some time, in place of any other.
func (r *race) hedge(after time.Duration) { r.plan(after, r.trySocket) }

// plan is hedge, for anything that is to be done then.
func (r *race) plan(after time.Duration, do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.timer != nil {
		r.timer.Stop()
	}
	r.timer = time.AfterFunc(after, do)
}

func (r *race) trySocket() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.over && r.winner == nil && r.fallback == nil {
		r.fallback = new(runner)
		r.fallback.Pipe = r.socket(r.eventsOf(r.fallback))
	}
}

// enter takes the data channel, and returns where its events go. It is not ok if the race has been decided.
func (r *race) enter(p transport.Pipe) (ev transport.Events, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.over || r.winner != nil {
		return ev, false
	}
	r.direct = &runner{Pipe: p}
	return r.eventsOf(r.direct), true
}

func (r *race) eventsOf(p *runner) transport.Events {
	return transport.Events{
		Opened:    func() {},
		Untrusted: r.ev.Untrusted,
		Closed:    func() { r.lose(p) },
		Message: func(lane transport.Lane, msg []byte) {
			first, won := r.win(p)
			if first {
				r.ev.Opened()
			}
			if won {
				r.ev.Message(lane, msg)
			}
		},
	}
}

func (r *race) win(p *runner) (first, won bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if first = r.winner == nil && !r.over; first {
		r.winner = p
		r.closeAllBut(p)
	}
	return first, r.winner == p
}

// closeAllBut needs mu.
func (r *race) closeAllBut(spared *runner) {
	r.timer.Stop()
	for _, p := range [...]*runner{r.direct, r.fallback} {
		if p != nil && p != spared {
			p.Close()
		}
	}
}

// lose takes in that a pipe has closed. A knock that is still unanswered is not waited for.
func (r *race) lose(p *runner) {
	r.mu.Lock()
	p.ended = true
	ends := r.winner == p || r.winner == nil && p == r.fallback && (r.direct == nil || r.directLost)
	r.mu.Unlock()
	if ends {
		r.end()
	}
}

// giveUpDirect leaves the race to the socket, unless the data channel had won it.
func (r *race) giveUpDirect() {
	r.mu.Lock()
	r.directLost = true
	ends := r.winner == nil && r.fallback != nil && r.fallback.ended
	r.mu.Unlock()
	if ends {
		r.end()
	}
	r.trySocket()
}

// refuse takes in that the door has no room. A socket that has got in all the same is kept.
func (r *race) refuse() {
	if !r.socketHasWon() {
		r.end()
	}
}

func (r *race) socketHasWon() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.winner != nil && r.winner == r.fallback
}

func (r *race) end() {
	if r.stop() {
		r.ev.Closed()
	}
}

// stop reports whether the race was still on.
func (r *race) stop() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	was := !r.over
	r.over = true
	r.closeAllBut(nil)
	return was
}

func (r *race) Close() { r.stop() }

// won returns the winner's pipe, or nil.
func (r *race) won() transport.Pipe {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.winner == nil {
		return nil
	}
	return r.winner.Pipe
}

// Send must follow a message from the tracker, which always speaks first.
func (r *race) Send(lane transport.Lane, msg []byte) { r.won().Send(lane, msg) }

func (r *race) Buffered(lane transport.Lane) int { return r.won().Buffered(lane) }

// IsDirect implements [transport.Called].
func (r *race) IsDirect() bool {
	_, direct := r.won().(*call)
	return direct
}

// RemoteIP implements [transport.Located].
func (r *race) RemoteIP() (ip netip.Addr) {
	if p, ok := r.won().(transport.Located); ok {
		ip = p.RemoteIP()
	}
	return ip
}
