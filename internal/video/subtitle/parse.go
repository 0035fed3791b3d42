// Package subtitle reads a feed's subtitles as plain text, and holds each cue until its picture comes. Times are in ticks of 90 kHz, on the feed's clock.
package subtitle

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"html"
	"regexp"
	"strconv"
	"strings"

	"github.com/abema/go-mp4"

	"layermesh/internal/video/media"
	"layermesh/internal/video/mp4time"
	"layermesh/internal/video/timed"
)

// Cue is some words, and when they are shown.
type Cue struct {
	From, To int64
	Text     string
}

// ErrNotWebVTT is for a segment in any other format, such as TTML.
var ErrNotWebVTT = errors.New("they are not WebVTT")

const clock = `(?:(\d{1,9}):)?(\d\d):(\d\d)[.,](\d\d\d)`

var (
	timings       = regexp.MustCompile(`^\s*` + clock + `\s*-->\s*` + clock)
	local, remote = regexp.MustCompile(`LOCAL:` + clock), regexp.MustCompile(`MPEGTS:(\d{1,18})`)
	// A ruby's reading would run into its word.
	tags     = regexp.MustCompile(`(?s)<rt\b.*?(</rt>|</ruby>)|<[^<>\s][^<>]*>`)
	lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
)

// Parse returns the cues of a file or a segment of WebVTT, which has a header if it is in MP4.
func Parse(header, data []byte) (cues []Cue, err error) {
	if bytes.Contains(header, []byte("moov")) {
		return parseMP4(header, data)
	} else if bytes.HasPrefix(data[min(len(data), 4):], []byte("ftyp")) { // a whole file
		return parseMP4(data, data)
	}
	text := strings.TrimPrefix(lineEnds.Replace(string(header)+"\n"+string(data)), "\n")
	if !strings.HasPrefix(strings.TrimPrefix(text, "\ufeff"), "WEBVTT") {
		return nil, ErrNotWebVTT
	}
	shift, open := int64(0), false
	for line := range strings.Lines(text) {
		if m := timings.FindStringSubmatch(line); m != nil {
			cues, open = append(cues, Cue{From: ticks(m[1:5]) + shift, To: ticks(m[5:]) + shift}), true
		} else if open = open && line != "\n"; open {
			c := &cues[len(cues)-1]
			c.Text += line
			open = len(c.Text) < media.MostTextLen
		} else if strings.HasPrefix(line, "X-TIMESTAMP-MAP") {
			shift = shiftOf(line)
		}
	}
	for i := range cues {
		cues[i].Text = plain(cues[i].Text)
	}
	return cues, nil
}

// shiftOf reads how a file's times are to be moved to the pictures' (RFC 8216, 3.5).
func shiftOf(line string) (shift int64) {
	if m := remote.FindStringSubmatch(line); m != nil {
		shift, _ = strconv.ParseInt(m[1], 10, 64)
	}
	if m := local.FindStringSubmatch(line); m != nil {
		shift -= ticks(m[1:])
	}
	return shift
}

func ticks(fields []string) (total int64) {
	for i, ms := range []int64{3600_000, 60_000, 1000, 1} {
		n, _ := strconv.ParseInt(fields[i], 10, 64)
		total += n * ms * (timed.Second / 1000)
	}
	return total
}

// plain leaves out a cue's markup. What was escaped in it stays, as text.
func plain(text string) string {
	return media.PlainText(html.UnescapeString(tags.ReplaceAllString(text, "")))
}

// parseMP4 reads WebVTT as ISO/IEC 14496-30 packs it: each sample has the cues that are shown for as long as it lasts.
func parseMP4(header, data []byte) (cues []Cue, err error) {
	parts, err := mp4time.ReadParts(data)
	if err != nil || mp4time.Check(header) != nil {
		return nil, ErrNotWebVTT
	}
	found, err := mp4.ExtractBoxWithPayload(bytes.NewReader(header), nil, mp4.BoxPath{mp4.BoxTypeMoov(), mp4.BoxTypeTrak(), mp4.BoxTypeMdia(), mp4.BoxTypeMdhd()})
	if err != nil || len(found) == 0 || !bytes.Contains(header, []byte("wvtt")) {
		return nil, ErrNotWebVTT
	}
	scale, usual := found[0].Payload.(*mp4.Mdhd).Timescale, uint32(0)
	if _, trex, _ := bytes.Cut(header, []byte("trex")); len(trex) >= 16 {
		usual = binary.BigEndian.Uint32(trex[12:]) // after its version, its track and its description
	}
	for _, part := range parts {
		for _, run := range part.Tracks {
			at := int64(run.BaseTime)
			for _, s := range run.Samples {
				end := at + int64(cmp.Or(s.Duration, usual))
				cues = append(cues, Cue{mp4time.Rescale(at, scale), mp4time.Rescale(end, scale), wordsOf(s.Payload)})
				at = end
			}
		}
	}
	return cues, nil
}

func wordsOf(sample []byte) string {
	var lines []string
	for kind, cue := range timed.Boxes(sample) {
		for field, text := range timed.Boxes(cue) {
			if kind == "vttc" && field == "payl" {
				lines = append(lines, string(text))
			}
		}
	}
	return plain(strings.Join(lines, "\n"))
}
