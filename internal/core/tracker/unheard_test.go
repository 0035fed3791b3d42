package tracker

import (
	"math/rand/v2"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// unplugged loses whatever is sent.
type unplugged struct{ mesh.Network }

func (unplugged) Send(mesh.Addr, mesh.Frame) {}

func TestALoneTrackerSaysWhenItCannotPassReportsOn(t *testing.T) {
	lone := New(time.Hour, Config{Replica: true, Upload: mesh.Mbps}, unplugged{}, rand.New(rand.NewPCG(1, 1)))
	lone.Receive(time.Hour, mesh.Origin, mesh.Frame{Head: new(wire.Subscribe).Append(nil)})
	for _, silence := range []time.Duration{time.Second, 5 * time.Second} {
		lone.Receive(time.Hour+silence, mesh.FirstViewer, mesh.Frame{Head: (&wire.Hello{Stream: lone.tag}).Append(nil)})
		var got wire.Introduction
		if err := got.Decode(mesh.Frame{Head: lone.head}); err != nil || got.Unheard != (silence > time.Second) || got.ComeBack > time.Hour {
			t.Errorf("after %v, it answered %+v, %v", silence, got, err)
		}
	}
}
