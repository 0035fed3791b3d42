package link

// An origin that has restarted takes up its children's connections, as package transport does: SCTP's restart takes
// a round trip, and the recall goes with its cookie. The simulated origin does so after any outage that is short enough.

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// RecallWait is the longest outage that a child's connection outlasts.
	RecallWait = 15 * time.Second
	// keptAfter is how long a new connection takes to be made, and then saved.
	keptAfter = 1500 * time.Millisecond
	// restartBytes is the length of a chunk of SCTP's handshake.
	restartBytes = 200
)

// keepsakes are what outlasts an origin's process.
type keepsakes struct {
	at       mesh.Time // when it ended
	children []mesh.Addr
}

// recalls reports whether a signal is a step of a recall.
func (s Signal) recalls() bool { return s >= restart && s <= recall }

// awaitsResumed reports whether this end has sent Resume, in a dial or a recall.
func (c *connection) awaitsResumed() bool { return c.awaits == resumed || c.recalled }

// keep notes the connections that an origin was using as it went.
func (w *webrtc) keep(now mesh.Time) {
	w.kept = keepsakes{at: now}
	for _, c := range w.order {
		if c.phase == established && c.expiry == mesh.Never && now-c.began >= keptAfter {
			w.kept.children = append(w.kept.children, c.addr)
		}
	}
}

// Forget loses what an origin had kept, as a new disk does.
func (l *Link) Forget() {
	if w, ok := l.wire.(*webrtc); ok {
		w.kept = keepsakes{}
	}
}

// Recall has an origin that can serve again call its children back, unless it has already.
func (l *Link) Recall() {
	w, ok := l.wire.(*webrtc)
	if !ok || l.now-w.kept.at > RecallWait {
		return
	}
	for _, child := range w.kept.children {
		if c := w.connection(child); c.phase == unconnected {
			c.phase, c.recalled, c.expiry, c.keepalive = parted, true, l.now+linger, l.now+keepaliveEvery
			w.sctp.signal(&c.association, l.self, child, restart, mesh.Addr(w.kept.at))
		}
	}
	w.kept.children = nil
}

// restarting takes a step of a recall, which names the time at which the origin went.
func (w *webrtc) restarting(p *Packet) {
	l, c, went := w.link, w.connection(p.From), p.named()
	switch {
	case p.Signal == restartAnswer:
		w.sctp.signal(&c.association, l.self, c.addr, recall, went)
	case w.metOrigin > mesh.Time(went): // a new connection has taken the old one's place
	case p.Signal == restart:
		w.sctp.signal(&c.association, l.self, c.addr, restartAnswer, went)
	default:
		w.hearRecall(c)
	}
}

// hearRecall resumes the connection, unless the origin has answered the offer of a new one.
func (w *webrtc) hearRecall(c *connection) {
	if c.awaits >= firstTurn {
		return
	}
	c.dropFrames()
	c.awaits, c.dialled = Data, true
	w.sctp.signal(&c.association, w.link.self, c.addr, resumed, 0)
	w.establish(c)
}
