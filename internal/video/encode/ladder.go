// Package encode turns raw frames into segments: a chain of H.264 renditions, with AAC in the base. Each track has an ffmpeg of its own.
//
//	encode.go   dealing frames to the workers, and gathering segments; plan.go, one segment's pictures
//	crew.go     what each segment is to be, by the origin's advice and the CPU (effort.go)
//	ladder.go   each rendition's size and rate; steps.go, which layers it is in
//	pattern.go  ending a segment between key frames
//	codec.go    ffmpeg's arguments; worker.go and watchdog.go, running it
package encode

import (
	"fmt"
	"math"
	"slices"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/media"
)

const (
	// baseFPS is the most frames a second in a base that has layers above it.
	// Its few bits buy more in sharpness.
	baseFPS = 30
	// leastBitsPerPixel is the rate, in bit/s for each pixel of a picture, below which a smaller picture
	// looks better. From sharpLines it is sharpBitsPerPixel, since little footage has so much detail to lose.
	leastBitsPerPixel, sharpBitsPerPixel, sharpLines = 0.95, 1.12, 720
	// leastKbps is what a rendition needs, besides its boxes, to be a picture at all.
	leastKbps = 10

	// What the boxes of a track take, in bytes: in each segment, and for each sample.
	trackBoxes, pictureBoxes, packetBoxes = 700, 16, 8
)

// usualLines are the sizes that lower renditions may have, as their shorter side.
var usualLines = []int{1080, 720, 540, 432, 360, 270, 180, 90}

// DefaultLadder returns the one to begin with, before the origin has given any advice.
func DefaultLadder() []int { return Following(ladder.First()) }

// Config says what to make.
type Config struct {
	FFmpeg  ffmpeg.Program
	Clock   ffmpeg.Clock  // by which a worker is taken to have hung
	Codec   string        // one of ffmpeg's H.264 encoders: see [FindCodec]
	Preset  string        // of that encoder; with none, x264 works as hard as there is time for
	Segment time.Duration // nominally
	Delay   time.Duration // of the broadcast, if there is one
	Ladder  []int         // each layer's own rate, in kbit/s, with its boxes and any sound
	// Advice, if set, is asked before each group for rates to follow. The ladder is then one from [Following], and holds until there are any.
	Advice    func() (ladder.Rates, bool)
	Size      media.Size // of the frames, and of the top rendition of a fixed ladder
	SoundKbps int
	// Ungrouped gives every layer a key frame in every segment. It is off because that costs an eighth of the picture above the base.
	// Turn it on for segments that are to be played in any order. See journal/a-picture-worth-its-bits.md.
	Ungrouped bool
	// Waiting, if set, reports whether the segments are not going out. Any might then be the first that does, so each has key frames.
	Waiting func() bool
	Cores   int  // that it may plan to use; 0 is all that this program has
	Live    bool // the frames come in real time, so it works less hard if it would fall behind
}

// Validate says what, if anything, makes the configuration unusable.
func (c Config) Validate() error {
	if err := (stream.Format{Segment: c.Segment, Delay: c.Segment, Ladder: c.Ladder}).Validate(); err != nil {
		return err
	}
	switch w, h := c.Size.Width, c.Size.Height; {
	case min(w, h) < 64 || max(w, h) > 4096 || w%2 != 0 || h%2 != 0:
		return fmt.Errorf("the picture is %dx%d; use even numbers from 64 to 4096, such as 1280x720", w, h)
	case c.SoundKbps < 16 || c.SoundKbps > c.Ladder[0]/2:
		return fmt.Errorf("the sound takes %d kbit/s; use from 16 to half of the base layer's %d", c.SoundKbps, c.Ladder[0])
	}
	for _, r := range c.renditions(media.NewCadence(2*baseFPS, c.Segment), 0) {
		if r.kbps < leastKbps {
			return fmt.Errorf("layer %d has no room for a picture; give it at least %d kbit/s", r.layer+1, c.Ladder[r.layer]-r.kbps+leastKbps)
		}
	}
	return nil
}

// rendition is what one ffmpeg makes.
type rendition struct {
	layer   int
	grouped bool // it has key frames only where a group begins
	split   bool // its unreferenced frames are in the next layer
	size    media.Size
	cadence media.Cadence
	every   int // it has one in so many of the feed's frames
	kbps    int
	effort  effort
}

// renditions returns those of the ladder, at one of the efforts.
func (c Config) renditions(feed media.Cadence, level int) (all []rendition) {
	rates := renditionRates(c.Ladder)
	for j, kbps := range rates {
		if kbps == 0 {
			continue
		}
		r := rendition{layer: j, split: isSpare(c.Ladder, j+1), size: c.Size, cadence: feed, every: 1, effort: efforts[level]}
		top := !slices.ContainsFunc(rates[j+1:], func(above int) bool { return above > 0 })
		if j == 0 && !top {
			r = r.asBase(level)
		}
		r.kbps = kbps - c.overhead(r)
		if !top || c.Advice != nil {
			r.size = sizeFor(r.kbps, c.Size)
		}
		if lines := efforts[level].mostLines; lines > 0 && lines < min(r.size.Width, r.size.Height) {
			r.size = withLines(c.Size, lines)
		}
		all = append(all, r)
	}
	return all
}

// overhead returns the kbit/s of a rendition's layers that are not its pictures.
func (c Config) overhead(r rendition) int {
	seconds := r.cadence.Length.Seconds()
	sound, boxes := 0, float64(trackBoxes+pictureBoxes*r.cadence.Frames)
	if r.layer == 0 {
		sound, boxes = c.SoundKbps, boxes+trackBoxes+packetBoxes*seconds*media.SampleRate/media.PacketSamples
	} else if r.split {
		boxes += trackBoxes
	}
	return sound + int(boxes/seconds/mesh.Kbps)
}

// asBase returns the rendition as it is below others. It is small, and the worst picture, so it is worth more effort than they are.
func (r rendition) asBase(level int) rendition {
	r.effort = efforts[max(level-1, 0)]
	if halvesBase(r.cadence) {
		r.every, r.cadence.Frames = 2, r.cadence.Frames/2
	}
	return r
}

// halvesBase reports whether the base has only every second frame of a feed.
func halvesBase(feed media.Cadence) bool {
	return math.Round(feed.FPS()) > baseFPS && feed.Frames%2 == 0
}

// sizeFor returns the largest size, of the full one's shape, that a rate can fill.
func sizeFor(kbps int, full media.Size) media.Size {
	size := full
	for _, lines := range usualLines {
		if lines < min(full.Width, full.Height) && !fills(kbps, size) {
			size = withLines(full, lines)
		}
	}
	return size
}

func fills(kbps int, size media.Size) bool {
	least := leastBitsPerPixel
	if min(size.Width, size.Height) >= sharpLines {
		least = sharpBitsPerPixel
	}
	return float64(1000*kbps) >= least*float64(size.Width*size.Height)
}

// withLines returns a size of the full one's shape, with so many lines on its shorter side.
func withLines(full media.Size, lines int) media.Size {
	short := min(full.Width, full.Height)
	return media.Size{Width: (full.Width*lines/short + 1) &^ 1, Height: (full.Height*lines/short + 1) &^ 1}
}
