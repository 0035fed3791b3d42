// Package transport carries the mesh's frames between real nodes, as
// docs/developers/transport.md specifies: who a node is, how two of them meet through a
// third, and how frames fit into messages.
//
// It does no I/O of its own. A [Stack] supplies data channels and sockets, so
// the same code runs over the native stack and over a browser's own WebRTC. Unless it says
// otherwise, everything here must be called on the [node.Loop].
package transport

import (
	"net/netip"
	"runtime"
	"time"
)

// inBrowser keeps out of the page, which must stay small, what only a native node can reach.
const inBrowser = runtime.GOOS == "js"

// Lane is one of a pipe's two reliable, ordered streams of messages.
type Lane uint8

// The lanes, numbered as their data channels are. A socket has only Control.
const (
	Control Lane = iota
	Bulk
)

// Stack is the platform's WebRTC, WebSockets and HTTP. No method of it, or of what it
// returns, may block or call an event; failure is reported by Events.Closed.
type Stack interface {
	// Connect starts a connection that answers offer, or makes one if it is nil.
	Connect(offer *Description, ev Events) Conn
	// Socket opens a WebSocket.
	Socket(url string, ev Events) Pipe
	// Fetch begins an HTTP GET for a body of up to limit bytes. It calls done once, off the loop, even if it is cancelled.
	// A byteRange that is not empty is its Range header.
	Fetch(url, byteRange string, limit int, done func(Reply)) (cancel func())
}

// Reply is how a fetch ended.
type Reply struct {
	Status    int    // 0 if no answer came, or it was cut short or too long
	Body      []byte // if the status is 200 or 206
	Untrusted bool   // the server has a bad certificate. A browser does not say
}

// Resolver is a [Stack] that can tell apart the servers behind a name. A browser's cannot.
type Resolver interface {
	// Servers calls done, off the loop, with a copy of an address for each server, or with nil if there is only one.
	// Each copy ends in a fragment, which steers any fetch to that server. If the name cannot be looked up, done is not called.
	Servers(address string, done func([]string))
}

// Server is a [Stack] that may have the upload for thousands of neighbours.
type Server interface {
	// Capacity returns that upload, or 0.
	Capacity() float64
}

// Batcher is a [Stack] that knows when each message arrived, and so can keep them back without spoiling the mesh's measurements.
type Batcher interface {
	// Batch has the connections' messages handed over in batches, and beat called after each, off the loop. That returns how long
	// it is from one to the next, or 0 to end them. It replaces any earlier request that has not yet begun. A system that cannot do so ignores it.
	Batch(beat func() time.Duration)
	// Waited returns how long ago a connection's message arrived. It is for calling while that is being handed over.
	Waited() time.Duration
}

// Pipe is a socket or a WebRTC connection.
type Pipe interface {
	// Send queues a message of up to MaxMessage bytes, which it may keep.
	Send(lane Lane, msg []byte)
	// Buffered returns how many bytes are queued on a lane.
	Buffered(lane Lane) int
	// Close gives the control lane a moment to drain, and frees everything.
	Close()
}

// Gatherer is a [Pipe] that needs no new copy of a block to put a header before it.
type Gatherer interface {
	// SendParts is Send for a message that is head followed by body.
	SendParts(lane Lane, head, body []byte)
}

// Conn is a WebRTC connection.
type Conn interface {
	Pipe
	// Accept takes the answer to this connection's offer.
	Accept(answer Description)
	// AddCandidate takes a candidate that came after the offer or answer.
	AddCandidate(c Candidate)
}

// Located is a [Pipe] that can tell where its far end is. A browser's cannot.
type Located interface {
	// RemoteIP returns the address that answered its ICE checks, or took its call, once it is open.
	RemoteIP() netip.Addr
}

// Events is what a pipe reports. They take the loop themselves, so they must be
// called off it, and are harmless after Close.
type Events struct {
	// Described gives a connection's own offer or answer, with the candidates
	// found so far, and again whenever there are more.
	Described func(d Description, complete bool)
	// Opened comes after Described and before any Message.
	Opened func()
	// Message hands over a message for good.
	Message func(lane Lane, msg []byte)
	// Untrusted, if set, comes before Closed when a socket's server has a bad certificate. A browser does not say.
	Untrusted func()
	Closed    func()
}
