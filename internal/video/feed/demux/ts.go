package demux

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/asticode/go-astits"

	"layermesh/internal/video/timed"
	"layermesh/internal/video/ts"
)

// A transport stream is as ISO/IEC 13818-1 has it.
const (
	packetLen, syncByte = ts.PacketLen, ts.SyncByte
	// A disc has its sound on 32 PIDs from discSound. ffmpeg gives no other sign of AAC there.
	discSound = 0x1100
)

var (
	pictureTypes = []astits.StreamType{0x01, 0x02, 0x80, 0x10, 0x1b, 0x24, 0x33, 0xea} // MPEG-1, 2 (which has two) and 4, H.264, 265 and 266, and VC-1
	soundTypes   = []astits.StreamType{0x03, 0x04, 0x0f, 0x11, 0x81, 0x87}             // MPEG's, AAC, and those of ATSC
	discTypes    = []astits.StreamType{0x80, 0x82, 0x83, 0x85}                         // Blu-ray's sound; on cable they are MPEG-2, subtitles and data
	soundTags    = []uint8{0x6a, 0x7a, 0x7b}                                           // DVB's descriptors for AC-3, E-AC-3 and DTS
	soundNames   = []string{"AC-3", "EAC3", "Opus", "BSSD"}                            // as registered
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
	to         Sink
	tables     map[uint16]*ts.Sections // those that are wanted
	index      []byte                  // the packets of the latest PAT
	last       map[uint16]*ts.Packet   // since then
	programme  uint16                  // the first that had pictures
	programmes []uint16                // in the order that they are listed
	seen       []uint16                // those whose tables have come, before any was taken,
	radio      []uint16                // and had no pictures
	sound      []*tsTrack
	asides     []*tsTrack // those of them that are commentaries
	taken      [2]*tsTrack
	cues       timed.Scanner
	clocks     *clocks
	offset     int64  // to be added to every time, in DASH
	gathered   []byte // of the pictures
	shifter    ts.Shifter
	shaper     shaper
	shift      int64
	main       voice
	counter    byte // of the pictures' last packet
	counted    bool // that was in this segment
}

type tsTrack struct {
	Track
	id     uint16
	codec  string
	coding *Coding
	pes    ts.PES
	aside  *voice // once it has been a commentary
}

// begin comes before each segment of a playlist.
func (t *transport) begin(offset int64) {
	t.offset, t.main.offset, t.counted = offset, offset, false
	for _, s := range t.asides {
		s.aside.offset = offset
		s.aside.track.Begin(t.clocks.seam)
	}
}

// read may be called for one segment after another.
func (t *transport) read(r *bufio.Reader, to Sink) error {
	t.main.track, t.main.put = t.clocks.sound, func(coding *Coding, data []byte) { t.to.Put(Sound, coding, data) }
	if t.to = to; t.tables == nil {
		t.tables, t.last = map[uint16]*ts.Sections{astits.PIDPAT: {}}, map[uint16]*ts.Packet{}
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
	p := ts.Parse(packet)
	if table := t.tables[p.PID]; t.isCopy(p) && (p.PID != astits.PIDPAT || !p.Begins) {
		return
	} else if table != nil {
		for _, section := range table.Add(p) {
			t.readTable(p.PID, ts.Pack(p.PID, section))
		}
	} else if t.to.Cues != nil {
		t.cues.Packet(p, t.to.Cues)
	}
	if s := t.taken[Picture]; s != nil && s.id == p.PID {
		t.addPicture(s, p, packet)
	} else if i := slices.IndexFunc(t.sound, func(s *tsTrack) bool { return s.id == p.PID }); i >= 0 {
		t.addSound(t.sound[i], p, packet)
	}
}

func (t *transport) addPicture(s *tsTrack, p ts.Packet, packet []byte) {
	if p.Begins {
		t.gather()
		t.shaper.open = true
	}
	t.count(p)
	stamp, data := s.pes.Add(p)
	if stamp != nil {
		t.timePicture(stamp.Decoded, stamp.Shown, p.Key)
	}
	if t.to.Came.Digest(data); t.shaper.add(packet, data) {
		t.gather()
	}
}

// count finds whether any packets of the pictures are missing before one.
func (t *transport) count(p ts.Packet) {
	if len(p.Payload) == 0 {
		return
	} else if t.counted && !p.Afresh && p.Count != (t.counter+1)&0xf {
		t.to.Came.Damage()
	}
	t.counter, t.counted = p.Count, true
}

// gather takes whatever has been held back of the pictures, for another decoder if their shape has changed.
func (t *transport) gather() {
	s := t.taken[Picture]
	if s == nil {
		return
	}
	packets, changed := t.shaper.take(s.Type)
	if changed {
		t.flush()
		s.coding = new(*s.coding)
	}
	t.gathered = t.shifter.Append(t.gathered, packets, t.shift)
}

// timePicture takes the times of the next.
func (t *transport) timePicture(decoded, shown int64, isKey bool) {
	t.shift = t.offset + t.clocks.picture(decoded+t.offset, shown+t.offset, isKey, t.flush)
	if t.to.Cues != nil {
		t.to.Cues.Shift(t.shift)
		t.to.Cues.Read(decoded, shown, 0)
	}
	t.to.Came.Note(decoded+t.offset, t.shift-t.offset)
	for _, s := range t.asides {
		s.aside.track.Look()
	}
}

func (t *transport) addSound(s *tsTrack, p ts.Packet, packet []byte) {
	stamp, data := s.pes.Add(p)
	if slices.Contains(t.asides, s) {
		s.aside.add(s.coding, packet, stamp, data)
	}
	if s != t.taken[Sound] {
		return
	}
	t.main.add(s.coding, packet, stamp, data)
	if stamp != nil && t.taken[Picture] == nil && t.to.Cues != nil { // with no pictures, the cues go by the sound
		t.main.track.Put(func(shift int64) {
			t.to.Cues.Shift(t.offset + shift)
			t.to.Cues.Read(stamp.Shown, stamp.Shown, 0)
		})
	}
}

// isCopy reports whether a packet is the same as the last of its PID. A sender may repeat any, in case one is lost.
func (t *transport) isCopy(p ts.Packet) bool {
	last := t.last[p.PID]
	if len(p.Payload) == 0 {
		return false
	} else if last == nil {
		last = new(ts.Packet)
		t.last[p.PID] = last
	}
	same := last.Count == p.Count && bytes.Equal(last.Payload, p.Payload)
	last.Count, last.Payload = p.Count, append(last.Payload[:0], p.Payload...)
	return same
}

func (t *transport) flush() {
	if data := t.gathered; len(data) > 0 {
		t.gathered = nil
		t.to.Put(Picture, t.taken[Picture].coding, data)
	}
	t.main.flush()
	for _, s := range t.asides {
		s.aside.flush()
	}
}

func (t *transport) end() {
	t.gather()
	t.flush()
	t.clocks.sound.Settle()
	for _, s := range t.asides {
		s.aside.track.Settle()
	}
}

func (t *transport) readTable(id uint16, packets []byte) {
	if id != astits.PIDPAT {
		packets = slices.Concat(t.index, packets)
	}
	defer func() { recover() }() // a damaged table must not end a broadcast, whatever astits makes of it
	for d := astits.NewDemuxer(context.Background(), bytes.NewReader(packets), astits.DemuxerOptPacketSize(packetLen)); ; {
		switch data, err := d.NextData(); {
		case err != nil:
			return
		case data.PAT != nil && id == astits.PIDPAT:
			t.index = packets
			clear(t.last) // it may begin another file, which counts its packets afresh
			tables, listed := map[uint16]*ts.Sections{astits.PIDPAT: t.tables[astits.PIDPAT]}, false
			t.programmes = nil
			for _, p := range data.PAT.Programs {
				if p.ProgramNumber > 0 { // or else it is the network's table
					t.programmes = append(t.programmes, p.ProgramNumber)
				}
				tables[p.ProgramMapID], listed = cmp.Or(t.tables[p.ProgramMapID], new(ts.Sections)), listed || p.ProgramNumber == t.programme
			}
			if t.tables = tables; !listed {
				t.programme = 0
			}
		case data.PMT != nil && (t.programme == 0 || t.programme == data.PMT.ProgramNumber):
			t.list(data.PMT, packets)
		}
	}
}

// chooses reports whether one of several programmes is the first listed that has pictures. One whose table misses its turn may have been filtered out.
func (t *transport) chooses(number uint16, hasPictures bool) bool {
	if slices.Contains(t.seen, number) {
		return hasPictures
	}
	t.seen = append(t.seen, number)
	if !hasPictures {
		t.radio = append(t.radio, number)
	}
	first := slices.IndexFunc(t.programmes, func(p uint16) bool { return !slices.Contains(t.radio, p) })
	return first >= 0 && t.programmes[first] == number
}

// list takes a programme's tracks. One that is as it was keeps its decoder.
func (t *transport) list(programme *astits.PMTData, header []byte) {
	var tracks [2][]*tsTrack
	isDisc := slices.ContainsFunc(programme.ProgramDescriptors, func(d *astits.Descriptor) bool {
		return d.Registration != nil && string(bigEndian(d.Registration.FormatIdentifier)) == "HDMV"
	})
	for _, es := range programme.ElementaryStreams {
		s := &tsTrack{Track: Track{Default: true, Type: byte(es.StreamType)}, id: es.ElementaryPID, codec: fmt.Sprint(uint8(es.StreamType))}
		s.ID, s.Spliced = fmt.Sprint(s.id), t.clocks.seam.Length > 0
		isSound := slices.Contains(soundTypes, es.StreamType) || isDisc && (slices.Contains(discTypes, es.StreamType) || s.id&^0x1f == discSound)
		if !isSound && slices.Contains(discTypes[1:], es.StreamType) { // ffmpeg writes these without saying that it is a disc
			isSound, s.Doubtful = true, true
		}
		for _, d := range es.ElementaryStreamDescriptors {
			if l := d.ISO639LanguageAndAudioType; l != nil { // any type but the first is a description for the blind, or the like
				s.Language, s.Default, s.Special = string(l.Language), l.Type == 0, l.Type != 0
			} else if slices.Contains(soundTags, d.Tag) {
				isSound, s.codec = true, fmt.Sprint(s.codec, " ", d.Tag)
			} else if r := d.Registration; r != nil && slices.Contains(soundNames, string(bigEndian(r.FormatIdentifier))) {
				isSound, s.codec = true, fmt.Sprint(s.codec, " ", r.FormatIdentifier)
			}
		}
		s.coding = &Coding{Format: "mpegts", Header: header, Stream: fmt.Sprint("i:", s.id), Type: s.Type}
		for _, old := range append(t.taken[:1:1], t.sound...) {
			if old != nil && old.id == s.id && old.codec == s.codec {
				old.Track, s = s.Track, old
			}
		}
		if isSound {
			tracks[Sound] = append(tracks[Sound], s)
		} else if slices.Contains(pictureTypes, es.StreamType) {
			tracks[Picture] = append(tracks[Picture], s)
		}
	}
	if t.programme == 0 && len(t.programmes) > 1 && !t.chooses(programme.ProgramNumber, len(tracks[Picture]) > 0) {
		return
	}
	var taken [2]*tsTrack
	var listed []Track
	for _, s := range tracks[Sound] {
		listed = append(listed, s.Track)
	}
	if i := t.to.Choose(listed); i >= 0 {
		taken[Sound] = tracks[Sound][i]
	}
	if len(tracks[Picture]) > 0 {
		held := slices.Index(tracks[Picture], t.taken[Picture])
		t.programme, taken[Picture] = programme.ProgramNumber, tracks[Picture][max(held, 0)]
	}
	t.cues.Follow(programme)
	if t.sound = tracks[Sound]; taken != t.taken {
		t.gather()
		t.flush()
		t.taken = taken
	}
	t.setAside()
	t.noteSubtitles(programme)
}
