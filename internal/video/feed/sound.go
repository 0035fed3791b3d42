package feed

import (
	"encoding/binary"
	"math"
	"slices"

	"layermesh/internal/video/media"
)

// Times here are in samples.
const (
	samplesPerMs = media.SampleRate / 1000
	// A packet that is leastGap from where the last one ended is put where it says. That is
	// half of a lost packet of AAC. Timestamps that jitter must be further out, up to mostGap.
	leastGap, mostGap = 10 * samplesPerMs, 100 * samplesPerMs
	// jitterFactor is how many times the usual jitter is put down to chance.
	jitterFactor = 4
	// mostDrift is how far sound may stray before it is nudged back: more than the rounding of its timestamps.
	mostDrift = 2 * samplesPerMs
	// nudgeEvery gives one sample in a packet of AAC, which follows a clock that is out by a thousandth.
	nudgeEvery = 1024
	// memory is about how many packets the jitter and the drift are averaged over.
	memory = 16
)

// soundtrack holds sound at the times that the feed gave it, so that nothing that
// befalls one packet can move those that follow. ffmpeg's own cure for gaps and
// drift forgets the time whenever its resampler restarts.
type soundtrack struct {
	packets []block

	begun         bool
	end           int64 // of the last packet
	off           int64 // how much later than it was put the last packet said that it was
	jitter, drift float64
}

func (b block) end() int64 { return b.at + int64(len(b.data)/media.SampleLen) }

// add joins a packet to the last one, unless its time is plainly another.
func (s *soundtrack) add(at int64, data []byte) {
	off := at - s.end
	gap := min(leastGap+jitterFactor*s.jitter, mostGap)
	s.jitter += (min(math.Abs(float64(off-s.off)), gap) - s.jitter) / memory
	if !s.begun || math.Abs(float64(off)) > gap {
		s.begun, s.end, s.off, s.drift = true, at, 0, 0
	} else if s.off, s.drift = off, s.drift+(float64(off)-s.drift)/memory; math.Abs(s.drift) > mostDrift && len(data) > media.SampleLen {
		for range max(1, len(data)/media.SampleLen/nudgeEvery) {
			data = nudge(data, s.drift > 0)
		}
	}
	p := block{at: s.end, data: data}
	s.packets, s.end = append(s.packets, p), p.end()
}

// nudge makes sound a sample longer or shorter, where it changes least and so nobody hears.
func nudge(data []byte, longer bool) []byte {
	level := func(at int) float64 { return float64(int16(binary.LittleEndian.Uint16(data[at:]))) }
	step := func(at int) float64 { return math.Abs(level(at+media.SampleLen) - level(at)) }
	best, least := 0, math.Inf(1)
	for at := 0; at+2*media.SampleLen <= len(data); at += media.SampleLen {
		if change := step(at) + step(at+media.SampleLen/media.Channels); change < least {
			best, least = at, change
		}
	}
	if longer {
		return slices.Concat(data[:best+media.SampleLen], data[best:])
	}
	return slices.Delete(data, best, best+media.SampleLen)
}

// take returns the sound between two times, with silence for any that has not come, or nil if none has. It forgets all before the second.
func (s *soundtrack) take(from, to int64) (sound []byte) {
	if s.has(from, to) {
		sound = make([]byte, (to-from)*media.SampleLen)
	}
	s.packets = slices.DeleteFunc(s.packets, func(p block) bool {
		if first := max(from, p.at); first < min(to, p.end()) {
			copy(sound[(first-from)*media.SampleLen:], p.data[(first-p.at)*media.SampleLen:])
		}
		return p.end() <= to
	})
	return sound
}

// has reports whether there is any sound between two times.
func (s *soundtrack) has(from, to int64) bool {
	return slices.ContainsFunc(s.packets, func(p block) bool { return p.at < to && p.end() > from })
}
