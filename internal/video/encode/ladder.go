// Package encode turns raw frames into segments: a chain of H.264 renditions,
// one to a layer, with AAC in the base. Each track has an ffmpeg of its own.
package encode

import (
	"fmt"
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/media"
)

const (
	// baseFPS is the most frames a second in a base that has layers above it.
	// Its few bits buy more in sharpness.
	baseFPS = 30
	// leastBitsPerPixel is the rate, in bit/s for each pixel of a picture, below
	// which a smaller picture looks better.
	leastBitsPerPixel = 0.95
	// leastKbps is what a rendition needs, besides its boxes, to be a picture at all.
	leastKbps = 10

	// What the boxes of a track take, in bytes: in each segment, and for each sample.
	trackBoxes, pictureBoxes, packetBoxes = 700, 16, 8
)

// usualLines are the sizes that lower renditions may have, as their shorter side.
var usualLines = []int{1080, 720, 540, 432, 360, 270, 180, 90}

// DefaultLadder returns the rates of three layers that add up to 400, 1,600 and 4,000 kbit/s.
// A viewer fetches every rendition below its own, so more steps would leave less for each.
func DefaultLadder() []int { return []int{400, 1200, 2400} }

// Config says what to make.
type Config struct {
	FFmpeg    ffmpeg.Program
	Clock     ffmpeg.Clock  // by which a worker is taken to have hung
	Codec     string        // one of ffmpeg's H.264 encoders: see [FindCodec]
	Preset    string        // of that encoder; with none, x264 works as hard as there is time for
	Segment   time.Duration // nominally
	Ladder    []int         // each layer's own rate, in kbit/s, with its boxes and any sound
	Size      media.Size    // of the frames, and of the top rendition
	SoundKbps int
	Cores     int  // that it may plan to use; 0 is all that this program has
	Live      bool // the frames come in real time, so it works less hard if it would fall behind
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
	for j, r := range c.renditions(media.NewCadence(2*baseFPS, c.Segment), 0) {
		if r.kbps < leastKbps {
			return fmt.Errorf("layer %d has no room for a picture; give it at least %d kbit/s", j+1, c.Ladder[j]-r.kbps+leastKbps)
		}
	}
	return nil
}

// rendition is what one ffmpeg makes.
type rendition struct {
	size    media.Size
	cadence media.Cadence
	every   int // it has one in so many of the feed's frames
	kbps    int
	effort  effort
}

// renditions returns those of the ladder, at one of the efforts.
func (c Config) renditions(feed media.Cadence, level int) []rendition {
	all := make([]rendition, len(c.Ladder))
	for j, kbps := range c.Ladder {
		r, top := rendition{size: c.Size, cadence: feed, every: 1, effort: efforts[level]}, j == len(all)-1
		boxes := float64(trackBoxes)
		if j == 0 {
			kbps, boxes = kbps-c.SoundKbps, boxes+trackBoxes+packetBoxes*feed.Length.Seconds()*media.SampleRate/media.PacketSamples
		}
		if j == 0 && !top {
			r = r.asBase(level)
		}
		boxes += float64(pictureBoxes * r.cadence.Frames)
		r.kbps = kbps - int(boxes/feed.Length.Seconds()/mesh.Kbps)
		if !top {
			r.size = sizeFor(r.kbps, c.Size)
		}
		if lines := efforts[level].mostLines; lines > 0 && lines < min(r.size.Width, r.size.Height) {
			r.size = withLines(c.Size, lines)
		}
		all[j] = r
	}
	return all
}

// asBase returns the rendition as it is below others. It is small, and the worst picture, so it is worth more effort than they are.
func (r rendition) asBase(level int) rendition {
	r.effort = efforts[max(level-1, 0)]
	if math.Round(r.cadence.FPS()) > baseFPS && r.cadence.Frames%2 == 0 {
		r.every, r.cadence.Frames = 2, r.cadence.Frames/2
	}
	return r
}

// sizeFor returns the largest size, of the full one's shape, that a rate can fill.
func sizeFor(kbps int, full media.Size) media.Size {
	size := full
	for _, lines := range usualLines {
		if lines < min(full.Width, full.Height) && float64(1000*kbps) < leastBitsPerPixel*float64(size.Width*size.Height) {
			size = withLines(full, lines)
		}
	}
	return size
}

// withLines returns a size of the full one's shape, with so many lines on its shorter side.
func withLines(full media.Size, lines int) media.Size {
	short := min(full.Width, full.Height)
	return media.Size{Width: (full.Width*lines/short + 1) &^ 1, Height: (full.Height*lines/short + 1) &^ 1}
}
