package mediatest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/asticode/go-astits"
)

// TaggedSound returns the path of a ladder of four seconds, at 30 pictures a second, whose sound has a list of its own, in the form "mpegts", "fmp4" or "packed".
// Only the sound has [Tag], at the second of [Flashes]. Every list has the date range "all" at 1 s, and only the upper rendition has "upper" at 3 s.
func TaggedSound(t testing.TB, form string) string {
	t.Helper()
	dir := t.TempDir()
	rewrite := func(name string, change func([]byte) []byte) {
		data, _ := os.ReadFile(filepath.Join(dir, name))
		if err := os.WriteFile(filepath.Join(dir, name), change(data), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	FFmpeg(t, nil, append(strings.Fields(`-f lavfi -i color=s=64x36:r=30:d=4 -f lavfi -i sine=d=4:r=48000 -map 0 -map 0 -map 1 -c:v libx264 -preset ultrafast -g 30 -b:v:0 50k -b:v:1 200k
		-c:a aac -ac 2 -hls_time 2 -hls_playlist_type vod -master_pl_name master.m3u8 -hls_segment_type `+strings.Replace(form, "packed", "mpegts", 1)),
		"-var_stream_map", "v:0,agroup:x v:1,agroup:x a:0,agroup:x,default:yes", "-hls_segment_filename", filepath.Join(dir, "%v-%d.part"), filepath.Join(dir, "%v.m3u8"))...)
	parts, _ := filepath.Glob(filepath.Join(dir, "2-*.part"))
	for n, path := range parts {
		rewrite(filepath.Base(path), func(segment []byte) []byte { return tagged(t, form, segment, n == 1) })
	}
	for n, more := range []string{"", "#EXT-X-DATERANGE:ID=\"upper\",START-DATE=\"2030-05-18T14:00:03Z\"\n", ""} {
		rewrite(fmt.Sprint(n, ".m3u8"), func(text []byte) []byte {
			const all = "#EXT-X-DATERANGE:ID=\"all\",START-DATE=\"2030-05-18T14:00:01Z\"\n#EXT-X-PROGRAM-DATE-TIME:2030-05-18T14:00:00Z\n#EXTINF"
			return bytes.Replace(text, []byte("#EXTINF"), []byte(more+all), 1)
		})
	}
	return filepath.Join(dir, "master.m3u8")
}

// tagged gives a segment of sound its form. The second is given the tag.
func tagged(t testing.TB, form string, segment []byte, isSecond bool) []byte {
	if form == "fmp4" && isSecond {
		return append(messages(60), segment...)
	} else if form == "fmp4" {
		return segment
	}
	var out bytes.Buffer
	m := astits.NewMuxer(t.Context(), &out)
	m.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: picturePID, StreamType: astits.StreamTypeAACAudio})
	m.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: tagPID, StreamType: astits.StreamTypeMetadata})
	m.SetPCRPID(picturePID)
	start, sound := int64(-1), []byte(nil)
	d := astits.NewDemuxer(t.Context(), bytes.NewReader(segment))
	for data, err := d.NextData(); err == nil; data, err = d.NextData() {
		if data.PES == nil {
			continue
		}
		if start < 0 {
			start = data.PES.Header.OptionalHeader.PTS.Base
		}
		if sound == nil && isSecond {
			m.WriteData(tagAt(start + ticksAFrame*int64(Flashes[1]-60)))
		}
		sound = append(sound, data.PES.Data...)
		m.WriteData(&astits.MuxerData{PID: picturePID, PES: data.PES})
	}
	if form == "packed" {
		return packed(start, sound, isSecond)
	}
	return out.Bytes()
}

// packed is as Apple's tools write it, with the tag between two frames of ADTS.
func packed(start int64, sound []byte, hasTag bool) []byte {
	const stamp = "ID3\x04\x00\x00\x00\x00\x00\x3fPRIV\x00\x00\x00\x35\x00\x00com.apple.streaming.transportStreamTimestamp\x00"
	if hasTag {
		at := 0
		for range (Flashes[1] - 60) * 1600 / 1024 {
			at += int(binary.BigEndian.Uint32(sound[at+2:]) >> 5 & 0x1fff)
		}
		sound = slices.Concat(sound[:at], Tag, sound[at:])
	}
	return append(binary.BigEndian.AppendUint64([]byte(stamp), uint64(start)), sound...)
}
