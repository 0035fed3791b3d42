package feed

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pion/rtp"

	"layermesh/internal/video/media"
)

// blinking is white, with a tone, for every other second.
const blinking = "color=black:s=128x72:r=25,negate=enable='gte(mod(t,2),1)'[out0];aevalsrc='sin(3000*t)*gte(mod(t,2),1)':s=48000[out1]"

// level returns the mean size of some samples, in which a codec's echo counts for little.
func level(sound []byte) (mean int) {
	for sample := range slices.Chunk(sound, 2) {
		value := int(int16(binary.LittleEndian.Uint16(sample)))
		mean += max(value, -value)
	}
	return mean / (len(sound) / 2)
}

// wantBlinking wants the tone with the light, in the last two seconds. A frame or two may differ at each change.
func wantBlinking(t *testing.T, frames []media.Frame, log string) {
	t.Helper()
	var lit, apart int
	for _, f := range frames[len(frames)-50:] {
		light, tone := f.Picture[0] > 128, level(f.Sound) > 5000
		if light {
			lit++
		}
		if light != tone {
			apart++
		}
	}
	if lit != 25 || apart > 4 || strings.Count(log, "is up") != 1 {
		t.Errorf("of 50 frames, %d are lit, and %d have only the light or only the tone; the log:\n%s", lit, apart, log)
	}
}

func TestACamerasSoundIsPlacedByItsReportsAndNotByWhenItComes(t *testing.T) {
	t.Parallel()
	var held []*rtp.Packet
	cam := &camera{reporting: true, habit: func(isSound bool, p *rtp.Packet) *rtp.Packet {
		if !isSound {
			return p
		}
		held = append(held, p)
		if p.Timestamp-held[0].Timestamp < media.SampleRate/2 {
			return nil
		}
		p, held = held[0], held[1:]
		return p
	}}
	frames, log := until(t, config(filming(t, cam, blinking, "libx264 -g 25 -tune zerolatency -c:a libopus")), count(100))
	wantBlinking(t, frames, log)
}

func TestACamerasClockMayJumpFarBack(t *testing.T) {
	t.Parallel()
	var jumped atomic.Bool
	cam := &camera{habit: func(isSound bool, p *rtp.Packet) *rtp.Packet {
		if jumped.Load() {
			p.Timestamp -= 3600 * map[bool]uint32{false: 90_000, true: media.SampleRate}[isSound]
		}
		return p
	}}
	c := config(filming(t, cam, "color=s=128x72:r=25[out0];sine=r=48000[out1]", "libx264 -g 25 -tune zerolatency -c:a libopus"))
	frames, log := until(t, c, func(frames []media.Frame) bool {
		jumped.Store(true)
		return len(frames) == 200
	})
	if !loud(frames[199]) || strings.Count(log, "is up") != 1 {
		t.Errorf("it fell silent, or went down:\n%s", log)
	}
}

func TestACamerasSoundMayBeInLATM(t *testing.T) {
	t.Parallel()
	c := config(filming(t, &camera{reporting: true}, blinking, "libx264 -g 25 -tune zerolatency -c:a aac -rtpflags latm"))
	frames, log := until(t, c, count(100))
	wantBlinking(t, frames, log)
}
