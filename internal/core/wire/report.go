package wire

import (
	"math"

	"layermesh/internal/core/stream"
)

// Report is how a parent sees itself and the mesh. Rates are in bytes a second.
type Report struct {
	Upload   float64 // what it can send in all
	Share    float64 // its upload divided among its children
	Supply   float64 // the mesh's upload for each viewer; 0 for no opinion
	Yield    float64 // the part of that which becomes video
	Lateness float64 // how old the blocks are that its children ask for, as a part of the delay
	Aim      int     // the layers that the tide gives it
	Ahead    Stamp   // the least by which the origin's clock is ahead of the one in its stamps
	Open     bool    // children behind strict NATs have reached it
}

// YieldScale lets a yield travel as a rate.
const YieldScale = 1 << 16

// In the byte of the aim, grantFlag says that a [Grant] follows.
const grantFlag, openFlag = 0x80, 0x40

func (m *Report) append(b []byte, grant bool) []byte {
	b = appendRate(appendRate(appendRate(b, m.Upload), m.Share), m.Supply)
	b = append(appendRate(b, m.Yield*YieldScale), byte(min(max(m.Lateness, 0), 1)*math.MaxUint8+0.5), byte(m.Aim)|flagByte(grant)*grantFlag|flagByte(m.Open)*openFlag)
	return be.AppendUint16(b, uint16(m.Ahead))
}

func (r *reader) report() (m Report, grant bool) {
	m = Report{Upload: r.rate(), Share: r.rate(), Supply: r.rate(), Yield: r.rate() / YieldScale, Lateness: float64(r.u8()) / math.MaxUint8}
	aim := r.u8()
	m.Aim, m.Open = int(aim&^(grantFlag|openFlag)), aim&openFlag != 0
	r.require(m.Aim <= stream.MaxLayers)
	m.Ahead = Stamp(r.u16())
	return m, aim&grantFlag != 0
}
