package media

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"golang.org/x/text/language"

	"layermesh/internal/network/extras"
)

const (
	// mostTracks of each kind are in a film, whose encoder may have been started again with others.
	mostTracks = 16
	// textScale is the ticks in a second of subtitles.
	textScale = 1000
	// textEntry describes 3GPP's timed text (TS 26.245), which is what MP4's players show: centred at the bottom, in white on nothing, in one font.
	textEntry = "\x00\x00\x00\x45tx3g" + "\x00\x00\x00\x00\x00\x00\x00\x01" + "\x00\x00\x00\x00\x01\xff\x00\x00\x00\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00" +
		"\x00\x00\x00\x00\x00\x01\x00\x12\xff\xff\xff\xff" + "\x00\x00\x00\x17ftab\x00\x01\x00\x01\x0aSans-Serif"
	// These come before its tables: no header of its own, and data that is in this file.
	textKind = "\x00\x00\x00\x0cnmhd\x00\x00\x00\x00" + "\x00\x00\x00\x24dinf\x00\x00\x00\x1cdref\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x0curl \x00\x00\x00\x01"
	// A track that is in the film, and is not enabled, is played only if the viewer chooses it.
	inMovie = 2
)

// Tracks returns the labels of the commentaries and of the subtitles so far.
func (m *Movie) Tracks() (commentaries, subtitles []extras.Label) {
	for _, x := range m.commentaries {
		commentaries = append(commentaries, x.label)
	}
	for _, x := range m.subtitles {
		subtitles = append(subtitles, x.label)
	}
	return commentaries, subtitles
}

// openCommentaries begins any that are new. Up to now they are the main sound, whose bytes they share.
func (m *Movie) openCommentaries(sounds []extras.Sound) {
	for n, s := range sounds {
		if n == 0 {
			m.sound.label = cmp.Or(m.sound.label, s.Label)
		} else if len(m.commentaries) < mostTracks && !slices.ContainsFunc(m.commentaries, func(x *index) bool { return x.label == s.Label }) {
			x := m.sound
			x.label, x.lengths, x.delays = s.Label, slices.Clone(x.lengths), slices.Clone(x.delays)
			x.keys, x.sizes, x.chunks, x.offsets = slices.Clip(x.keys), slices.Clip(x.sizes), slices.Clip(x.chunks), slices.Clip(x.offsets)
			x.described, x.descriptions = slices.Clip(x.described), slices.Clip(x.descriptions)
			m.commentaries = append(m.commentaries, &x)
		}
	}
}

// addCommentary takes a segment's part of one, or else the main sound, which has just been written.
func (m *Movie) addCommentary(x *index, pictures, main Track, own []byte, base []byte) error {
	_, sound, err := choose([][]byte{dub(base, own)})
	shared := err != nil || len(own) == 0 || len(sound.Samples) != len(main.Samples)
	if shared {
		sound = main
	}
	if err := m.describe(x, soundTrack, pictures.Codec, sound.Codec); err != nil {
		return err
	} else if shared {
		x.add(m.sound.offsets[len(m.sound.offsets)-1], sound.Samples)
		return nil
	}
	for i, s := range sound.Samples {
		s.Duration = main.Samples[i].Duration
	}
	return m.chunk(x, sound.Samples)
}

// text is a track of subtitles. Its last cue is held back, since the next segment may go on with it.
type text struct {
	index
	held Cue
}

// addSubtitles takes those of a segment whose first picture is shown at a time in the film.
func (m *Movie) addSubtitles(base []byte, at time.Duration) (err error) {
	const rounding = 30 * time.Millisecond // more than a packet of sound
	for _, track := range ReadSubtitles(base) {
		i := slices.IndexFunc(m.subtitles, func(x *text) bool { return x.label == track.Label })
		if i < 0 && len(m.subtitles) == mostTracks {
			continue
		} else if i < 0 {
			i, m.subtitles = len(m.subtitles), append(m.subtitles, newText(track.Label))
		}
		x := m.subtitles[i]
		for _, c := range track.Cues {
			if c.From, c.To = at+c.From, at+c.To; c.Text == x.held.Text && c.From < x.held.To+rounding {
				c.From = x.held.From
			} else {
				err = cmp.Or(err, m.release(x))
			}
			x.held = c
		}
	}
	return err
}

func newText(l extras.Label) *text {
	return &text{index: index{
		label: l, description: 1, descriptions: []part{copied([]byte(textEntry))}, kind: []part{copied([]byte(textKind))},
		handler: box(&mp4.Hdlr{HandlerType: [4]byte([]byte("sbtl")), Name: l.Name}),
	}}
}

// release writes the cue that is held, after a sample with no text for the time since the last.
func (m *Movie) release(x *text) error {
	var samples []*fmp4.Sample
	at := x.ticks
	for _, c := range []Cue{{To: x.held.From}, x.held} {
		if end := c.To.Round(time.Millisecond).Milliseconds(); end > at {
			samples = append(samples, &fmp4.Sample{Duration: uint32(end - at), Payload: append(binary.BigEndian.AppendUint16(nil, uint16(len(c.Text))), c.Text...)})
			at = end
		}
	}
	if x.held = (Cue{}); samples == nil {
		return nil
	}
	return m.chunk(&x.index, samples)
}

// otherTracks ends the commentaries and the subtitles, and returns their boxes. The sound begins after a wait, in ticks of video.
func (m *Movie) otherTracks(wait int64) (tracks []part, err error) {
	alternative := func(x *index, head mp4.Tkhd, group int16) {
		head.TrackID, head.AlternateGroup, head.Flags = uint32(soundTrack+1+len(tracks)), group, [3]byte{2: inMovie}
		x.head = &head
	}
	for _, x := range m.commentaries {
		alternative(x, *m.sound.head, m.sound.head.AlternateGroup)
		track, _ := x.track(m.muxer.rate, wait, 0)
		tracks = append(tracks, track)
	}
	for _, x := range m.subtitles {
		err = cmp.Or(err, m.release(x))
		x.held.To = m.Length()
		err = cmp.Or(err, m.release(x))
		alternative(&x.index, mp4.Tkhd{Matrix: m.video.head.Matrix}, m.sound.head.AlternateGroup+1)
		track, _ := x.track(textScale, wait, 0)
		tracks = append(tracks, track)
	}
	return tracks, err
}

// language returns the track's, as ISO 639-2 writes it.
func (x *index) language() [3]byte {
	base, sure := language.Make(x.label.Language).Base()
	if code := base.ISO3(); sure == language.Exact && len(code) == 3 {
		return [3]byte([]byte(code))
	}
	return [3]byte{'u', 'n', 'd'}
}

// name returns the box that has the track's, if it has one.
func (x *index) name() part {
	if x.label.Name == "" {
		return copied(nil)
	}
	return box(&mp4.Udta{}, copied(append(binary.BigEndian.AppendUint32(nil, uint32(boxHeadLen+len(x.label.Name))), "name"+x.label.Name...)))
}
