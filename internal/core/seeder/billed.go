package seeder

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// Billed is the latest programme and list of servers that a viewer or tracker has shown, by topic, for an origin that has lost its own.
type Billed [stream.Programme + 1]stream.Bulletin

// note takes one that is shown, unless it is no later. It reports false for one that is malformed or forged.
func (b *Billed) note(id stream.Identity, f mesh.Frame) bool {
	var m wire.Bulletin
	switch {
	case m.Decode(f) != nil || int(m.Topic) >= len(b):
		return false
	case m.Version <= b[m.Topic].Version:
	case !id.Posted(stream.Bulletin(m)):
		return false
	default:
		b[m.Topic] = stream.Bulletin(m)
	}
	return true
}
