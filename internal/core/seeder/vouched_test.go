package seeder_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

var (
	relayKey = ed25519.NewKeyFromSeed([]byte("the key of a broadcaster's relay"))
	otherKey = ed25519.NewKeyFromSeed([]byte("the key of somebody else's relay"))
)

// present has a child subscribe with a credential, to an origin that vouches for relayKey.
func (s *fixture) present(child mesh.Addr, m *wire.Credential) {
	s.Vouch([]ed25519.PublicKey{relayKey.Public().(ed25519.PublicKey)})
	s.children[child] = 100_000
	s.Deliver(child, wire.Split(s.show.Subscribe(100_000).Append(wire.AppendPiggyback(nil, m.Append(nil)))))
}

func (s *fixture) relay(child mesh.Addr) {
	s.present(child, wire.NewCredential(relayKey, s.show.Tag(), child))
}

func TestOnlyARelaysOwnCredentialFindsAPlaceAtAFullOrigin(t *testing.T) {
	tag := newFixture(t, 2).show.Tag()
	for story, m := range map[string]*wire.Credential{
		"":                    wire.NewCredential(relayKey, tag, ann),
		"of an unknown key":   wire.NewCredential(otherKey, tag, ann),
		"for another address": wire.NewCredential(relayKey, tag, bob),
		"for another stream":  wire.NewCredential(relayKey, tag+1, ann),
		"with no signature":   {Key: wire.NewCredential(relayKey, tag, ann).Key},
	} {
		s := newFixture(t, 2)
		s.crowd(40)
		if s.present(ann, m); s.HungUp(ann) != (story != "") {
			t.Errorf("with a credential %s, ann was turned away: %v", story, s.HungUp(ann))
		}
	}
}

// Any child is sent a whole base by chance, about once in thirty, so the story is told several times.
func TestRelaysThatShareAKeyAreEachOwedTheBaseUntilItIsWithdrawn(t *testing.T) {
	const tellings = 8
	stillSent := 0
	for luck := range uint64(tellings) {
		s := newFixture(t, 2)
		*s.Rand = *script.Rand(luck, 2)
		s.crowd(12)
		s.relay(ann)
		s.relay(bob)
		s.run(3 * time.Second)
		if !s.sentWholeBase(ann, s.show.First+1) || !s.sentWholeBase(bob, s.show.First+1) {
			t.Errorf("ann was sent %v, and bob %v", s.Blocks(ann), s.Blocks(bob))
		}
		s.Vouch(nil)
		s.run(3 * time.Second)
		if s.sentWholeBase(ann, s.show.First+4) {
			stillSent++
		}
	}
	if stillSent > tellings/2 {
		t.Errorf("ann was still sent all of the base in %d of %d tellings", stillSent, tellings)
	}
}

func (s *fixture) sentWholeBase(child mesh.Addr, seq uint32) bool {
	for piece := range (s.show.Segment(seq).Upto(1) &^ stream.Only(stream.ManifestPiece)).All() {
		if s.copies(child)[wire.Ref{Seq: seq, Piece: piece}] == 0 {
			return false
		}
	}
	return true
}

func TestOnlyARelayIsBelievedThatTheLineIsClear(t *testing.T) {
	for _, clear := range []mesh.Addr{ann, eve} {
		s := newFixture(t, 15)
		s.relay(ann)
		s.join(eve, 100_000)
		s.crowd(80)
		s.testify(5*time.Second, all(0))
		lowest := s.testify(30*time.Second, func(child mesh.Addr) time.Duration {
			if child == clear {
				return 0
			}
			return stuck
		})
		if (lowest == 1) != (clear == ann) {
			t.Errorf("the one child to find it clear is the relay: %v; the origin fell to %.2f of its upload", clear == ann, lowest)
		}
	}
}
