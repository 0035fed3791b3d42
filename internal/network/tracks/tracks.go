// Package tracks is what a loader must know of a stream that is carried as it is. Each rendition of its video is a track, with a swarm of its own.
//
//	tracks.go  the signed list, which a page gets from its one link
//	names.go   which track a file is of, and what manifests call it
//	lock.go    the key of each file, which only the CDN can give
//
// The list is lines of text, each in the form of an address's query, so that a page can read it before it has the core:
//
//	rollout=100&edition=1799060126919&again_s=5&in_use=1
//	track=720p&kbps=3000&segment_ms=2000&delay_ms=3000&begins=v1%2Fseg&ends=.m4s&link=...
//	cdn=...
//	signature=...
package tracks

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/streamlink"
)

const (
	// Most is how many tracks a stream can have.
	Most = 12
	// MostLen bounds a list.
	MostLen = 256 << 10

	// BarePath is where, under its address, an origin gives the list to anyone, unless the stream is unlisted.
	BarePath = "/tracks"

	// Returning is the Accept of a viewer whom the mesh is not serving, and who will ask again whatever the rollout.
	Returning = "text/plain; again=1"

	// Withheld begins the note of a stream that differs between viewers.
	Withheld = "nothing is shared: "

	listContext  = "layermesh tracks\x00"
	signatureKey = "signature="
)

// Head is the list's first line. It is also the body of the [stream.Tracks] bulletin in each track's swarm, so those who have joined need not ask again.
type Head struct {
	// Rollout is the percentage of viewers that are to use the mesh. It is 0 while nothing may be shared, and in a swarm that has been given up.
	Rollout int
	// Edition rises with each change to the rollout or the tracks.
	Edition uint64
	// Again is how long to wait before asking for the list again. The origin lengthens it as more ask, so that its work does not grow.
	Again time.Duration
	// InUse says that an encoder has offered a stream, whether or not any of that is shared.
	InUse bool
	// Note, if not empty, tells a developer what is not shared, and why.
	Note string
}

// Includes reports whether a viewer is to use the mesh. Each draws a lot once, from 0 up to 1, so a larger rollout keeps those of a smaller.
func (h Head) Includes(lot float64) bool { return 100*lot < float64(h.Rollout) }

// Encode returns the line, without its end.
func (h Head) Encode() []byte {
	line := fmt.Appendf(nil, "rollout=%d&edition=%d&again_s=%d", h.Rollout, h.Edition, h.Again/time.Second)
	if h.InUse {
		line = append(line, "&in_use=1"...)
	}
	if h.Note != "" {
		line = append(line, "&note="+url.QueryEscape(h.Note)...)
	}
	return line
}

// DecodeHead reads one. What cannot be read includes nobody.
func DecodeHead(line []byte) Head {
	fields, _ := url.ParseQuery(string(line))
	edition, _ := strconv.ParseUint(fields.Get("edition"), 10, 64)
	again := time.Duration(number(fields, "again_s")) * time.Second
	return Head{Rollout: min(number(fields, "rollout"), 100), Edition: edition, Again: again, InUse: fields.Has("in_use"), Note: fields.Get("note")}
}

// number returns 0 for a field that is not one.
func number(fields url.Values, name string) int {
	n, err := strconv.ParseUint(fields.Get(name), 10, 30)
	if err != nil {
		return 0
	}
	return int(n)
}

// Track is one rendition.
type Track struct {
	Name string // for people
	Pattern
	Kbps           int
	Segment, Delay time.Duration
	// Link leads to its swarm, as any link does to a broadcast. A ticket for the stream's own link opens it.
	Link streamlink.Link
}

// List is all that is on offer.
type List struct {
	Head
	Tracks []Track
	// CDN is where to ask for the next, which a site's link may be too old to say.
	CDN string
}

// Path returns where a stream's list is, under the address of an origin or of its CDN. Only those who have the link can know that.
func Path(id stream.Identity) string { return fmt.Sprintf("/objects/%016x/tracks", id.Tag()) }

// Addresses returns where to ask for the list, in the order in which to try: the CDN, if there is one, and then the origin's members.
func Addresses(link streamlink.Link) (all []string) {
	servers := link.Trackers
	if link.Members > 0 {
		servers = servers[:link.Members]
	}
	if link.CDN != "" {
		servers = append([]string{link.CDN}, servers...)
	}
	for _, server := range servers {
		server, _, _ = strings.Cut(server, "?")
		all = append(all, strings.TrimRight(server, "/")+Path(link.Stream))
	}
	return all
}

// Sign returns the list's text, for the broadcast with the given key and name.
func (l List) Sign(key ed25519.PrivateKey, name string) []byte {
	text := append(l.Encode(), '\n')
	for _, t := range l.Tracks {
		text = fmt.Appendf(text, "track=%s&kbps=%d&segment_ms=%d&delay_ms=%d&begins=%s&ends=%s&link=%s\n", url.QueryEscape(t.Name), t.Kbps,
			t.Segment.Milliseconds(), t.Delay.Milliseconds(), url.QueryEscape(t.Begins), url.QueryEscape(t.Ends), url.QueryEscape(t.Link.String()))
	}
	if l.CDN != "" {
		text = fmt.Appendf(text, "cdn=%s\n", url.QueryEscape(l.CDN))
	}
	signature := ed25519.Sign(key, signed(stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: name}, text))
	return append(text, signatureKey+base64.RawURLEncoding.EncodeToString(signature)+"\n"...)
}

func signed(id stream.Identity, text []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(listContext), id.Tag()), text...)
}

var errForged = errors.New("the list of tracks is not this broadcaster's, or has been cut short")

// Open checks that a list is the stream's own, and reads it. It passes over lines and fields that it does not know.
func Open(id stream.Identity, raw []byte) (l List, _ error) {
	end := bytes.LastIndex(raw, []byte("\n"+signatureKey)) + 1
	if end == 0 || len(raw) > MostLen || len(id.Key) != ed25519.PublicKeySize {
		return l, errForged
	}
	signature, _ := base64.RawURLEncoding.DecodeString(string(raw[end+len(signatureKey):])) // one that is garbled does not verify
	if !ed25519.Verify(id.Key, signed(id, raw[:end]), signature) {
		return l, errForged
	}
	head, rest, _ := strings.Cut(string(raw[:end]), "\n")
	l.Head = DecodeHead([]byte(head))
	for line := range strings.SplitSeq(rest, "\n") {
		fields, _ := url.ParseQuery(line)
		l.CDN = cmp.Or(l.CDN, fields.Get("cdn"))
		link, err := streamlink.Parse(fields.Get("link"))
		if err != nil || !fields.Has("track") {
			continue
		}
		l.Tracks = append(l.Tracks, Track{
			Name: fields.Get("track"), Pattern: Pattern{fields.Get("begins"), fields.Get("ends")}, Kbps: number(fields, "kbps"), Link: link,
			Segment: time.Duration(number(fields, "segment_ms")) * time.Millisecond, Delay: time.Duration(number(fields, "delay_ms")) * time.Millisecond,
		})
	}
	return l, nil
}
