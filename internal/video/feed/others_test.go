package feed

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/network/extras"
	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/identity"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

const trilingualSeconds = 6

func save(t *testing.T, dir, name, text string) string {
	if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, name)
}

// trilingualHLS returns a master playlist, whose pictures begin at 100 s. Its main sound may be in their segments.
func trilingualHLS(t *testing.T, muxed bool, options ...string) string {
	dir, streams, english := t.TempDir(), "v:0 a:0 a:1 a:2", `,URI="1.m3u8"`
	if muxed {
		streams, english = "v:0,a:0 a:1 a:2", ""
	}
	mediatest.Trilingual(t, filepath.Join(dir, "%v.m3u8"), trilingualSeconds, append(options, "-output_ts_offset", "100", "-hls_time", "1", "-hls_list_size", "0", "-var_stream_map", streams)...)
	last := strings.Count(streams, " ")
	master := fmt.Sprintf(`#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="English",LANGUAGE="en",DEFAULT=YES%s
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="audio_1",LANGUAGE="spa",URI="%d.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="Cymraeg",LANGUAGE="cy",URI="%d.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="a",SUBTITLES="s"
0.m3u8
`, english, last-1, last)
	for i, language := range []string{"ar", "ja"} {
		list := "#EXTM3U\n#EXT-X-TARGETDURATION:1\n"
		for s := range trilingualSeconds {
			name := fmt.Sprint(language, s, ".vtt")
			save(t, dir, name, "\ufeffWEBVTT\r\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:9000000\r\n"+strings.ReplaceAll(mediatest.WebVTT(i, s, s+1), "\n", "\r\n"))
			list += "#EXTINF:1,\n" + name + "\n"
		}
		save(t, dir, language+".m3u8", list+"#EXT-X-ENDLIST\n")
		master += fmt.Sprintf("#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"s\",NAME=\"subtitle_%d\",LANGUAGE=%q,URI=\"%[2]s.m3u8\"\n", i, language)
	}
	return save(t, dir, "master.m3u8", master)
}

// trilingualDASH has each track of subtitles in one file.
func trilingualDASH(t *testing.T) string {
	dir := t.TempDir()
	manifest, _ := os.ReadFile(mediatest.Trilingual(t, filepath.Join(dir, "a.mpd"), trilingualSeconds, "-seg_duration", "1"))
	sets := `<AdaptationSet contentType="text" lang="fr" codecs="stpp"><Representation id="x"><BaseURL>x.mp4</BaseURL></Representation></AdaptationSet>`
	for i, language := range []string{"ar", "ja"} {
		save(t, dir, language+".vtt", "WEBVTT\n"+mediatest.WebVTT(i, 0, trilingualSeconds))
		sets += fmt.Sprintf(`<AdaptationSet mimeType="text/vtt" lang=%q><Representation id="%[1]s"><BaseURL>%[1]s.vtt</BaseURL></Representation></AdaptationSet>`, language)
	}
	return save(t, dir, "a.mpd", strings.Replace(string(manifest), "</Period>", sets+"</Period>", 1))
}

func trilingualFile(name string, options ...string) func(*testing.T) string {
	return func(t *testing.T) string {
		return mediatest.Trilingual(t, filepath.Join(t.TempDir(), name), trilingualSeconds, options...)
	}
}

func isWhite(f media.Frame) bool { return f.Picture[0] > 128 }

func TestCommentariesAndSubtitlesAreTakenFromOrdinaryFeedsAndKeepToTheirPictures(t *testing.T) {
	t.Parallel()
	copyTimes := []string{"-hls_segment_options", "mpegts_copyts=1"}
	for name, c := range map[string]struct {
		input     func(*testing.T) string
		subtitled bool
	}{
		"MPEG-TS":              {trilingualFile("a.ts"), false},
		"MP4":                  {trilingualFile("a.mp4", "-c:s", "mov_text"), true},
		"Matroska":             {trilingualFile("a.mkv", "-c:s", "ass"), true},
		"HLS":                  {func(t *testing.T) string { return trilingualHLS(t, false, copyTimes...) }, true},
		"HLS with muxed sound": {func(t *testing.T) string { return trilingualHLS(t, true, copyTimes...) }, true},
		"HLS in MP4":           {func(t *testing.T) string { return trilingualHLS(t, false, "-hls_segment_type", "fmp4") }, true},
		"DASH":                 {trilingualDASH, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := config(c.input(t))
			cfg.Hurry = true
			frames, log := until(t, cfg, count(25*trilingualSeconds-5))
			for i, f := range frames {
				wantCommentaries(t, i, f, i > 0 && i+1 < len(frames) && isWhite(frames[i-1]) == isWhite(frames[i+1]))
				var want []media.Line
				for n, l := range []extras.Label{{Language: "ar", Name: "العربية"}, {Language: "ja", Name: "日本語"}} {
					if c.subtitled {
						want = append(want, media.Line{Label: l, Text: map[bool]string{true: mediatest.Sayings[n]}[isWhite(f)]})
					}
				}
				if !slices.Equal(f.Subtitles, want) || t.Failed() {
					t.Fatalf("frame %d has the subtitles %q, and should have %q; the log:\n%s", i, f.Subtitles, want, log)
				}
			}
			if !strings.Contains(log, `commentaries="2 es Español, 3 cy Cymraeg"`) || strings.Contains(log, "not carried") || name == "DASH" && !strings.Contains(log, "1 fr (TTML") {
				t.Errorf("the log:\n%s", log)
			}
		})
	}
}

// wantCommentaries checks the level of a frame's too, if it is not next to a change.
func wantCommentaries(t *testing.T, i int, f media.Frame, steady bool) {
	t.Helper()
	if got := fmt.Sprint(f.Labels); got != "[{en English} {es Español} {cy Cymraeg}]" {
		t.Errorf("frame %d has %s", i, got)
		return
	}
	for n, sound := range append([][]byte{f.Sound}, f.Commentaries...) {
		if pitch, level := mediatest.Pitch(sound), mediatest.Loudness(sound); steady && (pitch != mediatest.Tones[n] || (level < 1000) != isWhite(f)) {
			t.Errorf("in frame %d, sound %d is at %d Hz and a level of %.0f; it is white: %v", i, n, pitch, level, isWhite(f))
		}
	}
}

func TestTheOperatorChoosesAndNamesTheTracks(t *testing.T) {
	t.Parallel()
	c := config(trilingualFile("a.mkv", "-c:s", "srt")(t))
	c.Hurry, c.SoundTrack, c.Commentaries, c.Subtitles = true, "cy=S4C", []string{"1=Away\nfans", "fr"}, []string{"ja"}
	frames, log := until(t, c, count(20))
	if f := frames[10]; fmt.Sprint(f.Labels, f.Subtitles) != "[{cy S4C} {en Away fans}] [{{ja 日本語} }]" || mediatest.Pitch(f.Commentaries[0]) != 500 ||
		!strings.Contains(log, "missing=fr") || !strings.Contains(log, "2 spa (not asked for)") {
		t.Errorf("it has %q and %q; the log:\n%s", f.Labels, f.Subtitles, log)
	}
	c.Commentaries, c.Subtitles = []string{None}, []string{None}
	if frames, _ := until(t, c, count(20)); frames[10].Labels != nil || frames[10].Subtitles != nil {
		t.Errorf("asked for none, it has %q and %q", frames[10].Labels, frames[10].Subtitles)
	}
}

func TestAStreamWhoseOtherTracksCannotBeCarriedSaysSo(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]string{"a.mkv": {"-c:s", "srt"}, "a.mp4": {"-movflags", "frag_keyframe+empty_moov"}} {
		film, _ := os.ReadFile(trilingualFile(name, options...)(t))
		said := ""
		demux.Read(bytes.NewReader(film), demux.Sink{Put: func(demux.Kind, *demux.Coding, []byte) {}, Note: func(note string) { said = note }})
		if !strings.Contains(said, "cannot be carried") {
			t.Errorf("of %s it said %q", name, said)
		}
	}
}

func listed(all ...identity.Track) (tracks []demux.Track) {
	for _, t := range all {
		tracks = append(tracks, demux.Track{Track: t})
	}
	return tracks
}

func TestOnlyTracksThatSeemMeantForViewersAreTakenUnasked(t *testing.T) {
	p := picker{most: 1 + extras.MaxCommentaries}
	p.list(listed([]identity.Track{
		{Language: "eng"}, {Language: "en"}, {Language: "und"}, {Language: "deu", Special: true}, {Language: "ger"}, {Language: "\xff\x00"},
		{Language: "pt-BR", Name: strings.Repeat("ã", 99)}, {Language: "fra", Name: "Deutsch"}, {Language: "qaa"}, {Language: "nld"},
	}...), -1)
	p.takeMain("")
	p.take(nil, p.unlikely)
	if got, want := p.names(0), "1 en English, 5 de Deutsch, 7 pt-BR "+strings.Repeat("ã", 28)+", 8 fr Deutsch 2, 9 qaa qaa"; got != want || strings.Count(p.leftOut(), "(") != 5 {
		t.Errorf("it took %s, and left out %q", got, p.leftOut())
	}
}

func FuzzLabelsAreOnesThatTheOriginTakes(f *testing.F) {
	f.Add("zh-Hant-TW-u-co-pinyin", "\x00<b>\u2028")
	f.Add("x-private", " ")
	f.Fuzz(func(t *testing.T, language, name string) {
		var p picker
		p.list(slices.Repeat(listed(identity.Track{Language: language, Name: name}), 2), -1)
		for i := range p.tracks {
			if p.add(i, "", "Main"); media.CheckLabel(p.picked[i].Label, labelsOf(p.picked[:i])) != nil {
				t.Errorf("it made %q", labelsOf(p.picked))
			}
		}
	})
}

func TestACommentaryOrSubtitlesWhoseServerFailsCostTheRestNothing(t *testing.T) {
	t.Parallel()
	files := http.FileServer(http.Dir(filepath.Dir(trilingualHLS(t, false, "-hls_segment_options", "mpegts_copyts=1"))))
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/2.m3u8":
			<-r.Context().Done()
		case "/ar.m3u8":
			http.NotFound(w, r)
		default:
			files.ServeHTTP(w, r)
		}
	}))
	defer site.Close()
	c := config(site.URL + "/master.m3u8")
	c.Hurry = true
	frames, log := until(t, c, count(100))
	if f := frames[70]; mediatest.Pitch(f.Sound) != 500 || f.Commentaries[0] != nil || mediatest.Pitch(f.Commentaries[1]) != 3000 || f.Subtitles[0].Text != "" || f.Subtitles[1].Text == "" {
		t.Errorf("it has %d Hz, and the subtitles %q; the log:\n%s", mediatest.Pitch(f.Sound), f.Subtitles, log)
	}
}

// The backlog can make up for one wait, but not for one after another.
func TestSoundTracksThatStopAreWaitedForOnlyOnce(t *testing.T) {
	const step = media.SampleRate / 25
	for lengths, most := range map[[5]int64]time.Duration{{20, 21, 22, 23, 24}: mostRush, {99, 20, 20, 25, 30}: mostRush / commentaryShare} {
		bubble.Test(t, func(t *testing.T) {
			pictures, began := make(chan block, 99), time.Now()
			var sounds []<-chan block
			for _, length := range lengths {
				track := make(chan block, 100)
				track <- block{expected: true}
				for i := range length {
					track <- block{at: i * step, data: bytes.Repeat([]byte{1}, step*media.SampleLen)}
				}
				sounds = append(sounds, track)
			}
			for i := range int64(60) {
				pictures <- block{at: i * step, rate: 50}
			}
			close(pictures)
			p, heard := &pacer{segment: time.Second, mostFPS: MostFPS, jump: leastJump, patience: mostRush, emit: func(media.Frame, bool, bool) {}}, int64(0)
			p.furnish = func(_ *media.Frame, from, to int64) {
				if p.comment(extras.MaxCommentaries, from, to)[3] != nil {
					heard++
				}
			}
			if p.play(t.Context(), pictures, sounds[0], sounds[1:]...); time.Since(began) > most || heard != lengths[4] {
				t.Errorf("with tracks of %v frames, it waited %v, and had %d of the last", lengths, time.Since(began), heard)
			}
		})
	}
}

// The ffmpeg that reads them is held up after its first cue, as it may be on a busy machine.
func TestAHurriedFilmWaitsForItsSubtitles(t *testing.T) {
	t.Parallel()
	c := config(trilingualFile("a.mkv", "-c:s", "srt")(t))
	slow := filepath.Join(t.TempDir(), "ffmpeg")
	mediatest.Script(t, slow, fmt.Sprintf(`#!/bin/sh
case "$*" in *-copyts*"-c:s text"*) ;; *) exec '%s' "$@";; esac
'%[1]s' "$@" > "$0.all"
at=$(grep -abo ゴール "$0.all" | head -1 | cut -d: -f1)
head -c "$at" "$0.all"; sleep 2; tail -c "+$((at+1))" "$0.all"
`, c.FFmpeg))
	c.FFmpeg = ffmpeg.Program(slow)
	if f := allFrames(t, c)[20]; f.Subtitles[1].Text != mediatest.Sayings[1] {
		t.Errorf("it has %q", f.Subtitles)
	}
}
