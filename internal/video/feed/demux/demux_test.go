package demux

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"layermesh/internal/video/playlist"

	"github.com/asticode/go-astits"
)

// taken is what a sink has been given: for each kind of track, what each of its decoders would read.
type taken struct {
	codings [2]*Coding
	inputs  [2][]string
}

func (k *taken) sink(t *testing.T, sound int) Sink {
	return Sink{Choose: func(tracks []Track) int { return min(sound, len(tracks)-1) }, Put: func(kind Kind, coding *Coding, data []byte) {
		if coding == nil || len(data) == 0 {
			t.Fatalf("it was given %v and %q", coding, data)
		} else if coding != k.codings[kind] {
			k.codings[kind], k.inputs[kind] = coding, append(k.inputs[kind], string(coding.Header))
		}
		k.inputs[kind][len(k.inputs[kind])-1] += string(data)
	}}
}

// transportStream has a unit of each track, in which is its name.
func transportStream(types ...astits.StreamType) []byte {
	var out bytes.Buffer
	m := astits.NewMuxer(context.Background(), &out)
	for i, kind := range types {
		m.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: uint16(100 + i), StreamType: kind})
	}
	m.SetPCRPID(100)
	for i := range types {
		m.WriteData(&astits.MuxerData{PID: uint16(100 + i), PES: &astits.PESData{Header: &astits.PESHeader{}, Data: fmt.Appendf(nil, "<track %d>", i)}})
	}
	return out.Bytes()
}

func TestOnlyATrackThatChangesGetsANewDecoder(t *testing.T) {
	first, second := transportStream(0x1b, 0x0f, 0x0f), transportStream(0x1b, 0x0f, 0x03)
	for sound, decoders := range []int{1, 2} {
		var got taken
		Read(iotest.OneByteReader(bytes.NewReader(slices.Concat(first, first, second))), got.sink(t, sound))
		heard := strings.Join(got.inputs[Sound], "")
		if len(got.inputs[Picture]) != 1 || len(got.inputs[Sound]) != decoders || strings.Count(heard, "<track") != 3 || strings.Count(heard, fmt.Sprint("<track ", sound+1)) != 3 {
			t.Errorf("with sound track %d, there were %d and %d decoders, and it heard %q", sound, len(got.inputs[Picture]), len(got.inputs[Sound]), heard)
		}
	}
}

func TestCablesTypesOfTrackAreNotTakenForBluRaysSound(t *testing.T) {
	var got taken
	var listed []Track
	to := got.sink(t, 0)
	to.Choose = func(tracks []Track) int { listed = tracks; return -1 }
	Read(bytes.NewReader(transportStream(0x80, 0x82, 0x0f)), to)
	if len(got.inputs[Picture]) != 1 || len(listed) != 2 || !listed[0].Doubtful || listed[1].Doubtful {
		t.Errorf("the pictures are %q, and the sound tracks %+v", got.inputs[Picture], listed)
	}
}

// OBS sends a second sound track so.
func TestOneOfRTMPsSoundTracksIsTaken(t *testing.T) {
	for sound, want := range []string{"<one>", "<two>"} {
		var got taken
		f := FLV{To: got.sink(t, sound)}
		for _, tag := range []string{"\xaf\x00AB", "\x95\x00mp4a\x01CD", "\xaf\x01<one>", "\x95\x01mp4a\x01<two>", "\xaf\x00AB", "\x95\x00mp4a\x01CD", "\xaf\x01<one>", "\x95\x01mp4a\x01<two>"} {
			f.Add(soundTag, 0, []byte(tag))
		}
		if heard := got.inputs[Sound]; len(heard) != 1 || strings.Count(heard[0], want) != 2 || strings.Count(heard[0], "<") != 2 {
			t.Errorf("want %s, got %q", want, heard)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(transportStream(0x1b, 0x0f, 0x06))
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := Read(bytes.NewReader(data), new(taken).sink(t, 0)); err != nil {
			t.Error(err)
		}
	})
}

func FuzzSegments(f *testing.F) {
	f.Add([]byte{}, transportStream(0x1b, 0x0f))
	f.Add([]byte("moov"), []byte("ID3 com.apple.streaming.transportStreamTimestamp\x0012345678"))
	f.Fuzz(func(t *testing.T, header, data []byte) {
		segments, to := Leading(nil), new(taken).sink(t, 0)
		segments.Read(playlist.Segment{Header: header, Data: data}, to)
		segments.Read(playlist.Segment{Data: header, Break: true}, to)
	})
}

func FuzzFLV(f *testing.F) {
	f.Add([]byte("\x09\x90hvc1AB|\x09\x91hvc1\x00\x00\x01C|\x08\x95\x01Opus\x02D|\x09\x17\x00E|\x09\x22F|\x12\x02\x00\x0aonMetaData"))
	f.Fuzz(func(t *testing.T, tags []byte) {
		flv := FLV{To: new(taken).sink(t, 1)}
		for tag := range bytes.SplitSeq(tags, []byte("|")) {
			if len(tag) > 0 {
				flv.Add(tag[0], time.Second, tag[1:])
			}
		}
	})
}

func FuzzReadMatroska(f *testing.F) {
	f.Add(append(Matroska("V_UNCOMPRESSED", nil, 0).Header, Block(time.Second, []byte("ab"))...))
	f.Fuzz(func(t *testing.T, data []byte) {
		read := 0
		ReadMatroska(bytes.NewReader(data), func(track Output, _ int64, block []byte) {
			if read += len(block); read > len(data) || track.Kind != Picture && track.Kind != Sound {
				t.Errorf("got %+v", track)
			}
		})
	})
}
