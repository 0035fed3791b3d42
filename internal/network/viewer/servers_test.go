package viewer

import (
	"crypto/ed25519"
	"testing"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/streamlink"
)

func TestATelevisionIsNotSentToARelayThatHasBeenRetired(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	link := streamlink.Link{Stream: stream.Identity{Key: public, Name: "final"}, Issuer: public, Trackers: []string{"https://live.example.org"}}
	none := link.Servers()
	link.Relays = []string{"https://relay.example.org"}
	if television(link, none) != link.HLS() {
		t.Error("a relay that someone has added to their own link is not offered")
	}
	link.VouchForHLS(key)
	if listed, retired := television(link, link.Servers()), television(link, none); listed != link.HLS() || retired != "" {
		t.Errorf("it offers %q while the broadcaster lists the relay, and %q afterwards", listed, retired)
	}
}
