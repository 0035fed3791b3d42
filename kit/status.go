package kit

import (
	"math"
	"sync"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/programs/explain"
	"layermesh/internal/programs/watch"
	"layermesh/internal/video/output"
)

// The states of a session.
const (
	StateStopped  = "stopped"
	StateJoining  = "joining"
	StateQueued   = "queued"    // there is no picture, and it will keep trying
	StateBaseOnly = "base_only" // there is a picture, held to the lowest quality
	StatePlaying  = "playing"
	StateOffAir   = "off_air"
	StateFailed   = "failed" // it has stopped by itself, and Message says why
)

// Status is how a session is faring. Its counts are since the last Start.
type Status struct {
	State   string
	Reason  string // finer than the state, and named as by `watch --json`
	Message string // for the viewer, in English
	Title   string // of the match, if the broadcast has a programme

	Ticket        string // unneeded, awaited, valid, expiring or lacking
	TicketProblem string

	Kbps              int // of the last segment, or 0 if there is no picture
	Played, Skipped   int // segments
	Parents, Children int // the neighbours that it fetches from, and serves

	// Bytes of video. A relay counts as a peer.
	FromOriginBytes, FromPeersBytes, FromCDNBytes, SharedBytes int64
	// SentBytes is all that has left the device, with requests and packet headers.
	SentBytes int64
}

// Listener is told of a session's status at each change of state, and every second while it runs. Calls come one at a time, on a
// thread that is not the app's. A slow listener delays nothing, and is next told of the latest.
type Listener interface {
	OnStatus(status *Status)
}

// board holds the latest status, and tells the listener of it.
type board struct {
	mu       sync.Mutex
	status   Status
	listener Listener
	untold   bool
	telling  bool // a goroutine is in tell
}

func (b *board) read() *Status {
	b.mu.Lock()
	defer b.mu.Unlock()
	return new(b.status)
}

func (b *board) listen(l Listener) { b.change(func() { b.listener = l }) }

func (b *board) post(s Status) { b.change(func() { b.status = s }) }

// end keeps the counts.
func (b *board) end(state, message string) {
	b.change(func() {
		s := &b.status
		s.State, s.Reason, s.Message = state, "", message
		s.Kbps, s.Parents, s.Children = 0, 0, 0
	})
}

func (b *board) change(edit func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	edit()
	b.untold = b.listener != nil
	if b.untold && !b.telling {
		b.telling = true
		go b.tell()
	}
}

func (b *board) tell() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.untold {
		listener, status := b.listener, b.status
		b.untold = false
		b.mu.Unlock()
		listener.OnStatus(&status)
		b.mu.Lock()
	}
	b.telling = false
}

// reporter is the [watch.Output] that keeps a board up to date.
type reporter struct {
	board  *board
	teller explain.Teller
	hls    *output.HLS
	kbps   int
	title  string
}

func (r *reporter) Play(_ mesh.Time, p peer.Play) error {
	bytes := 0
	for layer := range p.Layers {
		bytes += p.Segment.Sizes[layer]
	}
	r.kbps = 0
	if bytes > 0 {
		r.kbps = int(math.Round(float64(bytes) / p.Segment.Length().Seconds() / mesh.Kbps))
	}
	return nil
}

func (r *reporter) Status(at mesh.Time, s watch.Status) error {
	if s.State != mesh.Playing && s.State != mesh.BaseOnly {
		r.kbps = 0
	}
	if !r.hls.Lingers() { // an app that is told of the next match will load the playlist again
		r.title = s.Showing.Title
	}
	r.board.post(Status{
		State: s.State.String(), Reason: s.Reason.String(), Message: s.Message(at, &r.teller).String(), Title: r.title,
		Ticket: s.Ticket.State.String(), TicketProblem: s.Ticket.Message,
		Kbps: r.kbps, Played: s.Played, Skipped: s.Skipped, Parents: s.Parents, Children: s.Children,
		FromOriginBytes: s.FromOrigin, FromPeersBytes: s.FromPeers, FromCDNBytes: s.FromCDN, SharedBytes: s.ServedBytes, SentBytes: s.SentBytes,
	})
	return nil
}
