package playlist

// Live DASH (ISO/IEC 23009-1) is read as a list of variants and a list for each track, so that one follower keeps the place in either.

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/html/charset"

	"layermesh/internal/video/identity"
)

// A route's part says which kind of a manifest's tracks it is.
const dashPictures, dashSound, dashText = "pictures", "sound", "text"

// IsDASH reports whether some bytes begin a manifest.
func IsDASH(head []byte) bool {
	d := xml.NewDecoder(bytes.NewReader(head))
	d.Strict, d.CharsetReader = false, charset.NewReaderLabel
	for bytes.HasPrefix(bytes.TrimLeft(head, "\ufeff \t\r\n"), []byte("<")) {
		token, err := d.Token()
		if root, found := token.(xml.StartElement); found || err != nil {
			return root.Name.Local == "MPD"
		}
	}
	return false
}

// element is the manifest, a period, an adaptation set or a representation. Each inherits from those before it.
type element struct {
	Type                                      string `xml:"type,attr"`
	Available                                 string `xml:"availabilityStartTime,attr"`
	Depth                                     span   `xml:"timeShiftBufferDepth,attr"`
	Total                                     span   `xml:"mediaPresentationDuration,attr"`
	Start                                     span   `xml:"start,attr"`
	Length                                    span   `xml:"duration,attr"`
	ID                                        string `xml:"id,attr"`
	Content                                   string `xml:"contentType,attr"`
	Mime                                      string `xml:"mimeType,attr"`
	Codecs                                    string `xml:"codecs,attr"`
	Language                                  string `xml:"lang,attr"`
	Bandwidth                                 int64  `xml:"bandwidth,attr"`
	Height                                    string `xml:"height,attr"`
	Label                                     string
	Location                                  string
	BaseURL                                   []string
	Role, Accessibility                       []property
	ContentProtection                         *struct{}
	EssentialProperty, SupplementalProperty   []property
	EventStream                               []eventStream
	SegmentBase, SegmentTemplate, SegmentList addressing
	Period, AdaptationSet, Representation     []element
}

type property struct {
	Scheme string `xml:"schemeIdUri,attr"`
	Value  string `xml:"value,attr"`
}

// says reports whether a set, or its best representation, has a property with one of some values, or with any if none is given.
func (e element) says(scheme string, values ...string) bool {
	all := slices.Concat(e.EssentialProperty, e.SupplementalProperty, e.best().EssentialProperty, e.best().SupplementalProperty)
	return slices.ContainsFunc(all, func(p property) bool {
		return strings.HasSuffix(p.Scheme, scheme) && (values == nil || slices.Contains(values, p.Value))
	})
}

// isHDR goes by the numbers that H.273 has for PQ and HLG.
func (e element) isHDR() bool { return e.says("cicp:TransferCharacteristics", "16", "18") }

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

func readManifest(text []byte) (manifest element, err error) {
	decoder := xml.NewDecoder(bytes.NewReader(text))
	decoder.CharsetReader = charset.NewReaderLabel
	if decoder.Decode(&manifest) != nil || len(manifest.Period) == 0 {
		return manifest, errors.New("it is not a DASH manifest")
	}
	return manifest, nil
}

// parseDASHOffer returns a manifest's best variant, given where it was asked for and where it came from.
func parseDASHOffer(text []byte, asked, base *url.URL) (offer, error) {
	manifest, err := readManifest(text)
	if err != nil {
		return offer{}, err
	}
	period := manifest.programme()
	v := Variant{routes: []route{{address: asked, part: dashPictures}}}
	if set, found := period.track(v.routes[0]); found {
		v.HDR = set.isHDR()
		v.File, err = manifest.file(base, set)
		v.Clip = manifest.clip(base, set)
	} else if len(manifest.Period) == 1 && len(period.sets("audio")) > 0 {
		err = errors.New("it has sound but no picture")
	}
	sounds := identities(period.sets("audio"))
	for i, set := range period.sets("audio") {
		r := Rendition{Identity: sounds[i], Default: set.hasRole("main")}
		r.routes = []route{{address: asked, part: dashSound, among: sounds, place: i}}
		t, _ := newTrack(base, manifest, period, set, set.best()) // its follower will say what is wrong
		if v.File != nil {
			r.File, r.Clip = t.base, manifest.clip(base, set)
		}
		v.Sound = append(v.Sound, r)
	}
	v.Subtitles = manifest.subtitles(asked, base)
	return offer{variants: []Variant{v}, remarks: manifest.remarks()}, err
}

// textSets returns a period's that are of subtitles, in any format.
func (e element) textSets() []element { return append(e.sets("text"), e.sets("application")...) }

// subtitles returns those of a manifest.
func (e element) subtitles(asked, base *url.URL) (all []Rendition) {
	period := e.programme()
	texts := identities(period.textSets())
	for i, set := range period.textSets() {
		r := Rendition{Identity: texts[i], isText: true, format: set.Codecs + set.Mime + set.best().Codecs + set.best().Mime}
		r.routes = []route{{address: asked, part: dashText, among: texts, place: i}}
		if t, err := newTrack(base, e, period, set, set.best()); err == errOneFile && len(e.Period) == 1 {
			r.File = t.base
		}
		all = append(all, r)
	}
	return all
}

// file returns the address of a set of the first period if that is one file, or nil if it has segments.
func (e element) file(base *url.URL, set element) (*url.URL, error) {
	t, err := newTrack(base, e, e.Period[0], set, set.best())
	switch {
	case err != errOneFile || e.Type == "dynamic":
		return nil, err
	case len(e.Period) > 1:
		return nil, errors.New("its manifest has several periods, and no list or template of segments; join them into one file")
	}
	return t.base, nil
}

// clip returns the part of a set's one file that is the first period's.
func (e element) clip(base *url.URL, set element) Clip {
	t, _ := newTrack(base, e, e.Period[0], set, set.best())
	return Clip{From: t.offset(), Length: cmp.Or(e.Period[0].Length, e.Total).duration()}
}

func (e element) remarks() (r remarks) {
	if slices.ContainsFunc(e.Period, func(p element) bool { return len(p.textSets()) > 0 }) {
		r.ifUnread = append(r.ifUnread, "the manifest's subtitles are not carried")
	}
	if slices.ContainsFunc(e.Period, func(p element) bool { return len(p.EventStream) > 0 }) {
		r.unused = append(r.unused, "the manifest's events are not carried")
	}
	return r
}

// periods returns when each starts and ends. The last may end at infinity.
func (e element) periods() (starts, ends []span) {
	var end span
	for i, period := range e.Period {
		start := cmp.Or(period.Start, end)
		switch {
		case period.Length > 0:
			end = start + period.Length
		case i+1 < len(e.Period):
			end = e.Period[i+1].Start
		default:
			end = span(math.Inf(1))
		}
		starts, ends = append(starts, start), append(ends, end)
	}
	return starts, ends
}

// window returns that of a period, given the time by its server's clock.
func (e element) window(start, end span, clock time.Time) window {
	if e.Type == "dynamic" {
		now := span(clock.Sub(parseDate(e.Available)).Seconds())
		return window{from: now - start - max(e.Depth, span(mostLag.Seconds())), to: min(now, end) - start, closed: end <= now, most: mostRemembered}
	}
	if e.Total > 0 || math.IsInf(float64(end), 1) {
		end = min(end, e.Total)
	}
	return window{to: end - start, closed: true, most: longestFilm}
}

// parseDASH returns the list of one of a manifest's tracks.
func parseDASH(text []byte, r route, from provenance) (list, error) {
	manifest, err := readManifest(text)
	if err != nil {
		return list{}, err
	}
	l := list{ended: manifest.Type != "dynamic", unnumbered: true, remarks: manifest.remarks()}
	starts, ends := manifest.periods()
	for i, period := range manifest.Period {
		set, found := period.track(r)
		if !found {
			continue
		}
		t, err := newTrack(from.address, manifest, period, set, set.best())
		w := manifest.window(starts[i], ends[i], cmp.Or(from.now, time.Now()))
		if err == errOneFile && r.part == dashText {
			t.asOneSegment(min(ends[i]-starts[i], span(longestPeriod.Seconds())))
		} else if err != nil {
			return l, err
		}
		end := ends[i]
		if i == len(starts)-1 && manifest.Type != "dynamic" {
			end = min(end, cmp.Or(manifest.Total, end))
		}
		l.addPeriod(t.place(t.entries(w), starts[i], end, i == len(starts)-1), starts[i].duration(), parseDate(manifest.Available))
		l.entries = latest(l.entries, w.most)
		l.foreseen = t.isForeseen() && !l.ended
	}
	l.entries = slices.CompactFunc(l.entries, func(a, b entry) bool { return a.data == b.data })
	return l, nil
}

func (l *list) addPeriod(entries []entry, start time.Duration, began time.Time) {
	for _, e := range entries {
		e.period = start.Milliseconds()
		e.at += start
		if !began.IsZero() {
			e.date = began.Add(e.at)
		}
		l.entries = append(l.entries, e)
		l.target = e.length
	}
}

// programme returns the period whose tracks are offered. A manifest may list adverts too, and those may have more tracks or fewer.
// So it goes by the languages that it has for longest, and takes the fullest period that has any of those.
func (e element) programme() element {
	starts, ends := e.periods()
	lasted, main := map[string]span{}, ""
	for i, period := range e.Period {
		for _, tag := range period.languages() {
			lasted[tag] += e.window(starts[i], ends[i], time.Now()).to
			if main == "" || lasted[tag] > lasted[main] {
				main = tag
			}
		}
	}
	count := func(period element) int { return len(period.sets("audio")) + len(period.textSets()) }
	return slices.MaxFunc(e.Period, func(a, b element) int {
		return cmp.Or(compareBools(slices.Contains(a.languages(), main), slices.Contains(b.languages(), main)), cmp.Compare(count(a), count(b)))
	})
}

// languages returns those that a period's sound is said to have, each once.
func (e element) languages() (tags []string) {
	for _, t := range identities(e.sets("audio")) {
		if t.Tag() != "" && !slices.Contains(tags, t.Tag()) {
			tags = append(tags, t.Tag())
		}
	}
	return tags
}

func (e element) hasRole(role string) bool {
	return slices.ContainsFunc(e.Role, func(p property) bool { return p.Value == role })
}

// identities returns what each of some sets is known by. A period may list them in any order (ISO/IEC 23009-1, 5.3.2.4).
func identities(sets []element) (all []Identity) {
	for _, set := range sets {
		t := Identity{ID: cmp.Or(set.ID, set.best().ID), Name: set.Label, Language: set.Language}
		for _, role := range set.Role {
			t.Role = max(t.Role, role.Value)
		}
		t.Special = set.hasRole("description") || slices.ContainsFunc(set.Accessibility, func(p property) bool {
			return p.Value == "description" || strings.Contains(p.Scheme, "AudioPurposeCS") && p.Value == "1"
		})
		all = append(all, t)
	}
	return all
}

// track returns the set of a period that a route leads to. Of pictures, that is the best that is neither in HDR nor for fast forward.
func (e element) track(r route) (set element, found bool) {
	if r.part != dashPictures {
		sets := map[string][]element{dashSound: e.sets("audio"), dashText: e.textSets()}[r.part]
		usual := max(slices.IndexFunc(sets, func(set element) bool { return set.hasRole("main") }), 0)
		if r.part == dashText || len(sets) == 0 {
			usual = -1
		}
		if i := identity.Again(r.among, r.place, identities(sets), usual); i >= 0 {
			return sets[i], true
		}
		return set, false
	}
	if sets := e.sets("video"); len(sets) > 0 {
		return slices.MaxFunc(sets, func(a, b element) int {
			return cmp.Or(compareBools(b.says("trickmode"), a.says("trickmode")), compareBools(b.isHDR(), a.isHDR()), cmp.Compare(a.best().Bandwidth, b.best().Bandwidth))
		}), true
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
