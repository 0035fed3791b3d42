package node

import (
	"time"

	"layermesh/internal/core/mesh"
)

var booted = mesh.Time(time.Now().UnixNano()) - uptime()

// Now returns the time: the wall clock as it stood when the program started,
// plus all the time since, asleep or awake. It never runs backwards.
func Now() mesh.Time { return booted + uptime() }
