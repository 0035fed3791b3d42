// Draw makes the demo's clip: it draws a match, and encodes it into the file
// named by its argument.
package main

import (
	"context"
	"encoding/binary"
	"log"
	"log/slog"
	"math"
	"os"
	"time"

	"layermesh/internal/video/clip"
	"layermesh/internal/video/encode"
	"layermesh/internal/video/media"
)

const width, height, fps = 1280, 720, 30

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: draw FILE")
	}
	// The seconds before the start let the rate control settle.
	const settling = 2
	frames := make(chan media.Frame)
	go func() {
		defer close(frames)
		var roar float64
		for i := -settling * fps; i < clip.Seconds*fps; i++ {
			t := float64(i) / fps
			frames <- media.Frame{Picture: draw(t).yuv(), Sound: crowdNoise(t, &roar)}
		}
	}()
	cfg := encode.Config{
		FFmpeg: "ffmpeg", Codec: "libx264", Preset: "veryslow", Ungrouped: true,
		Segment: time.Second, Ladder: clip.Ladder(), Size: media.Size{Width: width, Height: height}, SoundKbps: 32,
	}
	var file []byte
	count := 0
	err := encode.Run(context.Background(), cfg, media.NewCadence(fps, cfg.Segment), frames, slog.Default(), func(layers [][]byte) error {
		if count++; count > settling {
			for _, l := range layers {
				file = append(binary.BigEndian.AppendUint32(file, uint32(len(l))), l...)
			}
		}
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}
	if err := os.WriteFile(os.Args[1], file, 0o644); err != nil {
		log.Fatal(err)
	}
}

// crowdNoise returns one frame of a low roar that swells, with a thud at each
// kick. roar is its filter's memory.
func crowdNoise(start float64, roar *float64) (sound []byte) {
	for i := range media.SampleRate / fps {
		t := start + float64(i)/media.SampleRate
		*roar += (noise(t*media.SampleRate, 0) - 0.5 - *roar) * 0.08
		_, _, since := pass(t)
		thud := math.Sin(2*math.Pi*110*since) * math.Exp(-40*since)
		sample := uint16(int16(*roar*(7000+3000*wave(t, 1, 0)) + 5000*thud))
		sound = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(sound, sample), sample)
	}
	return sound
}

type colour struct{ r, g, b float64 }

func (c colour) mix(d colour, share float64) colour {
	share = min(1, max(0, share))
	return colour{c.r + (d.r-c.r)*share, c.g + (d.g-c.g)*share, c.b + (d.b-c.b)*share}
}

type canvas [height][width]colour

// stroke paints a smooth line with round ends.
func (c *canvas) stroke(x0, y0, x1, y1, radius float64, ink colour, opacity float64) {
	dx, dy := x1-x0, y1-y0
	for y := max(0, int(min(y0, y1)-radius-1)); y < min(height, int(max(y0, y1)+radius+2)); y++ {
		for x := max(0, int(min(x0, x1)-radius-1)); x < min(width, int(max(x0, x1)+radius+2)); x++ {
			px, py := float64(x)-x0, float64(y)-y0
			along := min(1, max(0, (px*dx+py*dy)/(dx*dx+dy*dy+1e-9)))
			c[y][x] = c[y][x].mix(ink, opacity*min(1, radius+0.5-math.Hypot(px-along*dx, py-along*dy)))
		}
	}
}

func (c *canvas) yuv() []byte {
	out := make([]byte, width*height*3/2)
	u, v := out[width*height:], out[width*height*5/4:]
	for y := range c {
		for x, p := range c[y][:] {
			luma := 0.2126*p.r + 0.7152*p.g + 0.0722*p.b
			out[y*width+x] = byte(16 + 219*luma)
			u[y/2*width/2+x/2] = byte(128 + 224*(p.b-luma)/1.8556)
			v[y/2*width/2+x/2] = byte(128 + 224*(p.r-luma)/1.5748)
		}
	}
	return out
}

// noise returns a number from 0 to 1 that is fixed for each unit square.
func noise(x, y float64) float64 {
	_, frac := math.Modf(math.Abs(math.Sin(math.Floor(x)*12.99+math.Floor(y)*78.23)) * 43758.5)
	return frac
}

// wave is a sine that fits into the clip a whole number of times, so that the clip loops.
func wave(t, cycles, phase float64) float64 {
	return math.Sin(2 * math.Pi * (t/clip.Seconds*cycles + phase))
}
