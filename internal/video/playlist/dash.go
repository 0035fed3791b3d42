package playlist

// Live DASH (ISO/IEC 23009-1) is read as a list of variants and a list for each track, so that one follower keeps the place in either.

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/html/charset"
)

// The fragment of a manifest's address says how it is to be read. That of a sound track is followed by its number.
const dashVariants, dashPictures, dashSound = "dash", "dash-pictures", "dash-sound-"

// DASH returns the address by which a manifest can be opened as if it were a playlist.
func DASH(manifest *url.URL) *url.URL { return withFragment(manifest, dashVariants) }

func withFragment(address *url.URL, fragment string) *url.URL {
	with := *address
	with.Fragment = fragment
	return &with
}

// element is the manifest, a period, an adaptation set or a representation. Each inherits from those before it.
type element struct {
	Type      string `xml:"type,attr"`
	Available string `xml:"availabilityStartTime,attr"`
	Depth     span   `xml:"timeShiftBufferDepth,attr"`
	Total     span   `xml:"mediaPresentationDuration,attr"`
	Start     span   `xml:"start,attr"`
	Length    span   `xml:"duration,attr"`
	ID        string `xml:"id,attr"`
	Content   string `xml:"contentType,attr"`
	Mime      string `xml:"mimeType,attr"`
	Language  string `xml:"lang,attr"`
	Bandwidth int64  `xml:"bandwidth,attr"`
	Label     string
	BaseURL   []string
	Role      struct {
		Value string `xml:"value,attr"`
	}
	ContentProtection                     *struct{}
	SegmentTemplate, SegmentList          addressing
	Period, AdaptationSet, Representation []element
}

// span is a duration of XML Schema, in seconds.
type span float64

var spanForm = regexp.MustCompile(`^P(?:0+Y)?(?:0+M)?(?:(\d+)D)?T?(?:(\d+)H)?(?:(\d+)M)?(?:([\d.]+)S)?$`)

func (s *span) UnmarshalText(text []byte) error {
	for i, part := range spanForm.FindStringSubmatch(string(text)) {
		n, _ := strconv.ParseFloat(part, 64)
		*s += span(n * []float64{0, 86400, 3600, 60, 1}[i])
	}
	return nil
}

func (s span) duration() time.Duration { return time.Duration(s * span(time.Second)) }

// sets returns a period's that are of video, or of audio.
func (e element) sets(kind string) []element {
	return slices.DeleteFunc(slices.Clone(e.AdaptationSet), func(set element) bool {
		return len(set.Representation) == 0 || !strings.HasPrefix(cmp.Or(set.Content, set.Mime, set.Representation[0].Mime), kind)
	})
}

// best returns a set's richest representation.
func (e element) best() element {
	return slices.MaxFunc(e.Representation, func(a, b element) int { return cmp.Compare(a.Bandwidth, b.Bandwidth) })
}

// variant returns a manifest's best, given where it was asked for and where it came from.
func (e element) variant(address, from *url.URL) (v Variant, err error) {
	period := e.Period[0]
	find := func(fragment string) *url.URL {
		if set, found := period.track(fragment); found {
			t, failure := newTrack(from, e, period, set, set.best())
			if v.Whole = v.Whole || fragment == dashPictures && failure == errOneFile && e.Type != "dynamic"; v.Whole {
				return t.base
			} else if fragment == dashPictures {
				err = failure
			}
		}
		return withFragment(address, fragment)
	}
	v.Address = find(dashPictures)
	for i, set := range period.sets("audio") {
		v.Sound = append(v.Sound, Rendition{find(fmt.Sprint(dashSound, i)), set.Label, set.Language, set.Role.Value == "main"})
	}
	if len(period.sets("video")) == 0 && len(e.Period) == 1 && len(v.Sound) > 0 {
		err = errors.New("it has sound but no picture")
	} else if v.Whole && len(e.Period) > 1 {
		err = errors.New("its manifest has several periods, and no list or template of segments; join them into one file")
	}
	return v, err
}

func parseDASH(text []byte, address *url.URL, from provenance) (l list, err error) {
	var manifest element
	decoder := xml.NewDecoder(bytes.NewReader(text))
	if decoder.CharsetReader = charset.NewReaderLabel; decoder.Decode(&manifest) != nil || len(manifest.Period) == 0 {
		return l, errors.New("it is not a DASH manifest")
	} else if address.Fragment == dashVariants {
		v, err := manifest.variant(address, from.address)
		return list{variants: []Variant{v}}, err
	}
	l.provenance, l.ended, l.unnumbered = from, manifest.Type != "dynamic", true
	began, now := parseDate(manifest.Available), manifest.Total
	if began.IsZero() { // it need not name its zone
		began = parseDate(manifest.Available + "Z")
	}
	if !l.ended {
		now = span(cmp.Or(from.now, time.Now()).Sub(began).Seconds())
	}
	var start, end span
	for i, period := range manifest.Period {
		start = cmp.Or(period.Start, end)
		if end = span(math.Inf(1)); period.Length > 0 {
			end = start + period.Length
		} else if i+1 < len(manifest.Period) {
			end = manifest.Period[i+1].Start
		}
		if l.ended && manifest.Total == 0 && !math.IsInf(float64(end), 1) {
			now = end
		}
		set, found := period.track(address.Fragment)
		if !found {
			continue
		}
		t, err := newTrack(from.address, manifest, period, set, set.best())
		if err != nil {
			return l, err
		}
		w := window{from: now - start - max(manifest.Depth, span(mostLag.Seconds())), to: min(now, end) - start, closed: l.ended || end <= now, most: mostRemembered}
		if l.ended {
			w.from, w.most = 0, longestFilm
		}
		for _, e := range t.entries(w) {
			if e.period, e.at = start.duration().Milliseconds(), e.at+start.duration(); !began.IsZero() {
				e.date = began.Add(e.at)
			}
			l.entries, l.target = append(l.entries, e), e.length
		}
		l.entries, l.foreseen = l.entries[max(len(l.entries)-w.most, 0):], t.isForeseen() && !l.ended
	}
	l.entries = slices.CompactFunc(l.entries, func(a, b entry) bool { return a.data == b.data })
	return l, nil
}

// track returns the set of a period that a fragment names.
func (e element) track(fragment string) (set element, found bool) {
	number, isSound := strings.CutPrefix(fragment, dashSound)
	if sets := e.sets("audio"); isSound && len(sets) > 0 {
		n, _ := strconv.Atoi(number)
		return sets[min(max(n, 0), len(sets)-1)], true
	} else if sets = e.sets("video"); !isSound && len(sets) > 0 {
		return slices.MaxFunc(sets, func(a, b element) int { return cmp.Compare(a.best().Bandwidth, b.best().Bandwidth) }), true
	}
	return set, false
}

// number gives a list that has none the numbers that follow on from another's: by a segment that is in both, or else by their times.
func (l *list) number(before list) {
	if len(l.entries) == 0 {
		return
	}
	var at time.Duration
	// A list can slide with no word of its times, and an address can have a new token.
	for _, key := range []func(entry) any{func(e entry) any { return e.data }, func(e entry) any { return e.at }} {
		numbers := map[any]int64{}
		for i, e := range before.entries {
			numbers[key(e)], at = before.first+int64(i), e.at+e.length
		}
		for i, e := range slices.Backward(l.entries) {
			if n, found := numbers[key(e)]; found {
				l.first = n - int64(i)
				return
			}
		}
	}
	l.first = before.end() + int64(math.Round((l.entries[0].at-at).Seconds()/max(l.length().Seconds()/float64(len(l.entries)), 0.001)))
}
