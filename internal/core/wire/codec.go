package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"layermesh/internal/core/mesh"
)

// ErrMalformed is the reason for rejecting any frame.
var ErrMalformed = errors.New("malformed message")

var be = binary.BigEndian

// Stamp is the low 16 bits of a node's clock in milliseconds. Only differences
// between stamps mean anything.
type Stamp uint16

// StampAt returns the stamp of an instant.
func StampAt(t mesh.Time) Stamp { return Stamp(t / time.Millisecond) }

// Since returns how far s is after t, if they are within half a minute.
func (s Stamp) Since(t Stamp) time.Duration { return time.Duration(int16(s-t)) * time.Millisecond }

// A rate in bytes a second travels as a 16-bit float, with five bits of
// exponent and eleven of fraction: a float32 with both ends cut off.
const (
	rateShift = 12
	rateBias  = 127 << 23
	maxRate   = 0xFFF0_0000
)

func appendRate(b []byte, rate float64) []byte {
	if !(rate > 1) {
		return append(b, 0, 0)
	}
	bits := math.Float32bits(float32(min(rate, maxRate)))
	return be.AppendUint16(b, uint16((bits-rateBias+1<<(rateShift-1))>>rateShift))
}

// A wait travels as seven bits, in units of waitUnit.
const (
	waitUnit = 16 * time.Millisecond
	waitMask = 0x7f
)

func waitByte(d time.Duration) byte { return byte(min(max(d, 0)/waitUnit, waitMask)) }

func waitOf(b byte) time.Duration { return time.Duration(b&waitMask) * waitUnit }

// An instant travels as milliseconds from 1970, in instantLen bytes. latestMs keeps
// it far from overflow: the year 2109.
const (
	instantLen = 6
	latestMs   = 1 << 42
)

func appendInstant(b []byte, t mesh.Time) []byte {
	ms := t.Milliseconds()
	return be.AppendUint32(be.AppendUint16(b, uint16(ms>>32)), uint32(ms))
}

// fractionByte encodes a number from 0 to 1.
func fractionByte(x float64) byte { return byte(min(max(x, 0), 1)*255 + 0.5) }

// reader takes fields off the front of a frame. Once it runs short or meets a
// value out of range it returns zeros, and end reports the failure.
type reader struct {
	rest []byte
	bad  bool
}

func read(f mesh.Frame, kind Kind) reader {
	if KindOf(f) != kind {
		return reader{bad: true}
	}
	rest, ok := fields(f.Head)
	return reader{rest, !ok}
}

func (r *reader) require(ok bool) {
	if !ok {
		r.rest, r.bad = nil, true
	}
}

func (r *reader) more() bool { return len(r.rest) > 0 }

func (r *reader) end() error {
	if r.bad || r.more() {
		return ErrMalformed
	}
	return nil
}

var zeros [8]byte

func (r *reader) take(n int) []byte {
	if len(r.rest) < n {
		r.require(false)
		return zeros[:n]
	}
	b := r.rest[:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) u8() byte          { return r.take(1)[0] }
func (r *reader) u16() uint16       { return be.Uint16(r.take(2)) }
func (r *reader) u32() uint32       { return be.Uint32(r.take(4)) }
func (r *reader) u64() uint64       { return be.Uint64(r.take(8)) }
func (r *reader) fraction() float64 { return float64(r.u8()) / 255 }

// upto reads a byte that may not exceed most.
func (r *reader) upto(most int) int {
	n := int(r.u8())
	r.require(n <= most)
	return min(n, most)
}

func (r *reader) uvarint() uint64 {
	x, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.require(false)
		return 0
	}
	r.rest = r.rest[n:]
	return x
}

func (r *reader) seq() uint32 {
	x := r.uvarint()
	r.require(x <= math.MaxUint32)
	return uint32(x)
}

func (r *reader) instant() mesh.Time {
	ms := uint64(r.u16())<<32 | uint64(r.u32())
	r.require(ms < latestMs)
	return mesh.Time(ms) * time.Millisecond
}

func (r *reader) rate() float64 {
	code := r.u16()
	if code == 0 {
		return 0
	}
	return float64(math.Float32frombits(uint32(code)<<rateShift + rateBias))
}

func (r *reader) addrs(into []mesh.Addr, n int) []mesh.Addr {
	into = into[:0]
	for range n {
		into = append(into, mesh.Addr(r.u64()))
	}
	return into
}

func appendAddrs(b []byte, addrs []mesh.Addr) []byte {
	b = append(b, byte(len(addrs)))
	for _, a := range addrs {
		b = be.AppendUint64(b, uint64(a))
	}
	return b
}

func flagByte(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// flag reads a byte that has only one. In any byte of flags, those that this version has no name for are ignored.
func (r *reader) flag() bool { return r.u8()&1 != 0 }
