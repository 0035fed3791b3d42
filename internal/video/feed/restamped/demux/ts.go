package demux

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/asticode/go-astits"
)

// A transport stream is as ISO/IEC 13818-1 has it.
const (
	packetLen = 188
	syncByte  = 0x47
	tsClock   = 90_000
	tsWrap    = 1 << 33
	// mostUnitLen bounds the packets that are gathered for one picture or table.
	mostUnitLen = 16 << 20
	// A sound track is empty once so many pictures have come without any of it.
	emptyAfter = 100
)

var (
	pictureTypes = []astits.StreamType{0x01, 0x02, 0x10, 0x1b, 0x24, 0x33, 0xea}                   // MPEG-1, 2 and 4, H.264, 265 and 266, and VC-1
	soundTypes   = []astits.StreamType{0x03, 0x04, 0x0f, 0x11, 0x80, 0x81, 0x82, 0x83, 0x85, 0x87} // MPEG's, AAC, and those of ATSC and Blu-ray
	soundTags    = []uint8{0x6a, 0x7a, 0x7b}                                                       // DVB's descriptors for AC-3, E-AC-3 and DTS
	soundNames   = []string{"AC-3", "EAC3", "Opus", "BSSD"}                                        // as registered
)

// isTS allows for a stream that begins within a packet, and for Blu-ray's four more bytes to each.
func isTS(head []byte) bool {
	for i := range min(packetLen, len(head)) {
		for _, step := range []int{packetLen, packetLen + 4} {
			if h := head[i:]; len(h) > 3*step && h[0] == syncByte && h[step] == syncByte && h[2*step] == syncByte && h[3*step] == syncByte {
				return true
			}
		}
	}
	return false
}

// transport sorts a transport stream's packets by track, and passes them on as they are but for their times. So any codec
// will do, and a decoder conceals damage as it always would. Only the tables go to astits, which takes quadratic time to gather a picture.
type transport struct {
	to        Sink
	tables    map[uint16][]byte // the latest packets of those that are wanted
	programme uint16            // the first that had pictures
	sound     []*tsTrack
	taken     [2]*tsTrack
	pictures  int
}

type tsTrack struct {
	Track
	id     uint16
	codec  string
	coding *Coding
	heard  int // how many pictures had come when it last had a packet
	unit   Packet
	wanted int // bytes that the unit lacks, if it has said how long it is
}

// read may be called for one segment after another.
func (t *transport) read(r *bufio.Reader) error {
	defer t.flush()
	for inStep := false; ; {
		b, err := r.Peek(packetLen)
		if err != nil {
			return ended(err)
		}
		if !inStep && b[0] == syncByte { // which may be chance, unless another packet follows
			b, _ = r.Peek(packetLen + 5)
			inStep = len(b) < packetLen+5 || b[packetLen] == syncByte || b[packetLen+4] == syncByte
		}
		if inStep = inStep && b[0] == syncByte; !inStep {
			r.Discard(1)
			continue
		}
		t.add(b[:packetLen])
		r.Discard(packetLen)
		if next, _ := r.Peek(min(r.Buffered(), 5)); len(next) == 5 && next[0] != syncByte && next[4] == syncByte {
			r.Discard(4)
		}
	}
}

func (t *transport) add(packet []byte) {
	id, begins := uint16(unsigned(packet[1:3])&0x1fff), packet[1]&0x40 != 0
	if table, wanted := t.tables[id]; wanted || id == astits.PIDPAT {
		if begins || len(table) > 8*packetLen {
			table = nil
		}
		t.readTable(id, append(table, packet...))
		return
	}
	for _, s := range t.sound {
		if s.id == id {
			s.heard = t.pictures
		}
	}
	kind := Kind(slices.IndexFunc(t.taken[:], func(s *tsTrack) bool { return s != nil && s.id == id }))
	if kind < 0 {
		return
	}
	s, data := t.taken[kind], payload(packet)
	if decoded, shown := stamps(packet); shown != nil {
		t.put(s)
		at := stamp(decoded)
		s.unit = Packet{Kind: kind, Coding: s.coding, At: Ticks(at, tsClock), delay: Ticks((stamp(shown)-at)&(tsWrap-1), tsClock)}
		if s.wanted = int(unsigned(data[4:6])); s.wanted > 0 {
			s.wanted += 6
		}
		if kind == Picture {
			t.pictures++
			defer t.choose()
		}
	}
	s.unit.Data = append(s.unit.Data, packet...)
	if s.wanted -= len(data); s.wanted == 0 || len(s.unit.Data) > mostUnitLen {
		t.put(s)
	}
}

func (t *transport) put(s *tsTrack) {
	if s == nil {
		return
	} else if s.unit.Coding != nil && len(s.unit.Data) > 0 {
		t.to.Put(s.unit)
	}
	s.unit.Data = nil
}

func (t *transport) flush() { t.put(t.taken[Picture]); t.put(t.taken[Sound]) }

func (t *transport) readTable(id uint16, packets []byte) {
	if t.tables == nil {
		t.tables = map[uint16][]byte{}
	}
	t.tables[id] = packets
	if id != astits.PIDPAT {
		packets = slices.Concat(t.tables[astits.PIDPAT], packets)
	}
	defer func() { recover() }() // astits panics at some tables that are damaged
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
			t.list(data.PMT, string(packets))
		}
	}
}

// list takes a programme's tracks. One that is as it was keeps its decoder.
func (t *transport) list(programme *astits.PMTData, header string) {
	var tracks [2][]*tsTrack
	for _, es := range programme.ElementaryStreams {
		s := &tsTrack{Track: Track{Default: true}, id: es.ElementaryPID, codec: fmt.Sprint(uint8(es.StreamType)), heard: t.pictures}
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
		s.coding = &Coding{"mpegts", header, fmt.Sprint("i:", s.id)}
		for _, old := range append(t.taken[:1:1], t.sound...) {
			if old != nil && old.id == s.id && old.codec == s.codec {
				old.Language, old.Default, s = s.Language, s.Default, old
			}
		}
		if isSound {
			tracks[Sound] = append(tracks[Sound], s)
		} else if slices.Contains(pictureTypes, es.StreamType) {
			tracks[Picture] = append(tracks[Picture], s)
		}
	}
	if len(tracks[Picture]) > 0 {
		t.programme = programme.ProgramNumber
		t.take(Picture, tracks[Picture][0])
	}
	t.sound = tracks[Sound]
	t.choose()
}

func (t *transport) choose() {
	var tracks []Track
	for _, s := range t.sound {
		s.Empty = t.pictures-s.heard > emptyAfter
		tracks = append(tracks, s.Track)
	}
	if i := t.to.Choose(tracks); i >= 0 {
		t.take(Sound, t.sound[i])
	} else {
		t.take(Sound, nil)
	}
}

func (t *transport) take(kind Kind, s *tsTrack) {
	if t.taken[kind] != s {
		t.put(t.taken[kind])
		t.taken[kind] = s
	}
}

func payload(packet []byte) []byte {
	const adapted = 0x20
	if packet[3]&adapted != 0 {
		return packet[min(5+int(packet[4]), packetLen):packetLen]
	}
	return packet[4:packetLen]
}

// stamps returns the bytes that say when a unit is decoded and shown, if the packet begins one that has them. They may be the same.
func stamps(packet []byte) (decoded, shown []byte) {
	switch b := payload(packet); {
	case packet[1]&0xc0 != 0x40 || len(b) < 14 || unsigned(b[:3]) != 1 || b[7]&0x80 == 0:
		return nil, nil
	case b[7]&0x40 != 0 && len(b) >= 19:
		return b[14:19], b[9:14]
	default:
		return b[9:14], b[9:14]
	}
}

func stamp(b []byte) int64 {
	return int64(uint64(b[0]>>1&7)<<30 | unsigned(b[1:3])>>1<<15 | unsigned(b[3:5])>>1)
}

func restamp(unit []byte, decodeAt, showAt time.Duration) []byte {
	set := func(b []byte, at time.Duration) {
		n := (at.Microseconds()*9 + 50) / 100
		copy(b, []byte{b[0]&0xf1 | byte(n>>29)&0x0e, byte(n >> 22), byte(n>>14) | 1, byte(n >> 7), byte(n<<1) | 1})
	}
	if decoded, shown := stamps(unit); shown != nil {
		set(decoded, decodeAt)
		set(shown, showAt)
	}
	return unit
}
