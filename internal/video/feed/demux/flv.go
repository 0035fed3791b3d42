package demux

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
	"time"
)

// enhanced gives Matroska's names for the codecs of Enhanced RTMP, which ffmpeg reads in FLV only from 6.1.
var enhanced = [2]map[string]string{
	Picture: {"avc1": "V_MPEG4/ISO/AVC", "hvc1": "V_MPEGH/ISO/HEVC", "av01": "V_AV1", "vp08": "V_VP8", "vp09": "V_VP9"},
	Sound:   {"mp4a": "A_AAC", ".mp3": "A_MPEG/L3", "ac-3": "A_AC3", "ec-3": "A_EAC3", "Opus": "A_OPUS"},
}

// FLV's tags, which are RTMP's messages, are as Adobe's specification and Enhanced RTMP v2 have them.
const (
	soundTag, pictureTag, metadataTag          = 8, 9, 18
	headerPacket, codedPacket, undelayedPacket = 0, 1, 3
	avc, aac, commandFrame                     = 7, 10, 5
)

// After damage, only a tag of up to longestSought bytes is looked for.
const fileHeadLen, tagHeadLen, longestSought = 9, 4 + 11, 256 << 10

// FLV puts the packets that are in a run of tags.
type FLV struct {
	To       Sink
	metadata []byte        // which has the frame rate
	tracks   [2][]flvTrack // by their numbers, as far as they have been seen
	stamps   Stamps
}

type flvTrack struct {
	codec, header string
	coding        *Coding
}

func wrapTag(tag byte, at time.Duration, body []byte) []byte {
	ms := bigEndian(uint32(at.Milliseconds()))
	return slices.Concat([]byte{tag}, bigEndian(uint32(len(body)))[1:], ms[1:], []byte{ms[0], 0, 0, 0}, body, bigEndian(uint32(11+len(body))))
}

// IsFLV reports whether a stream is one.
func IsFLV(head []byte) bool { return bytes.HasPrefix(head, []byte("FLV\x01")) }

// readFLV puts a file's tags until it fails. Each follows the length of the one before.
func readFLV(from io.Reader, to Sink) error {
	f, head, r := FLV{To: to}, make([]byte, tagHeadLen), bufio.NewReaderSize(from, longestSought)
	defer f.stamps.End()
	_, err := io.ReadFull(r, head[:fileHeadLen])
	for err == nil {
		seekTag(r)
		if _, err = io.ReadFull(r, head); err != nil {
			break
		}
		body, ms := make([]byte, unsigned(head[5:8])), uint64(head[11])<<24|unsigned(head[8:11])
		if _, err = io.ReadFull(r, body); err == nil {
			err = f.Add(head[4], time.Duration(ms)*time.Millisecond, body)
		}
	}
	return err
}

// seekTag passes over any damage, to a tag that is followed by its own length.
func seekTag(r *bufio.Reader) {
	for damaged := false; ; damaged = true {
		head, err := r.Peek(tagHeadLen)
		if err != nil {
			return
		}
		if length := int(unsigned(head[5:8])) + tagHeadLen - 4; slices.Contains([]byte{soundTag, pictureTag, metadataTag}, head[4]) && unsigned(head[12:]) == 0 {
			if !damaged {
				return
			} else if length+8 <= longestSought {
				if tag, err := r.Peek(length + 8); err == nil && unsigned(tag[length+4:]) == uint64(length) {
					return
				}
			}
		}
		r.Discard(1)
	}
}

// Add takes the next tag.
func (f *FLV) Add(tag byte, at time.Duration, body []byte) error {
	if text := bytes.TrimPrefix(body, []byte("\x02\x00\x0d@setDataFrame")); tag == metadataTag && bytes.HasPrefix(text, []byte("\x02\x00\x0aonMetaData")) {
		f.metadata = wrapTag(tag, 0, text)
	}
	kind := Kind(bytes.IndexByte([]byte{Picture: pictureTag, Sound: soundTag}, tag))
	if kind < 0 || len(body) < 2 || kind == Picture && body[0]>>4&7 == commandFrame {
		return nil
	} else if kind == Picture && body[0]&0x80 != 0 || kind == Sound && body[0]>>4 == 9 {
		return f.addEnhanced(kind, at, body[0]&0xf, body[1:])
	}
	codec, packet := []byte{Picture: body[0] & 0xf, Sound: body[0] >> 4}[kind], byte(codedPacket)
	if codec == []byte{Picture: avc, Sound: aac}[kind] {
		packet = body[1]
	}
	wrap := func(at time.Duration) []byte { return wrapTag(tag, at, body) }
	f.put(kind, at, 0, string(codec), packet, body, wrap, func(header []byte) *Coding {
		start := [][]byte{Picture: append([]byte("FLV\x01\x01\x00\x00\x00\x09\x00\x00\x00\x00"), f.metadata...), Sound: []byte("FLV\x01\x04\x00\x00\x00\x09\x00\x00\x00\x00")}[kind]
		if header != nil {
			start = append(start, wrapTag(tag, 0, header)...)
		}
		return &Coding{Format: "flv", Header: start}
	})
	return nil
}

func (f *FLV) addEnhanced(kind Kind, at time.Duration, packet byte, body []byte) error {
	number, several := 0, []byte{Picture: 6, Sound: 5}[kind]
	if packet == several && len(body) > 5 && body[0]>>4 == 0 { // with one track to a tag, as OBS and ffmpeg send them
		packet, number, body = body[0]&0xf, int(body[5]), slices.Concat(body[1:5], body[6:])
	}
	if len(body) < 4 || packet > undelayedPacket {
		return nil
	}
	codec, body, delay := string(body[:4]), body[4:], time.Duration(0)
	if enhanced[kind][codec] == "" {
		return fmt.Errorf("it has the codec %q, which cannot be taken over RTMP; have the sender use H.264 and AAC", codec)
	} else if packet == undelayedPacket {
		packet = codedPacket
	} else if packet == codedPacket && (codec == "avc1" || codec == "hvc1") && len(body) >= 3 {
		delay, body = time.Duration(int32(unsigned(body[:3])<<8)>>8)*time.Millisecond, body[3:]
	}
	wrap := func(at time.Duration) []byte { return Block(at+delay, body) }
	f.put(kind, at, number, codec, packet, body, wrap, func(header []byte) *Coding { return Matroska(enhanced[kind][codec], header, 0) })
	return nil
}

// put gives a track another coding if its codec or its header has changed.
func (f *FLV) put(kind Kind, at time.Duration, number int, codec string, packet byte, body []byte,
	wrap func(time.Duration) []byte, coding func(header []byte) *Coding) {
	f.tracks[kind] = append(f.tracks[kind], make([]flvTrack, max(0, number+1-len(f.tracks[kind])))...)
	t := &f.tracks[kind][number]
	if packet == headerPacket && (t.codec != codec || t.header != string(body)) {
		*t = flvTrack{codec, string(body), coding(body)}
	} else if t.codec != codec {
		*t = flvTrack{codec, "", coding(nil)}
	}
	if packet == codedPacket && (kind == Picture && number == 0 || kind == Sound && number == f.To.Choose(Untagged(len(f.tracks[Sound])))) {
		f.stamps.Put(kind, at, t.coding, body, wrap, f.To)
	}
}
