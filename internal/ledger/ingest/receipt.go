package ingest

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/publish"
)

// receipt is all that an origin with no disk needs to know of a segment that it signed.
type receipt struct {
	tag     uint64 // the stream's
	place   publish.Receipt
	format  stream.Format
	own     uint64 // a digest of the segment's id and bytes
	next    uint64 // a digest of the id that follows it in its feed
	standby uint64 // a digest of the name of a feed that was waiting for its turn, or 0
}

const receiptFormat = "%x.%d.%d.%d.%d.%d.%x.%x.%x.%s"

func (r receipt) String() string {
	return fmt.Sprintf(receiptFormat, r.tag, r.place.Seq, r.place.Due.Milliseconds(), r.format.Began.Milliseconds(), r.format.Segment.Milliseconds(),
		r.format.Delay.Milliseconds(), r.own, r.next, r.standby, join(r.format.Ladder, func(kbps int) int { return kbps }))
}

func parseReceipt(text string) (r receipt, ok bool) {
	var dueMs, beganMs int64
	var segmentMs, delayMs uint32
	var ladder string
	_, err := fmt.Sscanf(text, receiptFormat, &r.tag, &r.place.Seq, &dueMs, &beganMs, &segmentMs, &delayMs, &r.own, &r.next, &r.standby, &ladder)
	r.place.Due = time.Duration(dueMs) * time.Millisecond
	r.format = stream.Format{Segment: time.Duration(segmentMs) * time.Millisecond, Delay: time.Duration(delayMs) * time.Millisecond, Ladder: split(ladder)}
	r.format.Began = time.Duration(beganMs) * time.Millisecond
	return r, err == nil && dueMs >= 0 && dueMs <= mesh.Never.Milliseconds()/2 && beganMs >= -stream.MaxAge.Milliseconds() && beganMs <= dueMs && r.format.Validate() == nil
}

// show adds the receipt to a handover, as what it is to that segment.
func (r receipt) show(h *publish.Handover) {
	switch h.Format = r.format; {
	case r.next == digest(h.ID), h.Resumed:
		h.Acked = r.place
	case r.own == digest(h.ID, h.Layers...):
		h.Again = r.place
	default:
		h.Earlier = r.place
	}
}

// successor returns the id after one in its feed, or "" if they are not counted.
func successor(id string) string {
	feed, index, _ := strings.Cut(id, "/")
	n, err := strconv.ParseUint(index, 10, 63)
	if err != nil {
		return ""
	}
	return fmt.Sprint(feed, "/", n+1)
}

func digest(id string, layers ...[]byte) uint64 {
	h := sha256.New()
	fmt.Fprintf(h, "%q", id)
	for _, layer := range layers {
		fmt.Fprintf(h, " %d:", len(layer))
		h.Write(layer)
	}
	return binary.BigEndian.Uint64(h.Sum(nil))
}
