package ingest

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
)

// receipt is all that an origin with no disk needs to know of a segment that it signed.
type receipt struct {
	tag    uint64 // the stream's
	place  stream.Mark
	format stream.Format
	breaks uint32
	run    stream.Run
	own    uint64 // a digest of the segment's id and bytes
	filing stream.Filing
	secret bool // as in [Handler]
}

func newReceipt(tag uint64, r ledger.Receipt, own uint64) receipt {
	return receipt{tag, r.Mark, r.Format, r.Breaks, r.Run, own, r.Filing, false}
}

// A receipt is its tag, number, due time, the broadcast's start, segment length and delay, and the digest; then
// the clock's name, the breaks and the run; and the ladder. Times are in milliseconds.
const (
	receiptFormat = "%x.%d.%d.%d.%d.%d.%x.%x.%d.%d.%d.%d.%t.%s"
	// Any filing follows. What comes before the space is a receipt too. Release 0.4 put there a match that it had not signed, and its first segment in place of the 0.
	filingFormat = " %d-0-%d"
	// Then comes any coding: the segments joined, the group's length, the place, and the layers that continue and that add.
	codingMark, codingFormat = " coded:", "%d-%d-%d-%d-%d"
	// That may be followed by this.
	secretMark = " unlisted"
	// Those of release 0.2, which encoders have on their disks, have two other digests in place of the clock, the breaks and the run.
	receiptFormat02 = "%x.%d.%d.%d.%d.%d.%x.%x.%x.%s"
)

func (r receipt) String() string {
	f := r.format
	text := fmt.Sprintf(receiptFormat, r.tag, r.place.Seq, r.place.Due.Milliseconds(), f.Began.Milliseconds(), f.Segment.Milliseconds(), f.Delay.Milliseconds(), r.own,
		f.Clock, r.breaks, r.run.Count, r.run.Vacant, r.run.Due.Milliseconds(), r.run.Long, join(f.Ladder, func(kbps int) int { return kbps }))
	if r.filing != (stream.Filing{}) {
		text += fmt.Sprintf(filingFormat, r.filing.Match, r.filing.Omitted.Milliseconds())
	}
	if c := r.run.Coding; r.run.Joined > 0 || c != (stream.Coding{}) {
		text += codingMark + fmt.Sprintf(codingFormat, r.run.Joined, c.Group.Length, c.Group.Place, c.Continues, c.Adds)
	}
	if r.secret {
		text += secretMark
	}
	return text
}

func parseReceipt(text string) (r receipt, ok bool) {
	var dueMs, beganMs, runMs int64
	var segmentMs, delayMs uint32
	var ladder string
	var err error
	text, r.secret = strings.CutSuffix(text, secretMark)
	text, r.run = cutCoding(text)
	text, r.filing = cutFiling(text)
	head := []any{&r.tag, &r.place.Seq, &dueMs, &beganMs, &segmentMs, &delayMs, &r.own}
	if strings.Count(text, ".") == strings.Count(receiptFormat02, ".") {
		_, err = fmt.Sscanf(text, receiptFormat02, append(head, new(uint64), new(uint64), &ladder)...)
		r.run.Count, runMs, r.secret = 1, dueMs, true // that release gave the link to nobody
	} else {
		_, err = fmt.Sscanf(text, receiptFormat, append(head, &r.format.Clock, &r.breaks, &r.run.Count, &r.run.Vacant, &runMs, &r.run.Long, &ladder)...)
	}
	r.place.Due, r.run.Due = time.Duration(dueMs)*time.Millisecond, time.Duration(runMs)*time.Millisecond
	f := &r.format
	f.Segment, f.Delay, f.Began, f.Ladder = time.Duration(segmentMs)*time.Millisecond, time.Duration(delayMs)*time.Millisecond, time.Duration(beganMs)*time.Millisecond, split(ladder)
	inOrder := -stream.MaxAge.Milliseconds() <= beganMs && beganMs <= dueMs && 0 <= runMs && runMs <= dueMs && dueMs <= mesh.Never.Milliseconds()/2
	return r, err == nil && inOrder && f.Validate() == nil && f.Allows(r.run.Coding) == nil
}

// cutCoding returns a run that has nothing else.
func cutCoding(text string) (head string, r stream.Run) {
	head, tail, _ := strings.Cut(text, codingMark)
	if _, err := fmt.Sscanf(tail, codingFormat, &r.Joined, &r.Group.Length, &r.Group.Place, &r.Continues, &r.Adds); err != nil {
		return head, stream.Run{}
	}
	return head, r
}

func cutFiling(text string) (string, stream.Filing) {
	var match uint32
	var omittedMs uint16
	head, _, _ := strings.Cut(text, " ")
	if _, err := fmt.Sscanf(text[len(head):], filingFormat, &match, &omittedMs); err != nil {
		return head, stream.Filing{}
	}
	return head, stream.Filing{Match: match, Omitted: time.Duration(omittedMs) * time.Millisecond}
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

// readPast decodes what an encoder remembers of the broadcast, and returns its last receipt of that, or the zero one.
func (h *Handler) readPast(r *http.Request, out *ledger.Handover) (receipt, error) {
	last := r.Header.Get(receiptHeader)
	if _, ok := parseReceipt(last); !ok && last != "" {
		return receipt{}, badHeader(r, receiptHeader, "the last receipt, unchanged")
	}
	clock, err := number(r, clockHeader, 42)
	if err != nil {
		return receipt{}, err
	}
	for _, text := range append([]string{last}, strings.Fields(r.Header.Get(formerHeader))...) {
		if given, ok := parseReceipt(text); ok && given.tag == h.Stream.Tag() {
			if !given.secret && h.WasPublic != nil {
				h.WasPublic()
			}
			out.Receipt = ledger.Receipt{Mark: given.place, Format: given.format, Breaks: given.breaks, Run: given.run, Filing: given.filing}
			if out.Former = text != last; !out.Former { // or else its segments and its clock are another broadcast's
				out.Keeps, out.Clock = r.Header.Get(keepsHeader) != "", time.Duration(clock)*time.Millisecond
			}
			return given, nil
		}
	}
	return receipt{}, nil
}
