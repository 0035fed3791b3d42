// Package playlist is the one reader of ladders: HLS (RFC 8216 and its second edition) and DASH, from the web or a disk.
// A [Ladder] says what is on offer, and a [Follower] gives each segment of one track, once and in order, from wherever that can be had.
// It decodes nothing. No error that it returns holds an address, which may have a secret in it.
//
//	ladder.go   opening; master.go reads what is on offer, and track.go chooses from it
//	follow.go   the next segment; segment.go fetches, decrypts and checks one, ranges.go gives it its events, and seam.go what was lost
//	place.go    the place in a list that is read again; join.go finds the first, and judge.go one that is lost
//	route.go    backups and new addresses; align.go finds the place in those
//	parse.go    a list of segments, with tags.go and slide.go; dash.go makes one of a manifest
//	session.go  a ladder's files as they are, with session_dash.go; breaks.go finds the adverts among them
//	client.go   requests; address.go, what they may be for
package playlist

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

// mostReported messages are known again. All the renditions of a ladder have the same cues, at about the same time.
const mostReported = 64

// Refusal is a failure that another try would not mend.
type Refusal struct{ error }

func (r Refusal) Unwrap() error { return r.error }

// IsRefusal reports whether an error is one.
func IsRefusal(err error) bool {
	_, is := errors.AsType[Refusal](err)
	return is
}

// ErrEncrypted is the refusal of a ladder whose owner has not meant it for everyone.
var ErrEncrypted error = Refusal{errors.New("it is encrypted, and would be broadcast in the clear; add --decrypt if you have the right to do that")}

// Options say how a ladder is to be read.
type Options struct {
	DASH      bool          // it may be a manifest
	Live      bool          // a list that has ended before it is first read is not a film
	Film      bool          // it is one, even if it was plainly live once
	From      time.Duration // a film is begun a segment before this
	Decrypt   bool          // or else one in AES-128 is refused
	Subtitles bool          // they will be read, so the report does not say that they are left out
	// Report, if set, is told once of each thing that is in the ladder and is not carried, and of each change of server. Any follower may call it.
	Report func(message string)
}

// Ladder is a master playlist, a manifest, or a lone list of segments. It is safe for concurrent use.
type Ladder struct {
	client  *Client
	address *url.URL
	options Options
	asked   chan time.Time // when it was last renewed; empty while it is being so

	mu       sync.Mutex
	offer    offer
	start    *start // of the first follower that began
	reported []string
}

// NewLadder returns one that has yet to be read.
func NewLadder(c *Client, address *url.URL, o Options) *Ladder {
	l := &Ladder{client: c, address: address, options: o, asked: make(chan time.Time, 1)}
	l.asked <- time.Time{}
	return l
}

// Read finds what is on offer now.
func (l *Ladder) Read(ctx context.Context) error {
	return l.read(ctx, terms{silence: fetchLimit})
}

func (l *Ladder) read(ctx context.Context, t terms) error {
	t.isList = true
	text, from, err := l.client.fetch(ctx, piece{address: l.address.String()}, t)
	if err != nil {
		return err
	}
	return l.take(text, from)
}

// Take is [Ladder.Read] for an answer that is in hand. A server may open a session for each request, or allow only one.
func (l *Ladder) Take(answer *http.Response, body io.Reader) error {
	text, err := readAll(body, 0)
	if err != nil {
		return err
	}
	return l.take(text, provenanceOf(answer))
}

func (l *Ladder) take(text []byte, from provenance) error {
	parse := parseOffer
	if l.options.DASH && IsDASH(text) {
		parse = parseDASHOffer
	}
	o, err := parse(text, l.address, from.address)
	if err != nil {
		return err
	}
	err = l.admit(o.remarks)
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.offer = o
	return nil
}

// renew reads it again, unless that has been tried within some time. So followers that fail together share one new session.
func (l *Ladder) renew(ctx context.Context, within time.Duration, t terms) {
	select {
	case asked := <-l.asked:
		if time.Since(asked) >= within {
			_ = l.read(ctx, t) // the follower has a failure of its own to report
			asked = time.Now()
		}
		l.asked <- asked
	case <-ctx.Done():
	}
}

func (l *Ladder) offered() offer {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.offer
}

// Variants returns those that have pictures, from the lowest rate up. A backup is not listed, but is part of the one that it backs up.
func (l *Ladder) Variants() []Variant { return slices.Clone(l.offered().variants) }

// Sounds returns the groups of sound tracks, from that of the lowest variant up.
func (l *Ladder) Sounds() [][]Rendition { return l.offered().sounds }

// Best returns the variant with which [BestTrack] begins.
func (l *Ladder) Best() Variant { return ranked(l.offered().variants)[0] }

// remarks are what a playlist has besides its variants or segments.
type remarks struct {
	encrypted bool
	unused    []string // a sentence for each thing that is not carried
	ifUnread  []string // and for the subtitles
}

// admit is passed by every playlist before anything that it names is fetched.
func (l *Ladder) admit(r remarks) error {
	if r.encrypted && !l.options.Decrypt {
		return ErrEncrypted
	}
	if r.encrypted {
		l.report("the ladder is encrypted, and is being decrypted; with --decrypt, it is broadcast in the clear")
	}
	if !l.options.Subtitles {
		r.unused = slices.Concat(r.unused, r.ifUnread)
	}
	for _, message := range r.unused {
		l.report(message)
	}
	return nil
}

func (l *Ladder) report(message string) {
	l.mu.Lock()
	i := slices.Index(l.reported, message)
	if i >= 0 { // it is remembered for as long as it keeps coming
		l.reported = slices.Delete(l.reported, i, i+1)
	}
	l.reported = append(latest(l.reported, mostReported), message)
	l.mu.Unlock()
	if i < 0 {
		l.announce(message)
	}
}

func (l *Ladder) announce(message string) {
	if l.options.Report != nil {
		l.options.Report(message)
	}
}

// Follow returns a follower of a track. One that is made after another has begun is not kept waiting for a sign of life too, and begins as far back.
func (l *Ladder) Follow(t Track) *Follower {
	f := &Follower{ladder: l, track: t, route: t.routes(l.offered())[0], fetcher: fetcher{client: l.client, decrypts: l.options.Decrypt}, gave: time.Now()}
	f.topRate = f.route.rate
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.start != nil {
		f.vigil.start = *l.start
	}
	return f
}

func (l *Ladder) began(s start) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.start == nil {
		l.start = &s
	}
}

// Fetch returns a small file that the ladder names.
func (l *Ladder) Fetch(ctx context.Context, file *url.URL) ([]byte, error) {
	data, _, err := l.client.fetch(ctx, piece{address: file.String()}, terms{silence: fetchLimit})
	return data, err
}

// Check returns nil if a track's list can be read from somewhere, or else the first reason why not.
func (l *Ladder) Check(ctx context.Context, t Track) (first error) {
	f := l.Follow(t)
	for _, r := range t.routes(l.offered()) {
		_, err := f.load(ctx, r)
		if err == nil || IsRefusal(err) {
			return err
		}
		if first == nil {
			first = err
		}
	}
	return first
}

func latest[T any](all []T, most int) []T { return all[max(len(all)-most, 0):] }
