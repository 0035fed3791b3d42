package wire

// The messages by which trackers keep one census between them.

import (
	"encoding/binary"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// A key of PanelKeyLen bytes gives each viewer a rank that is less than Ranks.
const (
	PanelKeyLen = 16
	Ranks       = 64
)

// Panel tells a lone tracker which viewers are to report to the census: those
// whose rank is at least the cutoff.
type Panel struct {
	Key    [PanelKeyLen]byte
	Cutoff int
	Floor  int // for its Introductions
}

// Append implements the encoding.
func (m *Panel) Append(b []byte) []byte {
	return append(append(append(b, byte(KindPanel)), m.Key[:]...), byte(m.Cutoff), byte(m.Floor))
}

// Decode implements the decoding.
func (m *Panel) Decode(f mesh.Frame) error {
	r := read(f, KindPanel)
	for i := range m.Key {
		m.Key[i] = r.u8()
	}
	m.Cutoff, m.Floor = r.upto(Ranks), r.upto(Ranks)
	return r.end()
}

// MaxReturns bounds those in one Tally.
const MaxReturns = 256

// Tally passes on to a member what viewers on the panel have said to another tracker.
type Tally struct {
	Cutoff  int // by which that tracker is sending the other viewers away
	Returns []Return
}

// Return is what the census takes from one Hello.
type Return struct {
	Addr      mesh.Addr
	Source    uint32 // a keyed hash of where it is
	Floor     int
	State     mesh.State
	Layers    int
	Room      float64
	Unreached bool // it is kept waiting, and not for want of room
	Lapse     Lapse
	Drawn     Drawn
	Means     Means

	Experience, Previous Experience
}

// Lapse is what is wrong with a viewer's ticket, if anything.
type Lapse uint8

const (
	// Expired is set by the tracker's transport. The viewer is counted, and is given nothing.
	Expired Lapse = 1 << iota
	// Declined is set by the viewer's, if the broadcaster's site has refused it another on purpose.
	Declined

	lapseBits = Expired | Declined
)

// Drawn is the bytes that a viewer has ever taken from the CDN.
type Drawn struct {
	Base     uint64 // with the manifests
	Upper    uint64
	Replayed uint64 // as Base, but of older video
	// Files is no part of those. In a sliced stream it is all that the player has been handed, which the CDN would otherwise have sent.
	Files uint64
}

func (d Drawn) append(b []byte) []byte {
	if b = binary.AppendUvarint(binary.AppendUvarint(b, d.Base), d.Upper<<1|min(d.Replayed|d.Files, 1)); d.Files > 0 {
		return binary.AppendUvarint(append(b, 0), d.Files) // such a stream has no replays
	} else if d.Replayed > 0 {
		b = binary.AppendUvarint(b, d.Replayed)
	}
	return b
}

func (r *reader) drawn() Drawn {
	base, upper := r.uvarint(), r.uvarint()
	d := Drawn{Base: base, Upper: upper >> 1}
	if upper&1 != 0 {
		if d.Replayed = r.uvarint(); d.Replayed == 0 {
			d.Files = r.uvarint()
			r.require(d.Files > 0)
		}
	}
	return d
}

// Append implements the encoding.
func (m *Tally) Append(b []byte) []byte {
	b = append(b, byte(KindTally), byte(m.Cutoff))
	for _, v := range m.Returns {
		b = be.AppendUint32(be.AppendUint64(b, uint64(v.Addr)), v.Source)
		tells, repeats := v.Experience.Number != 0, v.Previous.Number != 0
		flags := flagByte(v.Unreached) | flagByte(tells)<<1 | flagByte(repeats)<<2 | byte(v.Lapse)<<3
		b = append(v.Means.append(b), byte(v.Floor), byte(v.State), byte(v.Layers), fractionByte(v.Room), flags)
		if b = v.Drawn.append(b); tells {
			b = v.Experience.append(b)
		}
		if repeats {
			b = v.Previous.append(b)
		}
	}
	return b
}

// Decode implements the decoding.
func (m *Tally) Decode(f mesh.Frame) error {
	r := read(f, KindTally)
	m.Cutoff, m.Returns = r.upto(Ranks), m.Returns[:0]
	for r.more() && len(m.Returns) < MaxReturns {
		v := Return{
			Addr: mesh.Addr(r.u64()), Source: r.u32(), Means: r.means(), Floor: r.upto(Ranks),
			State: mesh.State(r.upto(int(mesh.OffAir))), Layers: r.upto(stream.MaxLayers), Room: r.fraction(),
		}
		flags := r.u8()
		v.Lapse = Lapse(flags>>3) & lapseBits
		if v.Unreached, v.Drawn = flags&1 != 0, r.drawn(); flags&2 != 0 {
			v.Experience = r.experience()
			r.require(v.Experience.Number != 0)
		}
		if flags&4 != 0 {
			v.Previous = r.experience()
			r.require(v.Previous.Number != 0)
		}
		m.Returns = append(m.Returns, v)
	}
	return r.end()
}
