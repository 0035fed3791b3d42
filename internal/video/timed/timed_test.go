package timed_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/asticode/go-astits"

	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/ts"
)

const second = timed.Second

func TestSplicesFromAnotherEncoderAreRead(t *testing.T) {
	for text, want := range map[string]timed.Splice{
		"/DA0AAAAAAAA///wBQb+cr0AUAAeAhxDVUVJSAAAjn/PAAGlmbAICAAAAAAsoKGKNAIAmsnRfg==": {Timed: true, At: 0x72bd0050},
		"/DAvAAAAAAAA///wFAVIAACPf+/+c2nALv4AUsz1AAAAAAAKAAhDVUVJAAABNWLbowo=":         {Timed: true, At: 0x7369c02e, Way: timed.Out, ID: 0x4800008f, Duration: 0x52ccf5 * time.Second / second},
		"/DARAAAAAAAAAP/wAAAAAHpPv/8=":                                                 {Idle: true},
	} {
		section, _ := base64.StdEncoding.DecodeString(text)
		if got, err := timed.ParseSplice(section); err != nil || got != want {
			t.Errorf("%s is read as %+v, %v", text, got, err)
		}
		section[15]++
		if _, err := timed.ParseSplice(section); err == nil {
			t.Errorf("%s is read though it is damaged", text)
		}
	}
}

func TestACueIsTakenOnceThoughItsPictureIsLostOrTheClockGoesBack(t *testing.T) {
	var q timed.Queue
	for _, at := range []int64{95, 101, 110, 5} {
		q.Add(timed.Cue{Kind: timed.ID3, At: at*second + second/2, Data: fmt.Append(nil, at)})
	}
	var got []string
	for _, from := range []int64{100, 101, 102, 120, 4, 5, 6} {
		for _, e := range q.Take(from*second, (from+1)*second) {
			got = append(got, fmt.Sprint(string(e.Data), " at ", from, "+", e.At))
		}
	}
	if want := []string{"95 at 100+0s", "101 at 101+500ms", "110 at 120+0s", "5 at 5+500ms"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestID3GivesWayToASpliceInASegmentThatIsFull(t *testing.T) {
	var log bytes.Buffer
	events := append(slices.Repeat([]timed.Event{{Kind: timed.ID3, Data: mediatest.Tag}}, 30), timed.Event{Kind: timed.SCTE35, At: time.Second / 2, Data: mediatest.Splice(1, false, 0)})
	base := timed.Append(nil, events, slog.New(slog.NewTextHandler(&log, nil)))
	if got := timed.Events(base); len(base) > timed.MostBytes || len(got) < 10 || got[len(got)-1].Kind != timed.SCTE35 || !strings.Contains(log.String(), "left out") {
		t.Errorf("%d bytes have %d events, and the log says %s", len(base), len(got), &log)
	}
}

func TestASpliceThatIsAnnouncedInCMAFComesOnceUnlessItIsCancelled(t *testing.T) {
	var q timed.Queue
	announce := func(seconds byte, section []byte) {
		q.AddCMAF(nil, message(seconds, section), 0, nil)
	}
	kept, cancellation := mediatest.Splice(1, true, 0), mediatest.Cancellation(2)
	announce(8, kept)
	announce(8, kept)
	announce(9, mediatest.Splice(2, true, 0))
	announce(5, cancellation)
	want := []timed.Event{{Kind: timed.SCTE35, At: 8 * time.Second, Data: kept}, {Kind: timed.SCTE35, At: 5 * time.Second, Data: cancellation}}
	if got := q.Take(0, 10*second); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %v", got)
	}
}

func newScanner() *timed.Scanner {
	s := new(timed.Scanner)
	s.Follow(&astits.PMTData{ElementaryStreams: []*astits.PMTElementaryStream{{ElementaryPID: 2, StreamType: astits.StreamTypeSCTE35}, {ElementaryPID: 3, StreamType: astits.StreamTypeMetadata}}})
	return s
}

func packet(pid byte, payload ...byte) []byte {
	return slices.Concat([]byte{0x47, 0x40, pid, 0x10}, payload, bytes.Repeat([]byte{0xff}, 188))[:188]
}

// In each feed, the clock runs for five seconds from each start, and all is read before anything is taken.
func TestEachSpliceGoesOutOnceUnlessItIsCancelled(t *testing.T) {
	sections := map[string][]byte{
		"A": mediatest.Splice(7, true, 3*second), "notA": mediatest.Cancellation(7), "Z": mediatest.Splice(0, true, 3*second), "notZ": mediatest.Cancellation(0),
		"S": mediatest.Signal(3*second, 7), "notS": mediatest.Signal(3*second, -7), "ST": mediatest.Signal(3*second, 7, 8), "T": mediatest.Signal(3*second, 8),
	}
	for name, c := range map[string]struct {
		starts []int64
		before map[int]string // the number of a picture, at ten a second
		want   string
	}{
		"repeated":                {[]int64{0}, map[int]string{0: "A", 10: "A", 35: "A", 48: "A"}, "30:A"},
		"late":                    {[]int64{10}, map[int]string{5: "A", 15: "A"}, "5:A"},
		"announced again":         {[]int64{0}, map[int]string{1: "A", 5: "notA", 10: "A"}, "5:notA 30:A"},
		"cancelled too late":      {[]int64{0}, map[int]string{1: "A", 35: "notA"}, "30:A 35:notA"},
		"with no number":          {[]int64{0}, map[int]string{1: "Z", 5: "notZ"}, "5:notZ"},
		"a signal":                {[]int64{0}, map[int]string{1: "S", 2: "A", 5: "notS"}, "30:A 30:notS"},
		"half of a signal":        {[]int64{0}, map[int]string{1: "ST", 5: "notS"}, "30:T 30:notS"},
		"a clip, three times":     {[]int64{0, 0, 0}, map[int]string{0: "A", 50: "A", 60: "A", 110: "A"}, "30:A 80:A 130:A"},
		"only the second time":    {[]int64{0, 0}, map[int]string{60: "A"}, "80:A"},
		"only the first time":     {[]int64{0, 0}, map[int]string{10: "A", 55: "A", 60: "notA"}, "30:A 60:notA"},
		"before the clock's jump": {[]int64{-100, 0}, map[int]string{40: "A", 60: "A"}, "80:A"},
	} {
		var q timed.Queue
		s, at := newScanner(), func(n int) int64 { return c.starts[n/50]*second + int64(n%50)*second/10 }
		for n := range 50 * len(c.starts) {
			if section := sections[c.before[n]]; section != nil {
				s.Packet(ts.Parse(ts.Pack(2, section)), &q)
			}
			q.Shift(int64(n)*second/10 - at(n))
			q.Read(at(n), at(n), 0)
		}
		var got []string
		for n := range 50 * len(c.starts) {
			for _, e := range q.Take(int64(n)*second/10, int64(n+1)*second/10) {
				got = append(got, fmt.Sprint(n, ":"))
				for name, section := range sections {
					if bytes.Equal(section, e.Data) {
						got[len(got)-1] += name
					}
				}
			}
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestASpliceInCMAFComesOnceThoughItIsLateOrOutlastsItsTime(t *testing.T) {
	dir := filepath.Dir(mediatest.Cued(t, "fmp4"))
	header, _ := os.ReadFile(filepath.Join(dir, "init.mp4"))
	splice := mediatest.Splice(1, true, 0)
	for first := range 3 {
		var q timed.Queue
		var got []int
		for n := range 3 {
			data, _ := os.ReadFile(filepath.Join(dir, fmt.Sprint(n, ".part")))
			if n >= first {
				data = append(message(0, splice), data...)
			}
			q.AddCMAF(header, data, 2*time.Second, nil)
			for _, e := range q.Take(int64(2*n)*second, int64(2*n+2)*second) {
				if bytes.Equal(e.Data, splice) {
					got = append(got, n)
				}
			}
		}
		if !slices.Equal(got, []int{first}) {
			t.Errorf("it is in the segments from %d on, and came with %v", first, got)
		}
	}
}

// message returns an emsg box that names its own time.
func message(seconds byte, section []byte) []byte {
	box := slices.Concat([]byte("\x00\x00\x00\x00emsg"), []byte{1, 7: 1, 15: seconds, 23: 0}, []byte("urn:scte:scte35:2013:bin\x00\x00"), section)
	box[3] = byte(len(box))
	return box
}

func FuzzParsers(f *testing.F) {
	splice := mediatest.Splice(1, true, 0)
	f.Add(splice)
	f.Add(packet(2, append([]byte{0}, splice...)...))
	f.Add(packet(3, append([]byte{0, 0, 1, 0xbd, 0, 20, 0x84, 0x80, 5, 0x21, 0, 1, 0, 1}, "ID3\x04\x00\x00\x00\x00\x00\x02"...)...))
	f.Add(timed.Append(nil, []timed.Event{{Kind: timed.SCTE35, Data: splice}}, nil))
	f.Add([]byte(`ID="a,b",DURATION=1.5,X-A=0xFC`))
	f.Fuzz(func(t *testing.T, data []byte) {
		timed.ParseSplice(data)
		var q timed.Queue
		q.AddCMAF(data, data, time.Second, timed.Events(data))
		for s, rest := newScanner(), data; len(rest) >= 188; rest = rest[188:] {
			s.Packet(ts.Parse(rest), &q)
		}
		if list := timed.ParseAttributes(string(data)).String(); strings.ContainsFunc(list, unicode.IsControl) || len(list) < timed.MostBytes && timed.ParseAttributes(list).String() != list {
			t.Errorf("the attributes are %q", list)
		}
	})
}
