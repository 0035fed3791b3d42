package feed

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// voiced returns 8 s of MPEG-TS from some second on. Each track is given as its PID, its language, its pitch and how long it lasts.
func voiced(t *testing.T, from int, tracks ...string) []byte {
	inputs, maps := "-f lavfi -i color=s=128x72:r=25:d=8", " -map 0"
	for i, track := range tracks {
		f := strings.Split(track, ":")
		inputs += fmt.Sprintf(" -f lavfi -i sine=r=48000:f=%s:d=%s", f[2], f[3])
		maps += fmt.Sprintf(" -map %d -streamid %[1]d:%s -metadata:s:a:%d language=%s", i+1, f[0], i, f[1])
	}
	options := fmt.Sprint(" -c:v libx264 -preset ultrafast -c:a aac -output_ts_offset ", 10+from, " -f mpegts -")
	return mediatest.FFmpeg(t, nil, strings.Fields(inputs+maps+options)...)
}

// pitches returns those of a frame's main sound and commentaries, with 0 for silence.
func pitches(f media.Frame) (all []int) {
	for _, sound := range append([][]byte{f.Sound}, f.Commentaries...) {
		all = append(all, 0)
		if len(sound) > 0 && mediatest.Loudness(sound) > 100 {
			all[len(all)-1] = mediatest.Pitch(sound)
		}
	}
	return all
}

func TestAChoiceOfTracksHolds(t *testing.T) {
	t.Parallel()
	const english, talkback, spanish, welsh = "300:eng:500:8", "301:und:3000:8", "302:spa:1500:8", "303:cym:3000:8"
	for name, c := range map[string]struct {
		first, then []string
		want, said  string
	}{
		"the main one pauses":     {[]string{english, talkback}, []string{"300:eng:500:1", talkback}, "[0]", "no sound"},
		"the main one goes":       {[]string{english, talkback}, []string{talkback}, "[0]", "does not list its main sound"},
		"a new one is first":      {[]string{english}, []string{talkback, english}, "[500]", ""},
		"their PIDs are swapped":  {[]string{english, spanish}, []string{"300:spa:1500:8", "302:eng:500:8"}, "[500 1500]", ""},
		"a commentary goes":       {[]string{english, spanish, welsh}, []string{english, welsh}, "[500 0 3000]", ""},
		"an advert has no labels": {[]string{english, spanish}, []string{"400:und:500:8"}, "[500 0]", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := config(written(t, "a.ts", slices.Concat(voiced(t, 0, c.first...), voiced(t, 8, c.then...))))
			cfg.Hurry = true
			frames, log := until(t, cfg, count(15*25))
			if got := fmt.Sprint(pitches(frames[14*25])); got != c.want || !strings.Contains(log, c.said) {
				t.Errorf("it has the pitches %s, and not %s; the log:\n%s", got, c.want, log)
			}
		})
	}
}

func TestARenditionIsFoundAmongTheTracksOfItsSegments(t *testing.T) {
	t.Parallel()
	for name, tracks := range map[string][]string{
		"by language": {"300:spa:1500:8", "301:eng:500:8"},
		"in order":    {"300:und:500:8", "301:und:1500:8"},
	} {
		dir := filepath.Dir(written(t, "a.ts", voiced(t, 0, tracks...)))
		save(t, dir, "v.m3u8", "#EXTM3U\n#EXTINF:8,\na.ts\n#EXT-X-ENDLIST\n")
		c := config(save(t, dir, "master.m3u8", `#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="English",LANGUAGE="en",DEFAULT=YES
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="Spanish",LANGUAGE="es"
#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="a"
v.m3u8
`))
		for c.SoundTrack = range map[string]bool{"": true, "es": true} {
			if got := pitches(allFrames(t, c)[50])[0]; got != map[string]int{"": 500, "es": 1500}[c.SoundTrack] {
				t.Errorf("%s, asked for %q, it has %d Hz", name, c.SoundTrack, got)
			}
		}
	}
}

func TestAPeriodOfDASHMayListItsLanguagesInAnotherOrder(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	text, _ := os.ReadFile(mediatest.Trilingual(t, filepath.Join(dir, "a.mpd"), 4, "-seg_duration", "1"))
	head, rest, _ := strings.Cut(string(text), "<Period")
	sets := strings.Split(rest[strings.Index(rest, "<AdaptationSet"):strings.Index(rest, "</Period>")], "<AdaptationSet")[1:]
	first := "<AdaptationSet" + strings.Join(sets, "<AdaptationSet")
	slices.Reverse(sets)
	second := "<AdaptationSet" + strings.Join(sets, "<AdaptationSet")
	head = strings.Replace(head, "PT4.0S", "PT8.0S", 1)
	frames := allFrames(t, config(save(t, dir, "b.mpd", head+`<Period duration="PT4S">`+first+`</Period><Period>`+second+"</Period></MPD>")))
	if len(frames) != 200 || !slices.Equal(pitches(frames[110]), mediatest.Tones[:]) {
		t.Errorf("of %d frames, one in the second period has the pitches %v", len(frames), pitches(frames[min(110, len(frames)-1)]))
	}
}
