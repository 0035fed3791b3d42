package passthrough

import (
	"context"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"layermesh/internal/video/media"
)

// Sound runs on, packet after packet, while it is within astray of its pictures, or a frame if that is more. Then it is put back in step.
const astray = second / 20

// A format of sound that has run for settledAfter is no advert's. It gives way only to another such, since some players cannot follow a change.
const settledAfter = 3 * time.Minute

// formats follows which of those a source has had.
type formats struct {
	last    sound
	run     time.Duration // for which it has had that
	settled []sound
}

// prefers takes the format of each stretch, and reports whether the broadcast is to have it in place of another.
func (f *formats) prefers(next, used sound, length time.Duration) bool {
	if next != f.last {
		f.last, f.run = next, 0
	}
	if f.run += length; f.run >= settledAfter && !slices.Contains(f.settled, next) {
		f.settled = append(f.settled, next)
	}
	return next != used && (slices.Contains(f.settled, next) || !slices.Contains(f.settled, used))
}

// soundTrack is the broadcast's sound. It has no holes, since players stall at those, and one format in each segment.
type soundTrack struct {
	from    *source // if there has been any
	format  sound
	formats formats
	at      int64 // when the next packet begins, in samples
	until   int64 // the source's time at the end of the last slot
	running bool  // the last packet was the source's
	silent  bool  // most of the last segment's were missing
}

func newSoundTrack(from *source) soundTrack {
	if from == nil {
		return soundTrack{format: sound{mpeg4audio.ObjectTypeAACLC, media.SampleRate, media.Channels}}
	}
	return soundTrack{from: from, format: from.packets[0].sound}
}

// kbps returns the rate of what has been read.
func (t *soundTrack) kbps() int {
	const packetBoxes = 8
	if t.from == nil {
		return 0
	}
	bytes := 0
	for _, p := range t.from.packets {
		bytes += len(p.data) + packetBoxes
	}
	return int(int64(bytes) * 8 * second / t.format.packets(len(t.from.packets)) / 1000)
}

// follow takes up the format that most of a slot's sound has, if players can decode that and it is preferred.
func (t *soundTrack) follow(packets []packet, at slot) {
	counts, most := map[sound]int{}, t.format
	for _, p := range packets {
		if p.at < at.from || p.at >= at.to || p.sound.fault() != nil {
			continue
		}
		if counts[p.sound]++; counts[p.sound] > counts[most] {
			most = p.sound
		}
	}
	if was := int64(t.format.rate); len(counts) > 0 && t.formats.prefers(most, t.format, duration(at.to-at.from)) {
		t.at = (t.at*int64(most.rate) + was - 1) / was
		t.format, t.running = most, false
	}
}

// listen finds the sound of a ladder that has had none before a slot.
func (l *Ladder) listen(at slot) {
	if l.track.from != nil {
		return
	}
	for _, r := range l.renditions {
		r.packets = passed(r.packets, at.from, r.live, func(p packet) int64 { return p.at })
		if slices.ContainsFunc(r.packets, func(p packet) bool { return p.at < at.to-astray && p.sound.fault() == nil }) {
			l.log.Info("the ladder now has sound", "in", r.name)
			l.track.from = r
			l.ignoreAllBut(r)
			return
		}
	}
}

// take returns the packets that begin within a slot, and for how long silence stands in for any that are missing.
func (t *soundTrack) take(ctx context.Context, at slot, base *source, until time.Time) (_ media.Track, silence time.Duration) {
	s, slack := t.from, max(base.slack(), astray)
	if s == nil {
		s = &source{}
	} else {
		s.await(ctx, until, func() bool {
			s.packets = passed(s.packets, at.from-slack, s.live, func(p packet) int64 { return p.at })
			return len(s.packets) >= mostHeld && !s.live || slices.ContainsFunc(s.packets, func(p packet) bool { return p.at > at.to+slack })
		})
	}
	t.follow(s.packets, at)
	rate, one := int64(t.format.rate), t.format.packets(1)
	if i := slices.IndexFunc(s.packets, func(p packet) bool { return p.at >= at.from }); i >= 0 && at.number == 1 {
		t.at = (s.packets[i].at - at.from) % one * rate / second
	}

	t.running, t.until = t.running && at.from == t.until, at.to
	config := mpeg4audio.AudioSpecificConfig{Type: t.format.kind, SampleRate: t.format.rate, ChannelConfig: t.format.channels}
	track := media.Track{Codec: &codecs.MPEG4Audio{Config: config}, Scale: uint32(rate), Start: uint64(t.at)}
	for ; t.at*media.VideoScale < (at.start+at.length)*rate; t.at += media.PacketSamples {
		want, next := at.from+t.at*second/rate-at.start*second/media.VideoScale, 0
		if !t.running || len(s.packets) == 0 || abs(s.packets[0].at-want) > slack {
			next = slices.IndexFunc(s.packets, func(p packet) bool { return abs(p.at-want) <= one/2+1 })
		}
		data := media.Silence(t.format.channels)
		if t.running = next >= 0 && (at.whole || want < at.to) && s.packets[next].sound == t.format; t.running {
			data, s.packets = s.packets[next].data, s.packets[next+1:]
		} else if t.from != nil && want < at.to {
			silence += duration(one)
		}
		track.Samples = append(track.Samples, &fmp4.Sample{Duration: media.PacketSamples, Payload: data})
	}
	t.silent = ticks(silence) > at.length*second/media.VideoScale/2
	return track, silence
}
