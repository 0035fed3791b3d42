// Package files hands a CDN's files to somebody else's player, in a sliced stream (see [stream.Format.Slice]).
//
// The mesh brings the front of each file, as far as the tide allows. Once the player has asked for the file,
// a range of its own URL brings the rest. Whatever goes wrong, the player is told to load the file by itself.
//
// The CDN may give this viewer other bytes than the origin signed, such as an advert or a watermark. So nothing from
// the mesh is handed over until one whole file has matched, another must match now and then, and the tail of every file comes from the CDN.
package files

import "layermesh/internal/core/wire"

// Range is some bytes of a file. No two that are equal are open at once.
type Range struct {
	Name     string
	From, To int // To is the first beyond it
	// Size is the whole file's, and Tail that of its tail. The last range has all of that.
	Size, Tail int
}

// Last reports whether the file should end with it. The driver is to leave such a range open, so that a longer file shows.
func (r Range) Last() bool { return r.To == r.Size }

// Driver is the player's side. No call blocks, or calls the peer back before it returns.
type Driver interface {
	// GetRange begins a request, which is to be answered once unless it is cancelled. It is for the driver to give up on a slow one.
	GetRange(r Range)
	// CancelRange abandons one.
	CancelRange(r Range)
	// Cost returns how many of the CDN's own bytes a range is made from.
	Cost(r Range) int
	// Done ends the wait for a file.
	Done(r Result)
}

// Outcome is how a request ended.
type Outcome uint8

// The outcomes.
const (
	Partial Outcome = iota // the CDN says that the body is the range
	Entire                 // it says that the body is the whole file
	Failed
)

// Verdict is how the wait for a file ended.
type Verdict uint8

// The verdicts. After any but Whole, the player is to load the file by itself.
// After Differs and NoRanges, the shelf carries no more files.
const (
	Whole      Verdict = iota
	NotCarried         // no manifest for it came in time, or it is too old
	Unanswered         // a range failed
	Differs            // the CDN has other bytes for this viewer than the origin signed
	NoRanges           // the CDN has answered a range as if it were the whole file
)

// Result is the end of the wait for a file.
type Result struct {
	Name    string
	Verdict Verdict
	// Blocks is the file in order, if the verdict is Whole. The blocks may be kept, but not written to.
	Blocks [][]byte
	// FromCDN is the bytes that its ranges brought, and FromMesh those of the file that they did not.
	FromMesh, FromCDN int
}

// Stats is a summary of a viewer's files.
type Stats struct {
	// Drawn has the bytes of the ranges, used or not, as its Base, and those of the files that were handed over.
	Drawn wire.Drawn
	// Duplicate is the bytes of its ranges that were held already.
	Duplicate int64
}
