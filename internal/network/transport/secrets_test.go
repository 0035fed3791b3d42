package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/streamlink"
)

// Release 0.5 takes a Secret only at that length, and sends no Stamp.
func TestATrackerIsGivenEachSecretInAMessageOfItsOwn(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	tracker := servers.Server{Role: servers.Tracker, Address: "http://a"}
	r := newRigFor(t, streamlink.Link{Stream: stream.Identity{Key: public, Name: "final"}, Trackers: []string{tracker.Address}})
	var secret, stamp []byte
	r.board.Entrusted, r.board.Stamped = func(b []byte) { secret = b }, func(b []byte) { stamp = b }
	var sent pipe
	r.id = Vouched(key, mesh.Origin)
	(&line{e: r.Endpoint, pipe: &sent, url: tracker.Address}).entrust()

	stranger, origin := r.visitor(Anonymous()), r.visitor(r.id)
	for _, msg := range sent.sent {
		if stranger.Message(Control, msg); len(msg) != 1+sha256.Size || secret != nil || stamp != nil {
			t.Fatalf("a message has %d bytes, and a stranger has given %x and %x", len(msg), secret, stamp)
		}
	}
	for _, msg := range sent.sent {
		origin.Message(Control, msg)
	}
	if !bytes.Equal(secret, TrackerSecret(key, r.site.link.Stream, tracker)) || !bytes.Equal(stamp, StampSecret(key, tracker)) {
		t.Errorf("it has %x and %x", secret, stamp)
	}
}
