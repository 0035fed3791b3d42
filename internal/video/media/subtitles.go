package media

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/network/extras"
	"layermesh/internal/video/timed"
)

const (
	// textBox holds one track's subtitles, at the end of the base. Each of its fields is text, ended by a zero: a language, a name,
	// and then for each cue its start and its end, in milliseconds from the segment's first picture, and its words.
	textBox = "lmtx"
	// MostCueLen, in bytes, is four long lines in any script. MostTextLen bounds one track's cues in a segment, since every viewer fetches them.
	MostCueLen, MostTextLen = 600, 2 << 10
)

// Subtitles is all that one track shows during a segment. So a viewer who joins in the middle of a cue sees it.
type Subtitles struct {
	extras.Label
	Cues []Cue // in order, one at a time
}

// Cue is plain text, with no markup, and when it is shown.
type Cue struct {
	From, To time.Duration
	Text     string
}

// Line is what a track of subtitles shows during one frame.
type Line struct {
	extras.Label
	Text string
}

// Show adds what is shown next, which may be nothing, or the same as before.
func (s *Subtitles) Show(c Cue) {
	if n := len(s.Cues) - 1; n >= 0 && s.Cues[n].To == c.From && s.Cues[n].Text == c.Text {
		s.Cues[n].To = c.To
	} else if c.Text != "" {
		s.Cues = append(s.Cues, c)
	}
}

// Append adds the track to a base. It returns how many of the last cues there was no room for.
func (s Subtitles) Append(base []byte) (_ []byte, dropped int) {
	var body []byte
	for i, c := range s.Cues {
		more := fmt.Appendf(body, "%d\x00%d\x00%s\x00", c.From.Milliseconds(), c.To.Milliseconds(), c.Text)
		if len(more) > MostTextLen {
			dropped = len(s.Cues) - i
			break
		}
		body = more
	}
	return appendBox(base, textBox, s.Label, body), dropped
}

// ReadSubtitles returns the tracks in a base. It leaves out whatever is malformed.
func ReadSubtitles(base []byte) (tracks []Subtitles) {
	var labels []extras.Label
	for kind, body := range timed.Boxes(base) {
		if kind != textBox || len(tracks) == extras.MaxSubtitles {
			continue
		}
		if label, cues := cutLabel(body); CheckLabel(label, labels) == nil && len(cues) <= MostTextLen {
			labels, tracks = append(labels, label), append(tracks, Subtitles{label, readCues(string(cues))})
		}
	}
	return tracks
}

func readCues(body string) (cues []Cue) {
	last := time.Duration(0)
	for fields := strings.Split(body, "\x00"); len(fields) > 3; fields = fields[3:] {
		from, _ := strconv.ParseUint(fields[0], 10, 16)
		to, _ := strconv.ParseUint(fields[1], 10, 16)
		c := Cue{time.Duration(from) * time.Millisecond, time.Duration(to) * time.Millisecond, PlainText(fields[2])}
		if last <= c.From && c.From < c.To && c.Text != "" {
			cues, last = append(cues, c), c.To
		}
	}
	return cues
}

// PlainText returns words as a cue may have them: in UTF-8, with no empty line or control character, and cut to [MostCueLen].
func PlainText(text string) string {
	var lines []string
	for line := range strings.Lines(strings.ToValidUTF8(text, "\ufffd")) {
		if words := strings.FieldsFunc(line, func(r rune) bool { return r <= ' ' || r == 0x7f }); len(words) > 0 {
			lines = append(lines, strings.Join(words, " "))
		}
	}
	return strings.TrimRight(CutText(strings.Join(lines, "\n"), MostCueLen), " \n")
}

// CutText returns as many whole characters as fit in so many bytes.
func CutText(text string, most int) string {
	return strings.ToValidUTF8(text[:min(len(text), most)], "")
}

var markup = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

// WebVTTHead begins a segment of HLS whose pictures [MuxTransport] has made for a place (RFC 8216, 3.5).
func WebVTTHead(index uint32, length time.Duration) []byte {
	return fmt.Appendf(nil, "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:%d,LOCAL:00:00:00.000\n", stamp(transportStart(index, length)).Base)
}

// AppendWebVTT adds the cues of a segment that begins some time into such a file.
func AppendWebVTT(file []byte, cues []Cue, into time.Duration) []byte {
	clock := func(d time.Duration) string { return time.Time{}.Add(into + d).Format("15:04:05.000") }
	for _, c := range cues {
		file = fmt.Appendf(file, "\n%s --> %s\n%s\n", clock(c.From), clock(c.To), markup.Replace(c.Text))
	}
	return file
}
