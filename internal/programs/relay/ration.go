package relay

import (
	"net/http"
	"sync/atomic"
	"time"
)

// rationBurst lets every television fetch its segment in the same moment, as they tend to.
const rationBurst = 3 * time.Second

// ration holds HLS to a rate by refusing segments, since slowing them would slow the whole port.
// A player then tries a lower variant, and a CDN another relay.
type ration struct {
	sent    func() int64
	ceiling atomic.Int64 // for what has been sent
}

// refill allows a rate, in bytes a second, for the span that has just passed.
func (r *ration) refill(rate float64, span time.Duration) {
	r.ceiling.Store(min(r.ceiling.Load()+int64(rate*span.Seconds()), r.sent()+int64(rate*rationBurst.Seconds())))
}

func (r *ration) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if r.sent() < r.ceiling.Load() {
			next.ServeHTTP(w, req)
			return
		}
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Retry-After", "1")
		http.Error(w, "this relay is full", http.StatusServiceUnavailable)
	})
}
