// Package ingest carries segments from an encoder to the origin over HTTP, as
// docs/developers/ingest.md lays down: [Handler] is the origin's end, and [Feed] with
// [Client] the encoder's. [Synthesize] stands in for both.
package ingest

import (
	"fmt"
	"strconv"
	"strings"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/network/textfile"
)

// Where an encoder finds an origin that has the default settings.
const (
	DefaultURL = "http://127.0.0.1:8081"
	Path       = "/ingest/"
)

const (
	layersHeader   = "Layermesh-Layers"
	ladderHeader   = "Layermesh-Layers-Kbps"
	ageHeader      = "Layermesh-Age-Ms"
	sentHeader     = "Layermesh-Sent-Ms"
	receiptHeader  = "Layermesh-Receipt"
	formerHeader   = "Layermesh-Former-Receipts"
	lengthHeader   = "Layermesh-Segment-Ms"
	clockHeader    = "Layermesh-Clock-Ms"
	capturedHeader = "Layermesh-Captured"
	sourceHeader   = "Layermesh-Source"
	makingHeader   = "Layermesh-Making-Ms"
	keepsHeader    = "Layermesh-Keeps"
	leftoverHeader = "Layermesh-Leftover"
	skippedHeader  = "Layermesh-Skipped"
	aheadHeader    = "Layermesh-Ahead"
)

// description answers a GET of Path.
type description struct {
	Name           string `json:"name"`
	SegmentMs      int64  `json:"segment_ms"`
	DelayMs        int64  `json:"delay_ms"`
	LayersKbps     []int  `json:"layers_kbps,omitempty"`      // once it is fixed
	LastLayersKbps []int  `json:"last_layers_kbps,omitempty"` // those of the last segment
	Advises        bool   `json:"advises,omitempty"`          // it gives advice, though it may have none yet
	OffAir         bool   `json:"off_air,omitempty"`          // no match is live
}

// Ack is the origin's word that a segment is on its disk, or a majority of its group's, and signed.
type Ack struct {
	Seq   uint32 `json:"seq"`
	DueMs int64  `json:"due_ms"`
	// NowMs is the time on the broadcast's clock, which the encoder keeps for an origin that has lost it.
	NowMs int64 `json:"now_ms"`
	// Receipt goes back with the next segment, and tells an origin that has
	// lost its disk how far it had got.
	Receipt string `json:"receipt"`
	// Ahead is how many segments the origin takes ahead of their turn.
	Ahead int `json:"ahead"`
}

// shortestToken keeps out passwords that could be guessed.
const shortestToken = 16

// IsToken reports whether a text will do as one.
func IsToken(text string) bool {
	return len(text) >= shortestToken && !strings.ContainsAny(text, " \t\r\n")
}

// ReadToken reads the secret that an origin and its encoders share.
func ReadToken(path string) (string, error) {
	token, err := textfile.Value(path)
	if err != nil {
		return "", fmt.Errorf("cannot read the ingest token: %w; the origin writes it when it first starts", err)
	}
	if !IsToken(token) {
		return "", fmt.Errorf("%s is not a token; put one word of at least %d random characters in it", path, shortestToken)
	}
	return token, nil
}

// A source is sent as its ticks, and the names of its clock.
const sourceFormat = "%d %128s"

// parseSource returns the zero one for a header that is absent or malformed. Feeds are then matched by time.
func parseSource(header string) (s ledger.Source) {
	if _, err := fmt.Sscanf(header, sourceFormat, &s.Ticks, &s.Name); err != nil {
		return ledger.Source{}
	}
	return s
}

// join writes a header that lists a number for each item.
func join[T any](items []T, number func(T) int) string {
	numbers := make([]string, len(items))
	for j, item := range items {
		numbers[j] = strconv.Itoa(number(item))
	}
	return strings.Join(numbers, ",")
}

// split reads such a header. It returns nil unless each of 1 to
// [stream.MaxLayers] numbers is whole and far from overflowing.
func split(header string) (numbers []int) {
	for text := range strings.SplitSeq(header, ",") {
		n, err := strconv.ParseUint(strings.TrimSpace(text), 10, 27)
		if err != nil || len(numbers) == stream.MaxLayers {
			return nil
		}
		numbers = append(numbers, int(n))
	}
	return numbers
}
