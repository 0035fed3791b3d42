package output

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/httpd"
	"layermesh/internal/video/media"
)

// PlaylistPath is where, in its folder, an [HLS] serves its playlist.
const PlaylistPath = "/live.m3u8"

const (
	// The playlist names at least leastListed fragments, and three target durations. One
	// more than as many again are kept, for a player that has an older copy of it (RFC 8216, 6.2.2).
	leastListed  = 6
	initName     = "init-%d.mp4"
	fragmentName = "%d.m4s"
)

// headerTimeout drops a client that never speaks. Answers have no limit, since
// they wait for the first picture, and that may wait in the queue.
const headerTimeout = 10 * time.Second

// HLS serves the latest fragments as a live playlist.
type HLS struct {
	pages  []string // the origins of the web pages that may read it
	secret string   // its folder, if that is what admits a reader

	mu     sync.Mutex
	begun  chan struct{} // closed once the latest playlist has a fragment
	target float64       // the target duration, in seconds, which changes only if an encoder with groups takes over from one without
	listed int
	first  int // the number of kept[0]
	kept   []served
	start  int    // the number of the first in the playlist
	final  []byte // the last playlist, which is still served
	linger int    // until so many more fragments have come
	ended  bool   // with the last of those

	gathering bool
	gathered  media.Fragment // the start of a group, which is not listed yet
	group     stream.Group   // of its last segment
	longest   time.Duration  // that it can become
}

// served is a fragment, with the header of the first of its run. That does for all, until the sound changes its format.
type served struct {
	media.Fragment
	run int
}

// NewHLS returns a server with nothing to serve yet. Web pages may read it only if they are
// from one of these origins, such as https://example.org.
func NewHLS(pages ...string) *HLS { return &HLS{pages: pages, begun: make(chan struct{})} }

// NewSecretHLS returns one whose folder cannot be guessed. Any program or page that has been told it may read it, and no other.
func NewSecretHLS() *HLS { return &HLS{secret: "/" + rand.Text(), begun: make(chan struct{})} }

// Listen serves at a TCP address until stop is called, and returns the playlist's URL.
func (h *HLS) Listen(address string) (playlist string, stop func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", nil, err
	}
	server := &http.Server{Handler: h, ReadHeaderTimeout: headerTimeout}
	go server.Serve(listener)
	stop = func() {
		server.Close()
		listener.Close() // which the server may not have taken yet
	}
	return "http://" + listener.Addr().String() + h.secret + PlaylistPath, stop, nil
}

// Add takes a segment's fragment. A player may begin at any that is listed, so those of one group are listed as one, which begins with a key frame.
func (h *HLS) Add(f media.Fragment, g stream.Group) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if g != h.group.Next() || f.Sound != h.gathered.Sound {
		h.flush()
	}
	h.group, h.longest = g, time.Duration(max(g.Length, 1))*f.Length
	if h.gathering {
		f.Init, f.Data, f.Length = h.gathered.Init, slices.Concat(h.gathered.Data, f.Data), h.gathered.Length+f.Length
	}
	h.gathered, h.gathering = f, true
	if g.Next().Place == 0 {
		h.flush()
	}
}

// flush lists whatever has been gathered. The caller holds the lock.
func (h *HLS) flush() {
	if h.gathering {
		h.list(h.gathered)
	}
	h.gathered, h.gathering = media.Fragment{}, false
}

func (h *HLS) list(f media.Fragment) {
	next := served{Fragment: f}
	if n := len(h.kept); n > 0 && (h.ended || f.Sound != h.kept[n-1].Sound) {
		next.run = h.kept[n-1].run + 1
	} else if n > 0 {
		next.Init, next.run = h.kept[n-1].Init, h.kept[n-1].run
	}
	if h.kept == nil || h.ended {
		close(h.begun)
		h.start, h.ended, h.target = h.first+len(h.kept), false, 0
	}
	if target := max(1, math.Round(h.longest.Seconds())); h.target == 0 || target > h.target && h.group.Length > 1 {
		h.target, h.listed = target, max(leastListed, int(math.Ceil(3*target/h.longest.Seconds())))
	}
	h.linger--
	h.kept = append(h.kept, next)
	if len(h.kept) > 2*h.listed+1 {
		h.kept, h.first = h.kept[1:], h.first+1
	}
}

// End ends the playlist, if it has begun. Any later fragment begins another.
func (h *HLS) End() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.end()
}

// end reports whether there was a playlist to end. The caller holds the lock.
func (h *HLS) end() bool {
	if h.flush(); h.kept == nil || h.ended {
		return false
	}
	h.ended, h.begun = true, make(chan struct{})
	return true
}

// EndNow is End for when the next fragment is at hand. Players are given a few more to see the end.
func (h *HLS) EndNow() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.end() {
		h.linger = 0
		h.final, h.linger = h.playlist(), h.listed/2
	}
}

// Lingers reports whether the last playlist is still served, after [HLS.EndNow].
func (h *HLS) Lingers() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.linger > 0
}

// await holds a request until there is a picture, and reports whether it is still wanted. One for the playlist also waits
// for a match whose first group is being gathered, since the last match's would only tell its player to stop.
func (h *HLS) await(r *http.Request, isPlaylist bool) bool {
	h.mu.Lock()
	begun, waits := h.begun, h.kept == nil || isPlaylist && h.ended && h.gathering && h.linger <= 0
	h.mu.Unlock()
	if !waits {
		return true
	}
	select {
	case <-begun:
		return true
	case <-r.Context().Done():
		return false
	}
}

// ServeHTTP holds requests until there is a picture, since players give up on
// an empty playlist.
func (h *HLS) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	folder := r.URL.Path[:min(len(h.secret), len(r.URL.Path))]
	if subtle.ConstantTimeCompare([]byte(folder), []byte(h.secret)) == 0 {
		http.NotFound(w, r)
		return
	}
	if h.secret == "" && !h.admits(r) {
		http.Error(w, "use this computer's IP address, and name a web page's origin with --hls-page", http.StatusForbidden)
		return
	}
	if r.Method == http.MethodOptions {
		httpd.Preflight(w, r.Header.Get("Origin"))
		return
	}
	name := r.URL.Path[len(folder):]
	if !h.await(r, name == PlaylistPath) {
		return
	}
	body, kind := h.find(name)
	if body == nil {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", kind)
	if page := r.Header.Get("Origin"); page != "" { // a player such as hls.js
		w.Header().Set("Access-Control-Allow-Origin", page)
	}
	w.Header().Set("Cache-Control", "no-store")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
}

// admits keeps the video, which may have been paid for, from whatever pages the viewer has open.
// A page that has pointed its own name at this computer sends no Origin, but that name as the Host.
// Nobody outside the local network can own a name that has no dot, or ends in .local.
func (h *HLS) admits(r *http.Request) bool {
	if page := r.Header.Get("Origin"); page != "" {
		return slices.Contains(h.pages, page)
	}
	// A video element sends none either, but the browser says where its page is, or at least that it is elsewhere.
	if page, err := url.Parse(r.Referer()); err == nil && page.Host != "" && page.Host != r.Host {
		return slices.Contains(h.pages, page.Scheme+"://"+page.Host)
	} else if strings.HasSuffix(r.Header.Get("Sec-Fetch-Site"), "-site") {
		return false
	}
	name := (&url.URL{Host: r.Host}).Hostname()
	_, err := netip.ParseAddr(name)
	return err == nil || strings.HasSuffix(name, ".local") || !strings.Contains(name, ".")
}

func (h *HLS) find(path string) (body []byte, kind string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if path == PlaylistPath {
		return h.playlist(), "application/vnd.apple.mpegurl"
	}
	for i, f := range h.kept {
		if path == fmt.Sprintf("/"+fragmentName, h.first+i) {
			return f.Data, "video/mp4"
		} else if path == fmt.Sprintf("/"+initName, f.run) {
			return f.Init, "video/mp4"
		}
	}
	return nil, ""
}

func (h *HLS) playlist() []byte {
	if h.linger > 0 {
		return h.final
	}
	from := max(0, len(h.kept)-h.listed, h.start-h.first)
	b := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-INDEPENDENT-SEGMENTS\n"+
		"#EXT-X-TARGETDURATION:%.0f\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		h.target, h.first+from, h.kept[from].run)
	for i := from; i < len(h.kept); i++ {
		changes := i > from && h.kept[i].run != h.kept[i-1].run
		if changes {
			b = append(b, "#EXT-X-DISCONTINUITY\n"...)
		}
		if changes || i == from {
			b = fmt.Appendf(b, "#EXT-X-MAP:URI=\""+initName+"\"\n", h.kept[i].run)
		}
		b = fmt.Appendf(b, "#EXTINF:%.3f,\n"+fragmentName+"\n", h.kept[i].Length.Seconds(), h.first+i)
	}
	if h.ended {
		b = append(b, "#EXT-X-ENDLIST\n"...)
	}
	return b
}
