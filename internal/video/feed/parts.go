package feed

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"os"
	"slices"

	"layermesh/internal/video/ffmpeg"
)

// A transport stream's packets and tables are as ISO/IEC 13818-1 has them.
const (
	packetLen  = 188
	syncByte   = 0x47
	programMap = 2    // the number of the table that lists a programme's tracks
	private    = 0x06 // a type of track that its descriptors explain
)

var (
	pictureTypes     = []byte{0x01, 0x02, 0x10, 0x1b, 0x24}       // MPEG-1, 2 and 4, H.264 and H.265
	soundTypes       = []byte{0x03, 0x04, 0x0f, 0x11, 0x81, 0x87} // MPEG's, AAC, AC-3 and E-AC-3
	soundDescriptors = []byte{0x6a, 0x7a, 0x7b}                   // DVB's, for the last two and DTS
	soundNames       = []string{"AC-3", "EAC3", "Opus", "BSSD"}   // as registered
)

// parts cuts a stored transport stream wherever its picture or sound begins, changes codec, or moves to another
// track. ffmpeg chooses its tracks and decoders only as it starts, so each part has one of its own.
type parts struct {
	files  []*os.File
	r      *bufio.Reader
	forget func() bool // cancels the closing of the files, once they are closed anyway
	cuts   int
	more   bool          // the last part ended at a cut
	given  chan struct{} // closed once that has been read

	programmes []byte  // the latest packet that lists them, if there is only one
	mapID      int     // of the packets that list its tracks
	mapped     bool    // this part has had one of those
	sound      []track // as the first listed them
	pictures   []track
	silent     bool // the latest lists no sound
}

type track struct {
	id   int
	kind [2]byte
}

// openParts returns nil unless the input is such a stream. One with options is left to ffmpeg, since they may have it seek.
func (c Config) openParts() *parts {
	if !isFile(c.Input) || len(c.Options) > 0 || !ffmpeg.HasSecondPipe {
		return nil
	}
	s := new(parts)
	var readers []io.Reader
	for _, name := range fileNames(c.Input) {
		file, err := os.Open(name)
		if err != nil {
			s.close()
			return nil
		}
		s.files, readers = append(s.files, file), append(readers, file)
	}
	s.r = bufio.NewReaderSize(io.MultiReader(readers...), 1<<16)
	const sure = 8 // packets
	head, err := s.r.Peek(sure * packetLen)
	for i := range sure {
		if err != nil || head[i*packetLen] != syncByte {
			s.close()
			return nil
		}
	}
	return s
}

func (s *parts) close() {
	for _, file := range s.files {
		file.Close()
	}
}

// start has an ffmpeg decode the next part.
func (s *parts) start(ctx context.Context, c Config) (*ffmpeg.Process, error) {
	c.given, c.protocols, c.Options = asPackets, "pipe", []string{"-f", "mpegts"}
	decoder, err := c.start(ctx)
	if err != nil {
		return nil, err
	}
	s.given = make(chan struct{})
	go func() {
		defer close(s.given)
		defer decoder.In.Close()
		s.copy(decoder.In)
	}()
	return decoder, nil
}

// goesOn reports whether there is another part, once the last one's ffmpeg has ended.
func (s *parts) goesOn() bool {
	<-s.given
	return s.more
}

// copy writes the next part. It reads all of that even if nobody takes it, so that one bad part costs no other.
func (s *parts) copy(to io.Writer) {
	w := bufio.NewWriterSize(to, 1<<16)
	defer w.Flush()
	w.Write(s.programmes)
	for s.more, s.mapped = false, false; ; {
		packet, err := s.r.Peek(packetLen)
		switch {
		case err != nil:
			w.Write(packet)
			return
		case packet[0] != syncByte: // damage, which ffmpeg is left to get over
			packet = packet[:1]
		case s.changes(packet):
			s.more, s.cuts = true, s.cuts+1
			return
		}
		w.Write(packet)
		s.r.Discard(len(packet))
	}
}

// changes notes what a packet lists, and reports whether a track that ffmpeg chose has given way to another.
func (s *parts) changes(packet []byte) bool {
	id := trackID(packet[1:])
	if id != 0 && (id != s.mapID || s.programmes == nil) {
		return false
	}
	number, table := tableIn(packet)
	if id == 0 && table != nil {
		var ids []int
		for ; len(table) >= 4; table = table[4:] {
			if unsigned(table[:2]) != 0 { // which is not a programme
				ids = append(ids, trackID(table[2:]))
			}
		}
		if s.programmes = nil; len(ids) == 1 {
			s.programmes, s.mapID = bytes.Clone(packet), ids[0]
		}
	} else if number == programMap && len(table) >= 4 {
		pictures, sound := tracksIn(table)
		if s.silent = len(sound) == 0; !s.mapped {
			s.mapped, s.pictures, s.sound = true, pictures, sound
		}
		return givesWay(s.pictures, pictures) || givesWay(s.sound, sound)
	}
	return false
}

func givesWay(was, is []track) bool {
	return len(is) > 0 && (len(was) == 0 || !slices.Contains(is, was[0]))
}

func trackID(b []byte) int { return int(unsigned(b[:2]) & 0x1fff) }

func lengthAt(b []byte) int { return int(unsigned(b[:2]) & 0xfff) }

// tableIn returns what follows a table's head, if the packet holds all of it, undamaged.
func tableIn(packet []byte) (number byte, table []byte) {
	const begins, adapted, headLen, checkLen, polynomial = 0x40, 0x20, 8, 4, 0x04c11db7
	rest := packet[4:]
	skip := func() { rest = rest[min(1+int(rest[0]), len(rest)-1):] }
	if packet[3]&adapted != 0 {
		skip()
	}
	if skip(); packet[1]&begins == 0 || len(rest) < headLen {
		return 0, nil
	}
	end := 3 + lengthAt(rest[1:])
	if end > len(rest) || end < headLen+checkLen {
		return 0, nil
	}
	check := ^uint32(0)
	for _, b := range rest[:end] {
		check ^= uint32(b) << 24
		for range 8 {
			check = check<<1 ^ check>>31*polynomial
		}
	}
	if check != 0 {
		return 0, nil
	}
	return rest[0], rest[headLen : end-checkLen]
}

// tracksIn returns those of a programme's map.
func tracksIn(table []byte) (pictures, sound []track) {
	for table = table[min(4+lengthAt(table[2:]), len(table)):]; len(table) >= 5; {
		t, end := track{trackID(table[1:]), [2]byte{table[0]}}, min(5+lengthAt(table[3:]), len(table))
		for d := table[5:end]; table[0] == private && len(d) >= 2; d = d[min(2+int(d[1]), len(d)):] {
			if slices.Contains(soundDescriptors, d[0]) {
				t.kind[1] = d[0]
			} else if i := slices.Index(soundNames, string(d[2:min(6, len(d))])); i >= 0 {
				t.kind[1] = byte(1 + i)
			}
		}
		if table = table[end:]; slices.Contains(soundTypes, t.kind[0]) || t.kind[1] != 0 {
			sound = append(sound, t)
		} else if slices.Contains(pictureTypes, t.kind[0]) {
			pictures = append(pictures, t)
		}
	}
	return pictures, sound
}
