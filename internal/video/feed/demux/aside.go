package demux

import (
	"bytes"
	"slices"

	"github.com/asticode/go-astits"
)

// SoundTo returns a sink that takes only one sound track.
func SoundTo(choose func([]Track) int, put func(*Coding, []byte)) Sink {
	return Sink{Choose: choose, Put: func(kind Kind, coding *Coding, data []byte) {
		if kind == Sound {
			put(coding, data)
		}
	}}
}

// setAside asks which of the sound tracks are commentaries.
func (t *transport) setAside() {
	for _, s := range t.asides {
		s.aside.flush()
	}
	t.asides = nil
	for i, s := range t.sound {
		if t.to.Comment == nil {
			return
		} else if put := t.to.Comment(i, false); put != nil {
			if s.aside == nil {
				s.aside = &voice{track: t.clocks.other(), offset: t.offset}
			}
			s.aside.put, t.asides = put, append(t.asides, s)
		}
	}
}

// noteSubtitles tells of any in a programme. They are pictures, or pages, and so none is carried.
func (t *transport) noteSubtitles(programme *astits.PMTData) {
	for _, es := range programme.ElementaryStreams {
		for tag, name := range map[uint8]string{astits.DescriptorTagSubtitling: "DVB subtitles", astits.DescriptorTagTeletext: "teletext"} {
			if t.to.Note != nil && slices.ContainsFunc(es.ElementaryStreamDescriptors, func(d *astits.Descriptor) bool { return d.Tag == tag }) {
				t.to.Note("the feed has " + name + ", which cannot be carried; send captions in the pictures, or WebVTT in HLS or DASH")
			}
		}
	}
}

// noteOthers tells of any tracks beyond one of each kind, in the head of a stream of MP4 or Matroska that only ffmpeg takes apart.
func (s Sink) noteOthers(head []byte) {
	count := bytes.Count(head, []byte("tkhd"))
	if bytes.HasPrefix(head, bigEndian(idEBML)) {
		tracks, _ := ReadMatroska(bytes.NewReader(head), func(Output, int64, []byte) {}) // it is cut short
		count = len(tracks)
	}
	if count > 2 && s.Note != nil {
		s.Note("the feed has more tracks than its pictures and one of sound, which cannot be carried from a stream of this kind; send MPEG-TS, or name a file")
	}
}
