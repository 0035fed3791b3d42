package store

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// One small file records the furthest place that the broadcast is known to have
// reached, so that deleting segments forgets no number. It is made anew for every
// segment, and holds its own [FS.Birth]. So it cannot be put back from a backup,
// whole or in place, without giving itself away. An image of the disk can.
//
// Its second line is a digest of the first. It has a third only once it is out of date, and lives on as a hard link.

const (
	recordFile   = "furthest"
	recordFormat = "%d %d %d %t %q"
	handedFormat = " %d"
	// doubted stands in for the birth in a folder that is known to have missed something.
	doubted = "doubted"
	// outOfDate is the third line.
	outOfDate = "out of date\n"
)

// Record is what a folder knows of how far the broadcast has got.
type Record struct {
	stream.Mark
	// Began is as in [stream.Format].
	Began mesh.Time
	// Handed is when the last segment that was placed here was ready, in whole milliseconds, or 0 if that is not known.
	Handed mesh.Time
	// Forked says that two witnesses have disagreed about the past.
	Forked bool
	// Whole says that the folder shows no sign of having missed a segment: it is
	// not blank, or a copy, and nobody has shown it to be behind.
	Whole bool
}

// readRecord takes a file that is missing or damaged to know nothing.
func readRecord(fs FS, name string, data []byte) (r Record) {
	var born string
	line, rest, _ := bytes.Cut(data, []byte("\n"))
	more, intact := bytes.CutPrefix(rest, []byte(digest(line)+"\n"))
	if _, err := fmt.Sscanf(string(line), recordFormat, &r.Seq, (*int64)(&r.Due), (*int64)(&r.Began), &r.Forked, &born); err != nil || !intact {
		return Record{}
	}
	fmt.Sscanf(string(line[bytes.LastIndexByte(line, '"')+1:]), handedFormat, (*int64)(&r.Handed)) // an older build left it out
	r.Due, r.Began, r.Handed = r.Due*time.Millisecond, r.Began*time.Millisecond, r.Handed*time.Millisecond
	r.Whole = born == fs.Birth(name) && len(more) == 0
	return r
}

// replaceOutdated ends a save that had marked the old record as out of date, and died before it had replaced it. The new one was on the disk by then.
func replaceOutdated(fs FS, record []byte) (r Record, err error) {
	if !bytes.HasSuffix(record, []byte(outOfDate)) {
		return r, nil
	}
	next, _ := fs.Read(scratch) // without it, the old one stands, and is not whole
	if r = readRecord(fs, scratch, next); !r.Whole {
		return Record{}, nil
	}
	return r, cmp.Or(fs.Rename(scratch, recordFile), fs.Sync())
}

// readOlder takes the record of a build that wrote no digest, in either of its two forms, so that an upgrade leaves no gap.
// It must be just what that build would have written for the newest segment, on a disk that was whole.
func readOlder(fs FS, data []byte, last Entry) Record {
	mark, born := fmt.Sprint(last.Seq, " ", last.Due.Milliseconds()), fs.Birth(recordFile)
	var began int64
	if string(data) != fmt.Sprintf("%s %s %q\n", mark, mark, born) {
		fmt.Sscanf(string(data), mark+" %d", &began) // if there is none, the rest cannot match
		if string(data) != fmt.Sprintf("%s %d false %q\n", mark, began, born) {
			return Record{}
		}
	}
	return Record{Mark: stream.Mark{Seq: last.Seq, Due: last.Due}, Began: time.Duration(began) * time.Millisecond, Whole: true}
}

// Record returns the furthest place on the disk, of a segment or noted.
func (s *Store) Record() Record {
	r := s.record
	if e := s.Last(); e.Seq > r.Seq {
		r.Mark, r.Handed = stream.Mark{Seq: e.Seq, Due: e.Due}, 0
	}
	return r
}

// Note saves a record. It leaves the disk alone if that is the one there.
func (s *Store) Note(r Record) error {
	if r == s.record && !s.unnoted {
		return nil
	}
	err := writeFile(s.fs, recordFile, s.text(r))
	if s.unnoted = err != nil; err == nil {
		s.record = r
	}
	return err
}

// text gives a record's contents, once the scratch file that is to hold them exists.
func (s *Store) text(r Record) func() [][]byte {
	return func() [][]byte {
		born := doubted
		if r.Whole {
			born = s.fs.Birth(scratch)
		}
		line := fmt.Appendf(nil, recordFormat+handedFormat, r.Seq, r.Due.Milliseconds(), r.Began.Milliseconds(), r.Forked, born, r.Handed.Milliseconds())
		return [][]byte{fmt.Appendf(nil, "%s\n%s\n", line, digest(line))}
	}
}
