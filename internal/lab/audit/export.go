//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// An export is one run of `layermesh export`, and what is owed of it.
type export struct {
	host  int
	match listedMatch // or all of the archive, if it has no ID
	layer int

	cutOff   bool // its origin cannot reach the others, so it may refuse, or warn that they have more
	diskLost bool // the only disk was, so acknowledged segments may be named as missing
}

var (
	exportedSpan = regexp.MustCompile(`MB, segments (\d+) to (\d+)`)
	namedHole    = regexp.MustCompile(`hole: at 0:(\d+):(\d+), (\S+) is missing \((?:segments? (\d+)(?: to (\d+))?, )?(.*)\)`)
)

func number(digits string) int {
	n, _ := strconv.Atoi(digits)
	return n
}

// operator prepares one of the operator's commands, on the host of an origin or a member.
func (w *world) operator(host int, command string, args ...string) *exec.Cmd {
	if host == originHost {
		return w.command(host, append([]string{command, "--data", dataDir, "--origin", w.encoder.admin}, args...)...)
	}
	return w.group.member(host-memberHost).Operate(command, args...)
}

// export observes that the file has the very bytes that were acknowledged, in order, and that it is truly described.
func (w *world) export(x export) {
	file, what := filepath.Join(w.router.Logs, "export.mp4"), "--all"
	defer os.Remove(file)
	from, to := 1, w.encoder.newest()-noticeMs/segmentMs
	if x.match.ID != 0 {
		if what, from = fmt.Sprint("--match=", x.match.ID), x.match.First; x.match.Last != 0 {
			to = x.match.Last
		}
	}
	out, err := w.operator(x.host, "export", what, "--layer", fmt.Sprint(x.layer), "-o", file).CombinedOutput()
	said := strings.ReplaceAll(string(out), file+": ", "")
	expect := func(kept bool, format string, args ...any) {
		w.observe(exportsWhole, kept, "`export %s` on %s %s; it said %q", what, w.running[x.host].Name, fmt.Sprintf(format, args...), said)
	}
	span := exportedSpan.FindStringSubmatch(said)
	if err != nil || span == nil {
		expect(x.cutOff && err != nil, "gave %v", err)
		return
	}
	first, last := number(span[1]), number(span[2])
	warned := x.cutOff && strings.Contains(said, "other members may have more")
	dues := w.encoder.dueTimes()
	missing, pauses := map[int]bool{}, map[int]time.Duration{} // by number, and by the second in the file
	for _, h := range namedHole.FindAllStringSubmatch(said, -1) {
		if h[4] == "" {
			pauses[60*number(h[1])+number(h[2])], _ = time.ParseDuration(h[3])
			continue
		}
		for seq := number(h[4]); seq <= max(number(h[4]), number(h[5])); seq++ {
			missing[seq] = true
			expect((h[6] == "never broadcast" || h[6] == "skipped after a lost disk" && x.diskLost) && dues[seq] == 0 || h[6] == "not in the archive" && (x.diskLost || warned), "gave a cause for the lack of %d", seq)
		}
	}
	var unnamed []int
	var pictures, sound []byte
	written, picturesOf := 0, w.encoder.rendition(x.layer)
	for _, seq := range slices.Sorted(maps.Keys(dues)) {
		if missing[seq] {
			continue
		} else if seq < first || seq > last {
			if from <= seq && seq <= to {
				unnamed = append(unnamed, seq)
			}
			continue
		}
		if gap := float64(dues[seq]-dues[seq-1]-segmentMs) / 1000; seq > first && !missing[seq-1] && (gap > 1.1 || pauses[written] > 0) {
			expect(math.Abs(pauses[written].Seconds()-gap) <= .1, "had to name a pause of %.1f s before %d", gap, seq)
		}
		pictures = append(pictures, picturesOf(seq)...)
		sound = append(sound, samples(w.encoder.layer(seq, 1))[1]...)
		written++
	}
	expect(len(unnamed) == 0 || warned, "left out %v with no word of them", unnamed)
	expect(first >= from && (x.match.Last == 0 || last <= to), "had to keep within %d to %d", from, to)
	expect(bytes.Equal(withoutParameters(track(file, "v")), withoutParameters(pictures)), "had to have the encoder's pictures")
	expect(bytes.Equal(track(file, "a"), sound), "had to have the encoder's sound")
}

// rendition returns what gives a layer's pictures of each segment in turn. After a hole, those are the base's until the next key frame.
func (e *encoder) rendition(layer int) func(seq int) []byte {
	decodable := 0
	return func(seq int) []byte {
		pictures := samples(e.layer(seq, layer))[0]
		if seq != decodable && !hasKeyFrame(pictures) {
			return samples(e.layer(seq, 1))[0]
		}
		decodable = seq + 1
		return pictures
	}
}

// samples returns the contents of a layer's mdat boxes: its pictures, and in the base, its sound.
func samples(layer []byte) (tracks [][]byte) {
	for len(layer) > 0 {
		size := binary.BigEndian.Uint32(layer)
		if string(layer[4:8]) == "mdat" {
			tracks = append(tracks, layer[8:size])
		}
		layer = layer[size:]
	}
	return tracks
}

// track returns the samples that ffmpeg finds by a file's index, joined, or none if it cannot read it.
func track(file, kind string) []byte {
	data, _ := exec.Command("ffmpeg", "-v", "error", "-ignore_editlist", "1", "-i", file, "-map", "0:"+kind, "-c", "copy", "-f", "data", "-").Output()
	return data
}

// withoutParameters takes the parameter sets out of H.264 samples. An export repeats them from the header, before each key frame.
func withoutParameters(units []byte) (rest []byte) {
	const sequenceSet, pictureSet = 7, 8
	for len(units) > 4 {
		end := min(4+int(binary.BigEndian.Uint32(units)), len(units))
		if kind := units[4] & 0x1f; kind != sequenceSet && kind != pictureSet {
			rest = append(rest, units[:end]...)
		}
		units = units[end:]
	}
	return append(rest, units...)
}

// hasKeyFrame reports whether H.264 samples have an IDR picture.
func hasKeyFrame(units []byte) bool {
	const idr = 5
	for len(units) > 4 && units[4]&0x1f != idr {
		units = units[min(4+int(binary.BigEndian.Uint32(units)), len(units)):]
	}
	return len(units) > 4
}
