package media

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"reflect"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"layermesh/internal/network/extras"
)

const (
	// movieType opens the file. dataHead follows it, and then the length of that box in 64 bits, since a match can pass 4 GB.
	movieType = "\x00\x00\x00\x1cftyp" + "isom\x00\x00\x02\x00" + "isomavc1mp41"
	dataHead  = "\x00\x00\x00\x01mdat"

	// mostDescriptions of a track are well within the 1,024 that ffmpeg opens. Pictures can do without more, since each key frame has its parameter sets.
	mostDescriptions = 256
)

// Movie writes segments as an ordinary MP4 file, with an index at its end, which players can seek in and editors can cut.
// It has the same timeline as a [Muxer]'s. Its memory grows by about 2 kB for each segment.
type Movie struct {
	file         io.WriteSeeker
	out          *bufio.Writer
	size         uint64
	muxer        Muxer
	video, sound index
	commentaries []*index
	subtitles    []*text
	firstShown   int64 // in ticks of video, on the muxer's timeline
	opener       Size  // see [Movie.SizeAs]
	leadIn       int64 // how much of that timeline comes before the film
}

// NewMovie returns one that writes to an empty file.
func NewMovie(file io.WriteSeeker) *Movie {
	m := &Movie{file: file, out: bufio.NewWriterSize(file, 1<<20)}
	m.write(binary.BigEndian.AppendUint64([]byte(movieType+dataHead), 0)) // which only fills the buffer
	return m
}

// Length returns how long the segments so far last.
func (m *Movie) Length() time.Duration {
	return time.Duration(convert(m.muxer.sounded()-m.leadIn, VideoScale, int64(time.Second)))
}

// Size returns the bytes so far.
func (m *Movie) Size() int64 { return int64(m.size) }

// Add appends the lowest layers of a segment: the pictures of the highest, and the sound and the subtitles of the base. After [ErrNotVideo] it can go on.
func (m *Movie) Add(layers [][]byte) error { return m.AddWith(layers, nil, nil) }

// AddWith is Add for a segment that has a choice of sounds, with its annex. Each commentary is a track of its own, which has the main sound wherever it is missing.
func (m *Movie) AddWith(layers [][]byte, sounds []extras.Sound, annex [][]byte) error {
	video, sound, _, err := m.muxer.prepare(layers)
	if err != nil {
		return err
	}
	at := m.Length() - time.Duration(convert(int64(sound.Start), int64(sound.Scale), 1e9)-convert(int64(video.Start), int64(video.Scale), 1e9))
	m.muxer.join(video.Samples, sound.Samples, packetOf(sound))
	if m.sound.codec == nil {
		m.firstShown = m.video.ticks + earliest(video.Samples)
		if err := m.addOpener(sound.Codec); err != nil {
			return err
		}
	}
	if err := cmp.Or(m.describe(&m.video, videoTrack, video.Codec, sound.Codec), m.describe(&m.sound, soundTrack, video.Codec, sound.Codec)); err != nil {
		return err
	}
	m.openCommentaries(sounds)
	err = cmp.Or(m.chunk(&m.video, video.Samples), m.chunk(&m.sound, sound.Samples), m.addSubtitles(layers[0], at))
	for _, x := range m.commentaries {
		var own []byte
		if n := slices.IndexFunc(sounds, func(s extras.Sound) bool { return s.Label == x.label }); n > 0 && n <= len(annex) {
			own = annex[n-1]
		}
		err = cmp.Or(err, m.addCommentary(x, video, sound, own, layers[0]))
	}
	return err
}

// describe tells a track of its codec, which is one of two.
func (m *Movie) describe(x *index, track int, video, sound codecs.Codec) error {
	codec := map[int]codecs.Codec{videoTrack: video, soundTrack: sound}[track]
	if reflect.DeepEqual(codec, x.codec) {
		return nil
	}
	if header, err := m.muxer.header(video, sound); err != nil || x.describe(header, track, codec) != nil {
		return ErrNotVideo
	}
	return nil
}

func (m *Movie) chunk(x *index, samples []*fmp4.Sample) (err error) {
	x.add(m.size, samples)
	for _, s := range samples {
		err = m.write(s.Payload) // the buffer repeats its first error
	}
	return err
}

func (m *Movie) write(data []byte) error {
	n, err := m.out.Write(data)
	m.size += uint64(n)
	return err
}

// Finish writes the index. The file cannot be played without it.
func (m *Movie) Finish() error {
	if m.sound.codec == nil {
		return ErrNotVideo
	}
	// Whichever of the first picture and the first sound is the earlier begins the film.
	begins := min(m.firstShown-m.leadIn, decodeLead)
	video, videoEnds := m.video.track(VideoScale, m.firstShown-m.leadIn-begins, m.firstShown)
	sound, soundEnds := m.sound.track(m.muxer.rate, decodeLead-begins, 0)
	others, err := m.otherTracks(decodeLead - begins)
	head := &mp4.Mvhd{
		FullBox: wide, Timescale: VideoScale, DurationV1: max(videoEnds, soundEnds),
		Rate: 1 << 16, Volume: 1 << 8, Matrix: m.video.head.Matrix, NextTrackID: soundTrack + 1 + count32(others),
	}
	var moov seekablebuffer.Buffer
	if err := cmp.Or(err, box(&mp4.Moov{}, append([]part{box(head), video, sound}, others...)...)(mp4.NewWriter(&moov))); err != nil {
		return err
	}
	dataLen := m.size - uint64(len(movieType))
	if err := cmp.Or(m.write(moov.Bytes()), m.out.Flush()); err != nil {
		return err
	}
	if _, err := m.file.Seek(int64(len(movieType+dataHead)), io.SeekStart); err != nil {
		return err
	}
	return binary.Write(m.file, binary.BigEndian, dataLen)
}

// wide is the version of a box whose times have 64 bits. In 32, ticks of video would last five hours.
var wide = mp4.FullBox{Version: 1}

// index is the tables of one track. Each segment is a chunk.
type index struct {
	label        extras.Label
	codec        codecs.Codec // the latest; none for subtitles
	described    []codecs.Codec
	descriptions []part // of those
	description  int    // the one in use, from 1
	head         *mp4.Tkhd
	handler      part
	kind         []part // what comes before the tables

	ticks   int64
	hidden  int64 // of those, before the film
	lengths []mp4.SttsEntry
	delays  []mp4.CttsEntry
	keys    []uint32
	sizes   []uint32
	chunks  []mp4.StscEntry
	offsets []uint64
}

// describe takes what it can from the header of a fragmented file with the same codec.
func (x *index) describe(header []byte, track int, codec codecs.Codec) error {
	x.codec = codec
	if i := slices.IndexFunc(x.described, func(c codecs.Codec) bool { return reflect.DeepEqual(c, codec) }); i >= 0 {
		x.description = i + 1
		return nil
	} else if codec.IsVideo() && len(x.described) == mostDescriptions {
		return nil
	}
	x.described = append(x.described, codec)
	x.description, x.kind = len(x.described), nil
	return x.read(header, track)
}

// read takes a track's description, and the boxes that go with it.
func (x *index) read(header []byte, track int) error {
	// An stsd has a version and a count before its entry.
	const entryAt = boxHeadLen + 8
	within := 0
	_, err := mp4.ReadBoxStructure(bytes.NewReader(header), func(h *mp4.ReadHandle) (any, error) {
		whole := header[h.BoxInfo.Offset:][:h.BoxInfo.Size]
		switch h.BoxInfo.Type.String() {
		case "trak":
			if within++; within == track {
				return h.Expand()
			}
		case "moov", "mdia", "minf", "stbl":
			return h.Expand()
		case "tkhd":
			head, _, err := h.ReadPayload()
			x.head, _ = head.(*mp4.Tkhd)
			return nil, err
		case "hdlr":
			x.handler = copied(whole)
		case "vmhd", "smhd", "dinf":
			x.kind = append(x.kind, copied(whole))
		case "stsd":
			x.descriptions = append(x.descriptions, copied(whole[entryAt:]))
		}
		return nil, nil
	})
	return err
}

func (x *index) add(offset uint64, samples []*fmp4.Sample) {
	x.offsets = append(x.offsets, offset)
	x.chunks = append(x.chunks, mp4.StscEntry{FirstChunk: count32(x.offsets), SamplesPerChunk: count32(samples), SampleDescriptionIndex: uint32(x.description)})
	for _, s := range samples {
		x.ticks, x.sizes = x.ticks+int64(s.Duration), append(x.sizes, count32(s.Payload))
		if !s.IsNonSyncSample {
			x.keys = append(x.keys, count32(x.sizes))
		}
		if n := len(x.lengths); n == 0 || x.lengths[n-1].SampleDelta != s.Duration {
			x.lengths = append(x.lengths, mp4.SttsEntry{SampleDelta: s.Duration})
		}
		if n := len(x.delays); n == 0 || x.delays[n-1].SampleOffsetV1 != s.PTSOffset {
			x.delays = append(x.delays, mp4.CttsEntry{SampleOffsetV1: s.PTSOffset})
		}
		x.lengths[len(x.lengths)-1].SampleCount++
		x.delays[len(x.delays)-1].SampleCount++
	}
}

func count32[T any](s []T) uint32 { return uint32(len(s)) }

// track returns the track's box, and when it ends. After a wait, it plays from one of its own ticks. The other times are in ticks of video.
func (x *index) track(scale uint32, wait, from int64) (_ part, ends uint64) {
	length := uint64(convert(x.ticks-x.hidden, int64(scale), VideoScale))
	edits := []mp4.ElstEntry{{SegmentDurationV1: length, MediaTimeV1: from, MediaRateInteger: 1}}
	if wait > 0 {
		edits = slices.Insert(edits, 0, mp4.ElstEntry{SegmentDurationV1: uint64(wait), MediaTimeV1: -1, MediaRateInteger: 1})
	}
	tables := []part{
		box(&mp4.Stsd{EntryCount: count32(x.descriptions)}, x.descriptions...),
		box(&mp4.Stts{EntryCount: count32(x.lengths), Entries: x.lengths}),
	}
	if x.codec != nil && x.codec.IsVideo() {
		tables = append(tables, box(&mp4.Ctts{FullBox: wide, EntryCount: count32(x.delays), Entries: x.delays}), box(&mp4.Stss{EntryCount: count32(x.keys), SampleNumber: x.keys}))
	}
	tables = append(tables,
		box(&mp4.Stsc{EntryCount: count32(x.chunks), Entries: x.chunks}),
		box(&mp4.Stsz{SampleCount: count32(x.sizes), EntrySize: x.sizes}),
		box(&mp4.Co64{EntryCount: count32(x.offsets), ChunkOffset: x.offsets}))
	x.head.Version, x.head.DurationV1 = wide.Version, uint64(wait)+length
	return box(&mp4.Trak{},
		box(x.head),
		box(&mp4.Edts{}, box(&mp4.Elst{FullBox: wide, EntryCount: count32(edits), Entries: edits})),
		box(&mp4.Mdia{},
			box(&mp4.Mdhd{FullBox: wide, Timescale: scale, DurationV1: uint64(x.ticks), Language: x.language()}),
			x.handler,
			box(&mp4.Minf{}, append(x.kind, box(&mp4.Stbl{}, tables...))...)),
		x.name()), x.head.DurationV1
}

// A part writes a box.
type part func(*mp4.Writer) error

func copied(data []byte) part {
	return func(w *mp4.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

func box(b mp4.IImmutableBox, inner ...part) part {
	return func(w *mp4.Writer) error {
		if _, err := w.StartBox(&mp4.BoxInfo{Type: b.GetType()}); err != nil {
			return err
		}
		_, err := mp4.Marshal(w, b, mp4.Context{})
		for _, write := range inner {
			err = cmp.Or(err, write(w))
		}
		_, ended := w.EndBox()
		return cmp.Or(err, ended)
	}
}
