package seeder

// The broadcaster vouches for its own relays. Such a child always has a place, and is owed the base ahead
// of everything else. So however many of the other children lie, the base has an honest way into the mesh.

import (
	"crypto/ed25519"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/wire"
)

// Vouch gives the keys of the broadcaster's relays, in place of those that were.
func (s *Seeder) Vouch(keys []ed25519.PublicKey) {
	s.relays = keys
	for _, c := range s.server.Children() {
		c.Vouched = s.vouches(c.Key)
	}
}

func (s *Seeder) vouches(key ed25519.PublicKey) bool {
	return key != nil && slices.ContainsFunc(s.relays, func(k ed25519.PublicKey) bool { return k.Equal(key) })
}

func vouched(c *serving.Child) bool { return c.Vouched }

// strangers returns the children that nobody vouches for, in a new slice.
func (s *Seeder) strangers() []*serving.Child {
	return slices.DeleteFunc(slices.Clone(s.server.Children()), vouched)
}

// keyOf returns the key that a frame shows a node to hold, or nil.
func (s *Seeder) keyOf(from mesh.Addr, f mesh.Frame) ed25519.PublicKey {
	var m wire.Credential
	if m.Decode(f) != nil || !m.Proves(s.tag, from) {
		return nil
	}
	return m.Key[:]
}

func (s *Seeder) offerWhatIsOwed(now mesh.Time) {
	for _, c := range s.server.Children() {
		if !c.Vouched {
			continue
		}
		for i := range s.seeds {
			sd := &s.seeds[i]
			for piece := range (sd.blocks(1) &^ c.Offer(sd.seq).Pieces).All() {
				s.offer(now, c, sd, piece, 0)
			}
		}
	}
}
