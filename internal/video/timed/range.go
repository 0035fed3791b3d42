package timed

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// attribute is as RFC 8216, 4.2, has it. No control character gets through, so none can add a line to a playlist.
var attribute = regexp.MustCompile(`([A-Z0-9-]+)=("[^"\p{Cc}]*"|[\w.-]+)`)

// Attributes are those of an EXT-X-DATERANGE, in order, each a name and a value with its quotes.
// As an event's data they have no dates, since those are of the source's clock: the event's time takes their place.
type Attributes [][2]string

// ParseAttributes returns those in a list that are well formed.
func ParseAttributes(list string) (a Attributes) {
	for _, found := range attribute.FindAllStringSubmatch(list[:min(len(list), 2*MostBytes)], -1) {
		if utf8.ValidString(found[2]) {
			a = a.With(found[1], found[2])
		}
	}
	return a
}

// Get returns a value without its quotes, or "".
func (a Attributes) Get(name string) string {
	if i := slices.IndexFunc(a, func(one [2]string) bool { return one[0] == name }); i >= 0 {
		return strings.Trim(a[i][1], `"`)
	}
	return ""
}

// Seconds returns a value that is a length of time, or 0.
func (a Attributes) Seconds(name string) time.Duration {
	d, _ := time.ParseDuration(a.Get(name) + "s")
	return max(d, 0)
}

// Splice returns what a range's SCTE-35 says (RFC 8216, 4.3.2.7.1). The attribute's name gives the way, since a time_signal has none.
func (a Attributes) splice() Splice {
	digits := cmp.Or(a.Get("SCTE35-OUT"), a.Get("SCTE35-IN"), a.Get("SCTE35-CMD"))
	section, _ := hex.DecodeString(strings.TrimPrefix(strings.ToLower(digits), "0x"))
	s, _ := ParseSplice(section) // the name holds good even if this is damaged
	if events := eventsOf(section); len(events) > 0 {
		s.ID = events[0].id.number
	}
	switch {
	case a.Get("SCTE35-OUT") != "":
		s.Way = Out
		s.Duration = cmp.Or(a.Seconds("DURATION"), s.Duration, a.Seconds("PLANNED-DURATION"))
	case a.Get("SCTE35-IN") != "":
		s.Way, s.Duration = In, 0
	}
	return s
}

// With returns the list with another value, at its end. An empty one takes the name out.
func (a Attributes) With(name, value string) Attributes {
	a = slices.DeleteFunc(slices.Clone(a), func(one [2]string) bool { return one[0] == name })
	if value != "" {
		a = append(a, [2]string{name, value})
	}
	return a
}

// WithSeconds is With for a length of time.
func (a Attributes) WithSeconds(name string, d time.Duration) Attributes {
	return a.With(name, strconv.FormatFloat(d.Seconds(), 'f', 3, 64))
}

// String returns the list as a tag has it.
func (a Attributes) String() string {
	pairs := make([]string, len(a))
	for i, one := range a {
		pairs[i] = one[0] + "=" + one[1]
	}
	return strings.Join(pairs, ",")
}
