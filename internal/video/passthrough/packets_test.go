package passthrough

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timeline"
	"layermesh/internal/video/ts"
)

func usualSound(tracks []demux.Track) int { return demux.Usual(tracks, "") }

// readAll returns what is in some segments, and how much was damaged.
func readAll(segments ...[]byte) (s *source, damaged int) {
	line := timeline.New()
	d := newDemuxer(demux.Leading(line), false, usualSound)
	s = &source{line: line, heard: true, cues: &d.cues, log: slog.New(slog.DiscardHandler)}
	for _, data := range segments {
		p := must(d.read(playlist.Segment{Data: data}))
		s.add(p)
		damaged += p.damaged
	}
	return s, damaged
}

// sameSound allows for the rounding of times.
func sameSound(a, b packet) bool { return abs(a.at-b.at) <= 1 && string(a.data) == string(b.data) }

func TestAStreamIsTheSameHoweverItIsCutIntoPacketsAndSegments(t *testing.T) {
	t.Parallel()
	film := must(os.ReadFile(mediatest.Cued(t, "ts")))
	want, _ := readAll(film)
	start := want.pictures[0].shown
	events := want.cues.Take(start, start+6*second)
	if len(want.pictures) != 180 || len(want.packets) < 280 || len(events) != 3 {
		t.Fatalf("it has %d pictures, %d packets and %d events", len(want.pictures), len(want.packets), len(events))
	}
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		got, damaged := readAll(slices.Collect(slices.Chunk(mediatest.Repacket(film, rng, seed%2 == 0), (50+rng.IntN(500))*ts.PacketLen))...)
		if damaged > 0 || !reflect.DeepEqual(got.pictures, want.pictures) {
			t.Errorf("seed %d: it has other pictures: %d, with %d faults", seed, len(got.pictures), damaged)
		}
		if !slices.EqualFunc(got.packets, want.packets, sameSound) {
			t.Errorf("seed %d: it has other sound: %d packets", seed, len(got.packets))
		}
		if got := got.cues.Take(start, start+6*second); !reflect.DeepEqual(got, events) {
			t.Errorf("seed %d: its events are %v", seed, got)
		}
	}
}

func TestALostPacketIsReportedAndNothingDamagedGoesOut(t *testing.T) {
	t.Parallel()
	film := ffmpeg(t, "", nil, "-f lavfi -i testsrc2=s=96x54:d=1[out0];sine=d=1[out1] -c:v libx264 -c:a aac -f mpegts -")
	want, _ := readAll(film)
	for at := len(film) / 4 / ts.PacketLen * ts.PacketLen; at < len(film)/2; at += ts.PacketLen {
		got, damaged := readAll(slices.Concat(film[:at], film[at+ts.PacketLen:]))
		if damaged == 0 && len(got.pictures) < len(want.pictures) || len(got.pictures) < len(want.pictures)-2 {
			t.Errorf("without the packet at %d, there are %d pictures and %d faults", at, len(got.pictures), damaged)
		}
		for _, p := range got.pictures {
			if !slices.ContainsFunc(want.pictures, func(w picture) bool { return w.shown == p.shown && string(w.data) == string(p.data) }) {
				t.Errorf("without the packet at %d, a picture is damaged", at)
			}
		}
		for _, p := range got.packets {
			if !slices.ContainsFunc(want.packets, func(w packet) bool { return sameSound(w, p) }) {
				t.Errorf("without the packet at %d, some sound is damaged", at)
			}
		}
	}
}

func TestSoundGoesOnThoughOnlyItsClockJumps(t *testing.T) {
	t.Parallel()
	film := ffmpeg(t, "", nil, "-f lavfi -i color=s=96x54:d=8[out0];sine=d=8:r=48000[out1] -c:v libx264 -c:a aac -f mpegts -")
	var want []packet
	for _, jump := range []int64{0, 3600, -30, 5} {
		got, _ := readAll(mediatest.Restamp(film, func(isSound bool, at int64) int64 {
			return second * (100 + map[bool]int64{true: jump}[isSound && at > 3*second])
		}))
		if jump == 0 {
			want = got.packets
		} else if !slices.EqualFunc(got.packets, want, sameSound) {
			t.Errorf("after a jump of %d s, the sound ends at %d and not %d", jump, got.packets[len(got.packets)-1].at, want[len(want)-1].at)
		}
	}
}

func TestSoundIsNotTakenFromAfterTheClockHasGoneBack(t *testing.T) {
	t.Parallel()
	for _, first := range []int{1, 3} {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			short := recipe{seconds: first, video: "-g 25", sound: fmt.Sprintf("-af atrim=end=%d.8", first-1), hls: "-hls_time 1", apart: true}
			b := pass(t, Config{Input: splice(short.make(t), recipe{seconds: 5, video: "-g 25", hls: "-hls_time 1", apart: true}.make(t)), Segment: time.Second})
			if b.err != nil || len(b.segments) != first+5 || b.Health().Silent > 300*ms {
				t.Error(b.err, len(b.segments), b.log)
			}
		})
	}
}

func TestAMatchIsHeardWhateverSoundCameBeforeIt(t *testing.T) {
	t.Parallel()
	for name, advert := range map[string]recipe{"44.1 kHz": {sound: "-ar 44100"}, "mono": {sound: "-ac 1"}, "none": {mute: true}} {
		t.Run(name, func(t *testing.T) {
			advert.seconds, advert.video, advert.hls = 4, "-g 25", "-hls_time 1"
			match := recipe{seconds: 5, video: "-g 25", hls: "-hls_time 1"}
			b := pass(t, Config{Input: splice(advert.make(t), match.make(t)), Segment: time.Second})
			if b.err != nil || len(b.segments) != 9 || b.Health().Silent > 100*ms {
				t.Fatal(b.err, len(b.segments), b.Health(), b.log)
			}
			b.segments = b.segments[4:]
			inStep(t, "the match", b.recording(1), 4, 15*ms)
		})
	}
}
