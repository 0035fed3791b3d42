package stream

import (
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"layermesh/internal/core/mesh"
)

const noticeContext = "layermesh notice\x00"

// longestNoticeGap is the longest that a newcomer, who does not know the delay, waits to hear of a pause.
const longestNoticeGap = 2 * time.Second

// Notice is the broadcaster's promise of a pause: no segment after Newest is due before Until.
// It is never taken back, so a replay misleads nobody. Times are on the origin's clock, in whole milliseconds.
type Notice struct {
	At        mesh.Time // when Newest was still the newest segment
	Until     mesh.Time
	Clock     uint32 // as in [Format]
	Newest    Mark
	Signature [ed25519.SignatureSize]byte
}

// NoticeAfter is how long the feed is silent before the first notice. That is before viewers would ask a tracker.
func (f Format) NoticeAfter() time.Duration { return f.Segment + f.Delay/4 }

// NoticeEvery is the time from one notice to the next.
func (f Format) NoticeEvery() time.Duration { return min(f.Delay/8, longestNoticeGap) }

// NoticeHolds is how far ahead a notice promises. That leaves the next one a quarter of the delay
// in which to spread, and an encoder that was only cut off over half of the delay in which to come back.
func (f Format) NoticeHolds() time.Duration { return f.NoticeEvery() + f.Delay/4 }

// Sign returns the notice, signed for the broadcast with the given key and name.
func (n Notice) Sign(key ed25519.PrivateKey, name string) Notice {
	n.At, n.Until = n.At.Truncate(time.Millisecond), n.Until.Truncate(time.Millisecond)
	copy(n.Signature[:], ed25519.Sign(key, n.signed(Identity{key.Public().(ed25519.PublicKey), name})))
	return n
}

// Issued reports whether a notice is the broadcaster's own, and of this broadcast.
func (id Identity) Issued(n Notice) bool {
	return len(id.Key) == ed25519.PublicKeySize && ed25519.Verify(id.Key, n.signed(id), n.Signature[:])
}

func (n Notice) signed(id Identity) []byte {
	be := binary.BigEndian
	b := be.AppendUint64([]byte(noticeContext), id.Tag())
	for _, t := range []mesh.Time{n.At, n.Until, n.Newest.Due} {
		b = be.AppendUint64(b, uint64(t.Milliseconds()))
	}
	return be.AppendUint32(be.AppendUint32(b, n.Clock), n.Newest.Seq)
}

// LostTime reports whether a clock's new name says that it is the old clock, which has only lost time or been put back.
// Such a name is a little higher. A bound on the latest that the old clock could show holds for it too.
func LostTime(old, name uint32) bool { return name-old < 1<<8 }
