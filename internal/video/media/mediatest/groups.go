package mediatest

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
)

// GroupFPS is the frame rate of [Groups]. At that, x264 ends each second on a picture that others refer to.
const GroupFPS = 25

// Grouped is a one-second segment with four layers: a base, a middle rendition, a top one, and that one's unreferenced frames.
type Grouped struct {
	Layers [][]byte
	// Shows has, for each number of layers less one, the digests of the pictures that a viewer should see.
	// They come from what x264 wrote, before anything of ours had touched it.
	Shows [][]string
}

// Groups returns an even number of segments, with key frames above the base in every other. The renditions
// have so many lines, and the middle's layer is empty if that is 0. The feed has had some segments before them.
func Groups(t testing.TB, before, seconds, middle, top int) []Grouped {
	t.Helper()
	all, sound := make([]Grouped, seconds), samples(t, fmt.Sprintf("sine=d=%d:r=48000", seconds+1), "-ac", "2", "-c:a", "aac")
	for j, lines := range []int{72, middle, top} {
		var whole media.Track
		var digests []string
		if lines > 0 {
			whole, digests = rendition(t, before, seconds, lines, min(j+1, 2))
		}
		for n := range all {
			all[n].add(t, whole, digests, before, n, j == 2)
		}
	}
	for n := range all {
		packet := func(n int) int { return (n*media.SampleRate + media.PacketSamples - 1) / media.PacketSamples }
		track := media.Track{Codec: sound.Codec, Scale: media.SampleRate, Start: uint64(packet(before+n) * media.PacketSamples)}
		track.Samples = sound.Samples[packet(before+n)-packet(before) : packet(before+n+1)-packet(before)]
		all[n].Layers[0] = media.MarkGroup(layer(t, track, all[n].Layers[0]), stream.Group{Length: 2, Place: uint8(n % 2)})
	}
	return all
}

// add appends the n'th second of a rendition, as one layer or two.
func (g *Grouped) add(t testing.TB, whole media.Track, digests []string, before, n int, split bool) {
	if digests == nil {
		g.Layers, g.Shows = append(g.Layers, nil), append(g.Shows, g.Shows[0])
		return
	}
	const frame = media.VideoScale / GroupFPS
	whole.Start, whole.Samples, digests = uint64((before+n)*media.VideoScale), whole.Samples[n*GroupFPS:][:GroupFPS], digests[n*GroupFPS:][:GroupFPS]
	if split {
		fewer := slices.Clone(digests)
		for i, s := range whole.Samples {
			if !media.IsReferenced(s.Payload) {
				fewer[i+int(s.PTSOffset)/frame] = ""
			}
		}
		var kept media.Track
		kept, whole = whole.Split()
		g.Layers, g.Shows = append(g.Layers, layer(t, kept, nil)), append(g.Shows, slices.DeleteFunc(fewer, func(d string) bool { return d == "" }))
	}
	g.Layers, g.Shows = append(g.Layers, layer(t, whole, nil)), append(g.Shows, digests)
}

func layer(t testing.TB, track media.Track, after []byte) []byte {
	layer, err := track.Append(after, 1)
	if err != nil {
		t.Fatal(err)
	}
	return layer
}

// rendition returns a moving pattern with a key frame every so many seconds, and its pictures' digests.
func rendition(t testing.TB, before, seconds, lines, every int) (media.Track, []string) {
	source := fmt.Sprintf("testsrc2=s=%dx%d:r=%d,trim=%d:%d,setpts=PTS-STARTPTS", lines*16/9, lines, GroupFPS, before, before+seconds)
	file := encoded(t, source, "-c:v", "libx264", "-threads", "1", "-preset", "veryfast", "-g", fmt.Sprint(every*GroupFPS),
		"-x264-params", "scenecut=0:b-adapt=0:bframes=3", "-video_track_timescale", fmt.Sprint(media.VideoScale))
	track := join(file)
	for lead, i := track.Samples[0].PTSOffset, 0; i < len(track.Samples); i++ {
		track.Samples[i].PTSOffset -= lead
		track.Samples[i].Duration, track.Samples[i].IsNonSyncSample = media.VideoScale/GroupFPS, i%(every*GroupFPS) > 0
	}
	return track, Digests(t, file)
}

func encoded(t testing.TB, source string, options ...string) []byte {
	return FFmpeg(t, nil, slices.Concat([]string{"-f", "lavfi", "-i", source}, options, strings.Fields("-f mp4 -movflags empty_moov+default_base_moof+frag_keyframe -"))...)
}

func samples(t testing.TB, source string, options ...string) media.Track {
	return join(encoded(t, source, options...))
}

// join returns all of a file's fragments as one.
func join(file []byte) (whole media.Track) {
	var all []*fmp4.Sample
	for r := media.NewReader(bytes.NewReader(file)); ; {
		track, err := r.Next()
		if err != nil {
			whole.Samples = all
			return whole
		}
		whole, all = track, append(all, track.Samples...)
	}
}

// Digests returns those of a file's pictures, each at its own size, in the order in which they are shown. The decoder must have no complaint.
func Digests(t testing.TB, file []byte) []string {
	t.Helper()
	return digests(t, file, "-i", "-")
}

// DigestsAt is [Digests] for a file on disk.
func DigestsAt(t testing.TB, path string) []string {
	t.Helper()
	return digests(t, nil, "-i", path)
}

func digests(t testing.TB, stdin []byte, input ...string) (all []string) {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.CommandContext(t.Context(), "ffmpeg", slices.Concat([]string{"-v", "error"}, input,
		strings.Fields("-map 0:v:0 -autoscale 0 -fps_mode passthrough -enc_time_base 1:240000 -f framemd5 -"))...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(stdin), &complaints
	out, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("ffmpeg %q: %v\n%s", input, err, &complaints)
	}
	for line := range strings.Lines(string(out)) {
		if fields := strings.Fields(line); fields[0] == "0," {
			all = append(all, fields[len(fields)-1])
		}
	}
	return all
}
