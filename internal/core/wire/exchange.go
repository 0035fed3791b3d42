package wire

// The messages that move video. Each message type has an Append, which adds its
// encoding to a buffer, and a Decode, which reuses the message's slices.

import (
	"encoding/binary"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// Bounds on the lists in a message.
const (
	MaxHoldings = 2 * stream.MaxWindow
	MaxWants    = 32
	MaxStanding = 8
)

// Ref names a piece of a segment.
type Ref struct {
	Seq   uint32
	Piece int
}

func (ref Ref) append(b []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(ref.Seq)), byte(ref.Piece))
}

func (r *reader) ref() Ref { return Ref{r.seq(), r.upto(stream.MaxPieces - 1)} }

// PieceHeader is the length of a Piece before its Body.
const PieceHeader = 12

// Piece carries a manifest, a block or a slice of a block, in the frame's Body.
type Piece struct {
	Ref
	Offset int           // of a slice, in its block
	Sent   Stamp         // when it was handed to the uplink
	Wait   time.Duration // how long a request arriving now would queue
}

// Append adds the piece's header.
func (m *Piece) Append(b []byte) []byte {
	b = be.AppendUint32(append(b, byte(KindPiece), byte(m.Piece)), m.Seq)
	return be.AppendUint32(be.AppendUint16(b, uint16(m.Sent)), uint32(waitByte(m.Wait))<<24|uint32(m.Offset))
}

// Decode reads the header.
func (m *Piece) Decode(f mesh.Frame) error {
	r := read(f, KindPiece)
	m.Piece = r.upto(stream.MaxPieces - 1)
	m.Seq, m.Sent, m.Wait = r.u32(), Stamp(r.u16()), waitOf(r.u8())
	m.Offset = int(r.u8())<<16 | int(r.u16())
	r.require(len(f.Body) > 0 && (m.Offset == 0 || m.Piece != stream.ManifestPiece))
	return r.end()
}

// Holding is some of what a node holds of one segment.
type Holding struct {
	Seq    uint32
	Pieces stream.Set
}

func appendHoldings(b []byte, holdings []Holding) []byte {
	var last uint32
	for _, h := range holdings {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(h.Seq-last)), uint64(h.Pieces))
		last = h.Seq
	}
	return b
}

// holdings reads them to the end of the frame.
func (r *reader) holdings(into []Holding) []Holding {
	into = into[:0]
	for seq := uint32(0); r.more() && len(into) < MaxHoldings; {
		seq += r.seq()
		into = append(into, Holding{seq, stream.Set(r.uvarint())})
	}
	return into
}

// Advert tells a child of pieces that its parent has gained.
type Advert struct {
	Sent      Stamp
	Wait      time.Duration // how long a request arriving now would queue
	HasReport bool
	Report    Report
	HasGrant  bool // only with a report
	Grant     Grant
	Holdings  []Holding // in increasing order of Seq
}

const reportFlag = 0x80

// Append implements the encoding.
func (m *Advert) Append(b []byte) []byte {
	b = append(be.AppendUint16(append(b, byte(KindAdvert)), uint16(m.Sent)), waitByte(m.Wait))
	if m.HasReport {
		b[len(b)-1] |= reportFlag
		b = m.Report.append(b, m.HasGrant)
	}
	if m.HasReport && m.HasGrant {
		b = m.Grant.append(b)
	}
	return appendHoldings(b, m.Holdings)
}

// Decode implements the decoding.
func (m *Advert) Decode(f mesh.Frame) error {
	r := read(f, KindAdvert)
	m.Sent = Stamp(r.u16())
	wait := r.u8()
	m.Wait, m.HasReport, m.Report = waitOf(wait), wait&reportFlag != 0, Report{}
	m.HasGrant, m.Grant = false, Grant{}
	if m.HasReport {
		m.Report, m.HasGrant = r.report()
	}
	if m.HasGrant {
		m.Grant = r.grant()
	}
	m.Holdings = r.holdings(m.Holdings)
	return r.end()
}

// Want is a request for one piece. A parent serves higher priorities first.
type Want struct {
	Ref
	Priority uint8
	Standby  bool // the child has no place, so other children's base comes first
	Cancel   bool // the child has the block from elsewhere, so it is not to be sent after all
}

// Receipt tells a parent how long its latest block took to arrive, beyond the
// shortest delay seen on the link. It is how a node measures its upload.
type Receipt struct {
	Sent  Stamp // of the block
	Delay time.Duration
}

// Request asks a parent for pieces. With no Wants, it shows that the child lives.
type Request struct {
	Aim        int     // the layers that the child wants to hear of
	Upload     float64 // what the child can send
	Pace       float64 // the most bytes of blocks a second to send it, or 0 for no limit
	Narrow     bool    // it has found the limit of its own download; only with a Pace
	LostTime   bool    // the parent's clock has, against the child's, since the last request; only the origin is told
	HasReceipt bool
	Receipt    Receipt
	Wants      []Want
	Patience   time.Duration // how long those may queue, if that is longer than usual
	// Standing is all of the child's standing requests. Each is for one piece number,
	// of its segment and of every later one, until a request leaves it out.
	Standing []Want
	HasLanes bool
	Lanes    Lanes
}

const receiptFlag, lostTimeFlag, standingFlag, paceFlag = 0x80, 0x40, 0x20, 0x10

// patienceAddition is the kind of the addition that has a request's patience. An earlier parent passes over it, and refuses sooner.
const patienceAddition = 1

// lanesFlag is in the count of standing requests, and a want's flags are in the byte of its piece.
const lanesFlag, standbyFlag, cancelFlag = 0x80, stream.MaxPieces, 2 * stream.MaxPieces

// Append implements the encoding.
func (m *Request) Append(b []byte) []byte {
	aim := byte(m.Aim)
	if m.HasReceipt {
		aim |= receiptFlag
	}
	if m.LostTime {
		aim |= lostTimeFlag
	}
	if len(m.Standing) > 0 || m.HasLanes {
		aim |= standingFlag
	}
	if m.Pace > 0 {
		aim |= paceFlag
	}
	b = beginWith(b, KindRequest, patienceAddition, waitByte(m.Patience))
	b = appendRate(append(b, aim), m.Upload)
	if m.Pace > 0 {
		b = append(appendRate(b, m.Pace), flagByte(m.Narrow))
	}
	if m.HasReceipt {
		b = be.AppendUint16(b, uint16(m.Receipt.Sent))
		b = binary.AppendUvarint(b, uint64(max(m.Receipt.Delay, 0).Milliseconds()))
	}
	if aim&standingFlag != 0 {
		b = m.appendStanding(b)
	}
	for _, w := range m.Wants {
		w.Piece += int(flagByte(w.Standby)*standbyFlag | flagByte(w.Cancel)*cancelFlag)
		b = append(w.append(b), w.Priority)
	}
	return b
}

// Decode implements the decoding.
func (m *Request) Decode(f mesh.Frame) error {
	r := read(f, KindRequest)
	aim := r.u8()
	m.Aim, m.HasReceipt, m.Receipt = int(aim&^(receiptFlag|lostTimeFlag|standingFlag|paceFlag)), aim&receiptFlag != 0, Receipt{}
	m.LostTime = aim&lostTimeFlag != 0
	r.require(m.Aim <= stream.MaxLayers)
	m.Upload, m.Pace, m.Narrow = r.rate(), 0, false
	if aim&paceFlag != 0 {
		m.Pace, m.Narrow = r.rate(), r.flag()
		r.require(m.Pace > 0)
	}
	if m.HasReceipt {
		m.Receipt = Receipt{Stamp(r.u16()), time.Duration(r.seq()) * time.Millisecond}
	}
	m.Patience = waitOf(byte(addition(f.Head, patienceAddition, 1)))
	m.Standing, m.HasLanes, m.Lanes = m.Standing[:0], false, Lanes{}
	if aim&standingFlag != 0 {
		m.readStanding(&r)
	}
	m.Wants = m.Wants[:0]
	for r.more() && len(m.Wants) < MaxWants {
		seq, piece := r.seq(), r.upto(cancelFlag+stream.MaxPieces-1)
		m.Wants = append(m.Wants, Want{Ref{seq, piece % stream.MaxPieces}, r.u8(), piece&standbyFlag != 0, piece&cancelFlag != 0})
	}
	return r.end()
}

func (m *Request) appendStanding(b []byte) []byte {
	b = append(b, byte(len(m.Standing))|flagByte(m.HasLanes)*lanesFlag)
	for _, w := range m.Standing {
		b = append(w.Ref.append(b), w.Priority)
	}
	if m.HasLanes {
		b = m.Lanes.append(b)
	}
	return b
}

func (m *Request) readStanding(r *reader) {
	count := r.u8()
	r.require(count&^lanesFlag <= MaxStanding)
	for range min(count&^lanesFlag, MaxStanding) {
		m.Standing = append(m.Standing, Want{Ref: r.ref(), Priority: r.u8()})
	}
	m.HasLanes = count&lanesFlag != 0
	if m.HasLanes {
		m.Lanes = r.lanes()
	}
}

// Refusal tells a child to look elsewhere for pieces that it asked for.
type Refusal struct {
	Wait time.Duration
	Refs []Ref
}

// Append implements the encoding.
func (m *Refusal) Append(b []byte) []byte {
	b = append(b, byte(KindRefusal), waitByte(m.Wait))
	for _, ref := range m.Refs {
		b = ref.append(b)
	}
	return b
}

// Decode implements the decoding.
func (m *Refusal) Decode(f mesh.Frame) error {
	r := read(f, KindRefusal)
	m.Wait, m.Refs = waitOf(r.u8()), m.Refs[:0]
	for r.more() && len(m.Refs) < MaxWants {
		m.Refs = append(m.Refs, r.ref())
	}
	return r.end()
}
