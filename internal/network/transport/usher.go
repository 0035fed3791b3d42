package transport

// A page has a second to spare while its peer downloads, and a handshake takes most of that. The page knows nothing
// of the protocol, so a tracker ushers it: it takes plain SDP, finds contacts, and signals to them in the page's name.
// The peer then adopts the connections. docs/developers/transport.md has the messages.

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/pacer"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/ticket"
)

const (
	// usherContext begins a page's first message, and what it signs.
	usherContext = "layermesh usher\x00"
	// maxUshered is as many parents as a newcomer dials at once.
	maxUshered = 6
	tokenLen   = addrLen + 4 // the far end, and the session
)

// ushering is what a tracker keeps of the handshakes that it has begun for a page.
type ushering struct {
	contacts []mesh.Addr
	offers   int    // so far; each goes to the contact in its place
	session  uint32 // of the first, from which the rest count
	answered [maxUshered]bool
}

// examinePage checks a page's request to be ushered: the context, its key, and its signature of the context and the
// challenge's whole message. A page has no ticket yet. It may be called off the loop.
func (s *Site) examinePage(challenge, msg []byte) credential {
	const keyEnd = len(usherContext) + ed25519.PublicKeySize
	if s.rule.Issuer != nil || len(msg) != keyEnd+ed25519.SignatureSize || string(msg[:len(usherContext)]) != usherContext {
		return credential{}
	}
	key := msg[len(usherContext):keyEnd]
	if !ed25519.Verify(key, slices.Concat([]byte(usherContext), []byte{msgChallenge}, challenge), msg[keyEnd:]) {
		return credential{}
	}
	return credential{addr: addrOf(key), term: ticket.Forever, page: true}
}

// usher takes a page's request, and then each of its offers.
func (sb *SignalServer) usher(now mesh.Time, v *visitor, msg []byte) {
	u := v.ushering
	if u == nil {
		// This Hello has too little upload for the page to be introduced to others. Not being a newcomer's
		// first, it is given no contacts in a surge, when the tracker has no upload for SDP.
		v.ushering = &ushering{session: rand.Uint32()}
		sb.hello(now, v, (&wire.Hello{Stream: sb.site.link.Stream.Tag(), Upload: pacer.LeastRate, State: mesh.Joining}).Append(nil))
		return
	}
	if i := u.offers; i < len(u.contacts) {
		u.offers++
		if d, ok := ParseSDP(string(msg)); ok {
			sb.pass(now, v, v.addr, u.contacts[i], signal{kind: sigOffer, session: u.session + uint32(i), Description: d})
		}
	}
}

// receive takes a frame from the tracker, in the page's place.
func (u *ushering) receive(f mesh.Frame) {
	var m wire.Introduction
	if u != nil && m.Decode(f) == nil && u.offers == 0 {
		u.contacts = m.Contacts[:min(len(m.Contacts), maxUshered)]
	}
}

// translate gives the page the first answer to each of its offers: the offer's number, a token for [Endpoint.Adopt], and the SDP.
func (v *visitor) translate(from mesh.Addr, s signal) {
	u := v.ushering
	if u == nil || s.kind != sigAnswer {
		return
	}
	if i := s.session - u.session; i < uint32(u.offers) && u.contacts[i] == from && !u.answered[i] {
		u.answered[i] = true
		send(v.pipe, fmt.Appendf(nil, "%d %x %s", i, be.AppendUint32(be.AppendUint64(nil, uint64(from)), s.session), s.SDP(false)))
	}
}

// Resumed returns the anonymous identity that has a given Ed25519 seed.
func Resumed(seed []byte) Identity {
	key := ed25519.NewKeyFromSeed(seed)
	return Identity{addrOf(key.Public().(ed25519.PublicKey)), key}
}

// Adopt takes over a handshake that a tracker ushered, and returns its far end, or 0. The stack's next connection must
// be the one that made the offer. The answer is then the next message on the line to that tracker.
func (e *Endpoint) Adopt(now mesh.Time, tracker mesh.Addr, token string) mesh.Addr {
	b, err := hex.DecodeString(token)
	if err != nil || len(b) != tokenLen {
		return 0
	}
	to := mesh.Addr(be.Uint64(b))
	if e.handshakes[to] != nil || e.conns[to] != nil {
		return 0
	}
	e.connect(now, to, handshake{via: tracker, session: be.Uint32(b[addrLen:]), offerer: true, told: MaxCandidates}, nil)
	return to
}
