package playlist

// A stream that is carried as it is needs only to have its files listed and fetched. Nothing is decrypted or judged, so DRM is no obstacle.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// silentFor is how long a server may send nothing. A file that comes later than that is of no use to a live audience.
	silentFor = 3 * time.Second
	// A server's Date is in whole seconds, so this machine's clock is the better one unless they differ by clockSlack.
	clockSlack = 2 * time.Second
)

// Session reads a ladder as one viewer's player would. It is safe for concurrent use.
type Session struct {
	client  *Client
	address *url.URL
	web     *metered

	mu   sync.Mutex
	read map[string]reading // the last of each listing, by its name
	dash []Listing          // the last that a manifest had
}

// reading spares a list that has not changed from being parsed again. One that goes back for hours takes a while.
type reading struct {
	text  []byte
	files Files
}

// NewSession returns one that has yet to ask for anything. Its client should have cookies and connections of its own.
func NewSession(c *Client, address *url.URL) *Session {
	own := *cmp.Or(c.HTTP, http.DefaultClient)
	web := &metered{RoundTripper: cmp.Or(own.Transport, http.DefaultTransport)}
	own.Transport = web
	return &Session{client: &Client{HTTP: &own}, address: address, web: web, read: map[string]reading{}}
}

// Address returns the one that it was given.
func (s *Session) Address() url.URL { return *s.address }

// HasCookies reports whether it has sent any.
func (s *Session) HasCookies() bool { return s.web.cookies.Load() }

// Listing is one rendition's list of files.
type Listing struct {
	Name  string // such as "720p", and the same in any session
	Video bool   // or else it is of sound or subtitles

	routes []route // with any backups
}

// Backup returns the listing at its n'th address after the first, if it has one.
func (l Listing) Backup(n int) (Listing, bool) {
	if n >= len(l.routes) {
		return Listing{}, false
	}
	l.Name, l.routes = fmt.Sprint(l.Name, "-backup", n), l.routes[n:]
	return l, true
}

// Folder returns the path of the one that it is in, with a slash at its end.
func (l Listing) Folder() string {
	folder, _ := path.Split(l.routes[0].address.Path)
	return folder
}

// File is a segment, or a range of bytes that is one.
type File struct {
	Path   string // of its address, unescaped
	Query  string
	Offset int64 // or -1 if it is the whole
	Length time.Duration
	Cue
	// Chained says that it is encrypted whole with AES-128, so that each of its blocks depends on all those before.
	Chained bool

	piece, header piece
}

// Files is one reading of a listing, from the oldest.
type Files struct {
	All   []File
	Ended bool
	// Parts says that players are also offered each file bit by bit, before it is whole.
	Parts bool
	// Foreseen says that only the clock has listed them, so the latest may not exist.
	Foreseen bool
}

// Listings reads the master playlist or the manifest. Video comes first, from the lowest rate up.
func (s *Session) Listings(ctx context.Context) ([]Listing, error) {
	text, from, err := s.client.fetch(ctx, piece{address: s.address.String()}, terms{silence: silentFor, isList: true})
	if err != nil {
		return nil, fromWeb(err)
	} else if IsDASH(text) {
		return s.dashListings(text, from)
	}
	d, err := readDocument(text, s.address, from.address, nil)
	if err != nil {
		return nil, err
	} else if !d.has("EXT-X-STREAM-INF") {
		return []Listing{{Name: "video", Video: true, routes: []route{{address: from.address}}}}, nil
	}
	p := masterParser{document: d}
	var video, others []Listing
	for _, t := range d.tags {
		if p.tag(t); t.name == "EXT-X-MEDIA" && p.attributes(t.value)["URI"] != "" && len(others) < mostListed {
			a := p.attributes(t.value)
			others = append(others, Listing{Name: a["TYPE"] + " " + a["GROUP-ID"] + " " + a["NAME"], routes: p.routeTo(a["URI"])})
		}
	}
	if len(p.variants) == 0 {
		return nil, errors.New("it lists nothing")
	}
	for _, v := range p.offer().variants {
		_, height, _ := strings.Cut(v.Resolution, "x")
		video = append(video, Listing{Name: videoName(video, height), Video: true, routes: v.routes})
	}
	others = slices.DeleteFunc(others, func(other Listing) bool { // a variant may be named as a view too
		return slices.ContainsFunc(video, func(v Listing) bool { return slices.ContainsFunc(v.routes, other.routes[0].is) })
	})
	return append(video, others...), d.err
}

func (s *Session) dashListings(text []byte, from provenance) ([]Listing, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all, err := dashListings(text, s.address, from, s.dash)
	if err == nil {
		s.dash = slices.Clone(all)
	}
	return all, err
}

// videoName goes by the picture's height, since a packager may give another rate at each reading.
func videoName(lesser []Listing, height string) string {
	stem := "video"
	if n := decimal(height); n > 0 {
		stem = fmt.Sprint(int(n), "p")
	}
	name := stem
	for n := 2; slices.ContainsFunc(lesser, func(l Listing) bool { return l.Name == name }); n++ {
		name = fmt.Sprint(stem, "-", n)
	}
	return name
}

// Files reads a listing of this session's. The result must not be changed.
func (s *Session) Files(ctx context.Context, l Listing) (Files, error) {
	r := l.routes[0]
	text, from, err := s.client.fetch(ctx, piece{address: undirected(r.address).String()}, terms{silence: silentFor, isList: true})
	if err != nil {
		return Files{}, fromWeb(err)
	} else if r.part != "" {
		return dashFiles(text, r.part, from)
	}
	seen := append([]byte(from.address.String()), text...)
	s.mu.Lock()
	last := s.read[l.Name]
	s.mu.Unlock()
	if bytes.Equal(seen, last.text) {
		return last.files, nil
	}
	files, err := hlsFiles(text, r, from)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.read[l.Name] = reading{seen, files}
	}
	return files, err
}

func hlsFiles(text []byte, r route, from provenance) (Files, error) {
	d, err := readDocument(text, r.address, from.address, r.imports)
	if err != nil {
		return Files{}, err
	}
	d.sealed = true
	l, err := parseList(d, list{})
	if err != nil {
		return Files{}, err
	}
	files, cues := Files{Ended: l.ended, Parts: d.has("EXT-X-PART-INF")}, hlsCues(d, l)
	for i, e := range l.entries {
		if !e.gap {
			files.All = append(files.All, fileOf(e, cues[i]))
		}
	}
	return files, nil
}

func fileOf(e entry, cue Cue) File {
	f := File{Offset: -1, Length: e.length, Cue: cue, Chained: e.data.key != "", piece: e.data.piece, header: e.header.piece}
	if address, err := url.Parse(e.data.address); err == nil {
		f.Path, f.Query = address.Path, address.RawQuery
	}
	if e.data.length > 0 {
		f.Offset = e.data.start
	}
	return f
}

// Header returns the one that a file of MP4 needs.
func (f File) Header() File { return File{piece: f.header} }

// clock returns the time by which a server's manifest is to be read.
func (p provenance) clock() time.Time {
	if now := cmp.Or(p.now, time.Now()); time.Since(now).Abs() > clockSlack {
		return now
	}
	return time.Now()
}
