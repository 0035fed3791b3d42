package timed_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/asticode/go-astits"

	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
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
		box := slices.Concat([]byte("\x00\x00\x00\x00emsg"), []byte{1, 7: 1, 15: seconds, 23: 0}, []byte("urn:scte:scte35:2013:bin\x00\x00"), section)
		box[3] = byte(len(box))
		q.Add(timed.InCMAF(nil, box, nil)...)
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
	s.Follow(&astits.PMTData{ElementaryStreams: []*astits.PMTElementaryStream{{ElementaryPID: 2, StreamType: astits.StreamTypeSCTE35}, {ElementaryPID: 3, StreamType: astits.StreamTypeMetadata}}}, 1)
	return s
}

func packet(pid byte, payload ...byte) []byte {
	return slices.Concat([]byte{0x47, 0x40, pid, 0x10}, payload, bytes.Repeat([]byte{0xff}, 188))[:188]
}

func TestASpliceThatComesAfterItsTimeIsForTheNextPicture(t *testing.T) {
	s, picture := newScanner(), packet(1, 0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5, 0x23, 0, 1, 0, 1)
	s.Packet(picture)
	early := s.Packet(packet(2, append([]byte{0}, mediatest.Splice(1, true, 1<<30-10*second)...)...))
	if cues := s.Packet(picture); len(early) > 0 || len(cues) != 1 || cues[0].At != 1<<30 {
		t.Errorf("got %v, and then %v", early, cues)
	}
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
		timed.InCMAF(data, data, timed.Events(data))
		for s, rest := newScanner(), data; len(rest) >= 188; rest = rest[188:] {
			s.Packet(rest[:188])
		}
		if list := timed.ParseAttributes(string(data)).String(); strings.ContainsFunc(list, unicode.IsControl) || len(list) < timed.MostBytes && timed.ParseAttributes(list).String() != list {
			t.Errorf("the attributes are %q", list)
		}
	})
}
