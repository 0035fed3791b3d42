package timed

import (
	"bytes"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/asticode/go-astits"

	"layermesh/internal/video/mp4time"
	"layermesh/internal/video/ts"
)

// An ID3 tag has a head of id3Head.
const id3Head = 10

// Scanner finds the cues in a transport stream. Its zero value finds none until [Scanner.Follow].
type Scanner struct {
	splices map[uint16]*ts.Sections
	tags    map[uint16]*tagTrack
}

// tagTrack gathers the ID3 of one PID.
type tagTrack struct {
	pes  ts.PES
	at   *ts.Stamp // unless the rest of a PES packet is being passed over
	data []byte    // since the start of a tag
}

// Follow takes a programme's table.
func (s *Scanner) Follow(programme *astits.PMTData) {
	s.splices, s.tags = tracksOf(programme, astits.StreamTypeSCTE35, s.splices), tracksOf(programme, astits.StreamTypeMetadata, s.tags)
}

func tracksOf[T any](programme *astits.PMTData, kind astits.StreamType, old map[uint16]*T) map[uint16]*T {
	tracks := map[uint16]*T{}
	for _, es := range programme.ElementaryStreams {
		if id := es.ElementaryPID; es.StreamType == kind && old[id] != nil {
			tracks[id] = old[id]
		} else if es.StreamType == kind {
			tracks[id] = new(T)
		}
	}
	return tracks
}

// Packet queues the cues that the next packet completes.
func (s *Scanner) Packet(p ts.Packet, q *Queue) {
	if t := s.tags[p.PID]; t != nil {
		q.Add(t.add(p)...)
	} else if t := s.splices[p.PID]; t != nil {
		for _, section := range t.Add(p) {
			if splice, err := ParseSplice(section); err == nil && splice.Timed {
				q.Add(Cue{SCTE35, splice.At, section})
			} else if err == nil && !splice.Idle {
				q.Expect(Event{Kind: SCTE35, Data: section})
			}
		}
	}
}

// add returns the tags that a packet completes. One that is too long to be carried is cut short, but not so far that it would be.
func (t *tagTrack) add(p ts.Packet) (cues []Cue) {
	at, body := t.pes.Add(p)
	if at != nil {
		t.at, t.data = at, nil
	} else if t.at == nil {
		return nil
	}
	for t.data = append(t.data, body...); len(t.data) >= id3Head && len(t.data) >= min(ID3Len(t.data), MostBytes); {
		size := min(ID3Len(t.data), MostBytes)
		if size > 0 { // or it is some other metadata
			cues = append(cues, Cue{ID3, t.at.Shown, t.data[:size:size]})
		}
		if t.data = t.data[size:]; size == 0 || size == MostBytes {
			t.at, t.data = nil, nil
		}
	}
	return cues
}

// ID3Len returns the length of the tag that some bytes begin with, or 0.
func ID3Len(b []byte) int {
	if len(b) < id3Head || !bytes.HasPrefix(b, []byte("ID3")) {
		return 0
	}
	return id3Head + (int(b[6])<<21 | int(b[7])<<14 | int(b[8])<<7 | int(b[9]))
}

// AddCMAF takes a playlist's segment of MP4: the cues in its own boxes, and the events that the playlist has for it.
func (q *Queue) AddCMAF(header, data []byte, length time.Duration, events []Event) {
	var cues []Cue
	eachBox(data, func(kind Kind, box *mp4.Emsg) {
		if box.GetVersion() == 0 {
			events = append(slices.Clip(events), Event{kind, duration(mp4time.Rescale(int64(box.PresentationTimeDelta), box.Timescale) % Wrap), box.MessageData})
		} else {
			cues = append(cues, Cue{kind, mp4time.Rescale(int64(box.PresentationTime), box.Timescale), box.MessageData})
		}
	})
	q.Add(cues...)
	if start, found := mp4time.FirstShown(header, data); found {
		q.Expect(events...)
		q.Read(start, start, length)
	}
}
