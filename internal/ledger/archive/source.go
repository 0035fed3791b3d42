// Package archive keeps every segment of a broadcast, at every layer, for exports and for viewers who rewind.
//
// Nothing waits for an archive. It copies what it lacks from a [Source]: from the ledger's short history, and in a group from
// the other members. So a crash, a slow disk and a member's absence are all made up for in the same way. See journal/the-archive.md.
package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
)

// A Source has some of a broadcast's segments.
type Source interface {
	Held(ctx context.Context, within Span) (Spans, error)
	// Read returns a segment, whole and checked. The error is [os.ErrNotExist] if the source does not have it.
	Read(ctx context.Context, seq uint32) (stream.Segment, error)
}

// Union has whatever any of its sources has. They are asked in order.
type Union []Source

// Held implements [Source]. It fails only if no source answers.
func (u Union) Held(ctx context.Context, within Span) (Spans, error) {
	held, errs := u.survey(ctx, within)
	if len(u) > 0 && !slices.Contains(errs, nil) {
		return nil, errors.Join(errs...)
	}
	return unite(slices.Concat(held...)), nil
}

// survey asks all at once, so that those who are away cost only one wait.
func (u Union) survey(ctx context.Context, within Span) ([]Spans, []error) {
	var all sync.WaitGroup
	held, errs := make([]Spans, len(u)), make([]error, len(u))
	for i, source := range u {
		all.Go(func() { held[i], errs[i] = source.Held(ctx, within) })
	}
	all.Wait()
	return held, errs
}

// Read implements [Source].
func (u Union) Read(ctx context.Context, seq uint32) (stream.Segment, error) {
	worst := os.ErrNotExist
	for _, source := range u {
		seg, err := source.Read(ctx, seq)
		if err == nil {
			return seg, nil
		} else if !errors.Is(err, os.ErrNotExist) {
			worst = err
		}
	}
	return stream.Segment{}, worst
}

// A segment is stored and sent as the length of its signed manifest, in prefixLen bytes, then that manifest, its layers, and any commentaries.
const (
	prefixLen     = 2
	longestRecord = prefixLen + stream.MaxManifestLen + stream.MaxSegmentBytes
)

// ErrDamaged says that a segment is not as the broadcaster signed it.
var ErrDamaged = errors.New("it is damaged")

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
	m, err := id.Open(rest.Next(int(binary.BigEndian.Uint16(data))))
	if err != nil || m.Seq != seq {
		return damaged()
	}
	seg := stream.Segment{Manifest: m, Pieces: [][]byte{m.Raw}}
	for piece := 1; piece < m.Pieces(); piece++ {
		if seg.Pieces = append(seg.Pieces, rest.Next(m.Len(piece))); !id.Check(m, piece, seg.Pieces[piece]) {
			return damaged()
		}
	}
	for n, sound := range extras.Decode(m.Extras).Sounds {
		if n == 0 {
			continue // the main sound is in the base
		} else if seg.Annex = append(seg.Annex, rest.Next(sound.Size)); !sound.Is(seg.Annex[n-1]) {
			return damaged()
		}
	}
	return seg, nil
}
