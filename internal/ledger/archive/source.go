// Package archive keeps every segment of every broadcast, at every layer, for exports and for viewers who rewind.
//
// Nothing waits for an archive. It copies what it lacks from a [Source]: from the ledger, which keeps it until then, and in a group from
// the other members. So a crash, a slow disk and a member's absence are all made up for in the same way. See journal/the-archive.md.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
)

// A Source has some of the segments of some broadcasts.
type Source interface {
	// List says what it has. With an error, that is as much as could be found, and there may be more.
	List(ctx context.Context) (Inventory, error)
	// Read returns a segment, whole and checked. Otherwise the error is [os.ErrNotExist], [ErrDamaged] or [ErrAway].
	Read(ctx context.Context, label Label, seq uint32) (stream.Segment, error)
}

// Reasons that a segment cannot be read, other than that there is none.
var (
	ErrDamaged = errors.New("it is damaged")
	ErrAway    = errors.New("a member that may have it does not answer")
)

// worse returns the one of two sources' errors that says less surely that a segment is gone.
func worse(a, b error) error {
	if errors.Is(a, ErrAway) || errors.Is(b, os.ErrNotExist) {
		return a
	}
	return b
}

// Stock is what a source has of one broadcast.
type Stock struct {
	Catalogue
	Held    Spans
	Dropped Spans `json:",omitzero"` // what an archive's limit leaves no room for
	Fresh   bool  `json:",omitzero"` // a ledger that is in no doubt vouches that the catalogue is up to date
	Lasting bool  `json:",omitzero"` // the source has an archive of it, and not only a ledger's history
	Limit   int64 `json:",omitzero"` // beyond which that deletes video
}

// With returns what two sources have together.
func (s Stock) With(t Stock) Stock {
	return Stock{s.Merge(t.Catalogue), s.Held.With(t.Held), s.Dropped.With(t.Dropped), s.Fresh || t.Fresh, s.Lasting || t.Lasting, max(s.Limit, t.Limit)}
}

// Inventory is what a source has. It is never changed once it has been returned.
type Inventory map[Label]Stock

// With returns what two sources have together.
func (v Inventory) With(w Inventory) Inventory {
	both := Inventory{}
	maps.Copy(both, v)
	for label, stock := range w {
		both[label] = both[label].With(stock)
	}
	return both
}

func (v Inventory) without(segments func(Label) Spans) Inventory {
	rest := Inventory{}
	for label, stock := range v {
		stock.Held = stock.Held.Without(segments(label))
		rest[label] = stock
	}
	return rest
}

// lasting leaves out the segments that no archive is going to keep.
func (v Inventory) lasting() Inventory {
	return v.without(func(label Label) Spans {
		if v[label].Lasting {
			return nil
		}
		return Spans{All}
	})
}

// Union has whatever any of its sources has. They are asked in order.
type Union []Source

// List implements [Source].
func (u Union) List(ctx context.Context) (all Inventory, first error) {
	for _, source := range u {
		holds, err := source.List(ctx)
		all, first = all.With(holds), cmp.Or(first, err)
	}
	return all, first
}

// Read implements [Source].
func (u Union) Read(ctx context.Context, label Label, seq uint32) (stream.Segment, error) {
	worst := os.ErrNotExist
	for _, source := range u {
		seg, err := source.Read(ctx, label, seq)
		if err == nil {
			return seg, nil
		}
		worst = worse(worst, err)
	}
	return stream.Segment{}, worst
}

// A segment is stored and sent as the length of its signed manifest, in prefixLen bytes, then that manifest, its layers, and any commentaries.
const (
	prefixLen     = 2
	longestRecord = prefixLen + stream.MaxManifestLen + stream.MaxSegmentBytes
)

func encode(seg stream.Segment) []byte {
	return bytes.Join(slices.Concat([][]byte{binary.BigEndian.AppendUint16(nil, uint16(len(seg.Raw)))}, seg.Pieces, seg.Annex), nil)
}

// decode checks all of a segment, as a viewer would.
func decode(id stream.Identity, seq uint32, data []byte) (stream.Segment, error) {
	damaged := func() (stream.Segment, error) { return stream.Segment{}, fmt.Errorf("segment %d: %w", seq, ErrDamaged) }
	if len(data) < prefixLen {
		return damaged()
	}
	rest := bytes.NewBuffer(data[prefixLen:])
	manifest := rest.Next(int(binary.BigEndian.Uint16(data)))
	seg, err := extras.Assemble(id, manifest, rest.Bytes())
	if err != nil || seg.Seq != seq {
		return damaged()
	}
	return seg, nil
}
