package transport

import (
	"crypto/sha256"
	"net/netip"
	"slices"
	"strings"
)

// MaxCandidates bounds the addresses that one handshake can make a node probe.
const MaxCandidates = 8

// The kinds of signal.
const (
	sigOffer       = 1 + iota // sent again, whole, when there are more candidates
	sigAnswer                 // likewise
	sigBusy                   // from the node that was dialled
	sigUnreachable            // from the relay, on that node's behalf
	sigCrossed                // from the node that was dialled: it is dialling too, and its offer stands
)

// sealed is added to the kind of an offer that has a seal.
const sealed = 8

// signal is one step of a handshake.
type signal struct {
	kind    byte
	session uint32 // chosen by the dialler, to tell its attempts apart
	Description
	near nearness // of its sender, as far as whoever hands it over knows
}

// Description is the part of an offer or answer that is not the same every time.
type Description struct {
	Fingerprint     [sha256.Size]byte // of the DTLS certificate
	Ufrag, Password string            // for ICE
	Candidates      []Candidate

	seal []byte // by which an offer through a neighbour shows whose it is, and which of two is the later
}

// Candidate is a UDP address at which a node may be reached.
type Candidate struct {
	Type CandidateType
	IP   netip.Addr
	Name string // instead of IP: the mDNS name behind which a browser hides it
	Port uint16
}

// CandidateType says how a candidate was found.
type CandidateType uint8

// The types of candidate, best first.
const (
	Host      CandidateType = iota // an address of the computer itself
	Reflexive                      // the outside of its NAT
	Relayed                        // on a TURN server
)

// The forms of a candidate's address.
const (
	formIPv4 = 1 + iota
	formIPv6
	formName
)

func (s signal) append(b []byte) []byte {
	first := byte(s.near)<<4 | s.kind
	if s.seal != nil {
		first |= sealed
	}
	b = append(be.AppendUint32(append(b, first), s.session), s.seal...)
	if s.kind > sigAnswer {
		return b
	}
	b = appendText(appendText(append(b, s.Fingerprint[:]...), s.Ufrag), s.Password)
	for _, c := range s.Candidates {
		switch kind := byte(c.Type) << 4; {
		case c.IP.Is4():
			b = append(append(b, kind|formIPv4), c.IP.AsSlice()...)
		case c.IP.Is6():
			b = append(append(b, kind|formIPv6), c.IP.AsSlice()...)
		default:
			b = appendText(append(b, kind|formName), c.Name)
		}
		b = be.AppendUint16(b, c.Port)
	}
	return b
}

func appendText(b []byte, s string) []byte { return append(append(b, byte(len(s))), s...) }

func decodeSignal(b []byte) (s signal, ok bool) {
	r := reader{rest: b}
	first := r.next(1)[0]
	s.kind, s.near, s.session = first&0xf, nearness(first>>4), be.Uint32(r.next(4))
	if s.kind == sealed|sigOffer {
		s.kind, s.seal = sigOffer, slices.Clone(r.next(sealLen))
	}
	if s.kind == sigOffer || s.kind == sigAnswer {
		copy(s.Fingerprint[:], r.next(sha256.Size))
		s.Ufrag, s.Password = r.text(), r.text()
		for len(r.rest) > 0 && len(s.Candidates) < MaxCandidates {
			s.Candidates = append(s.Candidates, r.candidate())
		}
		if !s.valid() {
			return s, false
		}
	}
	return s, !r.short && len(r.rest) == 0 && s.kind >= sigOffer && s.kind <= sigCrossed && s.near <= sameMachine
}

// reader yields zeroes once its bytes run out, and remembers that they did.
type reader struct {
	rest  []byte
	short bool
}

func (r *reader) next(n int) (b []byte) {
	if n > len(r.rest) {
		r.rest, r.short = nil, true
		return make([]byte, n)
	}
	b, r.rest = r.rest[:n], r.rest[n:]
	return b
}

func (r *reader) text() string { return string(r.next(int(r.next(1)[0]))) }

func (r *reader) candidate() (c Candidate) {
	kind := r.next(1)[0]
	switch c.Type = CandidateType(kind >> 4); kind & 0xf {
	case formIPv4:
		c.IP, _ = netip.AddrFromSlice(r.next(4))
	case formIPv6:
		c.IP, _ = netip.AddrFromSlice(r.next(16))
	case formName:
		c.Name = r.text()
	}
	c.Port = be.Uint16(r.next(2))
	return c
}

// valid also ensures that no text from a stranger can add a line to the SDP.
func (d Description) valid() bool {
	for _, c := range d.Candidates {
		if !c.valid() {
			return false
		}
	}
	// The least lengths are those of RFC 8839.
	return isToken(d.Ufrag, 4, "+/") && isToken(d.Password, 22, "+/")
}

func (c Candidate) valid() bool {
	name, local := strings.CutSuffix(c.Name, ".local")
	unicast := c.IP.IsGlobalUnicast() || c.IP.IsLoopback()
	return c.Type <= Relayed && c.Port != 0 && (unicast && !c.IP.Is4In6() && c.IP.Zone() == "" || local && isToken(name, 1, "-"))
}

// isToken reports whether s is letters, digits and the given marks.
func isToken(s string, shortest int, marks string) bool {
	const longest = 64 // twice what any stack uses
	return len(s) >= shortest && len(s) <= longest && !strings.ContainsFunc(s, func(r rune) bool {
		return !('a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || strings.ContainsRune(marks, r))
	})
}
