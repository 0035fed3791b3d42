package trials

// The forms in which a plan is written. Each returns the input that an encoder is given.

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

// pictures stands for their track, beside those of the sound.
const pictures = -1

type writer struct {
	*stock
	plan
	dir string
}

func (w writer) save(name string, data []byte) string {
	must(0, os.WriteFile(filepath.Join(w.dir, name), data, 0o600))
	return filepath.Join(w.dir, name)
}

func (w writer) adts(track, from, to int) []byte {
	var packets mpeg4audio.ADTSPackets
	for _, unit := range w.sounds[track][from:to] {
		packets = append(packets, &mpeg4audio.ADTSPacket{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: media.SampleRate,
			ChannelConfig: 1, AU: unit})
	}
	return must(packets.Marshal())
}

// transport returns a part as MPEG-TS, with some of its tracks. The sound is a little ahead of the pictures.
func (w writer) transport(p part, has func(track int) bool) []byte {
	var out bytes.Buffer
	m := astits.NewMuxer(context.Background(), &out)
	write := func(pid uint16, at int, data []byte) {
		stamp := &astits.ClockReference{Base: (p.clock + int64(at)) & (timed.Wrap - 1)}
		head := &astits.PESOptionalHeader{MarkerBits: 2, PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS, PTS: stamp}
		must(m.WriteData(&astits.MuxerData{PID: pid, PES: &astits.PESData{Header: &astits.PESHeader{OptionalHeader: head}, Data: data}}))
	}
	for i, track := range p.tracks {
		if tag := (&astits.DescriptorISO639LanguageAndAudioType{Language: []byte(languages[track])}); has(track) {
			described := []*astits.Descriptor{{Tag: astits.DescriptorTagISO639LanguageAndAudioType, Length: 4, ISO639LanguageAndAudioType: tag}}
			m.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: p.pid(i), StreamType: astits.StreamTypeAACAudio,
				ElementaryStreamDescriptors: described})
			m.SetPCRPID(p.pid(i))
		}
	}
	if has(pictures) {
		m.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: 256, StreamType: astits.StreamTypeH264Video})
		m.SetPCRPID(256)
	}
	if _, err := m.WriteTables(); err != nil { // it has no track
		return nil
	}
	next, last := p.packets()
	for n := p.second * fps; n < (p.second+1)*fps; n++ {
		for ; next < last && next*packetTicks < (n+3)*frameTicks; next = min(next+5, last) {
			for i, track := range p.tracks {
				if has(track) {
					write(p.pid(i), next*packetTicks, w.adts(track, next, min(next+5, last)))
				}
			}
		}
		if has(pictures) {
			write(256, n*frameTicks, must(h264.AnnexB(append([][]byte{{9, 0xf0}}, w.pictures[n]...)).Marshal()))
		}
	}
	return out.Bytes()
}

func every(int) bool { return true }

func (w writer) packed(p part, track int) []byte {
	const tag = "ID3\x04\x00\x00\x00\x00\x00\x3fPRIV\x00\x00\x00\x35\x00\x00com.apple.streaming.transportStreamTimestamp\x00"
	from, to := p.packets()
	return append(binary.BigEndian.AppendUint64([]byte(tag), uint64(p.clock+int64(from*packetTicks))&(timed.Wrap-1)),
		w.adts(track, from, to)...)
}

// header saves that of a track in MP4, and returns its name. All have one timescale.
func (w writer) header(track int) string {
	t := &fmp4.InitTrack{ID: 1, TimeScale: second, Codec: &codecs.H264{SPS: w.sps, PPS: w.pps}}
	if track != pictures {
		t.Codec = &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC,
			SampleRate: media.SampleRate, ChannelConfig: 1}}
	}
	var out seekablebuffer.Buffer
	must(0, (&fmp4.Init{Tracks: []*fmp4.InitTrack{t}}).Marshal(&out))
	return filepath.Base(w.save(fmt.Sprint(track, ".mp4"), out.Bytes()))
}

func (w writer) fragment(p part, track int) []byte {
	run := &fmp4.PartTrack{ID: 1, BaseTime: uint64(p.clock + int64(p.second)*second)}
	if from, to := p.packets(); track != pictures {
		run.BaseTime = uint64(p.clock + int64(from*packetTicks))
		for _, unit := range w.sounds[track][from:to] {
			run.Samples = append(run.Samples, &fmp4.Sample{Duration: packetTicks, Payload: unit})
		}
	} else {
		for n, units := range w.pictures[p.second*fps:][:fps] {
			run.Samples = append(run.Samples, &fmp4.Sample{Duration: frameTicks, IsNonSyncSample: n > 0, Payload: must(h264.AVCC(units).Marshal())})
		}
	}
	var out seekablebuffer.Buffer
	must(0, (&fmp4.Part{Tracks: []*fmp4.PartTrack{run}}).Marshal(&out))
	return out.Bytes()
}

func (w writer) webVTT(p part, head string, start int64) []byte {
	text := "WEBVTT\n" + head + "\n"
	at := func(frame int64) string {
		d := time.Duration(start+frame*frameTicks) * (time.Second / 10_000) / 9
		return fmt.Sprintf("%02d:%02d:%06.3f", d/time.Hour, d/time.Minute%60, (d % time.Minute).Seconds())
	}
	if words := w.words(p.second*fps + 5); words != "" {
		text += at(5) + " --> " + at(20) + "\n" + words + "\n"
	}
	return []byte(text)
}

// stream is one transport stream.
func (w writer) stream() string {
	var all []byte
	for _, p := range w.plan {
		if !p.lost {
			all = append(all, w.transport(p, every)...)
		}
	}
	return w.save("feed.ts", all)
}

// list saves a media playlist. A segment that is lost, or that a track lacks, is marked as a gap.
func (w writer) list(name, head string, segment func(part) []byte) {
	text := "#EXTM3U\n#EXT-X-TARGETDURATION:1\n" + head
	for _, p := range w.plan {
		data := segment(p)
		text += map[bool]string{true: "#EXT-X-DISCONTINUITY\n"}[p.breaks] + map[bool]string{true: "#EXT-X-GAP\n"}[p.lost || data == nil]
		text += "#EXTINF:1,\n" + filepath.Base(w.save(fmt.Sprint(name, "-", p.second), data)) + "\n"
	}
	w.save(name+".m3u8", []byte(text+"#EXT-X-ENDLIST\n"))
}

// ladder has the pictures in "mpegts" or "fmp4", and the sound "muxed" with them, or apart in either of those, or "packed".
func (w writer) ladder(video, sound string) string {
	lists := func(name string, track int, form string) {
		head := ""
		if form == "fmp4" {
			head = fmt.Sprintf("#EXT-X-MAP:URI=%q\n", w.header(track))
		}
		w.list(name, head, func(p part) []byte {
			switch {
			case track != pictures && !slices.Contains(p.tracks, track):
				return nil
			case form == "fmp4":
				return w.fragment(p, track)
			case form == "packed":
				return w.packed(p, track)
			}
			return w.transport(p, func(other int) bool { return other == track || sound == "muxed" })
		})
	}
	lists("low", pictures, video)
	lists("high", pictures, video)
	w.list("words", "", func(p part) []byte {
		head := fmt.Sprintf("X-TIMESTAMP-MAP=MPEGTS:%d,LOCAL:00:00:00.000\n", (p.clock+int64(p.second)*second)&(timed.Wrap-1))
		return w.webVTT(p, head, 0)
	})
	master, groups := "#EXTM3U\n#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"s\",NAME=\"Words\",URI=\"words.m3u8\"\n", `SUBTITLES="s"`
	for track, language := range languages {
		if sound != "muxed" {
			lists(language, track, sound)
			master += fmt.Sprintf("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=%q,LANGUAGE=%[1]q,URI=\"%[1]s.m3u8\"\n", language)
			groups = `SUBTITLES="s",AUDIO="a"`
		}
	}
	return w.save("master.m3u8", fmt.Appendf(nil, "%s#EXT-X-STREAM-INF:BANDWIDTH=100000,%s\nlow.m3u8\n"+
		"#EXT-X-STREAM-INF:BANDWIDTH=900000,%[2]s\nhigh.m3u8\n", master, groups))
}

// manifest is DASH, in which each track has a clock of its own. Each period also lists the segment before it, which is not to be played.
func (w writer) manifest() string {
	text := fmt.Sprintf(`<MPD type="static" mediaPresentationDuration="PT%dS">`, len(w.plan))
	for from, to := 0, 1; from < len(w.plan); from, to = to, to+1 {
		for to < len(w.plan) && !w.plan[to].breaks {
			to++
		}
		text += fmt.Sprintf(`<Period start="PT%dS">`, from)
		text += w.set(from, to, pictures, `contentType="video"`, w.fragment)
		for i, track := range w.plan[from].tracks {
			text += w.set(from, to, track, fmt.Sprintf(`contentType="audio" id="%d" lang=%q`, w.plan[from].pid(i), languages[track]), w.fragment)
		}
		text += w.textSet(from, to)
		text += "</Period>"
	}
	return w.save("feed.mpd", []byte(text+"</MPD>"))
}

// textSet has a period's subtitles in segments, or in one file.
func (w writer) textSet(from, to int) string {
	if len(w.plan)%2 == 0 {
		return w.set(from, to, len(languages), `contentType="text"`,
			func(p part, _ int) []byte { return w.webVTT(p, "", p.clock+int64(p.second)*second) })
	}
	var all []byte
	for _, p := range w.plan[from:to] {
		all = append(append(all, w.webVTT(p, "", int64(p.second-from)*second)...), '\n')
	}
	name := filepath.Base(w.save(fmt.Sprint(from, ".vtt"), all))
	return `<AdaptationSet contentType="text"><Representation id="r"><BaseURL>` + name + "</BaseURL></Representation></AdaptationSet>"
}

func (w writer) set(from, to, track int, attributes string, segment func(part, int) []byte) string {
	clock, first := w.plan[from].clock+int64(3+track)*3*second/2, max(from-1, 0)
	name, header := fmt.Sprint("p", from, "t", track), ""
	if track < len(languages) {
		header = fmt.Sprintf("initialization=%q", w.header(track))
	}
	for _, p := range w.plan[first:to] {
		if p.clock = clock; !p.lost {
			w.save(fmt.Sprint(name, "-", p.second), segment(p, track))
		}
	}
	return strings.Join([]string{
		"<AdaptationSet " + attributes + ">",
		fmt.Sprintf(`<SegmentTemplate timescale="%d" presentationTimeOffset="%d" startNumber="%d" media="%s-$Number$" %s>`, second,
			clock+int64(from)*second, first, name, header),
		fmt.Sprintf(`<SegmentTimeline><S t="%d" d="%d" r="%d"/></SegmentTimeline>`, clock+int64(first)*second, second, to-first-1),
		`</SegmentTemplate><Representation id="r" bandwidth="1"/></AdaptationSet>`,
	}, "")
}
