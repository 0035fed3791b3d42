package relay

import (
	"net/http"
	"strings"
	"sync/atomic"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/objects"
	"layermesh/internal/programs/metrics"
)

// televisions counts the segments of HLS that have been served: the blanks, and then those of each layer.
type televisions [stream.MaxLayers + 1]atomic.Int64

// counting wraps an [hls.Guards.Allow]. A segment that is fetched in parts counts once.
func (t *televisions) counting(names func() objects.Names, allow func(*http.Request, int) bool) func(*http.Request, int) bool {
	return func(r *http.Request, bytes int) bool {
		allowed, part := allow(r, bytes), r.Header.Get("Range")
		if o, ok := names().Parse(r.URL.Path); ok && o.Kind == objects.HLS && o.Layer < len(t) && allowed && r.Method == http.MethodGet && (part == "" || strings.HasPrefix(part, "bytes=0-")) {
			t[o.Layer].Add(1)
		}
		return allowed
	}
}

func (t *televisions) served() (counts [stream.MaxLayers + 1]int64) {
	for j := range t {
		counts[j] = t[j].Load()
	}
	return counts
}

// Figures returns its metrics.
func (r *Relay) Figures() []metrics.Figure {
	h, segments := r.Health(), int64(0)
	for _, n := range h.HLSSegments {
		segments += n
	}
	r.memory.mu.Lock()
	defer r.memory.mu.Unlock()
	return []metrics.Figure{
		metrics.Flag("ok", "1 if the relay gets the base in time, or has word of a pause.", h.OK),
		metrics.Of("layers", "Layers of the last segment that it got.", h.Layers),
		metrics.Of("mesh_parents", "Neighbours that it receives from.", h.Parents),
		metrics.Of("mesh_children", "Neighbours that it sends to.", h.MeshChildren),
		metrics.Of("places", "Viewers that it has room to serve over HTTPS.", h.Places),
		metrics.Of("places_held", "Viewers that it is serving so.", h.Children),
		metrics.Of("places_awaited", "Viewers that are waiting for a place.", h.Queued),
		metrics.Of("place_layers", "Layers that each of those it serves may have.", h.ChildLayers),
		metrics.Of("upload_limit_bytes_per_second", "The most that it may send.", r.given.Load()),
		metrics.Of("sent_bytes_total", "All that it has sent.", h.SentBytes),
		metrics.Of("mesh_bytes_total", "Video sent to neighbours in the mesh.", h.MeshBytes),
		metrics.Of("https_bytes_total", "Objects sent over HTTPS, live or older.", h.SocketBytes),
		metrics.Of("hls_bytes_total", "Video sent as HLS.", h.HLSBytes),
		metrics.Of("hls_segments_total", "Segments sent as HLS. Each player takes one in each segment's time.", segments),
		metrics.Of("hls_blanks_total", "Those that were a blank, in place of video that was lost.", h.HLSSegments[0]),
		metrics.Of("rewind_bytes", "Older video that it holds for viewers who rewind.", r.memory.size),
	}
}
