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

// choices is what the newest segment offers.
type choices struct {
	sounds    []extras.Label // the main one first
	subtitles []extras.Label
	// These are the most that any segment has had, since players may still be reading those playlists.
	mostCommentaries, mostSubtitles int
}

// addChoices packages a segment's commentaries, the main sound that stands in for them, and its subtitles. The caller holds the lock.
func (s *Server) addChoices(e entry, signed stream.Segment, base []byte) {
	c, sounds, tracks := &s.choices, extras.Sounds(signed.Heading), media.ReadSubtitles(base)
	c.sounds, c.subtitles = nil, nil
	c.mostCommentaries, c.mostSubtitles = max(c.mostCommentaries, len(sounds)-1), max(c.mostSubtitles, len(tracks))
	for _, sound := range sounds {
		c.sounds = append(c.sounds, sound.Label)
	}
	for n := 0; n <= c.mostCommentaries && c.mostCommentaries > 0; n++ {
		// Where the feed lacked one, every server has the main sound in its place. One that only this server lacks must not be cached so.
		if n > 0 && n < len(sounds) && sounds[n].Size > 0 && (n > len(signed.Annex) || len(signed.Annex[n-1]) == 0) {
			continue
		}
		if data, err := media.MuxSound(media.Dubbed(signed, 1, n)[0], e.index, e.length); err == nil {
			s.extend(e.object(objects.MainSound+n), e, data)
		}
	}
	for n := range c.mostSubtitles {
		var data []byte
		if e.into == 0 {
			data = media.WebVTTHead(e.index, e.length)
		}
		if n < len(tracks) {
			data, c.subtitles = media.AppendWebVTT(data, tracks[n].Cues, time.Duration(e.into)*e.length), append(c.subtitles, tracks[n].Label)
		}
		s.extend(e.addressOf(objects.WebVTT, n+1), e, data)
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

// lists yields the name of each playlist, and the kind and the number of its segments.
func (c choices) lists(yield func(string, objects.Object) bool) {
	for n := 1; n <= c.mostCommentaries && yield(soundList(n), objects.Object{Kind: objects.HLS, Layer: objects.MainSound + n}); {
		n++
	}
	for n := 1; n <= c.mostSubtitles && yield(textList(n), objects.Object{Kind: objects.WebVTT, Layer: n}); {
		n++
	}
}

// tags returns those for a master playlist, and the attributes by which each variant names them.
func (c choices) tags() (tags []byte, groups string) {
	for n := range c.sounds {
		if tags = appendMedia(tags, `AUDIO,GROUP-ID="sound"`, c.sounds[:n+1]); n == 0 {
			tags, groups = append(tags, ",DEFAULT=YES\n"...), `,AUDIO="sound"`
		} else {
			tags = fmt.Appendf(tags, ",URI=%q\n", soundList(n))
		}
	}
	for n := range c.subtitles {
		tags = fmt.Appendf(appendMedia(tags, `SUBTITLES,GROUP-ID="text"`, c.subtitles[:n+1]), ",URI=%q\n", textList(n+1))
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
