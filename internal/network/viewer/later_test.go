package viewer

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

type unreadable struct{ stream.Verifier }

func (unreadable) Open([]byte) (*stream.Manifest, error) { return nil, stream.ErrLater }

func TestAViewerThatCannotReadTheBroadcastersManifestsSaysThatItIsTooOld(t *testing.T) {
	stack, err := rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer stack.Close()
	v := Join(stack, streamlink.Link{Trackers: []string{"http://127.0.0.1:1"}}, peer.Config{Verifier: unreadable{}}, unwatched{})
	defer v.Leave()
	v.Do(func(mesh.Time) { v.courier.Open(nil) })
	if got := v.Diagnosis(); got != transport.NewerTracker {
		t.Errorf("it says %q", got)
	}
}
