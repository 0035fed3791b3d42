package passthrough

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timeline"
)

const (
	ms   = time.Millisecond
	cmaf = " -hls_segment_type fmp4"
)

// keys returns the options for key frames at just some times.
func keys(times string) string {
	return "-g 999 -force_key_frames:v:0 " + times + " -force_key_frames:v:1 " + times
}

var usual = recipe{video: "-g 50", hls: "-hls_time 2"}

func TestLaddersThatPeopleHaveGoOutWithTheSamePicturesAndTheSoundInStep(t *testing.T) {
	for name, c := range map[string]struct {
		recipe
		segment time.Duration
		off     time.Duration // by which a click may be: at 29.97, flashes themselves come up to a frame after the second
		long    int           // segments
	}{
		"2 s of TS":                     {usual, 2 * time.Second, 5 * ms, 0},
		"6 s of TS, cut into seconds":   {recipe{video: "-g 25", hls: "-hls_time 6"}, time.Second, 5 * ms, 0},
		"1 s of TS, joined in twos":     {recipe{video: "-g 25", hls: "-hls_time 1", apart: true}, 2 * time.Second, 5 * ms, 0},
		"4 s of CMAF, with sound apart": {recipe{video: "-g 50", hls: "-hls_time 4" + cmaf, apart: true}, 2 * time.Second, 5 * ms, 0},
		"CMAF in one file":              {recipe{video: "-g 25", hls: "-hls_time 2 -hls_flags single_file" + cmaf}, time.Second, 5 * ms, 0},
		"1.92 s, and 44.1 kHz in mono":  {recipe{video: "-g 48", sound: "-ar 44100 -ac 1", hls: "-hls_time 3.84"}, 1920 * ms, 5 * ms, 0},
		"59.94 over 29.97":              {recipe{fps: "60000/1001", video: "-r:v:0 30000/1001 -g:v:0 60 -g:v:1 120", hls: "-hls_time 6"}, 2 * time.Second, 38 * ms, 6},
		"29.97, keyed by the clock":     {recipe{fps: "30000/1001", seconds: 40, video: "-force_key_frames expr:gte(t,n_forced*2)", hls: "-hls_time 4"}, 2 * time.Second, 72 * ms, 16},
		"more key frames at scenes":     {recipe{video: keys("0,0.6,1,1.96,2,3,4,4.04,5,6,7,7.5,8,9,10,11"), hls: "-hls_time 2"}, time.Second, 5 * ms, 0},
		"times that wrap":               {recipe{video: "-g 50", hls: "-hls_time 2 -output_ts_offset 95438", apart: true}, 2 * time.Second, 5 * ms, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			master := c.make(t)
			b := pass(t, Config{Input: master, Segment: c.segment})
			if b.err != nil || strings.Contains(b.log, "ERROR") {
				t.Fatal(b.err, b.log)
			}
			for j := range 2 {
				want := sums(t, filepath.Join(filepath.Dir(master), fmt.Sprint(j, ".m3u8")), nil)
				for what, file := range map[string][]byte{"the recording": b.recording(j + 1), "the relay's HLS": b.television(j + 1)} {
					if c.long == 16 && what != "the recording" {
						continue // its times jump at the change of length, which only a playlist can mark
					}
					if got := sums(t, "-", file); !slices.Equal(got, want) {
						t.Errorf("%s of layer %d has %d pictures, and they are not the source's %d", what, j+1, len(got), len(want))
					}
					if j == 1 {
						inStep(t, what, file, max(c.seconds, 12)-1, c.off)
					}
				}
			}
			long := slices.IndexFunc(append(b.segments, [][]byte{nil}), func(s [][]byte) bool { return !media.IsLong(s[0], c.segment) })
			if long != c.long || slices.ContainsFunc(b.segments[long:], func(s [][]byte) bool { return media.IsLong(s[0], c.segment) }) {
				t.Errorf("the first %d segments are long, or some later ones are", long)
			}
			if b.Kbps[0] < 70 || b.Kbps[0] > 190 || b.Kbps[1] < 130 || b.Kbps[1] > 260 {
				t.Error("the ladder is", b.Kbps)
			}
		})
	}
}

func TestALadderThatDoesNotFitIsRefusedAtOnceWithTheReasonAndTheRemedy(t *testing.T) {
	in := func(name, old, new string) func(string) {
		return func(master string) {
			rewrite(master, name, func(text string) string { return strings.ReplaceAll(text, old, new) })
		}
	}
	noCodecs := func(master string) {
		rewrite(master, "master.m3u8", func(text string) string { return regexp.MustCompile(`,CODECS=".*"`).ReplaceAllString(text, "") })
	}
	short := func(r recipe) recipe {
		r.seconds, r.video, r.hls = max(r.seconds, 6), "-g 50 "+r.video, "-hls_time 2 "+r.hls
		return r
	}
	for want, c := range map[string]struct {
		recipe
		Config
		change func(master string)
	}{
		"are 2s apart, and the broadcast's segments last 1s; .* segment_ms = 2000 and delay_ms = 8000": {Config: Config{Segment: time.Second}},
		"are 2s apart.* segment_ms = 2000":                                              {recipe: recipe{fps: "30000/1001", video: "-g 60"}, Config: Config{Segment: time.Second}},
		"segment_ms = 1920":                                                             {recipe: recipe{video: "-g 48"}},
		"segment_ms = 10000 and delay_ms = 40000":                                       {recipe: recipe{video: "-g 250", seconds: 31}},
		"uneven times.* every 2s":                                                       {recipe: recipe{video: keys("0,2,3.4,5.4,7.4"), seconds: 9}},
		"rendition 2 are not aligned with those of rendition 1;":                        {recipe: recipe{upper: "-g:v:1 60"}},
		"rendition 2: it is in H265, not H.264; choose with --renditions from 1 .96x54": {recipe: recipe{upper: "-c:v:1 libx265 -x265-params log-level=none"}, change: noCodecs},
		"no rendition in H.264, only hvc1":                                              {change: in("master.m3u8", "avc1", "hvc1")},
		"rendition 2: it has more than 8 bits or 4:2:0":                                 {recipe: recipe{upper: "-pix_fmt:v:1 yuv422p"}},
		"rendition 2: it is 2560x1440 .* most is 1920x1080 at 60":                       {recipe: recipe{fps: "2", video: "-g 4", upper: "-s:v:1 2560x1440 -preset ultrafast"}},
		"its sound is in AC3; have its encoder make AAC-LC":                             {recipe: recipe{sound: "-c:a ac3"}},
		"its sound has more than two channels":                                          {recipe: recipe{sound: "-ac 6", apart: true}},
		"its sound is at 24000 Hz":                                                      {recipe: recipe{sound: "-ar 24000"}},
		`rendition 1: .*"SAMPLE-AES".* without DRM`:                                     {change: in("0.m3u8", "#EXT-X-MEDIA-SEQ", "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"skd://x\"\n#EXT-X-MEDIA-SEQ")},
		"rendition 1: it is encrypted for DRM; ask":                                     {recipe: recipe{hls: cmaf}},
		"it has 11 renditions, .* at most 8; choose about three with --renditions": {Config: Config{Renditions: []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}}, change: func(master string) {
			for i := range 9 {
				rewrite(master, "master.m3u8", func(text string) string {
					return fmt.Sprintf("%s\n#EXT-X-STREAM-INF:BANDWIDTH=%d\nx%[2]d.m3u8\n", text, 1e6*(i+1))
				})
			}
		}},
		"come to 4. MB a segment, and the most is 32; choose": {change: func(master string) {
			rewrite(master, "master.m3u8", func(text string) string {
				return regexp.MustCompile(`:BANDWIDTH.*,RESOLUTION=160`).ReplaceAllString(text, ":BANDWIDTH=200000000,RESOLUTION=160")
			})
		}},
		`it has 2 renditions, and the broadcast's ladder is \[400 1200 2400\]; .*--new`: {Config: Config{Ladder: []int{400, 1200, 2400}}},
		`rendition 2 has \d+ kbit/s, and the broadcast's layer 2 has only 50;`:          {Config: Config{Ladder: []int{400, 50}}},
		`--renditions is \[3\], but it has 1 .*, 2 `:                                    {Config: Config{Renditions: []int{3}}},
		`it has no sound "fr", only 1 \(en`:                                             {recipe: recipe{apart: true}, Config: Config{Sound: "fr"}},
		"names sound, but its first segments have none":                                 {recipe: recipe{mute: true}, change: in("master.m3u8", `CODECS="`, `CODECS="mp4a.40.2,`)},
		"it is not an HLS playlist; give the address":                                   {change: in("master.m3u8", "#EXTM3U", "<MPD>")},
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			if c.Input = short(c.recipe).make(t); c.change != nil {
				c.change(c.Input)
			}
			if strings.Contains(want, "encrypted") {
				rewrite(c.Input, "init_0.mp4", func(header string) string {
					at := strings.LastIndex(header, "avc1")
					return header[:at] + "encv" + header[at+4:]
				})
			}
			if c.Segment == 0 {
				c.Segment = 2 * time.Second
			}
			began := time.Now()
			if b := pass(t, c.Config); b.Ladder != nil || !regexp.MustCompile(want).MatchString(b.err.Error()) || strings.Contains(b.err.Error(), "\n") || time.Since(began) > 10*time.Second {
				t.Errorf("after %v got %v; want %s", time.Since(began), b.err, want)
			}
		})
	}
}

func TestAFeedThatIsNotHLSIsRefusedWithoutItsSecret(t *testing.T) {
	if err := pass(t, Config{Input: "srt://127.0.0.1:1?passphrase=hunter2hunter2"}).err; err == nil || !strings.Contains(err.Error(), "by srt") || strings.Contains(err.Error(), "hunter2") {
		t.Error(err)
	}
}

func TestWhatCanBeUsedIsChosenFromAMixedLadder(t *testing.T) {
	t.Parallel()
	master := recipe{video: "-g 50", sound: "-ar:a:0 24000", hls: "-hls_time 2"}.make(t)
	rewrite(master, "master.m3u8", func(text string) string {
		return text + `#EXT-X-STREAM-INF:BANDWIDTH=64000,CODECS="mp4a.40.2"
sound.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=900000,RESOLUTION=3840x2160,CODECS="hvc1.2.4.L153.B0,mp4a.40.2"
hevc.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=600000,RESOLUTION=160x90,CODECS="avc1.64000b,ac-3"
1.m3u8
`
	})
	b := pass(t, Config{Input: master})
	if b.err != nil || len(b.Kbps) != 2 || b.Segment != 2*time.Second {
		t.Fatal(b.err, b.Ladder)
	}
	inStep(t, "the base, with the upper's sound,", b.recording(1), 11, 5*ms)
	for _, c := range []Config{{Input: master, Renditions: []int{2}}, {Input: filepath.Join(filepath.Dir(master), "1.m3u8")}} {
		if one := pass(t, c); one.err != nil || len(one.Kbps) != 1 || !slices.Equal(sums(t, "-", one.recording(1)), sums(t, "-", b.recording(2))) {
			t.Error("the upper alone:", one.err)
		}
	}
}

func TestALadderWithNoSoundIsSilent(t *testing.T) {
	t.Parallel()
	b := pass(t, Config{Input: recipe{video: "-g 50", hls: "-hls_time 2", mute: true}.make(t)})
	if b.err != nil || !strings.Contains(b.log, "no sound") {
		t.Fatal(b.err, b.log)
	}
	if sound := ffmpeg(t, "", b.recording(2), "-i - -f s16le -"); len(sound) < 12*media.SampleRate*media.SampleLen || len(bytes.Trim(sound, "\x00")) > 0 {
		t.Error(len(sound), "bytes of sound are not 12 s of silence")
	}
}

func TestPicturesGoOnThroughSegmentsWhoseSoundHasDroppedOut(t *testing.T) {
	t.Parallel()
	b := pass(t, Config{Input: recipe{video: "-g 50", sound: `-af aselect=not(between(t\,5.5\,8.5))`, hls: "-hls_time 2"}.make(t)})
	if b.err != nil || len(sums(t, "-", b.recording(2))) != 300 || (b.Health().Silent-3*time.Second).Abs() > 400*ms || !strings.Contains(b.log, "the sound is back") {
		t.Error(b.err, len(b.segments), b.Health(), b.log)
	}
}

const timeOwner = "com.apple.streaming.transportStreamTimestamp\x00"

// Apple's own tools put sound in files with no container.
func TestPackedSoundIsInStep(t *testing.T) {
	t.Parallel()
	master := recipe{video: "-g 50", hls: "-hls_time 2", apart: true}.make(t)
	for _, path := range must(filepath.Glob(filepath.Join(filepath.Dir(master), "2?.ts"))) {
		at := must(newDemuxer(demux.Leading(nil), false, usualSound).read(playlist.Segment{Data: must(os.ReadFile(path))})).packets[0].at
		frame := fmt.Appendf(nil, "PRIV\x00\x00\x00\x35\x00\x00%s\x00\x00\x00\x00%s", timeOwner, []byte{byte(at >> 24), byte(at >> 16), byte(at >> 8), byte(at)})
		packed := slices.Concat([]byte("ID3\x04\x00\x00\x00\x00\x00\x3f"), frame, ffmpeg(t, "", nil, "-i "+path+" -c copy -f adts -"))
		rewrite(master, filepath.Base(path), func(string) string { return string(packed) })
	}
	b := pass(t, Config{Input: master})
	if b.err != nil {
		t.Fatal(b.err)
	}
	inStep(t, "the recording", b.recording(2), 11, 5*ms)
}

func TestCaptionsAreKept(t *testing.T) {
	t.Parallel()
	source, dir := mediatest.Captioned(t, "25", "KICK OFF", "A GOAL", "HALF TIME", "FULL TIME"), t.TempDir()
	words := func(file []byte) string {
		return regexp.MustCompile(`(?m)^[\d:, >-]*$`).ReplaceAllString(mediatest.Captions(t, file), "")
	}
	want := words(must(os.ReadFile(source)))
	for _, kind := range []string{"", cmaf} {
		ffmpeg(t, dir, nil, "-y -i "+source+" -c:v libx264 -g 25 -sc_threshold 0 -f hls -hls_time 2"+kind+" live.m3u8")
		b := pass(t, Config{Input: filepath.Join(dir, "live.m3u8")})
		if b.err != nil || !strings.Contains(want, "HALF TIME") || words(b.recording(1)) != want || words(b.television(1)) != want {
			t.Errorf("%q: the captions are not the source's: %v", kind, b.err)
		}
	}
}

func FuzzDemux(f *testing.F) {
	for _, kind := range []string{"", cmaf} {
		dir := filepath.Dir(recipe{fps: "2", seconds: 1, video: "-b:v 5k", sound: "-ar 8000", hls: kind}.make(f))
		header, _ := os.ReadFile(filepath.Join(dir, "init_0.mp4"))
		f.Add(header, must(os.ReadFile(must(filepath.Glob(filepath.Join(dir, "00.*")))[0])))
	}
	f.Add([]byte{}, []byte("ID3\x04\x00\x00\x00\x00\x00\x35"+timeOwner+"\x00\x00\x00\x00\x00\x00\x00\x01\xff\xf1\x4c\x80\x01\x1f\xfc\x00"))
	f.Fuzz(func(t *testing.T, header, data []byte) {
		p, err := newDemuxer(demux.Leading(nil), false, usualSound).read(playlist.Segment{Header: header, Data: data})
		if s := (&source{line: timeline.New(), log: slog.New(slog.DiscardHandler)}); err == nil {
			if s.add(p); playable(s) == nil {
				n, end, _ := s.cut(s.pictures[0].shown+second, s.slack())
				if track := place(s.pictures[:n], end, true, slot{length: media.VideoScale}); len(track.Samples) == 0 {
					t.Fatal("a segment has no pictures")
				}
			}
		}
	})
}

func TestPixelsThatAreNotSquareAreDeclaredToBrowsers(t *testing.T) {
	t.Parallel()
	b := pass(t, Config{Input: recipe{seconds: 6, video: "-g 50 -bsf:v h264_metadata=sample_aspect_ratio=64/45", hls: "-hls_time 2"}.make(t)})
	if b.err != nil || !bytes.Contains(b.segments[0][0], []byte("pasp\x00\x00\x00\x40\x00\x00\x00\x2d")) || len(sums(t, "-", b.recording(2))) != 150 {
		t.Error("the base has no such box, or does not play:", b.err)
	}
}
