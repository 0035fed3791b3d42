package ingest

import (
	"cmp"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/network/node"
)

// staleFor is how long requests that were held up take to come out of the
// buffers. It is less than an encoder waits before it tries again.
const staleFor = 50 * time.Millisecond

// callMemory is how long a silent feed is remembered: far longer than a new origin listens.
const callMemory = 5 * time.Minute

var (
	errStandby = errors.New("another encoder is feeding this broadcast; this one takes over if that one stops")
	errInvited = errors.New("no other encoder is feeding this broadcast; send the segment again without " + standbyHeader)
	errWoken   = errors.New("waiting to hear whether the encoder that was feeding this broadcast has stopped")
	errOver    = errors.New("this segment is left over from another broadcast")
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
	// Overhear, if set, is given those that are turned away, for their receipts.
	Overhear func(publish.Handover)
	// Saved, if set, returns the number of the newest segment on the disk.
	Saved func() uint32
	// Lacks, if set, reports whether an encoder whose segment is not wanted keeps others that are.
	Lacks func(publish.Handover) bool

	mu    sync.Mutex
	feed  string    // the one that has the floor
	heard mesh.Time // from it, last
	fresh mesh.Time // after a silence, when its requests can be believed again
	woke  mesh.Time // the end of a silence that may have been the origin's own

	given [2]receipt        // the last, and the one before, which is all that a feed has if the last was lost on its way
	calls map[uint64]caller // by a digest of the feed's name
	first uint32            // the number in the first receipt that gave a feed the floor
}

// caller is what is known of a feed.
type caller struct {
	last    mesh.Time // when it made a request
	stoodBy bool      // its first showed that no earlier origin had invited it to take over
}

// nobody is named in a receipt in place of a standby that may have had a turn, since it never calls.
const nobody = 1

// called notes a feed's request.
func (h *Handler) called(feed string, standby bool) {
	now := node.Now()
	if h.calls == nil {
		h.calls = map[uint64]caller{}
	}
	// If one that was waiting fell silent too, the origin may have been frozen or cut off, and the first is given its time anew.
	if last, floor := h.calls[digest(feed)].last, publish.Floor(h.Format()); last != 0 && last > h.heard-floor && now > last+floor && h.woke <= h.heard {
		h.woke = now
	}
	maps.DeleteFunc(h.calls, func(_ uint64, c caller) bool { return h.feed != "" && now > c.last+callMemory })
	if c, before := h.calls[digest(feed)]; before {
		standby = c.stoodBy
	}
	h.calls[digest(feed)] = caller{now, standby}
}

// standby returns a digest of the name of a feed that is waiting for its turn, or 0.
func (h *Handler) standby() uint64 {
	// One that has been named goes on being so.
	for _, feed := range slices.AppendSeq([]uint64{h.given[0].standby}, maps.Keys(h.calls)) {
		if feed != digest(h.feed) && node.Now() < h.calls[feed].last+publish.Floor(h.Format()) {
			return feed
		}
	}
	return 0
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
		if err := h.check(r); err != nil {
			http.Error(w, err.Error(), status(err))
			return
		}
		f := h.Format()
		reply(w, description{Name: h.Stream.Name, SegmentMs: f.Segment.Milliseconds(), DelayMs: f.Delay.Milliseconds(), LayersKbps: f.Ladder})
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
	case errors.Is(err, publish.ErrStale), errors.Is(err, errStandby), errors.Is(err, errOver):
		return http.StatusGone
	case errors.Is(err, publish.ErrMissing):
		return http.StatusPreconditionFailed
	case errors.Is(err, errInvited):
		return http.StatusPreconditionRequired
	case errors.Is(err, publish.ErrEarly):
		return http.StatusTooManyRequests
	}
	return http.StatusServiceUnavailable
}

func (h *Handler) put(r *http.Request, feed, id string) (Ack, error) {
	arrived := node.Now()
	handover, err := h.read(r, id)
	if err != nil {
		return Ack{}, err
	}
	shown, err := h.receiptOf(r)
	if err != nil {
		return Ack{}, err
	} else if shown.place.Seq > 0 {
		handover.Resumed = r.Header.Get(resumesHeader) != ""
		shown.show(&handover)
	} else if handover.Leftover {
		return Ack{}, errOver
	} else if former := h.formerOf(r); former.place.Seq > 0 {
		handover.Earlier, handover.Format = former.place, former.format
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !handover.Leftover {
		h.called(feed, r.Header.Get(standbyHeader) != "")
	}
	handover.Unheard = shown.standby != 0 && h.calls[shown.standby].last == 0
	handover.Contested = shown.standby != 0 && !h.calls[shown.standby].stoodBy
	handover.TakesOver = feed != h.feed && (h.feed != "" || h.calls[digest(feed)].stoodBy)
	if err := h.admit(r, handover, feed, arrived); err != nil {
		return Ack{}, cmp.Or(h.overhear(handover), err)
	}
	got, err := h.Publish(handover)
	// A feed that is refused does not gain the floor, or it could keep out the one with the receipt.
	if !handover.Leftover && (feed == h.feed || err == nil && handover.Again.Seq == 0) {
		h.feed, h.heard, h.first = feed, node.Now(), cmp.Or(h.first, got.Seq)
	}
	if err != nil {
		return Ack{}, err
	}
	given := receipt{h.Stream.Tag(), got, publish.WithLadder(h.Format()), digest(id, handover.Layers...), digest(successor(id)), h.standby()}
	// This may be a repeat of what an earlier origin signed, and says no more than the last receipt of what came after.
	if handover.Contested && got.Seq <= cmp.Or(h.first, got.Seq) {
		given.standby = nobody
	}
	if got.Seq > h.given[0].place.Seq {
		h.given = [2]receipt{given, h.given[0]}
	}
	return Ack{got.Seq, got.Due.Milliseconds(), node.Now().Milliseconds(), given.String()}, nil
}

// check takes the receipt of an encoder that has nothing to hand over.
func (h *Handler) check(r *http.Request) error {
	shown, err := h.receiptOf(r)
	if shown.place.Seq == 0 {
		shown = h.formerOf(r)
	}
	if err != nil || shown.place.Seq == 0 {
		return err
	}
	return h.overhear(publish.Handover{Earlier: shown.place, Format: shown.format, Keeps: r.Header.Get(keepsHeader) != ""})
}

// overhear passes on the receipts of a handover that is not to be published, and asks for what the disk has lost.
func (h *Handler) overhear(handover publish.Handover) error {
	if h.Overhear != nil {
		h.Overhear(handover)
	}
	if h.Lacks != nil && h.Lacks(handover) {
		return publish.ErrMissing
	}
	return nil
}

// admit says why a segment is not to be published, if it is not.
func (h *Handler) admit(r *http.Request, handover publish.Handover, feed string, arrived mesh.Time) error {
	f := h.Format()
	// Even a standby hears of wrong settings now, and not when it is needed. But if its receipt
	// is in another format, and nothing is saved, then it is the origin that has them, as the publisher will say.
	if handover.Format.Segment == 0 || handover.Format.Equal(f) || h.Saved != nil && h.Saved() > 0 {
		if text := r.Header.Get(lengthHeader); text != "" && text != strconv.FormatInt(f.Segment.Milliseconds(), 10) {
			return fmt.Errorf("%w: it lasts %.20s ms, but this broadcast's last %d; restart the encoder", publish.ErrInvalid, text, f.Segment.Milliseconds())
		}
		if _, err := publish.Agree(f, handover); err != nil {
			return err
		}
	}
	switch {
	case h.feed == "" || handover.Again.Seq > 0:
	case feed != h.feed && node.Now() < h.heard+h.wait(handover, feed):
		return errStandby
	case feed != h.feed && node.Now() < h.woke+publish.Floor(f):
		return errWoken // and not 410, since its backlog may be all that there is
	case h.heldUp(arrived):
		if feed == h.feed {
			h.woke = node.Now()
		}
		return errHeldUp
	}
	if r.Header.Get(standbyHeader) != "" {
		return errInvited
	}
	return nil
}

// wait returns how long the feed that has the floor must be silent before another may have it. That is
// short if it cannot come back unaware: its receipts name the other, or the other is its heir, and has the last of them.
func (h *Handler) wait(handover publish.Handover, feed string) time.Duration {
	named := h.given[0].standby == digest(feed) && h.given[1].standby == digest(feed)
	if named || cmp.Or(handover.Acked, handover.Earlier) == h.given[0].place {
		return publish.Floor(h.Format())
	}
	return publish.Notice(h.Format())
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
func (h *Handler) read(r *http.Request, id string) (out publish.Handover, err error) {
	bad := func(header, want string) error {
		return fmt.Errorf("%w: %s is %.80q; send %s", publish.ErrInvalid, header, r.Header.Get(header), want)
	}

	// An age, not a time, so that the encoder's clock need not be right.
	out.ID, out.Handed, out.Keeps = id, node.Now(), r.Header.Get(keepsHeader) != ""
	out.Leftover = r.Header.Get(leftoverHeader) != ""
	if text := r.Header.Get(ageHeader); text != "" {
		ms, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return out, bad(ageHeader, "whole milliseconds")
		}
		out.Handed -= time.Duration(ms) * time.Millisecond
	}

	if text := r.Header.Get(clockHeader); text != "" {
		ms, err := strconv.ParseUint(text, 10, 42)
		if err != nil {
			return out, bad(clockHeader, "whole milliseconds")
		}
		out.Skew = time.Duration(ms)*time.Millisecond - node.Now()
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

// receiptOf returns the request's receipt, or the zero one if it has none of this broadcast.
func (h *Handler) receiptOf(r *http.Request) (receipt, error) {
	text := r.Header.Get(receiptHeader)
	given, ok := parseReceipt(text)
	if !ok && text != "" {
		return receipt{}, fmt.Errorf("%w: %s is %.80q; send the last receipt, unchanged", publish.ErrInvalid, receiptHeader, text)
	} else if !ok || given.tag != h.Stream.Tag() {
		return receipt{}, nil
	}
	return given, nil
}

// formerOf returns this broadcast's among the receipts of an encoder that has fed another since, or the zero one.
func (h *Handler) formerOf(r *http.Request) receipt {
	for text := range strings.FieldsSeq(r.Header.Get(formerHeader)) {
		if given, ok := parseReceipt(text); ok && given.tag == h.Stream.Tag() {
			return given
		}
	}
	return receipt{}
}
