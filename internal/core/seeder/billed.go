package seeder

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// Billed is the latest programme that a viewer or tracker has shown, for an origin that has lost its own. Its zero value is none.
type Billed stream.Bulletin

// note takes one that is shown, unless it is no later. It reports false for one that is malformed or forged.
func (b *Billed) note(id stream.Identity, f mesh.Frame) bool {
	var m wire.Bulletin
	switch {
	case m.Decode(f) != nil || m.Topic != stream.Programme:
		return false
	case m.Version <= b.Version:
	case !id.Posted(stream.Bulletin(m)):
		return false
	default:
		*b = Billed(m)
	}
	return true
}
