package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
)

func TestAnEarlierBuildsRecordIsBelievedIfTheSegmentsBearItOut(t *testing.T) {
	last := stream.Mark{Seq: 8, Due: 9 * time.Second}
	for format, want := range map[string]Record{
		"8 9000 8 9000 %q\n":                  {Mark: last, Whole: true},
		"8 9000 1000 false %q\n":              {Mark: last, Began: time.Second, Whole: true},
		"8 9000 3 4000 %q\n":                  {Mark: last},
		"8 9000 1000 true %q\n":               {Mark: last},
		"9 9000 1000 false %q\n":              {Mark: last},
		"8 9001 1000 false %q\n":              {Mark: last},
		"8 9000 1000 false \"a copy%.0s\"\n":  {Mark: last},
		"8 9000 1000 false %q\nout of date\n": {Mark: last},
	} {
		disk := &Mem{}
		s, _ := Open(disk, "final", 2)
		s.Append(last.Seq, last.Due, "id", [][]byte{{1}})
		writeFile(disk, recordFile, func() [][]byte { return [][]byte{fmt.Appendf(nil, format, disk.Birth(scratch))} })
		if s, _ = Open(disk, "final", 2); s.Record() != want {
			t.Errorf("%q was read as %+v", format, s.Record())
		}
	}
}

// Release 0.1 would save segments and leave the record as it was. It refuses a folder with any label but its own.
func TestRelease01IsKeptOutOfAFolderThatHasBeenUsedSince(t *testing.T) {
	its := labelPrefix + digest([]byte("final"))
	for _, upgraded := range []bool{false, true} {
		disk := &Mem{}
		if upgraded {
			WriteFile(disk, its, []byte("final"))
		}
		s, err := Open(disk, "final", 2)
		if err != nil {
			t.Fatal(err)
		}
		s.Append(1, time.Second, "id", [][]byte{{1}})
		names, _ := disk.List()
		if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, labelPrefix) && name != its }) {
			t.Errorf("it would take a folder of %q", names)
		}
		if _, err := Open(disk, "final", 2); err != nil {
			t.Error(err)
		}
	}
}
