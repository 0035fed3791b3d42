// Package objects gives each part of a broadcast an HTTP address whose contents never change, so that any cache can keep it.
//
//	/objects/TAG/1234.manifest      the signed manifest of segment 1234
//	/objects/TAG/2/1234.layer       its second layer, whole
//	/objects/TAG/1234.video         all of its layers, joined
//	/objects/TAG/1/1234.sound       its first commentary
//	/objects/TAG/5678.news          notices and bulletins, in quarter-second 5678: see [cdn.NewsAt]
//	/hls/TAG/v1/2/1234-RUN.ts       its second rendition as a segment of HLS
//	/hls/TAG/v1/N/1234-RUN.ts       a commentary likewise: see [TrackNumber]
//	/hls/TAG/v1/N/1234-RUN.vtt      and a track of subtitles
//
// A manifest's or a layer's address follows from its number, so a viewer can ask for the next before it exists, and
// checks what it gets. A television checks nothing, so its addresses also name the run: see [stream.Run].
//
// Whoever needs only some of an object asks for a range of it, which a cache answers from its one copy.
//
// At a broadcast with tickets, each address but the news has a code before its ending, as in 1234.CODE.manifest,
// which only those who have the secret, or a [Pass], can make. A cache then needs to know nothing of tickets.
//
// Two more addresses are never cached:
//
//	/objects/TAG/now                the origin's time, and how far the broadcast has got: see [cdn.Reading]
//	/objects/TAG/passes/PROOF       the [Passes] of a viewer who shows a good ticket
package objects

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"path"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
)

const (
	// Packaging is the version of the bytes of an HLS segment. Raise it whenever the same layers would give other bytes.
	Packaging = 1
	// PassSegments is how many seconds a period has: see [Names.ByTime].
	PassSegments = 8

	// NowName and PassesName are in the folder of the objects. A proof follows the second.
	NowName = "now"
	// LeaveName is where a viewer gives up its place at a relay.
	LeaveName  = "leave"
	PassesName = "passes/"
	// ViewerQuery, and then a random name, is the query by which a relay knows whose place a request is for. A cache is sent none.
	ViewerQuery = "viewer="

	passLen = 16
	codeLen = 16
)

// Kind says what an object is. It is also the ending of its address.
type Kind string

// The kinds of object.
const (
	Manifest Kind = ".manifest"
	Layer    Kind = ".layer"
	Video    Kind = ".video"
	News     Kind = ".news"
	Sound    Kind = ".sound"
	HLS      Kind = ".ts"
	WebVTT   Kind = ".vtt"
)

// ForHLS reports whether it is of an object that a playlist names.
func (k Kind) ForHLS() bool { return k == HLS || k == WebVTT }

// The segments of HLS that have only sound are numbered on from the layers. These two stand in for the commentaries,
// whose positions follow.
const (
	Silence = stream.MaxLayers + 1 + iota
	MainSound
)

// The numbers of HLS's commentaries and subtitles lie between these.
const leastTrack, mostTrack = 100, 999_999_999

// TrackNumber returns the number by which HLS knows a commentary or a track of subtitles. It follows from the label alone,
// so a playlist keeps its language at every server, in whatever order an encoder lists its tracks.
func TrackNumber(l extras.Label) int {
	return leastTrack + int(crc32.ChecksumIEEE([]byte(l.Language+"\x00"+l.Name))%(mostTrack-leastTrack))
}

// Object is one part of a broadcast.
type Object struct {
	Kind Kind
	Seq  uint32
	// Layer counts from 1, the base. It is 0 for a manifest or the whole video, and for the blank that stands in for a segment of HLS.
	// A commentary or a track of subtitles has its number here: from 1, or in HLS also its [TrackNumber].
	Layer int
	// Run is when the segment's run began. Only a segment of HLS has it.
	Run mesh.Time
	// Period, if not 0, is that of the pass by which a live object is asked for: see [Names.ByTime].
	Period uint32
}

// Names makes and reads the addresses of one broadcast.
type Names struct {
	Tag    uint64 // see [stream.Identity.Tag]
	Secret []byte // none at an open broadcast
}

// Folder returns the path, ending in a slash, under which all objects of a kind are.
func (n Names) Folder(k Kind) string {
	if k.ForHLS() {
		return fmt.Sprintf("/hls/%016x/", n.Tag)
	}
	return fmt.Sprintf("/objects/%016x/", n.Tag)
}

// Name returns an object's address within its [Names.Folder].
func (n Names) Name(o Object) string {
	if o.Period != 0 {
		return n.ByTime().Pass(o.Period).Name(o)
	}
	return n.Pass(o.Seq).Name(o)
}

// ByTime returns the names whose passes cover seconds of the origin's clock, in place of numbers. Nobody can
// tell when a number will be used, so a pass for a number that is still to come could outlast its ticket by any pause.
func (n Names) ByTime() Names {
	if len(n.Secret) > 0 {
		n.Secret = append([]byte("by time\x00"), n.Secret...)
	}
	return n
}

// PeriodAt returns the first second that is covered by the same pass as a time. A manifest is asked for by the present.
func PeriodAt(t mesh.Time) uint32 { return uint32(t/time.Second) / PassSegments * PassSegments }

// PeriodOf returns that by which a segment's video is asked for, which is when it was made.
func PeriodOf(m *stream.Manifest) uint32 { return PeriodAt(m.Due - m.Format.Delay) }

// Parse returns the object whose address is a path. Each object has exactly one, so that
// a stranger cannot draw the same bytes past a cache again and again.
func (n Names) Parse(address string) (o Object, ok bool) {
	least, most := 0, 0 // of its Layer
	switch o.Kind = Kind(path.Ext(address)); o.Kind {
	case Manifest, Video, News:
	case Layer:
		least, most = 1, stream.MaxLayers
	case Sound:
		least, most = 1, extras.MaxCommentaries
	case HLS, WebVTT:
		most = mostTrack
	default:
		return Object{}, false
	}
	// A field that is not a number is read as 0 or the largest, and then fails the comparison below.
	folder, file := path.Split(address)
	file, _, _ = strings.Cut(file, ".")
	number, run, _ := strings.Cut(file, "-")
	seq, _ := strconv.ParseUint(number, 10, 31)
	o.Seq = uint32(seq)
	if most > 0 {
		o.Layer, _ = strconv.Atoi(path.Base(folder))
	}
	if o.Kind.ForHLS() {
		ms, _ := strconv.ParseUint(run, 36, 43)
		o.Run = mesh.Time(ms) * time.Millisecond
	} else if period, _ := strconv.ParseUint(run, 10, 32); period%PassSegments == 0 {
		o.Period = uint32(period)
	}
	unused := o.Layer > MainSound+extras.MaxCommentaries && o.Layer < leastTrack
	if unused || o.Layer < least || o.Layer > most || !hmac.Equal([]byte(address), []byte(n.Folder(o.Kind)+n.Name(o))) {
		return Object{}, false
	}
	return o, true
}

// CacheControl returns the header for a segment of HLS. With tickets it is kept only
// while a player may ask for it, since its address admits anyone.
func (n Names) CacheControl() string {
	if len(n.Secret) > 0 {
		return "public, max-age=60, immutable"
	}
	return "public, max-age=31536000, immutable"
}

// A Pass makes the addresses of one number or one period, and of no others. It can be given to a viewer whose ticket
// is good, who could not be trusted with the secret once that has run out. At an open broadcast it is empty.
type Pass []byte

// Pass returns the one that covers a number.
func (n Names) Pass(seq uint32) Pass {
	if len(n.Secret) == 0 {
		return nil
	}
	mac := hmac.New(sha256.New, n.Secret)
	fmt.Fprintf(mac, "layermesh objects\x00%016x\x00%d", n.Tag, seq)
	return mac.Sum(nil)[:passLen]
}

// Name is [Names.Name], for an object that the pass covers.
func (p Pass) Name(o Object) string {
	name := fmt.Sprint(o.Seq)
	switch o.Kind {
	case Layer, Sound:
		name = fmt.Sprintf("%d/%d", o.Layer, o.Seq)
	case HLS, WebVTT:
		name = fmt.Sprintf("v%d/%d/%d-%s", Packaging, o.Layer, o.Seq, strconv.FormatInt(o.Run.Milliseconds(), 36))
	}
	if len(p) > 0 && o.Kind != News {
		if o.Period != 0 {
			name += fmt.Sprint("-", o.Period)
		}
		mac := hmac.New(sha256.New, p)
		mac.Write([]byte(name + string(o.Kind)))
		name += "." + hex.EncodeToString(mac.Sum(nil)[:codeLen])
	}
	return name + string(o.Kind)
}
