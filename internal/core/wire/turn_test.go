package wire_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

func FuzzTurn(f *testing.F) {
	for _, wait := range []time.Duration{0, 1500 * time.Millisecond, wire.LongestTurn} {
		var back wire.Turn
		b := (&wire.Turn{Wait: wait}).Append(nil)
		if err := back.Decode(mesh.Frame{Head: b}); err != nil || back.Wait != wait {
			f.Errorf("%v came back as %v: %v", wait, back.Wait, err)
		}
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var m wire.Turn
		if m.Decode(mesh.Frame{Head: b}) == nil && string(m.Append(nil)) != string(b) {
			t.Errorf("%x was read as %v", b, m.Wait)
		}
	})
}
