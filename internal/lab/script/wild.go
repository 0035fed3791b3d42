package script

// The messages of a fuzzer's story. Their fields are filled by type, so one that is added to the wire is fuzzed at once.

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// spoken is the kinds that a story draws from: each once, and more often those that a long story is made of.
var spoken = append(slices.Sorted(maps.Keys(blanks)),
	wire.KindUnsubscribe, wire.KindDismiss, wire.KindAskContacts, wire.KindKnock,
	wire.KindAdvert, wire.KindAdvert, wire.KindAdvert, wire.KindAdvert, wire.KindAdvert, wire.KindAdvert,
	wire.KindRequest, wire.KindRequest, wire.KindRequest, wire.KindRequest, wire.KindRequest, wire.KindRequest,
	wire.KindSubscribe, wire.KindSubscribe, wire.KindSubscribe, wire.KindSubscribe,
	wire.KindMate, wire.KindMate, wire.KindMate, wire.KindMate, wire.KindInvite, wire.KindHello, wire.KindIntroduction,
)

// message returns one with wild values, but for those without which it would be dropped unread.
func (h *Fuzzer) message(from mesh.Addr) Message {
	kind := spoken[h.upto(len(spoken)-1)]
	if blanks[kind] == nil {
		return kind
	}
	m := blanks[kind]()
	h.fill(reflect.ValueOf(m).Elem())
	switch m := m.(type) {
	case *wire.Advert:
		m.Report.Yield /= 1e5
	case *wire.Subscribe:
		m.Stream = h.Show.Tag()
	case *wire.Invite:
		m.Stream = h.Show.Tag()
	case *wire.Hello:
		m.Stream = h.Show.Tag()
	case *wire.Introduction:
		m.Nonce, m.Clock = h.nonce, h.Show.Format.Clock+uint32(h.upto(7)/7)
	case *wire.Badge:
		m.Tag = h.Site.Tag(from, Me)
	case *wire.Mate:
		m.Tag = h.Site.Tag(from, Me)
	}
	return m
}

// fill sets a value, and all that is in it.
func (h *Fuzzer) fill(v reflect.Value) {
	if known := h.ofType(v.Interface()); known != nil {
		v.Set(reflect.ValueOf(known))
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for _, field := range v.Fields() {
			h.fill(field)
		}
	case reflect.Slice:
		n := h.upto(3)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			h.fill(v.Index(i))
		}
	case reflect.Bool:
		v.SetBool(h.flip())
	case reflect.Float64:
		v.SetFloat(h.rate())
	case reflect.Int, reflect.Int64:
		v.SetInt(int64(h.upto(stream.MaxLayers)))
	case reflect.Uint8:
		v.SetUint(uint64(h.upto(255) >> h.upto(8)))
	default:
		v.SetUint(h.number())
	}
}

// ofType returns a value that could matter, or nil if the type says too little.
func (h *Fuzzer) ofType(zero any) any {
	switch zero.(type) {
	case uint32:
		return h.seq()
	case time.Duration: // which is also a time
		return []time.Duration{0, h.span(), h.span(), h.Now - h.span(), h.Now + h.span(), time.Duration(h.number() >> 2)}[h.upto(5)]
	case mesh.Addr:
		return []mesh.Addr{h.someone(), h.someone(), Me, 0}[h.upto(3)]
	case mesh.State:
		return mesh.State(h.upto(4))
	case wire.Stamp:
		return h.stamp()
	case wire.Ref:
		return h.ref()
	case wire.Word:
		return wire.Word(h.upto(int(wire.Beat) + 1))
	case wire.Label:
		return h.Site
	case []wire.Holding:
		return h.holdings()
	}
	return nil
}

func (h *Fuzzer) holdings() (holdings []wire.Holding) {
	for seq, n := h.seq(), h.upto(4); n > 0; seq, n = seq+1, n-1 {
		holdings = append(holdings, wire.Holding{Seq: seq, Pieces: ^stream.Set(h.number())})
	}
	return holdings
}
