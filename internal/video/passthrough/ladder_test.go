package passthrough

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/video/media"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func ffmpeg(t testing.TB, dir string, input []byte, args string) []byte {
	t.Helper()
	var complaints strings.Builder
	cmd := exec.Command("ffmpeg", strings.Fields("-v error -xerror "+args)...)
	cmd.Dir, cmd.Stdin, cmd.Stderr = dir, bytes.NewReader(input), &complaints
	out, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("ffmpeg %s: %v\n%s", args, err, &complaints)
	}
	return out
}

// recipe is a ladder of two renditions, as ffmpeg makes them. Every second has a white picture at its start, with a click.
type recipe struct {
	fps     string // the default is 25
	seconds int    // and 12
	video   string // options for both
	upper   string // and for the upper
	sound   string
	hls     string
	apart   bool // the sound has a playlist of its own
	mute    bool
}

// make returns the path of the master playlist. The renditions' are 0.m3u8 and 1.m3u8.
func (r recipe) make(t testing.TB) string {
	dir, streams, maps := t.TempDir(), "v:0,a:0 v:1,a:1", "-map 1 -map 1"
	if r.apart {
		streams, maps = "v:0,agroup:a v:1,agroup:a a:0,agroup:a,default:yes,language:en", "-map 1"
	} else if r.mute {
		streams, maps = "v:0 v:1", ""
	}
	if r.fps == "" {
		r.fps = "25"
	}
	if r.seconds == 0 {
		r.seconds = 12
	}
	cmd := exec.Command("ffmpeg", append(strings.Fields(fmt.Sprintf(
		`-v error -f lavfi -i testsrc2=s=160x90:r=%s,drawbox=c=white:t=fill:enable=lt(mod(t\,1)\,0.1) -f lavfi -i aevalsrc=sin(6000*t)*lt(mod(t\,1)\,0.1):s=48000 `+
			"-t %d -map 0 -map 0 %s -s:v:0 96x54 -c:v libx264 -threads 1 -preset veryfast -sc_threshold 0 -b:v:0 60k -b:v:1 150k -c:a aac -ac 2 -b:a 48k %s %s %s "+
			"-f hls -hls_list_size 0 -master_pl_name master.m3u8 %s", r.fps, r.seconds, maps, r.video, r.upper, r.sound, r.hls)), "-var_stream_map", streams, "%v.m3u8")...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatal(err, string(out))
	}
	return filepath.Join(dir, "master.m3u8")
}

// rewrite changes a file that is beside a master playlist.
func rewrite(master, name string, change func(string) string) {
	path := filepath.Join(filepath.Dir(master), name)
	text, _ := os.ReadFile(path)
	if err := os.WriteFile(path, []byte(change(string(text))), 0o600); err != nil {
		panic(err)
	}
}

// broadcast is what came of a ladder.
type broadcast struct {
	behind []time.Duration // each segment, when it went out
	*Ladder
	segments [][][]byte
	log      string
	health   Health // at the last segment of a live one
	err      error
}

func pass(t testing.TB, c Config) (b broadcast) {
	var log bytes.Buffer
	c.Hurry = true
	if b.Ladder, b.err = Open(t.Context(), c, slog.New(slog.NewTextHandler(&log, nil))); b.err == nil {
		defer b.Close()
		b.err = b.Run(t.Context(), func(layers [][]byte) error {
			b.segments = append(b.segments, layers)
			return nil
		})
	}
	b.log = log.String()
	return b
}

// recording returns what `watch` writes for a viewer with so many layers.
func (b broadcast) recording(layers int) (file []byte) {
	var m media.Muxer
	for _, segment := range b.segments {
		f := must(m.Mux(segment[:layers]))
		if file == nil {
			file = f.Init
		}
		file = append(file, f.Data...)
	}
	return file
}

// television returns what a relay serves as a variant.
func (b broadcast) television(layers int) (file []byte) {
	for i, segment := range b.segments {
		length := b.Segment
		if media.IsLong(segment[0], length) {
			length += length / 1000
		}
		file = append(file, must(media.MuxTransport(segment[:layers], uint32(i+1), length)).Data...)
	}
	return file
}

// sums returns a checksum of each picture of a file or, if it has no name, of some bytes.
func sums(t testing.TB, name string, file []byte) (all []string) {
	for line := range strings.Lines(string(ffmpeg(t, "", file, "-i "+name+" -map 0:v:0 -fps_mode passthrough -enc_time_base:v 1:90000 -noautoscale -f framecrc -"))) {
		if fields := strings.Fields(line); line[0] != '#' {
			all = append(all, fields[5])
		}
	}
	return all
}

// offsets returns how long after each white picture its click comes.
func offsets(t testing.TB, file []byte) (all []time.Duration) {
	onsets := func(args string, on func(value float64) bool) (times []float64) {
		at, was := 0.0, true
		for line := range strings.Lines(string(ffmpeg(t, "", file, "-copyts -i - "+args+" -f null -"))) {
			var value float64
			if _, text, found := strings.Cut(line, "pts_time:"); found {
				fmt.Sscan(text, &at)
			} else if _, err := fmt.Sscan(line[strings.Index(line, "=")+1:], &value); err == nil {
				if on(value) && !was {
					times = append(times, at)
				}
				was = on(value)
			}
		}
		return times
	}
	flashes := onsets("-an -fps_mode passthrough -enc_time_base:v 1:90000 -vf signalstats,metadata=print:key=lavfi.signalstats.YAVG:file=-", func(luma float64) bool { return luma > 220 })
	const level = "lavfi.astats.Overall.Peak_level"
	clicks := onsets("-vn -af asetnsamples=96,astats=metadata=1:reset=1:measure_perchannel=none:measure_overall=Peak_level,ametadata=print:key="+level+":file=-", func(db float64) bool { return db > -12 })
	for _, flash := range flashes {
		nearest := time.Hour
		for _, click := range clicks {
			if d := time.Duration((click - flash) * float64(time.Second)); d.Abs() < nearest.Abs() {
				nearest = d
			}
		}
		all = append(all, nearest)
	}
	return all
}

// inStep checks that a file has so many flashes, each with its click within some time.
func inStep(t testing.TB, what string, file []byte, flashes int, most time.Duration) {
	t.Helper()
	all := offsets(t, file)
	for _, d := range all {
		if d.Abs() > most {
			t.Errorf("%s: the clicks are after their flashes by %v", what, all)
			break
		}
	}
	if len(all) != flashes {
		t.Errorf("%s has %d flashes", what, len(all))
	}
}
