package streamlink

import (
	"crypto/ed25519"
	"testing"

	"layermesh/internal/core/stream"
)

func TestOnlyTheServersThatTheOriginNamedAreVouchedFor(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	made := Link{
		Stream: stream.Identity{Key: public, Name: "final"}, Issuer: public,
		Trackers: []string{"https://live.example.org"}, Relays: []string{"https://a.example.org/", "https://b.example.org"},
	}
	made.VouchForHLS(private)
	link, err := Parse(made.String())
	if err != nil || !link.HLSIsVouchedFor() {
		t.Fatalf("%s is not vouched for: %v", made, err)
	}
	for _, more := range []string{"&relay=https://c.example.org", "&cdn=https://c.example.org"} {
		if doctored, err := Parse(link.String() + more); err != nil || doctored.HLSIsVouchedFor() {
			t.Errorf("with %s it is still vouched for; error %v", more, err)
		}
	}
	if link.Stream.Name = "other"; link.HLSIsVouchedFor() {
		t.Error("the signature does for another broadcast")
	}
}
