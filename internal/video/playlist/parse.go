package playlist

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/video/timed"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist/primitives"
)

// Variant is one quality of a programme.
type Variant struct {
	Address    *url.URL
	Bandwidth  int    // at its peak, in bit/s; 0 if that is not given
	Average    int    // in bit/s, if given
	Codecs     string // as "avc1.64001f,mp4a.40.2", if given
	Resolution string // as "1280x720", if given
	Sound      []Rendition
	Whole      bool // it and its sound are each one file, with no list
	group      string
}

// Rendition is a sound track that a variant may be played with.
type Rendition struct {
	Address        *url.URL // nil if it is in the variant's own segments
	Name, Language string
	Default        bool
}

type list struct {
	variants []Variant
	entries  []entry
	ranges   []rangeTag
	first    int64 // the number of the first entry
	target   time.Duration
	ended    bool
	// Those of DASH have no numbers. Some do not list their segments either, but say when each should be there.
	unnumbered, foreseen bool

	provenance
}

func (l list) end() int64 { return l.first + int64(len(l.entries)) }

type entry struct {
	data, header sealed
	length       time.Duration
	period       int64
	date         time.Time     // if the list has any
	at           time.Duration // in DASH
	gap          bool
}

// sealed is a piece that is encrypted with AES-128, if it has a key.
type sealed struct {
	piece
	key, iv string
}

// parse reads a playlist of either kind. gohlslib's own parser keeps only one EXT-X-MAP, and refuses a list for a tag that is not needed here.
func parse(text string, base *url.URL) (l list, err error) {
	if text = strings.TrimLeft(text, "\ufeff \r\n"); !strings.HasPrefix(text, "#EXTM3U") {
		return l, errors.New("it is not an HLS playlist")
	}
	beside := func(name string) *url.URL {
		address := locate(base, name)
		if address == nil {
			err = errors.New("its playlist names an address that cannot be used")
			return base
		}
		return address
	}
	var (
		next    entry
		variant *Variant
		after   int64 // the last range
		method  = "NONE"
		sound   = map[string][]Rendition{}
	)
	ranged := func(text string, start int64) (int64, int64) {
		var r primitives.ByteRange
		if text != "" && r.Unmarshal(text) != nil || r.Length > mostLen || r.Start != nil && *r.Start > 1<<60 {
			err = errors.New("its playlist has a range of bytes that cannot be used")
		} else if r.Start != nil {
			start = int64(*r.Start)
		}
		return start, int64(r.Length)
	}
	locked := func() error {
		if method == "NONE" || next.data.key != "" {
			return nil
		}
		return fmt.Errorf("its segments are protected with %.20q, and only plain AES-128 can be read; ask for a feed without DRM", method)
	}
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		tag, value, _ := strings.Cut(line, ":")
		var a primitives.Attributes
		a.Unmarshal(value) // most tags have none
		length, _, _ := strings.Cut(value, ",")
		seconds, _ := time.ParseDuration(strings.TrimSpace(length) + "s")
		number, _ := strconv.ParseUint(value, 10, 62)
		switch tag {
		case "#EXT-X-STREAM-INF":
			variant = &Variant{Codecs: a["CODECS"], Resolution: a["RESOLUTION"], group: a["AUDIO"]}
			variant.Bandwidth, _ = strconv.Atoi(a["BANDWIDTH"])
			variant.Average, _ = strconv.Atoi(a["AVERAGE-BANDWIDTH"])
		case "#EXT-X-MEDIA":
			r := Rendition{Name: a["NAME"], Language: a["LANGUAGE"], Default: a["DEFAULT"] == "YES"}
			if a["URI"] != "" {
				r.Address = beside(a["URI"])
			}
			if a["TYPE"] == "AUDIO" {
				sound[a["GROUP-ID"]] = append(sound[a["GROUP-ID"]], r)
			}
		case "#EXT-X-TARGETDURATION":
			l.target = seconds
		case "#EXT-X-MEDIA-SEQUENCE":
			l.first = int64(number)
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			next.period = int64(number)
		case "#EXT-X-DISCONTINUITY":
			next.period++
		case "#EXT-X-ENDLIST":
			l.ended = true
		case "#EXT-X-PROGRAM-DATE-TIME":
			next.date = parseDate(value)
		case "#EXT-X-DATERANGE":
			l.ranges = append(l.ranges, rangeTag{timed.ParseAttributes(value), next.date})
		case "#EXT-X-GAP":
			next.gap = true
		case "#EXTINF":
			next.length = seconds
		case "#EXT-X-BYTERANGE":
			next.data.start, next.data.length = ranged(value, after)
		case "#EXT-X-MAP":
			next.header = sealed{piece{address: beside(a["URI"]).String()}, next.data.key, next.data.iv}
			next.header.start, next.header.length = ranged(a["BYTERANGE"], 0)
		case "#EXT-X-KEY":
			// A segment may have a key in each of several formats, and any one of them opens it.
			isPlain := cmp.Or(a["KEYFORMAT"], "identity") == "identity"
			if method = a["METHOD"]; isPlain && method == "AES-128" {
				next.data.key, next.data.iv = beside(a["URI"]).String(), a["IV"]
			} else if isPlain || method == "NONE" {
				next.data.key, next.data.iv = "", ""
			}
		default:
			if line == "" || line[0] == '#' {
				continue
			} else if variant != nil {
				variant.Address = beside(line)
				l.variants, variant = append(l.variants, *variant), nil
				continue
			} else if locked() != nil {
				return l, locked()
			}
			next.data.address, after = beside(line).String(), next.data.start+next.data.length
			l.entries = append(l.entries, next)
			if next.data.piece, next.gap = (piece{}), false; !next.date.IsZero() {
				next.date = next.date.Add(next.length)
			}
		}
	}
	for i, v := range l.variants {
		l.variants[i].Sound = sound[v.group]
	}
	return l, cmp.Or(locked(), err)
}
