package passthrough

import (
	"bytes"
	"encoding/binary"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// withSets changes the counted lists of parameter sets in a header's avcC box. It is given the one SPS and the one PPS, each with its length.
func withSets(header []byte, change func(sps, pps []byte) []byte) []byte {
	be := binary.BigEndian
	at := bytes.Index(header, []byte("avcC")) + 9
	between := at + 3 + int(be.Uint16(header[at+1:]))
	end := between + 3 + int(be.Uint16(header[between+1:]))
	lists := change(header[at+1:between], header[between+1:end])
	for _, name := range strings.Fields("moov trak mdia minf stbl stsd avcC") {
		size := header[bytes.Index(header, []byte(name))-4:]
		be.PutUint32(size, be.Uint32(size)+uint32(len(lists)+at-end))
	}
	entry := header[bytes.Index(header, []byte("stsd"))+12:]
	be.PutUint32(entry, be.Uint32(entry)+uint32(len(lists)+at-end))
	return slices.Concat(header[:at], lists, header[end:])
}

func TestAHeaderMayHaveSeveralParameterSetsOrNone(t *testing.T) {
	t.Parallel()
	const unused = "\x00\x04\x68\x53\x8f\x20" // number 1
	for name, c := range map[string]struct {
		options string
		lists   func(sps, pps []byte) []byte
	}{
		"several": {"", func(sps, pps []byte) []byte { return slices.Concat([]byte{0xe1}, sps, []byte("\x02"+unused), pps) }},
		"none":    {"-tag:v avc3 -x264-params repeat-headers=1", func(_, _ []byte) []byte { return []byte{0xe0, 0} }},
	} {
		list := filepath.Join(t.TempDir(), "list.m3u8")
		ffmpeg(t, "", nil, "-f lavfi -i testsrc2=s=96x54:d=3 -c:v libx264 -g 25 "+c.options+" -hls_time 1"+cmaf+" "+list)
		want := sums(t, list, nil)
		rewrite(list, "init.mp4", func(header string) string { return string(withSets([]byte(header), c.lists)) })
		b := pass(t, Config{Input: list, Segment: time.Second})
		if b.err != nil || !slices.Equal(sums(t, "-", b.recording(1)), want) {
			t.Errorf("%s: the pictures are not the source's: %v", name, b.err)
		}
	}
}
