package hls

// A commentary or a track of subtitles is an alternative rendition, with the same parts as the variants.
// The main sound stays in the variants' own segments, so a player that chooses nothing fetches nothing more.

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
	"layermesh/internal/network/objects"
	"layermesh/internal/video/media"
)

// mostKept commentaries, and as many tracks of subtitles, have playlists. Players may still be reading those that the feed has dropped.
const mostKept = 2 * extras.MaxSubtitles

// choices is what the newest segment offers.
type choices struct {
	sounds    []extras.Label // the main one first
	subtitles []extras.Label
	// Players may still be reading the playlists of what earlier segments had.
	keptSounds, keptTexts kept
}

// kept is the tracks of one kind that have playlists. Each has two: one by its label, and one by its position.
type kept struct {
	labels []extras.Label // the latest
	most   int            // that any segment has had
}

// add takes those of a segment.
func (k *kept) add(latest []extras.Label) {
	k.labels = append(slices.DeleteFunc(k.labels, func(l extras.Label) bool { return slices.Contains(latest, l) }), latest...)
	k.labels = k.labels[max(len(k.labels)-mostKept, 0):]
	k.most = max(k.most, len(latest))
}

// numbers returns the number of each playlist, and which of a segment's tracks it has: from 1, or 0 for none.
func (k kept) numbers(now []extras.Label) map[int]int {
	numbers := map[int]int{}
	for n := range k.most {
		numbers[n+1] = 0
	}
	for n := range now {
		numbers[n+1] = n + 1
	}
	for _, label := range k.labels {
		numbers[objects.TrackNumber(label)] = 1 + slices.Index(now, label)
	}
	return numbers
}

// soundLayer returns the number of the segments that a commentary's playlist lists.
func soundLayer(number int) int {
	if number <= extras.MaxCommentaries {
		return objects.MainSound + number
	}
	return number
}

func (c choices) commentaries() []extras.Label { return c.sounds[min(len(c.sounds), 1):] }

// addChoices packages a segment's commentaries, the main sound that stands in for them, and its subtitles. The caller holds the lock.
func (s *Server) addChoices(e entry, signed stream.Segment, base []byte) {
	c, sounds, tracks := &s.choices, extras.Sounds(signed.Heading), media.ReadSubtitles(base)
	c.sounds, c.subtitles = nil, nil
	for _, sound := range sounds {
		c.sounds = append(c.sounds, sound.Label)
	}
	for _, track := range tracks {
		c.subtitles = append(c.subtitles, track.Label)
	}
	c.keptSounds.add(c.commentaries())
	c.keptTexts.add(c.subtitles)
	if c.keptSounds.most > 0 {
		s.addSounds(e, signed, sounds)
	}
	for number, n := range c.keptTexts.numbers(c.subtitles) {
		var data []byte
		if e.into == 0 {
			data = media.WebVTTHead(e.index, e.length)
		}
		if n > 0 {
			data = media.AppendWebVTT(data, tracks[n-1].Cues, time.Duration(e.into)*e.length)
		}
		s.extend(e.addressOf(objects.WebVTT, number), e, data)
	}
}

// addSounds is its part for the sound. Where the feed lacked a commentary, every server has the main sound in its place.
// One that only this server lacks must not be cached so.
func (s *Server) addSounds(e entry, signed stream.Segment, sounds []extras.Sound) {
	main, err := media.MuxSound(media.Layers(signed, 1)[0], e.index, e.length)
	if err != nil {
		return
	}
	s.extend(e.object(objects.MainSound), e, main)
	packaged := map[int][]byte{0: main}
	for n := 1; n < len(sounds); n++ {
		if sounds[n].Size == 0 {
			packaged[n] = main
		} else if n <= len(signed.Annex) && len(signed.Annex[n-1]) > 0 {
			if data, err := media.MuxSound(media.Dubbed(signed, 1, n)[0], e.index, e.length); err == nil {
				packaged[n] = data
			}
		}
	}
	for number, n := range s.choices.keptSounds.numbers(s.choices.commentaries()) {
		if data, held := packaged[n]; held {
			s.extend(e.object(soundLayer(number)), e, data)
		}
	}
}

// extend adds an entry's bytes to a file that has all of its part so far. The caller holds the lock.
func (s *Server) extend(o objects.Object, e entry, data []byte) {
	if f := s.files[o]; e.into == 0 && f.playhead.Seq < e.seq {
		s.files[o] = file{}.with(data, stream.Playhead{Seq: e.seq}, e.ends)
	} else if e.into > 0 && f.playhead.Seq == e.seq-1 {
		s.files[o] = f.with(data, stream.Playhead{Seq: e.seq}, e.ends)
	}
}

func soundList(n int) string { return fmt.Sprintf("sound-%d.m3u8", n) }

func textList(n int) string { return fmt.Sprintf("text-%d.m3u8", n) }

// lists returns the kind and the number of each playlist's segments, by its name.
// A playlist never lists other addresses for the same places, since players stop at that.
func (c choices) lists() map[string]objects.Object {
	lists := map[string]objects.Object{}
	for number := range c.keptSounds.numbers(nil) {
		lists[soundList(number)] = objects.Object{Kind: objects.HLS, Layer: soundLayer(number)}
	}
	for number := range c.keptTexts.numbers(nil) {
		lists[textList(number)] = objects.Object{Kind: objects.WebVTT, Layer: number}
	}
	return lists
}

// tags returns those for a master playlist, and the attributes by which each variant names them.
func (c choices) tags() (tags []byte, groups string) {
	for n := range c.sounds {
		if tags = appendMedia(tags, `AUDIO,GROUP-ID="sound"`, c.sounds[:n+1]); n == 0 {
			tags, groups = append(tags, ",DEFAULT=YES\n"...), `,AUDIO="sound"`
		} else {
			tags = fmt.Appendf(tags, ",URI=%q\n", soundList(objects.TrackNumber(c.sounds[n])))
		}
	}
	for n := range c.subtitles {
		tags = fmt.Appendf(appendMedia(tags, `SUBTITLES,GROUP-ID="text"`, c.subtitles[:n+1]), ",URI=%q\n", textList(objects.TrackNumber(c.subtitles[n])))
	}
	if c.subtitles != nil {
		groups += `,SUBTITLES="text"`
	}
	return tags, groups
}

// appendMedia begins the tag of the last of some tracks. A player may choose only the first in each language by itself (RFC 8216, 4.3.4.1.1).
func appendMedia(b []byte, kind string, tracks []extras.Label) []byte {
	l := tracks[len(tracks)-1]
	b = fmt.Appendf(b, `#EXT-X-MEDIA:TYPE=%s,NAME="%s",LANGUAGE="%s"`, kind, strings.ReplaceAll(l.Name, `"`, "”"), l.Language) // HLS has no escapes
	if slices.IndexFunc(tracks, func(other extras.Label) bool { return other.Language == l.Language }) == len(tracks)-1 {
		b = append(b, ",AUTOSELECT=YES"...)
	}
	return b
}

// standIn returns the next best thing: a lower rendition, the main sound for a commentary, and at last a blank.
func standIn(o objects.Object) objects.Object {
	if o.Layer = min(o.Layer-1, objects.MainSound); o.Kind == objects.WebVTT {
		o.Layer = 0
	}
	return o
}

func isBlank(o objects.Object) bool { return o.Layer == 0 || o.Layer == objects.Silence }
