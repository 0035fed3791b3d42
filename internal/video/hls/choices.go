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
	// These are the latest that any segment has had.
	keptSounds, keptTexts []extras.Label
}

// keep returns some labels with those of a segment at the end.
func keep(kept, latest []extras.Label) []extras.Label {
	kept = append(slices.DeleteFunc(kept, func(l extras.Label) bool { return slices.Contains(latest, l) }), latest...)
	return kept[max(len(kept)-mostKept, 0):]
}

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
	c.keptSounds, c.keptTexts = keep(c.keptSounds, c.sounds[min(len(sounds), 1):]), keep(c.keptTexts, c.subtitles)
	if len(c.keptSounds) > 0 {
		s.addSounds(e, signed, sounds)
	}
	for _, label := range c.keptTexts {
		var data []byte
		if e.into == 0 {
			data = media.WebVTTHead(e.index, e.length)
		}
		if n := slices.Index(c.subtitles, label); n >= 0 {
			data = media.AppendWebVTT(data, tracks[n].Cues, time.Duration(e.into)*e.length)
		}
		s.extend(e.addressOf(objects.WebVTT, objects.TrackNumber(label)), e, data)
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
	for _, label := range s.choices.keptSounds {
		o, n := e.object(objects.TrackNumber(label)), slices.Index(s.choices.sounds, label)
		if n <= 0 || sounds[n].Size == 0 {
			s.extend(o, e, main)
		} else if n <= len(signed.Annex) && len(signed.Annex[n-1]) > 0 {
			if data, err := media.MuxSound(media.Dubbed(signed, 1, n)[0], e.index, e.length); err == nil {
				s.extend(o, e, data)
			}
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
// A track is named by its label. The playlists from 1 up are for whichever is in that place now.
func (c choices) lists() map[string]objects.Object {
	lists := map[string]objects.Object{}
	add := func(name func(int) string, kind objects.Kind, kept, now []extras.Label) {
		for _, label := range kept {
			o := objects.Object{Kind: kind, Layer: objects.TrackNumber(label)}
			if lists[name(o.Layer)] = o; slices.Contains(now, label) {
				lists[name(1+slices.Index(now, label))] = o
			}
		}
	}
	add(soundList, objects.HLS, c.keptSounds, c.sounds[min(len(c.sounds), 1):])
	add(textList, objects.WebVTT, c.keptTexts, c.subtitles)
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
