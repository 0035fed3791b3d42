package demux

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
	"time"
)

// FLV's tags, which are also RTMP's messages, are as Adobe's specification and Enhanced RTMP v2 have them.
const (
	flvHeadLen, tagHeadLen = 13, 11
	metadataTag            = 18
	// The kinds of packet, both in the old way and the enhanced.
	headerPacket, codedPacket, undelayedPacket = 0, 1, 3
)

var tagTypes = []byte{Picture: 9, Sound: 8}

// enhanced gives Matroska's names for the codecs of Enhanced RTMP, which ffmpeg reads in FLV only from 6.1.
var enhanced = map[string]string{
	"avc1": "V_MPEG4/ISO/AVC", "hvc1": "V_MPEGH/ISO/HEVC", "av01": "V_AV1", "vp08": "V_VP8", "vp09": "V_VP9",
	"mp4a": "A_AAC", ".mp3": "A_MPEG/L3", "ac-3": "A_AC3", "ec-3": "A_EAC3", "Opus": "A_OPUS", "fLaC": "A_FLAC",
}

// Tag returns one of FLV's.
func Tag(kind byte, at time.Duration, body []byte) []byte {
	ms := bigEndian(uint32(at.Round(time.Millisecond).Milliseconds()))
	return slices.Concat([]byte{kind}, bigEndian(uint32(len(body)))[1:], ms[1:], []byte{ms[0], 0, 0, 0}, body, bigEndian(uint32(tagHeadLen+len(body))))
}

func readFLV(r *bufio.Reader, to Sink) error {
	r.Discard(flvHeadLen)
	for f := (FLV{To: to}); ; {
		head := make([]byte, tagHeadLen)
		if _, err := io.ReadFull(r, head); err != nil {
			return ended(err)
		}
		body := make([]byte, unsigned(head[1:4]))
		if _, err := io.ReadFull(r, body); err != nil {
			return ended(err)
		} else if err := f.Add(head[0], time.Duration(unsigned(head[7:8])<<24|unsigned(head[4:7]))*time.Millisecond, body); err != nil {
			return err
		}
		r.Discard(4)
	}
}

// FLV puts the packets that are in a run of tags.
type FLV struct {
	To       Sink
	metadata []byte // which has the frame rate
	tracks   [2][]flvTrack
}

type flvTrack struct {
	id     byte
	codec  string
	coding *Coding
}

// Add takes the next tag.
func (f *FLV) Add(tag byte, at time.Duration, body []byte) error {
	kind := Kind(bytes.IndexByte(tagTypes, tag))
	if body = bytes.TrimPrefix(body, []byte("\x02\x00\x0d@setDataFrame")); tag == metadataTag && bytes.HasPrefix(body, []byte("\x02\x00\x0aonMetaData")) {
		f.metadata = Tag(tag, 0, body)
	}
	if kind < 0 || len(body) < 2 {
		return nil
	} else if kind == Picture && body[0]&0x80 != 0 || kind == Sound && body[0]>>4 == 9 {
		return f.addEnhanced(Packet{Kind: kind, At: at}, body)
	}
	const avc, aac, command = 7, 10, 5
	codec := []byte{Picture: body[0] & 0xf, Sound: body[0] >> 4}[kind]
	hasHeader := codec == []byte{Picture: avc, Sound: aac}[kind]
	if kind == Picture && body[0]>>4 == command || hasHeader && body[1] > codedPacket {
		return nil
	}
	isHeader, t := hasHeader && body[1] == headerPacket, f.track(kind, 0)
	if name := fmt.Sprint(codec); isHeader && t.codec != string(body) || !hasHeader && t.codec != name {
		header := []byte{'F', 'L', 'V', 1, []byte{Picture: 1, Sound: 4}[kind], 0, 0, 0, 9, 0, 0, 0, 0}
		if kind == Picture {
			header = append(header, f.metadata...)
		}
		if isHeader {
			name, header = string(body), append(header, Tag(tag, 0, body)...)
		}
		t.codec, t.coding = name, &Coding{Format: "flv", Header: string(header)}
	}
	if !isHeader {
		f.put(t, Packet{Kind: kind, At: at, Data: body})
	}
	return nil
}

func (f *FLV) addEnhanced(p Packet, body []byte) error {
	packet, id, several := body[0]&0xf, byte(0), []byte{Picture: 6, Sound: 5}[p.Kind]
	if body = body[1:]; packet == several && len(body) > 5 && body[0]>>4 == 0 { // with one track to a tag, as OBS and ffmpeg send them
		packet, id, body = body[0]&0xf, body[5], slices.Concat(body[1:5], body[6:])
	}
	if len(body) < 4 || packet > codedPacket && (packet != undelayedPacket || p.Kind == Sound) {
		return nil
	}
	name, body, t := string(body[:4]), body[4:], f.track(p.Kind, id)
	if enhanced[name] == "" || (enhanced[name][0] == 'A') != (p.Kind == Sound) {
		return fmt.Errorf("it has the codec %q, which cannot be taken over RTMP; have the sender use H.264 and AAC", name)
	} else if packet == headerPacket {
		if name == "fLaC" && !bytes.HasPrefix(body, []byte(name)) {
			body = append([]byte("fLaC\x80\x00\x00\x22"), body...)
		}
		t.codec, t.coding = name, Matroska(enhanced[name], body)
		return nil
	} else if t.codec != name {
		t.codec, t.coding = name, Matroska(enhanced[name], nil)
	}
	if packet == codedPacket && (name == "avc1" || name == "hvc1") && len(body) >= 3 {
		p.delay, body = time.Duration(int32(unsigned(body[:3])<<8)>>8)*time.Millisecond, body[3:]
	}
	p.Data = body
	f.put(t, p)
	return nil
}

// track adds it if it is new, since FLV has no list of them.
func (f *FLV) track(kind Kind, id byte) *flvTrack {
	i, found := slices.BinarySearchFunc(f.tracks[kind], id, func(t flvTrack, id byte) int { return int(t.id) - int(id) })
	if !found {
		f.tracks[kind] = slices.Insert(f.tracks[kind], i, flvTrack{id: id})
	}
	return &f.tracks[kind][i]
}

func (f *FLV) put(t *flvTrack, p Packet) {
	chosen := 0
	if p.Kind == Sound {
		chosen = f.To.Choose(make([]Track, len(f.tracks[Sound])))
	}
	if p.Coding = t.coding; t.coding != nil && chosen >= 0 && t == &f.tracks[p.Kind][chosen] {
		f.To.Put(p)
	}
}
