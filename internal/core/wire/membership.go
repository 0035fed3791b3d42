package wire

// The messages that make and break links. Unsubscribe, Dismiss and AskContacts
// are a Kind and nothing more.

import (
	"encoding/binary"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// MaxContacts bounds each list of addresses.
const MaxContacts = 12

// Append adds the message that consists of a kind alone.
func (k Kind) Append(b []byte) []byte { return append(b, byte(k)) }

// opening starts the first message of an exchange: its kind, the protocol's
// version and the stream's tag.
func opening(b []byte, kind Kind, tag uint64) []byte {
	return be.AppendUint64(append(b, byte(kind), Version), tag)
}

func (r *reader) opening() (tag uint64) {
	r.require(r.u8() >= Least)
	return r.u64()
}

// Subscribe asks a node to become the sender's parent. The parent answers with
// its newest manifest, if that is news, and an Advert of all it holds. A child
// that has lost track of the stream may subscribe again.
type Subscribe struct {
	Stream uint64
	Aim    int
	Upload float64
	Needy  bool   // it has few other parents
	Unfed  bool   // none has sent it a block for some seconds
	Beyond uint32 // one more than the number of the newest manifest held, or 0
	Posted uint32 // a digest of the bulletins held, or 0 for none
}

// Append implements the encoding.
func (m *Subscribe) Append(b []byte) []byte {
	b = appendRate(append(opening(b, KindSubscribe, m.Stream), byte(m.Aim)), m.Upload)
	b = binary.AppendUvarint(append(b, flagByte(m.Needy)|flagByte(m.Unfed)<<1), uint64(m.Beyond))
	if m.Posted != 0 {
		b = be.AppendUint32(b, m.Posted)
	}
	return b
}

// Decode implements the decoding.
func (m *Subscribe) Decode(f mesh.Frame) error {
	r := read(f, KindSubscribe)
	*m = Subscribe{Stream: r.opening(), Aim: r.upto(stream.MaxLayers), Upload: r.rate()}
	flags := r.u8()
	m.Needy, m.Unfed, m.Beyond = flags&1 != 0, flags&2 != 0, r.seq()
	if r.more() {
		m.Posted = r.u32()
		r.require(m.Posted != 0)
	}
	return r.end()
}

// Invite offers the sender as a parent. The answer is Subscribe or Unsubscribe.
type Invite struct {
	Stream uint64
	Share  float64 // the sender's upload for each child, counting this one; 0 if it is queued
}

// Append implements the encoding.
func (m *Invite) Append(b []byte) []byte {
	return appendRate(opening(b, KindInvite, m.Stream), m.Share)
}

// Decode implements the decoding.
func (m *Invite) Decode(f mesh.Frame) error {
	r := read(f, KindInvite)
	*m = Invite{r.opening(), r.rate()}
	return r.end()
}

// AskContacts asks a neighbour to name some of its own.
type AskContacts struct {
	Walled bool // most of the sender's dials go unanswered, as they do behind a strict NAT
}

// Append implements the encoding. The flags are left out if none is set.
func (m *AskContacts) Append(b []byte) []byte {
	if b = append(b, byte(KindAskContacts)); m.Walled {
		b = append(b, 1)
	}
	return b
}

// Decode implements the decoding.
func (m *AskContacts) Decode(f mesh.Frame) error {
	r := read(f, KindAskContacts)
	m.Walled = r.more() && r.u8()&1 != 0
	return r.end()
}

// Contacts names some of the sender's neighbours, drawn at random. Since nodes
// keep children in proportion to their upload, Parents is a sample of the
// mesh's upload, and Children a sample of its audience.
type Contacts struct {
	Parents, Children []mesh.Addr
	// Far is for a neighbour in the sender's provider. The others are then in that too, and these are not.
	Far []mesh.Addr
}

// Append implements the encoding.
func (m *Contacts) Append(b []byte) []byte {
	if b = appendAddrs(appendAddrs(append(b, byte(KindContacts)), m.Parents), m.Children); len(m.Far) > 0 {
		b = appendAddrs(b, m.Far)
	}
	return b
}

// Decode implements the decoding.
func (m *Contacts) Decode(f mesh.Frame) error {
	r := read(f, KindContacts)
	m.Parents = r.addrs(m.Parents, r.upto(MaxContacts))
	m.Children = r.addrs(m.Children, r.upto(MaxContacts))
	if m.Far = m.Far[:0]; r.more() {
		m.Far = r.addrs(m.Far, r.upto(MaxContacts))
		r.require(len(m.Far) > 0)
	}
	return r.end()
}

// HelloLen is the least length of a Hello. It is padded to that of the longest
// Introduction, so that a tracker cannot amplify traffic at a spoofed address.
const HelloLen = 1 + 8 + 4 + instantLen + 2 + 2 + 1 + 1 + 4 + instantLen + 1 + MaxContacts*8

// Hello asks a tracker for contacts and the time, and says how the viewer fares.
type Hello struct {
	Stream   uint64
	Nonce    uint64
	Upload   float64
	First    bool      // the viewer has not been introduced yet
	Seeded   bool      // it is a child of the origin already
	Stranded bool      // it has had time to find parents, and has hardly any
	Parent   mesh.Addr // a viewer that is serving it, or 0
	Floor    int       // that a tracker last named
	State    mesh.State
	Layers   int     // of the last segment to fall due
	Room     float64 // the part of the mesh's upload that the base layer leaves free
	NoRoom   bool    // it is queued for want of room, and not because nothing reaches it
	Lapse    Lapse
	Posted   uint32 // as in [Subscribe]
	Drawn    Drawn
	Means    Means
	Circle   Circle
	Follows  bool // one of its mates fetches for it, and it serves nobody else

	Experience Experience
	Previous   Experience // the last that was answered, in case a crash has lost it; it is left out if there is no room
}

// Append implements the encoding.
func (m *Hello) Append(b []byte) []byte {
	end := len(b) + HelloLen
	b = appendRate(be.AppendUint64(opening(b, KindHello, m.Stream), m.Nonce), m.Upload)
	b = be.AppendUint64(append(b, flagByte(m.First)|byte(m.Circle)<<1, flagByte(m.Seeded)|flagByte(m.Follows)<<1, flagByte(m.Stranded)), uint64(m.Parent))
	b = append(b, byte(m.Floor), byte(m.State), byte(m.Layers), fractionByte(m.Room))
	b = m.Drawn.append(be.AppendUint32(append(b, flagByte(m.NoRoom)|byte(m.Lapse)<<1), m.Posted))
	b = m.Experience.append(m.Means.append(b))
	if both := m.Previous.append(b); len(both) <= end {
		b = both
	}
	return append(b, make([]byte, end-len(b))...)
}

// Decode implements the decoding.
func (m *Hello) Decode(f mesh.Frame) error {
	r := read(f, KindHello)
	r.require(len(r.rest) >= HelloLen-1)
	tag, nonce, upload, first, seeded := r.opening(), r.u64(), r.rate(), r.u8(), r.u8()
	*m = Hello{
		Stream: tag, Nonce: nonce, Upload: upload, Circle: Circle(first >> 1), Follows: seeded&2 != 0,
		First: first&1 != 0, Seeded: seeded&1 != 0, Stranded: r.flag(), Parent: mesh.Addr(r.u64()),
		Floor: r.upto(Ranks), State: mesh.State(r.upto(int(mesh.OffAir))), Layers: r.upto(stream.MaxLayers), Room: r.fraction(),
	}
	why := r.u8()
	m.NoRoom, m.Lapse = why&1 != 0, Lapse(why>>1)&lapseBits
	m.Posted, m.Drawn, m.Means, m.Experience, m.Previous = r.u32(), r.drawn(), r.means(), r.experience(), r.experience()
	r.rest = nil // padding
	return r.end()
}

// Introduction answers a Hello.
type Introduction struct {
	Nonce    uint64
	Clock    uint32        // the name of the origin's clock, as in [stream.Format]
	Time     mesh.Time     // the earliest that it can show, in whole milliseconds
	Spread   time.Duration // how much later it may be, if the tracker has only heard
	ComeBack time.Duration // when to say Hello again, in whole seconds
	OnPanel  bool          // that is soon, because the census counts this viewer
	Busy     bool          // the tracker has a surge of arrivals, so nobody is to visit one who need not
	Unheard  bool          // it cannot pass reports on, so the viewer is to keep its own
	Prompt   bool          // the panel is small, so the viewer is to report a fall in the supply at once
	Floor    int           // the lowest rank that it counts, for viewers to remind it of after a restart
	Ward     int           // that the viewer's source is in
	Newest   stream.Mark   // the origin's, as far as the tracker knows
	Jumped   uint32        // the first number after the origin's last jump, or 0. It is an addition, and takes the room of one contact
	Turn     time.Duration
	Contacts []mesh.Addr
	Where    Whereabouts
}

// jumpAddition is the kind of the addition that has Jumped.
const jumpAddition = 1

// Room returns how many contacts it can have, and be no longer than a Hello.
func (m *Introduction) Room() int { return m.Where.Room() - int(flagByte(m.Jumped != 0)) }

// Wards is how many parts the sources are put in, by a keyed hash, so that a capped CDN can be shared among them.
const Wards = 64

// unheardBit is the top one of the field that has ComeBack.
const unheardBit = 1 << 15

// promptBit is that of the field that has Floor.
const promptBit = 1 << 7

// longestSpread is the most that an Introduction can carry, and far more than any viewer would play by.
const longestSpread = time.Minute

// SetTime gives bounds on the origin's clock. If they are too far apart to send, the later one stays true.
func (m *Introduction) SetTime(earliest, latest mesh.Time) {
	m.Time = max(earliest, latest-longestSpread).Truncate(time.Millisecond)
	m.Spread = (latest - m.Time).Truncate(time.Millisecond)
}

// Append implements the encoding.
func (m *Introduction) Append(b []byte) []byte {
	b = beginWith(b, KindIntroduction, jumpAddition, be.AppendUint32(nil, m.Jumped)...)
	b = appendInstant(be.AppendUint32(be.AppendUint64(b, m.Nonce), m.Clock), m.Time)
	b = be.AppendUint16(b, uint16(m.Spread/time.Millisecond)&0xff|uint16(min(m.Turn/(100*time.Millisecond), 255))<<8) // an experiment borrows this field
	b = append(be.AppendUint16(b, uint16(min(m.ComeBack/time.Second, unheardBit-1))|unheardBit*uint16(flagByte(m.Unheard))), flagByte(m.OnPanel)|flagByte(m.Busy)<<1|byte(m.Ward)<<2, byte(m.Floor)|promptBit*flagByte(m.Prompt))
	return m.Where.append(appendInstant(be.AppendUint32(b, m.Newest.Seq), m.Newest.Due), m.Contacts)
}

// Decode implements the decoding.
func (m *Introduction) Decode(f mesh.Frame) error {
	r := read(f, KindIntroduction)
	m.Nonce, m.Clock, m.Time, m.Spread = r.u64(), r.u32(), r.instant(), time.Duration(r.u16())*time.Millisecond
	m.Turn, m.Spread = m.Spread/time.Millisecond>>8*100*time.Millisecond, m.Spread/time.Millisecond&0xff*time.Millisecond
	wait := r.u16()
	m.ComeBack, m.Unheard = time.Duration(wait&^unheardBit)*time.Second, wait&unheardBit != 0
	flags, floor := r.u8(), r.u8()
	m.OnPanel, m.Busy, m.Ward = flags&1 != 0, flags&2 != 0, int(flags>>2)
	m.Prompt, m.Floor = floor&promptBit != 0, int(floor&^promptBit)
	r.require(m.Floor <= Ranks)
	m.Newest = stream.Mark{Seq: r.u32(), Due: r.instant()}
	m.Where, m.Contacts = r.whereabouts(m.Contacts)
	if !r.bad {
		m.Jumped = addition(f.Head, jumpAddition, 4)
	}
	return r.end()
}
