package httpd

import (
	"net/http"
	"time"

	"layermesh/internal/core/mesh"
)

// reserveBurst is how much of its rate a connection may save up, since video comes a segment at a time.
const reserveBurst = 4 * time.Second

// reserve is the rate that one connection has been promised. Its zero value is none.
type reserve struct {
	rate, bytes float64
	filled      mesh.Time
}

// take reports whether so many bytes more are within it.
func (r *reserve) take(now mesh.Time, bytes int) bool {
	r.bytes, r.filled = min(r.bytes+r.rate*(now-r.filled).Seconds(), r.rate*reserveBurst.Seconds()), now
	if r.bytes < float64(bytes) {
		return false
	}
	r.bytes -= float64(bytes)
	return true
}

// Reserve lets a request's connection go before all others, up to a rate in bytes a second. A share
// by source shrinks with every stranger, and so can keep no promise. The caller must leave some upload over.
func Reserve(r *http.Request, rate float64) {
	if c := connOf(r); c != nil {
		c.gate.mu.Lock()
		defer c.gate.mu.Unlock()
		c.reserve.rate = rate
	}
}
