package source

import (
	"strings"
	"time"
)

// Part is the part of a film that the operator has asked for.
type Part struct {
	From   time.Duration
	Length time.Duration // or 0 for all the rest
}

// Part returns that which ffmpeg's options -ss, -t and -to name.
func (s *Source) Part() (p Part) {
	p.From, p.Length = parseTime(s.options.value("-ss")), parseTime(s.options.value("-t"))
	if to := parseTime(s.options.value("-to")); p.Length == 0 && to > 0 {
		p.Length = max(to-p.From, 1)
	}
	return p
}

// parseTime reads one as ffmpeg does, such as "90", "1:30" or "200ms". It returns 0 for anything else, which is left for ffmpeg to refuse.
func parseTime(text string) (d time.Duration) {
	for part := range strings.SplitSeq(strings.TrimSuffix(text, "s"), ":") {
		n, err := time.ParseDuration(part + "s")
		if err != nil {
			return 0
		}
		d = 60*d + n
	}
	return max(d, 0)
}
