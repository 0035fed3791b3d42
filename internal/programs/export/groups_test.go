package export

import (
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

func TestAnExportOfGroupsPlaysWholeFromAnyStart(t *testing.T) {
	t.Parallel()
	feed := slices.Concat(mediatest.Groups(t, 0, 6, 108, 180), mediatest.Groups(t, 6, 8, 0, 144))
	// A hole takes one key frame and a pause another, and the ladder changes between them.
	a := broadcast(t, "vvxvvvvvpvvvvv", func(n int) [][]byte { return feed[n].Layers })
	for _, c := range []struct {
		from  time.Duration
		layer int
		shown string // for each of the feed's segments
	}{
		{0, 4, "44-14444-14444"},
		{0, 3, "33-13333-13333"},
		{0, 2, "22-12211-11111"},
		{3, 4, "---14444-14444"},
		{5, 4, "----4444-14444"},
		{9, 4, "---------14444"},
		{13, 8, "------------44"},
	} {
		s := a.choose(t, archive.Span{First: 1, Last: 13})
		must(0, s.Trim(t.Context(), Moment{given: true, into: c.from * time.Second}, Moment{}))
		got, path := write(t, s, c.layer)
		var want []string
		for n, layers := range c.shown {
			if layers != '-' {
				want = append(want, feed[n].Shows[layers-'1']...)
			}
		}
		pictures := mediatest.DigestsAt(t, path)
		if strings.TrimLeft(c.shown, "-")[0] == '1' { // it opens with an instant of black, at the full size
			pictures = pictures[1:]
		}
		if !slices.Equal(pictures, want) {
			t.Errorf("%+v: got %d pictures, which are not the %d that were encoded", c, len(pictures), len(want))
		}
		if t.Failed() || c.layer != 4 {
			continue
		}
		sound := float64(len(mediatest.FFmpeg(t, nil, "-i", path, "-f", "s16le", "-"))) / media.SampleLen / media.SampleRate
		if info := must(os.Stat(path)); math.Abs(sound-float64(got.Segments)) > 0.05 || info.Size() != got.Bytes {
			t.Errorf("%+v: %d segments have %.3f s of sound", c, got.Segments, sound)
		}
	}
}

func TestAMatchThatBeginsBetweenKeyFramesHasItsOwnPicturesAtFullSizeFromTheFirst(t *testing.T) {
	t.Parallel()
	feed := mediatest.Groups(t, 0, 6, 108, 180)
	for first, story := range []string{"mvvvvv", "vmvvvv", "vvmvvv", "vvvmvv"} {
		a := broadcast(t, story, func(n int) [][]byte { return feed[n].Layers })
		got, path := write(t, a.choose(t, archive.Span{First: uint32(first + 1), Last: 6}), stream.MaxLayers)
		var want []string
		for _, seg := range feed[first:] {
			want = append(want, seg.Shows[3]...)
		}
		if pictures := mediatest.DigestsAt(t, path); !slices.Equal(pictures, want) {
			t.Errorf("from segment %d: got %d pictures, which are not the %d of the top layer", first+1, len(pictures), len(want))
		}
		sound := float64(len(mediatest.FFmpeg(t, nil, "-i", path, "-f", "s16le", "-"))) / media.SampleLen / media.SampleRate
		if length := float64(6 - first); math.Abs(sound-length) > 0.05 || math.Abs(got.Length.Seconds()-length) > 0.05 {
			t.Errorf("from segment %d: the file lasts %v, and has %.3f s of sound", first+1, got.Length, sound)
		}
	}
}

func TestAMatchWhoseKeyFrameWasNotKeptIsStillConvertedAtFullSize(t *testing.T) {
	t.Parallel()
	feed := mediatest.Groups(t, 0, 6, 108, 180)
	converted := func(story string) int {
		a := broadcast(t, story, func(n int) [][]byte { return feed[n].Layers })
		_, path := write(t, a.choose(t, archive.Span{First: 4, Last: 6}), stream.MaxLayers)
		return len(mediatest.FFmpeg(t, nil, "-xerror", "-i", path, "-an", "-fps_mode", "cfr", "-f", "rawvideo", "-"))
	}
	// The black picture may take the place of one.
	if got, want := converted("vvxmvv"), converted("vvvmvv"); got < want || got > want*76/75 {
		t.Errorf("its pictures have %d bytes, and those of the top layer %d", got, want)
	}
}

// Known issue export-opener (origin): A match that begins between key frames may be exported with one black picture first.
func TestAMatchWhoseKeyFrameWasNotBroadcastHasOnlyItsOwnPictures(t *testing.T) {
	if known.Bug(t, "export-opener", `76 pictures`) {
		return
	}
	feed := mediatest.Groups(t, 0, 6, 108, 180)
	a := broadcast(t, "vvxmvv", func(n int) [][]byte { return feed[n].Layers })
	_, path := write(t, a.choose(t, archive.Span{First: 4, Last: 6}), stream.MaxLayers)
	if got, want := len(mediatest.DigestsAt(t, path)), len(feed[3].Shows[0])+2*len(feed[4].Shows[3]); got != want {
		t.Errorf("it has %d pictures, of %d", got, want)
	}
}
