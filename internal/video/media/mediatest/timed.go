package mediatest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/asticode/go-astits"
)

// Flashes are the numbers of the white pictures in a [Cued] film. At those are, in turn, the start of a break, [Tag], a date range, and the end of the break.
var Flashes = []int{37, 82, 101, 149}

// Tag is ID3, and too long for one transport packet.
var Tag = []byte("ID3\x04\x00\x00\x00\x00\x02\x0aTXXX\x00\x00\x02\x00\x00\x00\x03score\x00" + strings.Repeat("1-0", 83))

const ticksAFrame, tsWrap, adjustment = 3000, 1 << 33, 1234

// Splice returns an SCTE-35 splice_insert for a time in ticks of 90 kHz. One that begins a break plans it for 30 s.
func Splice(id uint32, out bool, at int64) []byte {
	be := binary.BigEndian
	command := slices.Concat(be.AppendUint32(nil, id), []byte{0x7f, 0x4f}, ticks(at-adjustment))
	if out {
		command = append(command, ticks(30*90_000)...)
		command[5] = 0xef
	}
	return spliceInsert(append(command, 0, 1, 0, 0))
}

// Cancellation returns a splice_insert that takes one back.
func Cancellation(id uint32) []byte {
	return spliceInsert(append(binary.BigEndian.AppendUint32(nil, id), 0xff))
}

// Signal returns a time_signal with a segmentation descriptor for each ID. One that is negative is cancelled.
func Signal(at int64, ids ...int) []byte {
	var descriptors []byte
	for _, id := range ids {
		d := binary.BigEndian.AppendUint32([]byte("CUEI"), uint32(max(id, -id)))
		d = append(d, map[bool]string{true: "\xff", false: "\x7f\xbf\x00\x00\x30\x00\x00"}[id < 0]...)
		descriptors = slices.Concat(descriptors, []byte{2, byte(len(d))}, d)
	}
	return spliceSection(6, ticks(at-adjustment), descriptors)
}

func ticks(t int64) []byte {
	return binary.BigEndian.AppendUint64(nil, 0xfe<<32|uint64(t+tsWrap)%tsWrap)[3:]
}

func spliceInsert(command []byte) []byte { return spliceSection(5, command, nil) }

func spliceSection(kind byte, command, descriptors []byte) []byte {
	be := binary.BigEndian
	section := slices.Concat([]byte{0xfc, 0x30, byte(17 + len(command) + len(descriptors)), 0, 0}, be.AppendUint32(nil, adjustment), []byte{0, 0xff, 0xf0, byte(len(command)), kind}, command, []byte{0, byte(len(descriptors))}, descriptors)
	mirrored := slices.Clone(section)
	for i, b := range mirrored {
		mirrored[i] = bits.Reverse8(b)
	}
	return be.AppendUint32(section, bits.Reverse32(^crc32.ChecksumIEEE(mirrored)))
}

// Cued returns the path of a film of six seconds, at 30 pictures a second, with timed data. Its form is "ts" for one file,
// which has no date range, or "mpegts" or "fmp4" for a playlist. A transport stream's clock wraps round midway.
func Cued(t testing.TB, form string) string {
	t.Helper()
	dir := t.TempDir()
	list := filepath.Join(dir, "film.m3u8")
	FFmpeg(t, nil, append(strings.Fields(fmt.Sprintf(`-f lavfi -i color=s=256x144:r=30:d=6,negate=enable='eq(n,%d)+eq(n,%d)+eq(n,%d)+eq(n,%d)'[out0];sine=d=6:r=48000[out1]
		-c:v libx264 -preset veryfast -g 30 -sc_threshold 0 -c:a aac -ac 2 -output_ts_offset %d -hls_time 2 -hls_playlist_type vod -hls_segment_type %s -hls_segment_filename`,
		Flashes[0], Flashes[1], Flashes[2], Flashes[3], map[bool]int{false: 95_439}[form == "fmp4"], map[bool]string{true: "fmp4", false: "mpegts"}[form == "fmp4"])), filepath.Join(dir, "%d.part"), list)...)
	rewrite := func(path string, change func([]byte) []byte) {
		data, _ := os.ReadFile(path) // it may be new
		if err := os.WriteFile(path, change(data), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var whole []byte
	for i := range 3 {
		rewrite(filepath.Join(dir, fmt.Sprint(i, ".part")), func(segment []byte) []byte {
			if form == "fmp4" {
				return append(messages(60*i), segment...)
			}
			segment = withCues(t, segment, 60*i)
			whole = append(whole, segment...)
			return segment
		})
	}
	if form == "ts" {
		rewrite(filepath.Join(dir, "film.ts"), func([]byte) []byte { return whole })
		return filepath.Join(dir, "film.ts")
	}
	rewrite(list, func(text []byte) []byte {
		return bytes.Replace(text, []byte("#EXTINF"), fmt.Appendf(nil, `#EXT-X-DATERANGE:ID="old",START-DATE="2030-05-18T13:59:00Z"
#EXT-X-DATERANGE:ID="goal",START-DATE="2030-05-18T14:00:%06.3fZ",DURATION=1.5,X-SCORER="Müller, 9"
#EXT-X-PROGRAM-DATE-TIME:2030-05-18T15:00:00.000+0100
#EXTINF`, float64(Flashes[2])/30), 1)
	})
	return list
}

// messages returns the emsg boxes of the two seconds from a picture on.
func messages(first int) (boxes []byte) {
	for i, data := range [][]byte{Splice(7, true, 0), Tag, nil, Splice(7, false, 0)} {
		if after := Flashes[i] - first; data != nil && after >= 0 && after < 60 {
			scheme := map[bool]string{true: "https://aomedia.org/emsg/ID3", false: "urn:scte:scte35:2013:bin"}[i == 1]
			box := slices.Concat([]byte("emsg\x00\x00\x00\x00"+scheme+"\x00\x00"), []byte{0, 0, 0, 30, 0, 0, 0, byte(after), 15: 0}, data)
			boxes = append(binary.BigEndian.AppendUint32(boxes, uint32(4+len(box))), box...)
		}
	}
	return boxes
}

// withCues adds two tracks to a segment that begins with a picture. Each splice is sent with every segment until its own.
func withCues(t testing.TB, segment []byte, first int) []byte {
	var start int64
	for d := astits.NewDemuxer(t.Context(), bytes.NewReader(segment)); start == 0; {
		if data, err := d.NextData(); err != nil {
			t.Fatal(err)
		} else if data.PID == picturePID {
			start = data.PES.Header.OptionalHeader.PTS.Base
		}
	}
	at := func(i int) int64 { return (start + ticksAFrame*int64(Flashes[i]-first)) % tsWrap }
	var out bytes.Buffer
	m := astits.NewMuxer(t.Context(), &out)
	for i, kind := range []astits.StreamType{astits.StreamTypeH264Video, astits.StreamTypeAACAudio, astits.StreamTypeSCTE35, astits.StreamTypeMetadata} {
		m.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: picturePID + uint16(i), StreamType: kind})
	}
	m.SetPCRPID(picturePID)
	m.WriteTables()
	for _, i := range []int{0, 3} {
		if Flashes[i] >= first {
			out.Write(slices.Concat([]byte{0x47, 0x40 | splicePID>>8, splicePID & 0xff, 0x10 | byte(i), 0}, Splice(7, i == 0, at(i)), bytes.Repeat([]byte{0xff}, 188))[:188])
		}
	}
	if after := Flashes[1] - first; after >= 0 && after < 60 {
		m.WriteData(tagAt(at(1)))
	}
	for packet := range slices.Chunk(segment, 188) {
		if binary.BigEndian.Uint16(packet[1:])&0x1fff != tablePID {
			out.Write(packet)
		}
	}
	return out.Bytes()
}

func tagAt(at int64) *astits.MuxerData {
	return &astits.MuxerData{PID: tagPID, PES: &astits.PESData{Data: Tag, Header: &astits.PESHeader{StreamID: astits.StreamIDPrivateStream1,
		OptionalHeader: &astits.PESOptionalHeader{MarkerBits: 2, PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS, PTS: &astits.ClockReference{Base: at}}}}}
}
