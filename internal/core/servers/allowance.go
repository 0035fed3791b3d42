package servers

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

	"layermesh/internal/core/mesh"
)

// Unlimited is an [Allowance.Upper] that no stream reaches.
const Unlimited = math.MaxUint32

// Allowance is what each viewer may take from the CDN: the body of the [stream.Allowance] bulletin.
// Its zero value lets everyone take the base, and nothing more. Relays set their own limits.
type Allowance struct {
	// Upper is the bytes a second of layers above the base.
	Upper float64
	// Shut is the share of viewers, from 0 to 1, who may take nothing at all. They are those whose [Lot] is less.
	Shut float64
	// NoReplays is the share who may take no older video.
	NoReplays float64
	// Crowded has a bit for each ward in which CrowdedShut holds in place of Shut. A tracker tells a viewer which ward its source is in.
	Crowded     uint64
	CrowdedShut float64
}

// ShutIn returns the share of a ward's viewers who may take nothing.
func (a Allowance) ShutIn(ward int) float64 {
	if a.Crowded>>ward&1 != 0 {
		return a.CrowdedShut
	}
	return a.Shut
}

// Lot returns a viewer's, from 0 to 1. It follows from the address, so that the origin knows whom a share would shut out.
func Lot(viewer mesh.Addr) float64 {
	return (float64(rand.NewPCG(uint64(viewer), 0).Uint64()%math.MaxUint16) + 0.5) / math.MaxUint16
}

// Shutting returns the least share that a bulletin can carry, and that shuts out a lot.
func Shutting(lot float64) float64 { return math.Ceil(lot*math.MaxUint16) / math.MaxUint16 }

// Encode returns the body of the bulletin.
func (a Allowance) Encode() []byte {
	b := appendShare(binary.BigEndian.AppendUint32(nil, uint32(min(a.Upper, Unlimited))), a.Shut)
	if a == (Allowance{Upper: a.Upper, Shut: a.Shut}) {
		return b
	}
	return binary.BigEndian.AppendUint64(appendShare(appendShare(b, a.NoReplays), a.CrowdedShut), a.Crowded)
}

// DecodeAllowance reads the body of a bulletin. What it is too short for is zero.
func DecodeAllowance(body []byte) (a Allowance) {
	if len(body) >= 6 {
		a.Upper, a.Shut = float64(binary.BigEndian.Uint32(body)), readShare(body[4:])
	}
	if len(body) >= 18 {
		a.NoReplays, a.CrowdedShut, a.Crowded = readShare(body[6:]), readShare(body[8:]), binary.BigEndian.Uint64(body[10:])
	}
	return a
}

func appendShare(b []byte, share float64) []byte {
	return binary.BigEndian.AppendUint16(b, uint16(math.Round(share*math.MaxUint16)))
}

func readShare(b []byte) float64 { return float64(binary.BigEndian.Uint16(b)) / math.MaxUint16 }
