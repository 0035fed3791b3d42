package peer

import (
	"math/rand/v2"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
)

// Sources is the side of a [Peer] that faces HTTPS. Its methods are called as the peer's own are.
type Sources struct{ peer *Peer }

func (s *Sources) init(_ mesh.Time, p *Peer, _ *rand.Rand) { s.peer = p }

// Use replaces the sources. There are none at first. It needs [Config.HTTPS].
func (s *Sources) Use(now mesh.Time, sources []cdn.Source) {}

// Allow sets the bytes a second that the viewer may take from a CDN for the upper layers: 0, as at first, up to [cdn.Unlimited].
func (s *Sources) Allow(now mesh.Time, rate float64) {}

// Answer ends a request. The body is never written to again, so the peer may keep it.
func (s *Sources) Answer(now mesh.Time, r cdn.Request, outcome cdn.Outcome, body []byte) {}

// HeadStart is what a page did before there was a peer. All of it is checked again, but for the time.
type HeadStart struct {
	// The origin's clock, of the given name, showed from Earliest to Latest at some time between Sent and Answered,
	// which are on the driver's. Answered is 0 if the page has not had the time.
	Clock                            uint32
	Sent, Answered, Earliest, Latest mesh.Time

	Fetched []Fetched // each manifest before its layers
	// Next is the number after the last that the page has played or reported as skipped, or 0 if it has had no picture.
	// The peer plays or skips that one first.
	Next uint32
}

// Fetched is an object, and where it came from.
type Fetched struct {
	cdn.Request
	Body []byte
}

// TakeOver carries on from a page. It is called at most once, after [Sources.Use] and before the peer has played anything.
func (s *Sources) TakeOver(now mesh.Time, h HeadStart) {}
