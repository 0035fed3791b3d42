package passthrough

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
	"layermesh/internal/video/playlist"
)

const (
	// Players are promised no more than High profile at level 4.2, which has so many macroblocks in a picture, and in a second.
	highProfile                    = 100
	mostBlocks, mostBlocksInSecond = 8704, 522_240

	// A variant's BANDWIDTH is usually peak times its rate.
	peak = 1.1
	// A rendition may have up to overRate times the rate of the layer that a broadcast already has for it.
	overRate = 1.5
	// What a layer's boxes take, in bytes: in each segment, and for each picture.
	trackBoxes, pictureBoxes = 700, 16
)

func isKey(p picture) bool { return p.sets != nil }

func spsOf(s *source) (sps h264.SPS) {
	if i := slices.IndexFunc(s.pictures, isKey); i >= 0 {
		_ = sps.Unmarshal(s.pictures[i].sets.SPS) // which leaves it of no profile
	}
	return sps
}

// playable says what, if anything, keeps every player from showing a rendition.
func playable(s *source) error {
	sps := spsOf(s)
	blocks := int64((sps.Width() + 15) / 16 * ((sps.Height() + 15) / 16))
	switch {
	case len(s.pictures) == 0 && len(s.others) > 0:
		return fmt.Errorf("it is in %s, not H.264", strings.Join(s.others, " and "))
	case s.frame == 0:
		return errors.New("it has no moving pictures in H.264")
	case sps.ProfileIdc == 0:
		return errors.New("it has no IDR pictures, at which to cut it")
	case sps.ProfileIdc > highProfile || sps.ProfileIdc == 44:
		return errors.New("it has more than 8 bits or 4:2:0, which browsers cannot decode")
	case blocks > mostBlocks || blocks*second/s.frame > mostBlocksInSecond:
		return fmt.Errorf("it is %dx%d at %.4g frames a second, and the most is 1920x1080 at 60", sps.Width(), sps.Height(), float64(second)/float64(s.frame))
	}
	return nil
}

// audible says what, if anything, keeps a source's sound from going with the base. To have none is no fault.
func audible(s, base *source) error {
	if len(s.packets) == 0 {
		if len(s.others) > 0 {
			return fmt.Errorf("its sound is in %s", strings.Join(s.others, " and "))
		}
		return nil
	}
	isNear := func(a packet) bool { return abs(a.at-base.pictures[0].shown) <= sampled*max(s.longest, base.longest) }
	if err := s.packets[0].sound.fault(); err != nil || slices.ContainsFunc(s.packets, isNear) {
		return err
	}
	return errors.New("its sound has other timestamps than its pictures")
}

// fault says what, if anything, keeps players from decoding a format.
func (f sound) fault() error {
	switch {
	case f.kind != mpeg4audio.ObjectTypeAACLC:
		return errors.New("its sound is HE-AAC, or another kind that is not AAC-LC")
	case !media.IsSampleRate(f.rate):
		return fmt.Errorf("its sound is at %d Hz, or is HE-AAC at twice that", f.rate)
	case f.channels != 1 && f.channels != 2:
		return errors.New("its sound has more than two channels")
	}
	return nil
}

// stretch returns the pictures from the first key frame to the first jump in the times. If that is too short to judge by, it tries the next.
func stretch(s *source, least int64) (found []picture) {
	for rest := s.pictures; ; {
		from := slices.IndexFunc(rest, isKey)
		if from < 0 {
			return found
		}
		n := 1 + slices.IndexFunc(rest[from+1:], func(p picture) bool { return p.broken })
		if n == 0 {
			n = len(rest) - from
		}
		if n > len(found) {
			found = rest[from:][:n]
		}
		if rest = rest[from+n:]; int64(len(found)-1)*s.frame > least {
			return found
		}
	}
}

// cuts returns the times in the base's sample at which segments of a length would begin, or false if one has no key frame.
func (l *Ladder) cuts(length int64) (times []int64, ok bool) {
	base := l.renditions[0]
	part := source{pictures: stretch(base, length)}
	first, last := part.pictures[0].shown, part.pictures[len(part.pictures)-1].decoded
	for at := first; at == first || at+base.slack() < last; at += length {
		i := part.keyNear(at, base.slack()+(at-first)/1000)
		if i < 0 {
			return nil, false
		}
		times = append(times, part.pictures[i].shown)
	}
	return times, true
}

// shortest returns the least length of segment that the base's key frames allow, or 0.
func (l *Ladder) shortest() time.Duration {
	const least = second / 2
	pictures, needed := stretch(l.renditions[0], least), 2
	for _, p := range pictures {
		if length := p.shown - pictures[0].shown; isKey(p) && length >= least {
			if times, ok := l.cuts(length); ok && len(times) >= needed {
				if nominal := duration(length * 1000 / 1001).Round(100 * time.Millisecond); abs(ticks(nominal+nominal/1000)-length) < 10 {
					return nominal
				}
				return duration(length).Round(time.Millisecond)
			}
			needed = 3 // any key frame is some length from the first
		}
	}
	return 0
}

// fitKeys sees that every rendition has a key frame wherever a segment begins, and moves the base on to the first that all have.
func (l *Ladder) fitKeys() error {
	shortest := l.shortest()
	if l.Segment == 0 {
		l.Segment = cmp.Or(shortest, time.Second)
	}
	rekey := fmt.Sprintf("have its encoder make an IDR picture every %v in every rendition", l.Segment)
	times, ok := l.cuts(ticks(l.Segment))
	if ms := shortest.Milliseconds(); !ok && shortest > 0 {
		return fmt.Errorf("its key frames are %v apart, and the broadcast's segments last %v; start the origin with --new, segment_ms = %d and delay_ms = %d, or %s",
			shortest, l.Segment, ms, max(4*ms, 8000), rekey)
	} else if !ok {
		return fmt.Errorf("its key frames come at uneven times, or too seldom; %s, %s", rekey, orEncode)
	}
	base, start := l.renditions[0], times[0]
	for _, r := range l.renditions[1:] {
		slack, shared := max(r.slack(), base.slack()), false
		for _, at := range times {
			if !slices.ContainsFunc(r.pictures, func(p picture) bool { return abs(p.shown-at) <= r.frame/2+1 }) {
				continue
			}
			if r.keyNear(at, slack) < 0 {
				return fmt.Errorf("the key frames of %s are not aligned with those of %s; %s, or leave one out with --renditions", r.name, base.name, rekey)
			}
			if !shared && r.live { // its playlist was read a moment later
				start = max(start, at)
			}
			shared = true
		}
		if !shared {
			return fmt.Errorf("%s has other timestamps than %s; make the renditions with one encoder, or leave one out with --renditions", r.name, base.name)
		}
	}
	if start != times[0] {
		base.pictures = base.pictures[base.keyNear(start, 0):]
	}
	return nil
}

// measured returns the kbit/s of the sample of the j'th layer, and of the sound.
func (l *Ladder) measured(j int) (layer, sound int) {
	r, bytes := l.renditions[j], 0
	for _, p := range r.pictures {
		bytes += len(p.data) + pictureBoxes
	}
	layer = int(int64(bytes)*8*second/(int64(len(r.pictures))*r.frame)+trackBoxes*8*second/ticks(l.Segment)) / 1000
	if sound = l.track.kbps(); j == 0 {
		layer += sound
	}
	return layer, sound
}

// declared returns the kbit/s that a playlist gives for a variant, with its sound.
func declared(v playlist.Variant) int {
	return cmp.Or(v.Average, int(float64(v.Bandwidth)/peak)) / 1000
}

// rate returns the j'th layer's. The sample may be of a still picture, so it is at least what the playlist says.
func (l *Ladder) rate(j int, v playlist.Variant) int {
	measured, sound := l.measured(j)
	said := declared(v)
	if j > 0 {
		said -= sound
	}
	return (max(measured, said, 1) + 9) / 10 * 10
}

// fitRates sees that a segment can hold the layers, and that they suit the broadcast's ladder, if it has one.
func (l *Ladder) fitRates(ladder []int, offered []playlist.Variant) error {
	if total := (stream.Format{Ladder: l.Kbps}).Rate(len(l.Kbps)); peak*total*l.Segment.Seconds() > stream.MaxSegmentBytes {
		return fmt.Errorf("its renditions come to %.0f MB a segment, and the most is %d; %s%s", total*l.Segment.Seconds()/(1<<20), stream.MaxSegmentBytes>>20, others(offered), orEncode)
	}
	if len(ladder) == 0 {
		return nil
	}
	const anew = "or begin another broadcast with `layermesh origin --new` and no layers_kbps"
	if len(ladder) != len(l.Kbps) {
		return fmt.Errorf("it has %d renditions, and the broadcast's ladder is %v; %s%s", len(l.Kbps), ladder, others(offered), anew)
	}
	for j, r := range l.renditions {
		if measured, _ := l.measured(j); float64(measured) > overRate*float64(ladder[j]) {
			return fmt.Errorf("%s has %d kbit/s, and the broadcast's layer %d has only %d; %s%s", r.name, measured, j+1, ladder[j], others(offered), anew)
		}
	}
	l.Kbps = ladder
	return nil
}
