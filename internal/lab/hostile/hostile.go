// Package hostile is the viewers who work against the mesh. Each runs a real
// peer, so that it joins and keeps up like anyone else, and stands between that
// peer and the network to lie for it. It knows only what messages tell it.
package hostile

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/scenario"
)

// topSpeed is a gigabit: more than any honest viewer has, but not absurd.
const topSpeed = 125e6

// Config describes an adversary.
type Config struct {
	Behaviour scenario.Behaviour
	// Peer is the configuration that it would have if it were honest.
	Peer peer.Config
	// Upload and Download are its true rates, which it has taken care to find out.
	Upload, Download float64
	// Earlier returns what the same broadcaster signed, in an earlier broadcast,
	// under the same number as a manifest of this one.
	Earlier func(*stream.Manifest) []byte
}

// New returns a viewer with the given behaviour, and the peer inside it. For an
// honest viewer they are the same.
func New(now mesh.Time, cfg Config, net mesh.Network, player peer.Player, rng *rand.Rand) (mesh.Machine, *peer.Peer) {
	if cfg.Behaviour == scenario.Honest {
		p := peer.New(now, cfg.Peer, net, player, rng)
		return p, p
	}
	out := &bundler{Network: net}
	h := &host{Network: out, rng: rng, verifier: cmp.Or[stream.Verifier](cfg.Peer.Verifier, cfg.Peer.Stream)}
	var a adversary
	switch cfg.Behaviour {
	case scenario.Freeride:
		cfg.Peer.Upload = -1
		a = &freerider{h, cfg.Upload}
	case scenario.Corrupt:
		a = &corrupter{h}
	case scenario.Blackhole:
		cfg.Peer.Upload = topSpeed
		a = &blackhole{overclaimer{h}}
	case scenario.Greedy:
		cfg.Peer.Upload = topSpeed
		a = newGreedy(now, h, cfg)
	case scenario.Overreach:
		cfg.Peer.Upload = topSpeed
		a = newOverreacher(newGreedy(now, h, cfg))
	case scenario.Forge:
		a = &forger{host: h, earlier: cfg.Earlier}
	case scenario.Understate:
		a = &misreporter{h, leastSaid, 1}
	case scenario.Overstate:
		a = &misreporter{h, mostSaid, stream.MaxLayers}
	case scenario.Usurp:
		cfg.Peer.MostKbps = 1
		a = &usurper{host: h, began: now, now: now, told: map[mesh.Addr]mesh.Time{}}
	default:
		panic("hostile: unknown behaviour " + cfg.Behaviour)
	}
	cfg.Peer.Verifier = h
	h.Peer = peer.New(now, cfg.Peer, unbundler{a, out}, player, rng)
	return a, h.Peer
}

// adversary is a machine to the network, and a network to its peer.
type adversary interface {
	mesh.Machine
	mesh.Network
}

// host is an adversary that lets everything through. The others embed it.
type host struct {
	*peer.Peer
	mesh.Network
	rng      *rand.Rand
	verifier stream.Verifier

	oldest, newest *stream.Manifest // of those that the peer has accepted

	head    []byte
	advert  wire.Advert
	request wire.Request
}

// Open implements [stream.Verifier], to see the manifests go by.
func (h *host) Open(raw []byte) (*stream.Manifest, error) {
	m, err := h.verifier.Open(raw)
	if err == nil && (h.newest == nil || m.Seq > h.newest.Seq) {
		h.oldest, h.newest = cmp.Or(h.oldest, m), m
	}
	return m, err
}

// Check implements [stream.Verifier].
func (h *host) Check(m *stream.Manifest, piece int, data []byte) bool {
	return h.verifier.Check(m, piece, data)
}

// Join implements [stream.Verifier].
func (h *host) Join(m *stream.Manifest, piece int, parts [][]byte) []byte {
	return h.verifier.Join(m, piece, parts)
}

type message interface {
	Append([]byte) []byte
}

func (h *host) say(to mesh.Addr, m message, body []byte) {
	h.head = m.Append(h.head[:0])
	h.Network.Send(to, mesh.Frame{Head: h.head, Body: body})
}

// claim sends a frame, with any upload that it states replaced.
func (h *host) claim(to mesh.Addr, f mesh.Frame, upload float64) {
	switch wire.KindOf(f) {
	case wire.KindHello:
		var m wire.Hello
		_ = m.Decode(f) // the peer's own frames are well formed
		m.Upload = upload
		h.say(to, &m, nil)
	case wire.KindSubscribe:
		var m wire.Subscribe
		_ = m.Decode(f)
		m.Upload = upload
		h.say(to, &m, nil)
	case wire.KindRequest:
		_ = h.request.Decode(f)
		h.request.Upload = upload
		h.say(to, &h.request, nil)
	default:
		h.Network.Send(to, f)
	}
}

// freerider takes no children, but lets everyone think that its upload is theirs.
type freerider struct {
	*host
	upload float64
}

func (r *freerider) Send(to mesh.Addr, f mesh.Frame) { r.claim(to, f, r.upload) }

// corrupter is a model parent but for one bit of every block.
type corrupter struct{ *host }

func (c *corrupter) Send(to mesh.Addr, f mesh.Frame) {
	if wire.KindOf(f) == wire.KindPiece && wire.Bulk(f) {
		f.Body = c.spoil(f.Body, 0)
	}
	c.Network.Send(to, f)
}

// spoil returns a copy with one bit flipped, at or after the given byte.
func (h *host) spoil(data []byte, from int) []byte {
	data = slices.Clone(data)
	data[from+h.rng.IntN(len(data)-from)] ^= 1
	return data
}
