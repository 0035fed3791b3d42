package servers

import (
	"encoding/binary"
	"math"
)

// Unlimited is an [Allowance.Upper] that no stream reaches.
const Unlimited = math.MaxUint32

// Allowance is what each viewer may take from the CDN: the body of the [stream.Allowance] bulletin.
// Its zero value lets everyone take the base, and nothing more. Relays set their own limits.
type Allowance struct {
	// Upper is the bytes a second of layers above the base.
	Upper float64
	// Shut is the share of viewers, from 0 to 1, who may take nothing at all. Each draws a lot once to see if it is among them.
	Shut float64
}

// Encode returns the body of the bulletin.
func (a Allowance) Encode() []byte {
	b := binary.BigEndian.AppendUint32(nil, uint32(min(a.Upper, Unlimited)))
	return binary.BigEndian.AppendUint16(b, uint16(math.Round(a.Shut*math.MaxUint16)))
}

// DecodeAllowance reads the body of a bulletin. One that is too short gives the zero value.
func DecodeAllowance(body []byte) Allowance {
	if len(body) < 6 {
		return Allowance{}
	}
	return Allowance{float64(binary.BigEndian.Uint32(body)), float64(binary.BigEndian.Uint16(body[4:])) / math.MaxUint16}
}
