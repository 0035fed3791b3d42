package media

import (
	"bytes"
	"math"
	"time"

	"layermesh/internal/network/extras"
	"layermesh/internal/network/sourceclock"
	"layermesh/internal/video/timed"
)

// Raw sound is always stereo, at one rate.
const (
	SampleRate = 48000
	Channels   = 2
	// SampleLen is the length of one raw sample of every channel.
	SampleLen = Channels * 2
)

// IsSampleRate reports whether a layer's sound may have a rate. Only sound that is passed through has the second.
func IsSampleRate(hertz int) bool { return hertz == SampleRate || hertz == 44100 }

// Size is a picture's size in pixels.
type Size struct{ Width, Height int }

// PictureLen returns the length of a raw picture of this size.
func (s Size) PictureLen() int { return s.Width * s.Height * 3 / 2 }

// Frame is one raw picture, with the sound, captions and timed data that go with it. So
// frames can be dropped without those drifting apart.
type Frame struct {
	Picture  []byte // planar YUV 4:2:0, in BT.709
	Sound    []byte // interleaved 16-bit little-endian samples
	Captions []byte // CTA-708's triplets, which also carry CTA-608
	Events   []timed.Event
	// If there are commentaries, Labels has that of the main sound and then theirs. One that the feed lacks just now is nil.
	Labels       []extras.Label
	Commentaries [][]byte
	Subtitles    []Line // for each track
	Stored       bool   // it is of a film, and so never too late to broadcast
	Turns        bool   // it is the first of another cadence, and follows on from the last
	Moment       Moment
	// Into is how much of the source comes before it, whether or not that was had. It counts on through any number of openings.
	Into time.Duration
}

// Moment says which part of a live feed a picture is. A film's pictures have the zero one.
type Moment struct {
	Made time.Time // at the latest
	// Clock names the source's, if that is known, as [sourceclock] has it.
	Clock string
	// Captured says that Made is exact, since the picture is of a device or a pattern on this machine.
	Captured bool
	Ticks    int64 // on that, at 90 kHz
}

// After returns how much later in a live feed one moment is than another, and whether the source's own clock says so.
func (m Moment) After(other Moment) (d time.Duration, exact bool) {
	if d, shared := sourceclock.Between(other.Ticks, other.Clock, m.Ticks, m.Clock); shared {
		return d, true
	}
	return m.Made.Sub(other.Made), false
}

// Cadence is a frame rate, as a whole number of frames to a segment.
type Cadence struct {
	Frames int
	// Length is the segment's own. At 59.94 frames a second and its kin it is a
	// thousandth over the nominal, which the origin's timetable follows.
	Length time.Duration
}

// NewCadence returns the cadence that is nearest to a frame rate.
func NewCadence(fps float64, segment time.Duration) Cadence {
	const stretch, tolerance = 1.001, 1e-4
	if whole := math.Round(fps * stretch); math.Abs(fps*stretch/whole-1) < tolerance {
		segment += segment / 1000
	}
	return Cadence{max(1, int(math.Round(fps*segment.Seconds()))), segment}
}

// IsLong reports whether a base layer's pictures last a thousandth over the nominal length. See [Cadence].
func IsLong(base []byte, nominal time.Duration) bool {
	video, err := NewReader(bytes.NewReader(base)).Next()
	if err != nil {
		return false
	}
	var ticks int64
	for _, s := range video.Samples {
		ticks += int64(s.Duration)
	}
	over := float64(ticks)/float64(video.Scale)/nominal.Seconds() - 1
	return over > 0.0005 && over < 0.0015
}

// FPS returns the frames in a second.
func (c Cadence) FPS() float64 { return float64(c.Frames) / c.Length.Seconds() }

// Ticks returns when the n'th frame begins, by a clock with so many ticks to a second.
func (c Cadence) Ticks(n, perSecond int64) int64 {
	return int64(math.Round(float64(n) * float64(perSecond) / c.FPS()))
}
