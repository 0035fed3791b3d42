package mp4time

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

func words(values ...uint32) []byte {
	b, _ := binary.Append(nil, binary.BigEndian, values)
	return b
}

func box(kind string, parts ...[]byte) []byte {
	body := slices.Concat(parts...)
	return slices.Concat(words(uint32(8+len(body))), []byte(kind), body)
}

func TestAFewBytesCannotTakeAllTheTimeOrMemory(t *testing.T) {
	// Each sample has one byte.
	segment := func(runs []byte) []byte {
		track := box("traf", box("tfhd", words(0x10, 1, 1)), box("tfdt", words(0, 0)), runs)
		return slices.Concat(box("moof", box("mfhd", words(0, 1)), track), box("mdat", make([]byte, 20_000)))
	}
	runs := func(n int, samples uint32) []byte { return bytes.Repeat(box("trun", words(1, samples, 0)), n) }
	backwards := slices.Concat(box("free"), words(1), []byte("free"), words(1<<32-1, 1<<32-8))
	for name, c := range map[string]struct {
		data []byte
		want error
	}{
		"a run for each picture of a minute": {segment(runs(3600, 1)), nil},
		"a size that leads backwards":        {backwards, errBox},
		"a track in a track":                 {segment(box("traf")), errBox},
		"a long run with a size of 64 bits":  {segment(slices.Concat(words(1), []byte("trun"), words(0, 28, 1, 1e6, 0))), errSamples},
		"long runs over the same bytes":      {segment(runs(50, 19_200)), errSamples},
		"very many short runs":               {segment(runs(20_000, 1)), errSamples},
	} {
		if _, err := ReadParts(c.data); err != c.want {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if _, err := ReadHeader(backwards); err != errBox {
		t.Errorf("as a header: got %v", err)
	}
}
