package timed

import (
	"errors"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"

	"layermesh/internal/video/ts"
)

// The table and the commands of ANSI/SCTE 35.
const (
	spliceTable = 0xfc

	spliceNull           = 0x00
	spliceInsert         = 0x05
	timeSignal           = 0x06
	bandwidthReservation = 0x07
)

// Way is the direction of a splice_insert. Any other command has none.
type Way string

// A break begins with Out, and ends with In.
const (
	Out Way = "out"
	In  Way = "in"
)

// Splice is as much of a splice_info_section as it takes to place one.
type Splice struct {
	Idle     bool // it only shows that the line is alive
	Timed    bool // or else it is for at once
	At       int64
	Way      Way
	ID       uint32        // of a splice_insert
	Duration time.Duration // of its break, or 0
}

var errSplice = errors.New("an SCTE-35 message is damaged")

// ParseSplice reads a section.
func ParseSplice(section []byte) (s Splice, err error) {
	if len(section) < 3 || section[0] != spliceTable || ts.SectionLen(section) != len(section) || checksum(section) != 0 {
		return s, errSplice
	}
	at := 32
	read := func(n int) uint64 {
		v, short := bits.ReadBits(section, &at, n)
		if short != nil {
			err = errSplice
		}
		return v
	}
	encrypted, adjustment := read(7)>>6 == 1, read(33)
	spliceTime := func() {
		if read(1) == 0 {
			at += 7
		} else if pts := read(39); !s.Timed {
			s.Timed, s.At = true, int64((pts+adjustment)%Wrap)
		}
	}
	switch command := read(40) & 0xff; {
	case encrypted:
	case command == spliceNull, command == bandwidthReservation:
		s.Idle = read(16) == 0 // it has no descriptors either
	case command == timeSignal:
		spliceTime()
	case command == spliceInsert:
		if s.ID = uint32(read(32)); read(8)>>7 == 1 { // it is cancelled
			break
		}
		out, whole, lasts, immediate := read(1) == 1, read(1) == 1, read(1) == 1, read(5)>>4 == 1
		if s.Way = In; out {
			s.Way = Out
		}
		parts, tagLen := uint64(1), 0
		if !whole {
			parts, tagLen = read(8), 8
		}
		for range parts {
			if at += tagLen; !immediate {
				spliceTime()
			}
		}
		if lasts {
			s.Duration = duration(int64(read(40) % Wrap))
		}
	}
	return s, err
}

// checksum is the CRC of MPEG-2's sections, which is 0 over one that is whole. Package crc32 has only the reflected kind.
func checksum(b []byte) uint32 {
	sum := ^uint32(0)
	for _, octet := range b {
		sum ^= uint32(octet) << 24
		for range 8 {
			sum = sum<<1 ^ sum>>31*0x04c11db7
		}
	}
	return sum
}
