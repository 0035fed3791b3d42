package timed

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/asticode/go-astits"

	"layermesh/internal/video/mp4time"
)

const (
	// A splice is sent several times ahead of its picture. So many of the last are recognised.
	recentSplices = 32
	// A PES packet's time ends at stampEnd, and an ID3 tag has a head of id3Head.
	stampEnd, id3Head = 14, 10
)

// Scanner finds the cues in a transport stream. Its zero value finds none until [Scanner.Follow].
type Scanner struct {
	pictures uint16
	tracks   map[uint16]*track
	shown    int64 // the time of the last picture
	begun    bool
	untimed  []Event // for the next picture, or so long after it
	recent   [][]byte
}

// track gathers the messages of one PID.
type track struct {
	kind Kind
	data []byte // since the start of one
}

// Follow takes a programme's table, and the PID of its pictures.
func (s *Scanner) Follow(programme *astits.PMTData, pictures uint16) {
	tracks := map[uint16]*track{}
	for _, es := range programme.ElementaryStreams {
		kind := map[astits.StreamType]Kind{astits.StreamTypeSCTE35: SCTE35, astits.StreamTypeMetadata: ID3}[es.StreamType]
		if old := s.tracks[es.ElementaryPID]; old != nil && old.kind == kind {
			tracks[es.ElementaryPID] = old
		} else if kind != "" {
			tracks[es.ElementaryPID] = &track{kind: kind}
		}
	}
	s.pictures, s.tracks = pictures, tracks
}

// Expect takes events whose times count from the next picture, as those of a playlist's segment do.
func (s *Scanner) Expect(events ...Event) {
	s.untimed = append(s.untimed, events...)
	s.untimed = s.untimed[max(len(s.untimed)-mostQueued, 0):]
}

// Packet takes the next 188 bytes, and returns the cues that they complete.
func (s *Scanner) Packet(packet []byte) (cues []Cue) {
	pid, begins := binary.BigEndian.Uint16(packet[1:])&0x1fff, packet[1]&0x40 != 0
	t, payload := s.tracks[pid], packet[4:]
	if packet[3]&0x20 != 0 {
		payload = payload[min(1+int(payload[0]), len(payload)):]
	}
	switch {
	case len(payload) == 0:
	case pid == s.pictures && begins:
		return s.picture(payload)
	case t == nil || !begins && t.data == nil:
	case t.kind == ID3:
		return t.tag(payload, begins)
	case begins:
		start := min(1+int(payload[0]), len(payload))
		if t.data != nil {
			cues = s.sections(t, payload[1:start])
		}
		t.data = nil
		return append(cues, s.sections(t, payload[start:])...)
	default:
		return s.sections(t, payload)
	}
	return nil
}

func (s *Scanner) picture(pes []byte) (cues []Cue) {
	at, stamped := stamp(pes)
	if !stamped {
		return nil
	}
	for _, e := range s.untimed {
		cues = append(cues, Cue{e.Kind, at + ticks(e.At), e.Data})
	}
	s.shown, s.begun, s.untimed = at, true, nil
	return cues
}

// stamp returns the time at which a PES packet is to be presented.
func stamp(pes []byte) (at int64, stamped bool) {
	if len(pes) < stampEnd || !bytes.HasPrefix(pes, []byte{0, 0, 1}) || pes[7]&0x80 == 0 {
		return 0, false
	}
	be := binary.BigEndian
	return int64(pes[9]>>1&7)<<30 | int64(be.Uint16(pes[10:])>>1)<<15 | int64(be.Uint16(pes[12:])>>1), true
}

// tag gathers a PES packet of ID3. One that is too long to be carried is cut short, but not so far that it would be.
func (t *track) tag(payload []byte, begins bool) []Cue {
	if begins {
		t.data = nil
	}
	t.data = append(t.data, payload...)
	if len(t.data) < stampEnd || len(t.data) < 9+int(t.data[8])+id3Head {
		return nil
	}
	at, stamped := stamp(t.data)
	tag := t.data[9+int(t.data[8]):]
	size := int(binary.BigEndian.Uint16(t.data[4:])) - 3 - int(t.data[8]) // which may cover several tags
	size = min(max(size, ID3Len(tag)), MostBytes)
	if !stamped || ID3Len(tag) == 0 { // it is some other metadata
		t.data = nil
	} else if len(tag) >= size {
		t.data = nil
		return []Cue{{ID3, at, tag[:size]}}
	}
	return nil
}

// ID3Len returns the length of the tag that some bytes begin with, or 0.
func ID3Len(b []byte) int {
	if len(b) < id3Head || !bytes.HasPrefix(b, []byte("ID3")) {
		return 0
	}
	return id3Head + (int(b[6])<<21 | int(b[7])<<14 | int(b[8])<<7 | int(b[9]))
}

// sections gathers SCTE-35. A splice whose time has passed is for the next picture, as is one that names no time.
func (s *Scanner) sections(t *track, payload []byte) (cues []Cue) {
	for t.data = append(t.data, payload...); len(t.data) >= 3 && len(t.data) >= sectionLen(t.data); {
		section := t.data[:sectionLen(t.data)]
		t.data = t.data[len(section):]
		splice, err := ParseSplice(section)
		if err != nil || splice.Idle || slices.ContainsFunc(s.recent, func(old []byte) bool { return bytes.Equal(old, section) }) {
			continue
		} else if splice.Timed {
			s.recent = append(s.recent[max(len(s.recent)+1-recentSplices, 0):], section)
		}
		if splice.Timed && (!s.begun || since(s.shown, splice.At) > -mostLate/2) {
			cues = append(cues, Cue{SCTE35, splice.At, section})
		} else {
			s.Expect(Event{Kind: SCTE35, Data: section})
		}
	}
	if len(t.data) == 0 || t.data[0] != spliceTable { // the rest is stuffing
		t.data = nil
	}
	return cues
}

// InCMAF returns the cues of a playlist's segment of MP4: those in its own boxes, and the events that the playlist has for it.
func InCMAF(header, data []byte, events []Event) (cues []Cue) {
	eachBox(data, func(kind Kind, box *mp4.Emsg) {
		if box.GetVersion() == 0 {
			events = append(slices.Clip(events), Event{kind, duration(mp4time.Rescale(int64(box.PresentationTimeDelta), box.Timescale) % Wrap), box.MessageData})
		} else {
			cues = append(cues, Cue{kind, mp4time.Rescale(int64(box.PresentationTime), box.Timescale), box.MessageData})
		}
	})
	if len(events) == 0 {
		return cues
	}
	if start, found := mp4time.FirstShown(header, data); found {
		for _, e := range events {
			cues = append(cues, Cue{e.Kind, start + ticks(e.At), e.Data})
		}
	}
	return cues
}
