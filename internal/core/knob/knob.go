// Package knob is scaffolding for trials, and goes before the design lands.
package knob

import (
	"os"
	"strconv"
	"sync"
	"sync/atomic"
)

// F returns a number from the environment.
func F(name string, def float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("K_"+name), 64); err == nil {
		return v
	}
	return def
}

// Counts are counters.
var Counts sync.Map

// Count adds one.
func Count(name string) {
	c, ok := Counts.Load(name)
	if !ok {
		c, _ = Counts.LoadOrStore(name, new(atomic.Int64))
	}
	c.(*atomic.Int64).Add(1)
}
