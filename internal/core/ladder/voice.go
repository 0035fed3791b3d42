package ladder

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// Voice is the latest word of one viewer on the census's panel.
type Voice struct {
	wire.Means
	At     mesh.Time
	Since  mesh.Time // when the census first heard of it
	Source uint32    // a keyed hash of where it is
	Layers int       // that it played of the last segment
}
