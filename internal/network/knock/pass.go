package knock

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// A pass's first 32 bits are the marker's five, which put it in 240.0.0.0/5, one that says it is only a quote, and then the tick and the stamp.
	marker    = 240 << 24
	quoteBit  = 1 << (tickBits + stampBits)
	tickBits  = 7
	stampBits = 19
	// Its last 16 are firstPort, and one more for each [wire.TurnUnit] of the wait. Browsers distrust lower ports.
	firstPort = 1024

	tick = 250 * time.Millisecond
	// A quote may be reserved for Life after it was given. A pass admits from early before its turn, until Life after.
	Life  = 6 * time.Second
	early = time.Second
	// LongestLife is for how long after its turn a pass can be known at all.
	LongestLife = 30 * time.Second
)

var be = binary.BigEndian

// Pass is a wait, with a stamp that only someone at the address that knocked can know.
// A forger would send half a million packets for each that it guessed.
type Pass [6]byte

// Wait returns how long after the answer the viewer is to call.
func (p Pass) Wait() time.Duration { return time.Duration(be.Uint16(p[4:])-firstPort) * wire.TurnUnit }

// Booked reports whether the door is holding the turn already. Otherwise the viewer must reserve it.
func (p Pass) Booked() bool { return be.Uint32(p[:])&quoteBit == 0 }

func (p Pass) isMarked() bool {
	return be.Uint32(p[:])&^(2*quoteBit-1) == marker && be.Uint16(p[4:]) >= firstPort
}

// Stamper gives out passes, and knows them again without having kept any.
type Stamper struct{ key [sha256.Size]byte }

// NewStamper returns one with a secret of its own.
func NewStamper() *Stamper {
	s := new(Stamper)
	rand.Read(s.key[:])
	return s
}

// LastingStamper returns one that is the same whenever it is made from a secret, so that turns outlast a restart.
func LastingStamper(secret []byte) *Stamper {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("layermesh stamp"))
	return &Stamper{[sha256.Size]byte(mac.Sum(nil))}
}

// Issue returns a source's pass.
func (s *Stamper) Issue(now mesh.Time, to mesh.Source, wait time.Duration, booked bool) (p Pass) {
	head := marker | uint32(now/tick)%(1<<tickBits)<<stampBits
	if !booked {
		head |= quoteBit
	}
	be.PutUint32(p[:], head)
	be.PutUint16(p[4:], uint16(firstPort+min(wait, wire.LongestTurn)/wire.TurnUnit))
	mac := hmac.New(sha256.New, s.key[:])
	mac.Write(be.AppendUint64(be.AppendUint64(p[:], uint64(to)), uint64(now/tick)))
	be.PutUint32(p[:], head|be.Uint32(mac.Sum(nil))%(1<<stampBits))
	return p
}

// Turn returns when a pass's turn is, if it was given to that source within [Life].
func (s *Stamper) Turn(now mesh.Time, from mesh.Source, p Pass) (at mesh.Time, ok bool) {
	given, ok := s.given(now, from, p)
	return given + p.Wait(), ok && now-given < Life
}

// Admits returns when a pass was given, if that was to this source, and its turn is now. A host that was away, and has been back since some time, allows for that.
func (s *Stamper) Admits(now, back mesh.Time, from mesh.Source, p Pass) (given mesh.Time, ok bool) {
	given, ok = s.given(now-p.Wait()+early, from, p)
	return given, ok && now-max(given+p.Wait(), back) < Life
}

// given returns when a pass was, if it is genuine and that was shortly before some time.
func (s *Stamper) given(by mesh.Time, from mesh.Source, p Pass) (at mesh.Time, ok bool) {
	ago := (uint32(by/tick) - be.Uint32(p[:])>>stampBits) % (1 << tickBits)
	at = (by/tick - mesh.Time(ago)) * tick
	genuine := s.Issue(at, from, p.Wait(), p.Booked())
	return at, hmac.Equal(genuine[:], p[:])
}
