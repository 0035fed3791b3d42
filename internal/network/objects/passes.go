package objects

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// MaxPassesLen bounds [Passes]. That is over half an hour of usual segments.
	MaxPassesLen = 4 + 256*passLen
	// proofLife is how far a proof's time may be from the server's. One that leaks from a log is soon of no use.
	proofLife = time.Minute
	sealLen   = 8 + ed25519.PublicKeySize + ed25519.SignatureSize
)

// Passes is a run of passes, as it is sent: the first period or segment that it covers, and then each [Pass].
type Passes []byte

// Passes returns those that cover a range of seconds, or as many as fit.
func (n Names) Passes(first, last uint32) Passes {
	return n.passes(first-first%PassSegments, last, PassSegments)
}

func (n Names) passes(first, last, step uint32) Passes {
	p := binary.BigEndian.AppendUint32(nil, first)
	for seq := first; seq <= last && len(p) < MaxPassesLen; seq += step {
		p = append(p, n.Pass(seq)...)
	}
	return p
}

// For returns the pass that covers a second, or nil.
func (p Passes) For(second uint32) Pass { return p.find(second, PassSegments) }

func (p Passes) find(seq, step uint32) Pass {
	if len(p) < 4 || seq < binary.BigEndian.Uint32(p) {
		return nil
	}
	i := int((seq - binary.BigEndian.Uint32(p)) / step)
	if i >= (len(p)-4)/passLen {
		return nil
	}
	return Pass(p[4+i*passLen:][:passLen])
}

// Prove returns what a viewer shows for its passes. Every neighbour has seen its ticket, so it also signs the
// origin's time with the key that the ticket names. A proof works for whoever is sent it, so it must go
// only to servers in the signed list.
func (n Names) Prove(ticket string, key ed25519.PrivateKey, origin mesh.Time) string {
	at := binary.BigEndian.AppendUint64(nil, uint64(origin))
	seal := slices.Concat(at, key.Public().(ed25519.PublicKey), ed25519.Sign(key, n.claim(at)))
	return base64.RawURLEncoding.EncodeToString(seal) + "/" + ticket
}

// Examine returns the ticket in a proof, and the key of whoever made the proof, if that was lately.
func (n Names) Examine(proof string, origin mesh.Time) (ticket string, holder ed25519.PublicKey, ok bool) {
	text, ticket, _ := strings.Cut(proof, "/")
	seal, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(seal) != sealLen {
		return "", nil, false
	}
	at, holder := mesh.Time(binary.BigEndian.Uint64(seal)), seal[8:][:ed25519.PublicKeySize]
	return ticket, holder, at > origin-proofLife && at < origin+proofLife && ed25519.Verify(holder, n.claim(seal[:8]), seal[8+len(holder):])
}

func (n Names) claim(at []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte("layermesh passes\x00"), n.Tag), at...)
}
