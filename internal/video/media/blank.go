package media

import (
	"bytes"
	"math"
	"math/bits"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// Silence returns a packet of AAC, in mono or stereo, with nothing in any band.
func Silence(channels uint8) []byte {
	if channels == 1 {
		return []byte{0x01, 0x40, 0x20, 0x07}
	}
	return []byte{0x21, 0x10, 0x04, 0x60, 0x8c, 0x1c}
}

// A blank is the same whatever the broadcast, so that every server makes the same bytes.
const blankFPS = 25

var blankSize = Size{320, 180}

// Blank returns black pictures and silence, with the times that [MuxTransport] gives the same place.
// It is for a player that must be given something in place of a segment that is lost.
func Blank(index uint32, length time.Duration) ([]byte, error) { return blank(index, length, true) }

// BlankSound is [Blank] with no pictures.
func BlankSound(index uint32, length time.Duration) ([]byte, error) {
	return blank(index, length, false)
}

func blank(index uint32, length time.Duration, pictures bool) ([]byte, error) {
	w, start := newTransportWriter(pictures), transportStart(index, length)
	frames := int64(math.Round(blankFPS * length.Seconds()))
	ticks := transportStart(1, length) - tsStart
	// The sound on either side may begin anywhere within a packet, so this keeps clear of both.
	packets, heard := int64(length*SampleRate/time.Second)/PacketSamples, int64(0)
	for i := range frames {
		sample, err := blackPicture(blankSize, int(i)).Marshal()
		shown := start + i*ticks/frames
		if err == nil && pictures {
			err = w.picture(sample, shown-rescale(decodeLead, VideoScale), shown, i == 0)
		}
		for ; err == nil && heard*frames < (i+1)*packets; heard++ {
			packet := mpeg4audio.ADTSPackets{{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: SampleRate, ChannelConfig: Channels, AU: Silence(Channels)}}
			err = w.sound(packet, start+rescale(heard*PacketSamples+PacketSamples/2, SampleRate))
		}
		if err != nil {
			return nil, err
		}
	}
	return count(w.out.Bytes(), index), nil
}

// blackPicture returns the n'th of a run, in H.264's Constrained Baseline, so that a relay needs no encoder.
// The first has one raw macroblock, from which the rest are predicted. Later ones change nothing.
func blackPicture(size Size, n int) h264.AVCC {
	across, down := (size.Width+15)/16, (size.Height+15)/16
	slice := new(unit)
	if n > 0 {
		slice.golomb(0, 5, 0).bits(n, 8).bits(0, 3) // from macroblock 0, type P, parameter set 0; its number; the usual references
		slice.golomb(0, across*down)                // the usual quantiser, and all skipped
		return h264.AVCC{slice.end(h264.NALUTypeNonIDR)}
	}
	sps := new(unit).bits(0x42c02a, 24).golomb(0, 4, 2, 1).bits(0, 1) // level 4.2; set 0, numbers of 8 bits, no reordering, one reference
	sps.golomb(across-1, down-1).bits(0b111, 3)                       // whole frames, which are cropped
	sps.golomb(0, (16*across-size.Width)/2, 0, (16*down-size.Height)/2).bits(0, 1)
	pps := new(unit).golomb(0, 0).bits(0, 2).golomb(0, 0, 0).bits(0, 3).golomb(0, 0, 0).bits(0, 3) // no option at all

	slice.golomb(0, 7, 0).bits(0, 8).golomb(0).bits(0, 2).golomb(0, 25) // the same for a key frame, and then a raw macroblock
	slice.bits(0, -slice.n&7)
	for i := range 256 + 128 {
		slice.bits([]int{16, 128}[i/256], 8) // no light, and no colour
	}
	for i := 1; i < across*down; i++ {
		// It is the mean of its neighbours, with no coefficients. Beside the raw one, that has a longer code.
		if slice.golomb(3, 0, 0); i == 1 || i == across {
			slice.bits(0b000011, 6)
		} else {
			slice.bits(1, 1)
		}
	}
	return h264.AVCC{sps.end(h264.NALUTypeSPS), pps.end(h264.NALUTypePPS), slice.end(h264.NALUTypeIDR)}
}

// unit writes a unit of H.264, bit by bit.
type unit struct {
	data []byte
	n    int // bits
}

func (u *unit) bits(value, n int) *unit {
	for ; n > 0; n, u.n = n-1, u.n+1 {
		if u.n%8 == 0 {
			u.data = append(u.data, 0)
		}
		u.data[u.n/8] |= byte(value>>(n-1)&1) << (7 - u.n%8)
	}
	return u
}

func (u *unit) golomb(values ...int) *unit {
	for _, v := range values {
		u.bits(v+1, 2*bits.Len(uint(v+1))-1)
	}
	return u
}

// end returns the unit, escaped so that nothing in it looks like the start of another.
func (u *unit) end(kind h264.NALUType) []byte {
	out := []byte{0x60 | byte(kind)}
	for _, b := range u.bits(1, 1).data {
		if b <= 3 && bytes.HasSuffix(out, []byte{0, 0}) {
			out = append(out, 3)
		}
		out = append(out, b)
	}
	return out
}
