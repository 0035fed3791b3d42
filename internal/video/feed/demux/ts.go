package demux

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/asticode/go-astits"

	"layermesh/internal/video/timed"
)

// A transport stream is as ISO/IEC 13818-1 has it.
const (
	packetLen = 188
	syncByte  = 0x47
	// A sound track is empty once so many pictures have come without any of it.
	emptyAfter = 100
)

var (
	pictureTypes = []astits.StreamType{0x01, 0x02, 0x10, 0x1b, 0x24, 0x33, 0xea}                   // MPEG-1, 2 and 4, H.264, 265 and 266, and VC-1
	soundTypes   = []astits.StreamType{0x03, 0x04, 0x0f, 0x11, 0x80, 0x81, 0x82, 0x83, 0x85, 0x87} // MPEG's, AAC, and those of ATSC and Blu-ray
	soundTags    = []uint8{0x6a, 0x7a, 0x7b}                                                       // DVB's descriptors for AC-3, E-AC-3 and DTS
	soundNames   = []string{"AC-3", "EAC3", "Opus", "BSSD"}                                        // as registered
)

// IsTS reports whether a stream is MPEG-TS. It allows for one that begins within a packet, and for Blu-ray's four more bytes to each.
func IsTS(head []byte) bool {
	for i := range min(packetLen, len(head)) {
		for _, step := range []int{packetLen, packetLen + 4} {
			if h := head[i:]; len(h) > 3*step && h[0] == syncByte && h[step] == syncByte && h[2*step] == syncByte && h[3*step] == syncByte {
				return true
			}
		}
	}
	return false
}

// transport sorts a transport stream's packets by track, and passes them on as they are. So any codec will do, and a decoder
// conceals damage as it always would. Only the tables go to astits, which takes quadratic time to gather a picture.
type transport struct {
	to        Sink
	tables    map[uint16][]byte   // the latest packets of those that are wanted
	programme uint16              // the first that had pictures
	tracks    map[uint16]*tsTrack // all that it lists
	taken     map[Kind]*tsTrack
	pictures  int
	cues      timed.Scanner
}

type tsTrack struct {
	Track
	gathered []byte
	codec    string
	coding   *Coding
	heard    int // how many pictures had come when it last had a packet
}

// read may be called for one segment after another.
func (t *transport) read(r *bufio.Reader, to Sink) error {
	if t.to = to; t.tables == nil {
		t.tables = map[uint16][]byte{astits.PIDPAT: nil}
	}
	for lost := packetLen; ; { // how many bytes have been passed over
		if r.Buffered() < packetLen {
			t.flush()
		}
		b, err := r.Peek(packetLen)
		if err != nil {
			return Ended(err)
		}
		found := b[0] == syncByte && (lost == 0 || lost == 4)
		if !found && b[0] == syncByte { // which may be chance, unless another packet follows
			t.flush()
			b, _ = r.Peek(packetLen + 5)
			found = len(b) < packetLen+5 || b[packetLen] == syncByte || b[packetLen+4] == syncByte
		}
		if lost++; found {
			t.add(b[:packetLen])
			r.Discard(packetLen - 1)
			lost = 0
		}
		r.Discard(1)
	}
}

func (t *transport) add(packet []byte) {
	id, begins := uint16(unsigned(packet[1:3])&0x1fff), packet[1]&0x40 != 0
	if table, wanted := t.tables[id]; wanted {
		if begins || len(table) > 8*packetLen { // which is more than any needs
			table = nil
		}
		t.readTable(id, append(table, packet...))
	}
	t.to.Cues.Add(t.cues.Packet(packet)...)
	if s := t.tracks[id]; s != nil {
		if s.gathered, s.heard = append(s.gathered, packet...), t.pictures; begins && s == t.taken[Picture] {
			t.pictures++
		}
	}
}

func (t *transport) flush() {
	for _, kind := range t.to.Kinds {
		if s := t.taken[kind]; s != nil && len(s.gathered) > 0 {
			t.to.Put(kind, s.coding, s.gathered)
		}
	}
	for _, s := range t.tracks {
		s.gathered = nil
	}
}

func (t *transport) readTable(id uint16, packets []byte) {
	if t.tables[id] = packets; id != astits.PIDPAT {
		packets = slices.Concat(t.tables[astits.PIDPAT], packets)
	}
	defer func() { recover() }() // a damaged table must not end a broadcast, whatever astits makes of it
	for d := astits.NewDemuxer(context.Background(), bytes.NewReader(packets), astits.DemuxerOptPacketSize(packetLen)); ; {
		switch data, err := d.NextData(); {
		case err != nil:
			return
		case data.PAT != nil:
			tables, listed := map[uint16][]byte{astits.PIDPAT: t.tables[astits.PIDPAT]}, false
			for _, p := range data.PAT.Programs {
				tables[p.ProgramMapID], listed = t.tables[p.ProgramMapID], listed || p.ProgramNumber == t.programme
			}
			if t.tables = tables; !listed {
				t.programme = 0
			}
		case data.PMT != nil && (t.programme == 0 || t.programme == data.PMT.ProgramNumber):
			t.list(data.PMT, packets)
		}
	}
}

// list takes a programme's tracks. One that is as it was keeps its decoder.
func (t *transport) list(programme *astits.PMTData, header []byte) {
	t.flush()
	var listed []Track
	tracks, sound, taken := map[uint16]*tsTrack{}, map[int]*tsTrack{}, map[Kind]*tsTrack{}
	for _, es := range programme.ElementaryStreams {
		id, s := es.ElementaryPID, &tsTrack{Track: Track{Default: true}, codec: fmt.Sprint(uint8(es.StreamType)), heard: t.pictures}
		isSound := slices.Contains(soundTypes, es.StreamType)
		for _, d := range es.ElementaryStreamDescriptors {
			if l := d.ISO639LanguageAndAudioType; l != nil { // any type but the first is a description for the blind, or the like
				s.Language, s.Default = string(l.Language), l.Type == 0
			} else if slices.Contains(soundTags, d.Tag) {
				isSound, s.codec = true, fmt.Sprint(s.codec, " ", d.Tag)
			} else if r := d.Registration; r != nil && slices.Contains(soundNames, string(bigEndian(r.FormatIdentifier))) {
				isSound, s.codec = true, fmt.Sprint(s.codec, " ", r.FormatIdentifier)
			}
		}
		s.coding = &Coding{Format: "mpegts", Header: header, Stream: fmt.Sprint("i:", id)}
		if old := t.tracks[id]; old != nil && old.codec == s.codec {
			s.coding, s.heard, s.Empty = old.coding, old.heard, t.pictures-old.heard > emptyAfter
		}
		if tracks[id] = s; isSound {
			sound[len(listed)], listed = s, append(listed, s.Track)
		} else if slices.Contains(pictureTypes, es.StreamType) && taken[Picture] == nil {
			t.programme, taken[Picture] = programme.ProgramNumber, s
			t.cues.Follow(programme, id)
		}
	}
	for kind, i := range t.to.Choose(listed) {
		taken[kind] = sound[i]
	}
	t.tracks, t.taken = tracks, taken
}
