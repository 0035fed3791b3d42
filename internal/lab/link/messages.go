package link

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// Purpose is what a frame is sent for. A message that rides with another has no frame of its own.
type Purpose uint8

// The purposes of frames.
const (
	Slices Purpose = iota
	Manifests
	Adverts
	Requests
	Refusals
	Membership // and all else
	purposes
)

func (p Purpose) String() string {
	return [...]string{"slices", "manifests", "adverts", "requests", "refusals", "others"}[p]
}

func purposeOf(f mesh.Frame) Purpose {
	if wire.Bulk(f) {
		return Slices
	}
	switch _, carrier := wire.SplitPiggyback(f); wire.KindOf(carrier) {
	case wire.KindPiece:
		return Manifests
	case wire.KindAdvert:
		return Adverts
	case wire.KindRequest:
		return Requests
	case wire.KindRefusal:
		return Refusals
	}
	return Membership
}
