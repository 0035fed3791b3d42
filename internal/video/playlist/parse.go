package playlist

import (
	"cmp"
	"crypto/aes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/video/timed"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist/primitives"
)

// mostCueLen bounds the names of one segment's cues.
const mostCueLen = 100

// mostNumber bounds a list's first number, which may have 64 bits, so that there is room to count on.
const mostNumber = 1 << 62

var errMaster = errors.New("it is a master playlist, where a list of segments was expected")

// cueTags mark breaks in ways that RFC 8216 does not have.
var cueTags = strings.Fields("EXT-X-CUE-OUT EXT-X-CUE-IN EXT-X-CUE EXT-X-SCTE35 EXT-OATCLS-SCTE35 EXT-X-SPLICEPOINT-SCTE35")

// list is one reading of a track's segments.
type list struct {
	entries []entry
	ranges  []rangeTag
	first   int64 // the number of the first entry,
	shift   int64 // which is this much more than its own, so as to follow on from another list's
	target  time.Duration
	ended   bool
	kind    string // its EXT-X-PLAYLIST-TYPE
	// Those of DASH have no numbers. Some do not list their segments either, but say when each should be there.
	unnumbered, foreseen bool

	provenance
	remarks
}

func (l list) end() int64 { return l.first + int64(len(l.entries)) }

func (l list) has(number int64) bool { return number >= l.first && number < l.end() }

func (l list) at(number int64) entry { return l.entries[number-l.first] }

// length returns how long a list plays.
func (l list) length() time.Duration { return l.from(l.first) }

// from returns how long it plays from a number on.
func (l list) from(number int64) (sum time.Duration) {
	for _, e := range l.entries[min(max(number, l.first), l.end())-l.first:] {
		sum += e.length
	}
	return sum
}

// mean returns the length of its usual segment, which is never 0.
func (l list) mean() time.Duration {
	return max(l.length()/time.Duration(max(len(l.entries), 1)), time.Millisecond)
}

// shifted returns the list with so much added to its own numbers.
func (l list) shifted(by int64) list {
	l.first += by - l.shift
	l.shift = by
	return l
}

type entry struct {
	data, header sealed
	length       time.Duration
	period       int64
	date         time.Time     // if the list has any
	at           time.Duration // in DASH
	placement    Placement     // likewise
	hasDate      bool          // of its own
	gap          bool
	protected    bool   // by DRM
	cue          string // the names of any tags before it that are not carried
}

// sealed is a piece that is encrypted with AES-128, if it has a key.
type sealed struct {
	piece
	key string
	iv  [aes.BlockSize]byte
	own bool // the list gave that, or else it is the segment's number
}

// listParser has what the tags so far have said of the next segment.
type listParser struct {
	*document
	list     list
	before   list // the last reading, from which a delta update leaves segments out
	next     entry
	sequence uint64
	after    int64  // the last range of bytes
	method   string // of the last key
}

// parseList reads a media playlist. Partial segments and hints are passed over, since each is listed again as part of a whole segment.
func parseList(d *document, before list) (list, error) {
	if d.has("EXT-X-STREAM-INF") {
		return list{}, errMaster
	}
	p := listParser{document: d, before: before.shifted(0), method: "NONE"}
	for _, t := range d.tags {
		p.listTag(t)
		p.segmentTag(t)
	}
	p.checkMethod()
	p.list.countSlide(p.before)
	if len(p.list.entries) == 0 && !d.has("EXT-X-TARGETDURATION") {
		d.fail(errors.New("it lists nothing"))
	}
	if !p.list.dateBack() && len(p.list.ranges) > 0 {
		d.leave("the playlist's date ranges are not carried, since it has no EXT-X-PROGRAM-DATE-TIME")
	}
	p.list.remarks = d.remarks
	return p.list, d.err
}

// listTag takes one that is about the whole list.
func (p *listParser) listTag(t tag) {
	switch t.name {
	case "EXT-X-TARGETDURATION":
		p.list.target = seconds(t.value)
	case "EXT-X-MEDIA-SEQUENCE":
		p.sequence, _ = strconv.ParseUint(t.value, 10, 64)
		p.list.first = int64(p.sequence % mostNumber)
	case "EXT-X-DISCONTINUITY-SEQUENCE":
		p.next.period = int64(decimal(t.value))
	case "EXT-X-ENDLIST":
		p.list.ended = true
	case "EXT-X-PLAYLIST-TYPE":
		p.list.ended, p.list.kind = p.list.ended || t.value == "VOD", t.value
	case "EXT-X-SKIP":
		p.skip(int64(decimal(p.attributes(t.value)["SKIPPED-SEGMENTS"])))
	case "EXT-X-DATERANGE":
		p.dateRange(t.value)
	case "EXT-X-START":
		p.leave(startIsUnused)
	case "EXT-X-I-FRAMES-ONLY":
		p.fail(Refusal{errors.New("its playlist has only key frames, for fast forward; give the master playlist's address")})
	}
}

const startIsUnused = "the playlist's EXT-X-START is not followed: a broadcast takes a finished playlist whole, and a live one from its present"

// segmentTag takes one that is about the next segment, or about all that follow.
func (p *listParser) segmentTag(t tag) {
	switch t.name {
	case "EXTINF":
		p.next.length = seconds(t.value)
	case "EXT-X-DISCONTINUITY":
		p.next.period++
	case "EXT-X-PROGRAM-DATE-TIME":
		p.next.date, p.next.hasDate = parseDate(t.value), true
	case "EXT-X-GAP":
		p.next.gap = true
	case "EXT-X-BYTERANGE":
		p.next.data.piece = p.byteRange(t.value, p.after)
	case "EXT-X-MAP":
		p.header(p.attributes(t.value))
	case "EXT-X-KEY":
		p.key(p.attributes(t.value))
	case "":
		p.segment(t.value)
	default:
		if slices.Contains(cueTags, t.name) && !strings.Contains(t.value, "=CONT") && len(p.next.cue) < mostCueLen {
			p.next.cue = strings.TrimPrefix(p.next.cue+", "+t.name, ", ")
		}
	}
}

func (p *listParser) segment(name string) {
	p.checkMethod()
	p.next.data.address = p.locate(p.expand(name, true)).String()
	p.next.data, p.next.protected = p.numbered(p.next.data), p.isProtected()
	p.list.entries = append(p.list.entries, p.next)
	p.sequence++
	p.follow(p.next)
}

// follow begins the segment after one.
func (p *listParser) follow(e entry) {
	p.after = e.data.start + e.data.length
	p.next = entry{data: e.data, header: e.header, length: e.length, period: e.period}
	p.next.data.piece = piece{}
	if !e.date.IsZero() {
		p.next.date = e.date.Add(e.length)
	}
}

// skip takes a delta update, which is never asked for but which a cache may have. It leaves out the first segments, and all their tags.
func (p *listParser) skip(count int64) {
	if len(p.list.entries) > 0 {
		return
	}
	p.sequence += uint64(count)
	p.list.first += count
	if !p.before.has(p.list.first - 1) {
		return
	}
	known := latest(p.before.entries[:p.list.first-p.before.first], int(count))
	p.follow(p.before.at(p.list.first - 1))
	p.list.entries = slices.Clone(known)
	p.list.first -= int64(len(known))
}

func (p *listParser) byteRange(text string, start int64) piece {
	var r primitives.ByteRange
	if text != "" && r.Unmarshal(text) != nil || r.Length > mostLen || r.Start != nil && *r.Start > 1<<60 {
		p.fail(errors.New("its playlist has a range of bytes that cannot be used"))
		return piece{}
	}
	if r.Start != nil {
		start = int64(*r.Start)
	}
	return piece{start: start, length: int64(r.Length)}
}

func (p *listParser) header(a attributes) {
	h := p.numbered(p.next.data)
	h.piece = p.byteRange(a["BYTERANGE"], 0)
	h.address = p.locate(a["URI"]).String()
	p.next.header = h
}

// key takes one of a segment's. It may have one in each of several formats, and any of them opens it.
func (p *listParser) key(a attributes) {
	p.method = a["METHOD"]
	isPlain := cmp.Or(a["KEYFORMAT"], "identity") == "identity"
	if !isPlain && p.method != "NONE" {
		return
	}
	s := sealed{piece: p.next.data.piece}
	if p.method == "AES-128" {
		p.encrypted = true
		s.key = p.locate(a["URI"]).String()
		s.iv, s.own = parseIV(a["IV"])
	}
	p.next.data = s
}

func parseIV(text string) (iv [aes.BlockSize]byte, given bool) {
	n, given := new(big.Int).SetString(strings.TrimPrefix(strings.ToLower(text), "0x"), 16)
	if !given || n.BitLen() > 8*len(iv) {
		return iv, false
	}
	n.FillBytes(iv[:])
	return iv, true
}

// numbered gives a piece the IV that it has by default (RFC 8216, 5.2).
func (p *listParser) numbered(s sealed) sealed {
	if s.key != "" && !s.own {
		binary.BigEndian.PutUint64(s.iv[8:], p.sequence)
	}
	return s
}

func (p *listParser) isProtected() bool { return p.method != "NONE" && p.next.data.key == "" }

func (p *listParser) checkMethod() {
	if p.isProtected() && !p.sealed {
		p.fail(Refusal{fmt.Errorf("its segments are protected with %.20q, and only plain AES-128 can be read; ask for a feed without DRM", p.method)})
	}
}

// dateRange leaves out any attribute that could give away some of the feed's address, since every viewer is sent it.
func (p *listParser) dateRange(text string) {
	all := timed.ParseAttributes(p.expand(text, false))
	kept := slices.DeleteFunc(slices.Clone(all), func(one [2]string) bool { return reference.MatchString(one[1]) })
	if len(kept) < len(all) {
		p.leave("a date range's attribute is not carried, since it has a variable that may be a secret")
	}
	all, kept = kept, slices.DeleteFunc(slices.Clone(kept), p.isPrivateAddress)
	if len(kept) < len(all) {
		p.leave("an interstitial's address is not carried, since it is relative to the feed's, or has its query; have the packager give a public one")
	}
	p.list.ranges = append(p.list.ranges, rangeTag{kept, p.next.date})
}

func (p *listParser) isPrivateAddress(attribute [2]string) bool {
	if !slices.Contains([]string{"X-ASSET-URI", "X-ASSET-LIST", "X-URI"}, attribute[0]) {
		return false
	}
	address, err := url.Parse(strings.Trim(attribute[1], `"`))
	if err != nil || !address.IsAbs() {
		return true
	}
	for name, values := range p.base.Query() {
		if address.Query().Get(name) == values[0] && values[0] != "" {
			return true
		}
	}
	return false
}

// dateBack dates the segments before the first that has a date (RFC 8216, 6.3.3). It reports whether any has one.
func (l list) dateBack() bool {
	first := slices.IndexFunc(l.entries, func(e entry) bool { return !e.date.IsZero() })
	for i := first - 1; i >= 0; i-- {
		l.entries[i].date = l.entries[i+1].date.Add(-l.entries[i].length)
	}
	return first >= 0
}
