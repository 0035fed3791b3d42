package ledger

import (
	"errors"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// Past is a broadcast as a folder of an earlier format holds it.
type Past struct {
	Format   stream.Format // with its ladder, its start if that is known, and its clock's name
	Furthest stream.Mark   // that it is known to have reached
	Whole    bool          // the folder shows no sign of having missed a segment
	Segments []PastSegment // oldest first

	// As in [Config], the broadcast's clock was Offset ahead of the steady count named Boot, if that is known.
	Boot   string
	Offset time.Duration
}

// PastSegment is a segment that was saved in an earlier format.
type PastSegment struct {
	stream.Mark
	ID     string // as from [SegmentID]
	Layers [][]byte
}

// Adopt writes the ledger of an origin that is alone, in one step that a power cut cannot split. It touches no file of another format,
// and writes no video, since the disk may have no room for two copies. [AdoptVideo] does that.
func Adopt(fs store.FS, cfg Config, past Past) error {
	c, err := load(fs, cfg)
	if err != nil {
		return err
	} else if c.Book.BaseIndex > 0 {
		return errors.New("the folder has a ledger already")
	}
	s := state{Members: []string{cfg.Self}, Last: past.Furthest}
	if n := len(past.Segments); n > 0 && past.Segments[n-1].Seq > s.Last.Seq {
		s.Last = past.Segments[n-1].Mark
	}
	if !past.Whole {
		s.suspect()
	}
	if s.Last.Seq > 0 {
		if err := past.Format.Validate(); err != nil {
			return err
		}
		s.Format, s.At = past.Format, s.Last.Due-past.Format.Delay-past.Format.Segment
		s.Format.Began = began(s.Format, s.Last)
	}
	b := &book{Term: 1, videos: map[string][]byte{}}
	var last stream.Heading
	for _, old := range past.Segments {
		r := describe(old.ID, old.Layers, nil)
		last = stream.Heading{Seq: old.Seq, Due: old.Due, Format: s.Format}.After(last, stream.Contents{Breaks: (old.Due - last.Due - s.Format.Segment).Abs() > slew(s.Format)})
		r.place(last)
		s.take(r, len(past.Segments))
	}
	if s.Breaks = last.Breaks; last.Seq == s.Last.Seq {
		s.Run = last.Run
	}
	b.restart(s, 1, 1)
	return c.job(head{Stream: streamName(cfg.Identity()), Clock: s.Format.Clock, Boot: past.Boot, Offset: past.Offset, Book: *b})(fs)
}

// AdoptVideo saves that of a segment which [Adopt] was given.
func AdoptVideo(fs store.FS, old PastSegment) error {
	r := describe(old.ID, old.Layers, nil)
	r.Mark = old.Mark
	return store.WriteFile(fs, r.file(), old.Layers...)
}

// IsVideo reports whether a file of a ledger's folder holds a segment's.
func IsVideo(name string) bool { return strings.HasSuffix(name, videoSuffix) }

// Peek returns the format and the furthest place in a folder, which may be a running origin's. It changes nothing.
func Peek(fs store.FS, cfg Config) (stream.Format, stream.Mark, error) {
	var c contents
	if err := c.readHead(fs, cfg.Identity()); err != nil {
		return stream.Format{}, stream.Mark{}, err
	}
	c.Book.open(1, nil)
	s := c.Book.tip()
	return s.format(mesh.Never, cfg.Format), s.Last, c.damage
}
