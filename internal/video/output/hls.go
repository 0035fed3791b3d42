package output

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"sync"
	"time"

	"layermesh/internal/video/media"
)

// PlaylistPath is where an [HLS] serves its playlist.
const PlaylistPath = "/live.m3u8"

const (
	// listed is how many fragments the playlist names. As many again are kept,
	// for a player that has an older copy of it (RFC 8216, 6.2.2).
	listed       = 6
	initPath     = "/init.mp4"
	fragmentPath = "/%d.m4s"
)

// HLS serves the latest fragments as a live playlist.
type HLS struct {
	started chan struct{} // closed by the first fragment

	mu    sync.Mutex
	init  []byte // of the first fragment, which does for all
	first int    // the number of kept[0]
	kept  []media.Fragment
}

// NewHLS returns a server with nothing to serve yet.
func NewHLS() *HLS { return &HLS{started: make(chan struct{})} }

// Add appends a fragment to the playlist.
func (h *HLS) Add(f media.Fragment) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.kept == nil {
		h.init = f.Init
		close(h.started)
	}
	if h.kept = append(h.kept, f); len(h.kept) > 2*listed {
		h.kept, h.first = h.kept[1:], h.first+1
	}
}

// ServeHTTP holds requests until there is a picture, since players give up on
// an empty playlist.
func (h *HLS) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	select {
	case <-h.started:
	case <-r.Context().Done():
		return
	}
	body, kind := h.find(r.URL.Path)
	if body == nil {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", kind)
	w.Header().Set("Access-Control-Allow-Origin", "*") // for a player in a page, such as hls.js
	w.Header().Set("Cache-Control", "no-store")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
}

func (h *HLS) find(path string) (body []byte, kind string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch path {
	case PlaylistPath:
		return h.playlist(), "application/vnd.apple.mpegurl"
	case initPath:
		return h.init, "video/mp4"
	}
	for i, f := range h.kept {
		if path == fmt.Sprintf(fragmentPath, h.first+i) {
			return f.Data, "video/mp4"
		}
	}
	return nil, ""
}

func (h *HLS) playlist() []byte {
	from := max(0, len(h.kept)-listed)
	b := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-INDEPENDENT-SEGMENTS\n"+
		"#EXT-X-TARGETDURATION:%.0f\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-MAP:URI=%q\n",
		max(1, math.Round(h.kept[0].Length.Seconds())), h.first+from, initPath)
	for i := from; i < len(h.kept); i++ {
		b = fmt.Appendf(b, "#EXTINF:%.3f,\n"+fragmentPath+"\n", h.kept[i].Length.Seconds(), h.first+i)
	}
	return b
}
