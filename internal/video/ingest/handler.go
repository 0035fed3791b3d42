package ingest

import (
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/node"
	"layermesh/internal/video/publish"
)

// floorSegments is how long a feed may be silent before another can take over.
// One would let jitter hand the broadcast back and forth between two encoders.
const floorSegments = 2

// staleFor is how long requests that were held up take to come out of the
// buffers. It is less than an encoder waits before it tries again.
const staleFor = 50 * time.Millisecond

var (
	errStandby = errors.New("another encoder is feeding this broadcast; this one takes over if that one stops")
	errHeldUp  = errors.New("this request may have been held up, which would make its age wrong; send it again")
)

// Handler is the origin's end. It must be served at [Path].
type Handler struct {
	Stream stream.Identity
	Token  string
	// Format returns the broadcast's, with no ladder while it has none.
	Format func() stream.Format
	// Publish saves and announces a segment. Calls never overlap.
	Publish func(publish.Handover) (publish.Receipt, error)

	mu    sync.Mutex
	feed  string    // the one that has the floor
	heard mesh.Time // from it, last
	fresh mesh.Time // after a silence, when its requests can be believed again
}

// ServeHTTP implements [http.Handler].
func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if h.Token == "" || subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+h.Token)) != 1 {
		w.Header().Set("WWW-Authenticate", "Bearer")
		http.Error(w, "wrong or missing token; use the one in the origin's ingest.token", http.StatusUnauthorized)
		return
	}
	id := strings.TrimPrefix(r.URL.Path, Path)
	feed, index, _ := strings.Cut(id, "/")
	switch {
	case r.Method == http.MethodGet && id == "":
		f := h.Format()
		reply(w, description{h.Stream.Name, f.Segment.Milliseconds(), f.Delay.Milliseconds(), f.Ladder})
	case r.Method == http.MethodPut && feed != "" && index != "":
		ack, err := h.put(r, feed, id)
		if err != nil {
			http.Error(w, err.Error(), status(err))
			return
		}
		reply(w, ack)
	default:
		http.Error(w, "use GET "+Path+" or PUT "+Path+"FEED/INDEX", http.StatusNotFound)
	}
}

func reply(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(v) // an encoder that misses the reply asks again
}

func status(err error) int {
	switch {
	case errors.Is(err, publish.ErrInvalid):
		return http.StatusBadRequest
	case errors.Is(err, publish.ErrConflict):
		return http.StatusConflict
	case errors.Is(err, publish.ErrStale), errors.Is(err, errStandby):
		return http.StatusGone
	case errors.Is(err, publish.ErrEarly):
		return http.StatusTooManyRequests
	}
	return http.StatusServiceUnavailable
}

func (h *Handler) put(r *http.Request, feed, id string) (Ack, error) {
	arrived := node.Now()
	handover, err := h.read(r)
	if err != nil {
		return Ack{}, err
	}
	handover.ID = id
	// Even a standby hears of a wrong ladder now, and not when it is needed.
	if _, err := publish.Agree(h.Format(), handover); err != nil {
		return Ack{}, err
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	if feed != h.feed && node.Now() < h.heard+floorSegments*h.Format().Segment {
		return Ack{}, errStandby
	}
	if feed == h.feed && h.heldUp(arrived) {
		return Ack{}, errHeldUp
	}
	got, err := h.Publish(handover)
	h.feed, h.heard = feed, node.Now()
	dueMs := got.Due.Milliseconds()
	return Ack{got.Seq, dueMs, fmt.Sprintf(receiptFormat, h.Stream.Tag(), got.Seq, dueMs)}, err
}

// heldUp reports whether a request is among the first after a long silence. If
// the origin was frozen or cut off, its age is out of date, and believing it
// would put the rest of the broadcast that much further behind live.
func (h *Handler) heldUp(arrived mesh.Time) bool {
	if f := h.Format(); h.fresh <= h.heard && arrived > h.heard+f.Segment+publish.Patience(f) {
		h.fresh = arrived + staleFor
	}
	return arrived < h.fresh
}

// read decodes a request's headers and body.
func (h *Handler) read(r *http.Request) (out publish.Handover, err error) {
	bad := func(header, want string) error {
		return fmt.Errorf("%w: %s is %.80q; send %s", publish.ErrInvalid, header, r.Header.Get(header), want)
	}

	// An age, not a time, so that the encoder's clock need not be right.
	out.Handed = node.Now()
	if text := r.Header.Get(ageHeader); text != "" {
		ms, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return out, bad(ageHeader, "whole milliseconds")
		}
		out.Handed -= time.Duration(ms) * time.Millisecond
	}

	if text := r.Header.Get(receiptHeader); text != "" {
		var tag uint64
		var seq uint32
		var dueMs int64
		if _, err := fmt.Sscanf(text, receiptFormat, &tag, &seq, &dueMs); err != nil || dueMs < 0 || dueMs > mesh.Never.Milliseconds()/2 {
			return out, bad(receiptHeader, "the last receipt, unchanged")
		}
		if tag == h.Stream.Tag() { // else it is from an earlier broadcast
			out.Acked = publish.Receipt{Seq: seq, Due: time.Duration(dueMs) * time.Millisecond}
		}
	}

	if text := r.Header.Get(ladderHeader); text != "" {
		if out.Ladder = split(text); out.Ladder == nil {
			return out, bad(ladderHeader, "each layer's rate")
		}
	}

	sizes, total := split(r.Header.Get(layersHeader)), 0
	for _, size := range sizes {
		total += size
	}
	if sizes == nil || total > stream.MaxSegmentBytes {
		return out, bad(layersHeader, fmt.Sprintf("each layer's length, at most %d bytes in all", stream.MaxSegmentBytes))
	}
	if r.ContentLength != int64(total) {
		return out, bad(layersHeader, "lengths that add up to the Content-Length")
	}
	for _, size := range sizes {
		layer := make([]byte, size)
		out.Layers = append(out.Layers, layer)
		if _, err := io.ReadFull(r.Body, layer); err != nil {
			return out, fmt.Errorf("the segment was cut short: %w", err)
		}
	}
	return out, nil
}
