package wire

// The messages by which viewers find that they are near each other, and by which a site chooses who fetches for it.

import (
	"crypto/hmac"
	"crypto/sha256"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// Label is a secret that a tracker gives to every viewer in one site, or in one provider. Zero stands for none.
type Label uint64

// Tag is what one viewer shows another of a label. Only those who hold the label can make it or tell it from noise,
// and it is of no use between any other two.
func (l Label) Tag(from, to mesh.Addr) uint32 {
	return uint32(Digest(be.AppendUint64(nil, uint64(l)), uint64(from), uint64(to)))
}

// Digest returns the start of the HMAC-SHA256 of two numbers.
func Digest(key []byte, a, b uint64) uint64 {
	mac := hmac.New(sha256.New, key)
	mac.Write(be.AppendUint64(be.AppendUint64(nil, a), b))
	return be.Uint64(mac.Sum(nil))
}

// Whereabouts is what an [Introduction] says of where its viewer is. Each field that is set takes the room of one contact.
type Whereabouts struct {
	Site, Provider Label
	Mate           mesh.Addr // another viewer in that site
}

// Room returns how many contacts can go with it.
func (w Whereabouts) Room() int { return MaxContacts - len(w.set()) }

func (w Whereabouts) fields() [3]uint64 {
	return [...]uint64{uint64(w.Site), uint64(w.Provider), uint64(w.Mate)}
}

// set returns the places of the fields that are.
func (w Whereabouts) set() (places []int) {
	for i, x := range w.fields() {
		if x != 0 {
			places = append(places, i)
		}
	}
	return places
}

// whereaboutsShift is where the flags of those fields begin, in the byte that counts the contacts.
const whereaboutsShift = 4

func (w Whereabouts) append(b []byte, contacts []mesh.Addr) []byte {
	count := len(b)
	b = appendAddrs(b, contacts)
	for _, i := range w.set() {
		b[count] |= 1 << (whereaboutsShift + i)
		b = be.AppendUint64(b, w.fields()[i])
	}
	return b
}

func (r *reader) whereabouts(into []mesh.Addr) (w Whereabouts, contacts []mesh.Addr) {
	var fields [3]uint64
	count := int(r.u8())
	contacts = r.addrs(into, count%(1<<whereaboutsShift))
	for i := range fields {
		if count>>(whereaboutsShift+i)&1 != 0 {
			fields[i] = r.u64()
			r.require(fields[i] != 0)
		}
	}
	w = Whereabouts{Label(fields[0]), Label(fields[1]), mesh.Addr(fields[2])}
	r.require(len(contacts) <= w.Room())
	return w, contacts
}

// Circle is what a [Hello] says of its viewer's mates: 0 if it has none, or else a number that is the same for all who have one lead.
type Circle uint8

const circles = 1<<7 - 1

// CircleOf returns that of a lead.
func CircleOf(lead mesh.Addr) Circle { return Circle(1 + lead%circles) }

// Badge shows a neighbour the tag of the sender's provider. One that is in it too answers with its own.
type Badge struct {
	Tag    uint32
	Answer bool
}

// Append implements the encoding.
func (m *Badge) Append(b []byte) []byte {
	return be.AppendUint32(append(b, byte(KindBadge), flagByte(m.Answer)), m.Tag)
}

// Decode implements the decoding.
func (m *Badge) Decode(f mesh.Frame) error {
	r := read(f, KindBadge)
	m.Answer, m.Tag = r.flag(), r.u32()
	return r.end()
}

// Word is what a [Mate] message is for.
type Word uint8

// The words. A message with a later one is passed over.
const (
	Probe Word = iota // answer at once, if you are in my site
	Echo              // I am, and have room for you
	Full              // I am, but have none
	Join              // we are mates from now on
	Beat              // we still are
)

// Lead is a viewer's claim to fetch for its site. The zero Lead stands for none.
type Lead struct {
	Addr   mesh.Addr
	Since  uint32 // the second at which it came, by the origin's clock
	Fit    bool   // no limit of its own would hold the site back
	Count  uint16 // of its beats
	Layers int    // that it expects to have
	Had    int    // of the last segment to fall due
}

// MaxNamed bounds the names in a [Mate] message.
const MaxNamed = 3

// Mate is every message between viewers of one site that is not about pieces.
type Mate struct {
	Word   Word
	Tag    uint32      // of the site; 0 in a Beat
	Shares bool        // the sender serves its mates
	Lead   Lead        // the sender's
	Named  []mesh.Addr // some of its mates that do
}

// Append implements the encoding.
func (m *Mate) Append(b []byte) []byte {
	b = be.AppendUint32(append(b, byte(KindMate), byte(m.Word), flagByte(m.Shares)|flagByte(m.Lead.Fit)<<1), m.Tag)
	b = be.AppendUint16(be.AppendUint32(be.AppendUint64(b, uint64(m.Lead.Addr)), m.Lead.Since), m.Lead.Count)
	return appendAddrs(append(b, byte(m.Lead.Layers), byte(m.Lead.Had)), m.Named)
}

// Decode implements the decoding.
func (m *Mate) Decode(f mesh.Frame) error {
	r := read(f, KindMate)
	m.Word = Word(r.u8())
	flags := r.u8()
	m.Shares, m.Tag = flags&1 != 0, r.u32()
	m.Lead = Lead{Addr: mesh.Addr(r.u64()), Since: r.u32(), Fit: flags&2 != 0, Count: r.u16(), Layers: r.upto(stream.MaxLayers), Had: r.upto(stream.MaxLayers)}
	m.Named = r.addrs(m.Named, r.upto(MaxNamed))
	return r.end()
}
