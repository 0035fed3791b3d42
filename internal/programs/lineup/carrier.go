package lineup

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/network/httpd"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/tracks"
	"layermesh/internal/programs/chore"
	"layermesh/internal/programs/metrics"
)

const (
	// A channel gives way to another broadcast of its name once its origin has not spoken of it for replaceAfter.
	replaceAfter = 3 * inviteEvery
	// One that came by invitation is dropped after dropAfter. Until then, an origin that has lost its disk or its clock may need it.
	dropAfter = time.Hour
	// A track's swarm is dropped sooner, since another may have taken its place, and nothing needs its past.
	dropTrackAfter = time.Minute
)

// Service is a tracker's or a relay's, for one channel. It must serve /healthz.
type Service interface {
	http.Handler
	Figures() []metrics.Figure
	Close()
}

// Truster is a [Service] that knows the keys of its channel's relays.
type Truster interface {
	Trusts(ed25519.PublicKey) bool
}

// Carrier serves the channels of the links that it is given, and all others that their broadcaster invites it to.
type Carrier struct {
	kind    string
	began   time.Time
	key     ed25519.PublicKey
	start   func(name string, link streamlink.Link) (Service, error)
	log     *slog.Logger
	refused rate.Sometimes
	stop    context.CancelFunc
	running sync.WaitGroup

	changing sync.Mutex // is held while a service starts or stops, which the others must not wait for
	mu       sync.Mutex
	carried  []*carried // in the order that they came
}

type carried struct {
	Service
	name string
	link streamlink.Link
	// listed is set once an invitation has said that anyone may know of it.
	listed atomic.Bool

	// Guarded by changing.
	given   bool      // on the command line
	signed  time.Time // its latest invitation
	invited time.Time // when that came
	mark    string    // of that
}

// Carry starts a service for each link. The kind is that of the server, for its metrics.
func Carry(kind string, links []streamlink.Link, start func(name string, link streamlink.Link) (Service, error), log *slog.Logger) (*Carrier, error) {
	ctx, stop := context.WithCancel(context.Background())
	c := &Carrier{kind: kind, began: time.Now(), key: links[0].Stream.Key, start: start, log: log, stop: stop, refused: rate.Sometimes{Interval: time.Minute}}
	for _, link := range links {
		if err := c.give(link); err != nil {
			c.Close()
			return nil, err
		}
	}
	c.running.Go(func() { chore.After(ctx, time.Minute, c.dropForgotten) })
	return c, nil
}

func (c *Carrier) give(link streamlink.Link) error {
	if !c.key.Equal(link.Stream.Key) {
		return fmt.Errorf("the links have different keys; run a %s for each broadcaster", c.kind)
	} else if c.named(NameOf(link)) != nil {
		return fmt.Errorf("two links are of the channel %q; give only its present one", NameOf(link))
	}
	return c.add(&carried{name: NameOf(link), link: link, given: true})
}

// add needs changing, once requests are being served.
func (c *Carrier) add(ch *carried) (err error) {
	alike := slices.DeleteFunc(slices.Clone(c.all()), func(other *carried) bool { return IsTrack(other.name) != IsTrack(ch.name) })
	if len(alike) >= Most*tracks.Most || len(alike) >= Most && !IsTrack(ch.name) {
		return fmt.Errorf("a %s carries at most %d channels", c.kind, Most)
	}
	ch.Service, err = c.start(ch.name, ch.link)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.carried = append(slices.Clip(c.carried), ch)
	return nil
}

// remove needs changing.
func (c *Carrier) remove(ch *carried) {
	c.mu.Lock()
	c.carried = slices.DeleteFunc(slices.Clone(c.carried), func(other *carried) bool { return other == ch })
	c.mu.Unlock()
	ch.Close()
}

func (c *Carrier) all() []*carried {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.carried
}

func (c *Carrier) find(is func(*carried) bool) *carried {
	all := c.all()
	if i := slices.IndexFunc(all, is); i >= 0 {
		return all[i]
	}
	return nil
}

func (c *Carrier) named(name string) *carried {
	return c.find(func(ch *carried) bool { return ch.name == name })
}

// Trusts reports whether any service does a key.
func (c *Carrier) Trusts(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(c.all(), func(ch *carried) bool {
		service, ok := ch.Service.(Truster)
		return ok && service.Trusts(key)
	})
}

// accept takes up a channel, or notes that it goes on. An invitation that is played again changes nothing.
func (c *Carrier) accept(link streamlink.Link, in invitation) error {
	signed := in.At
	c.changing.Lock()
	defer c.changing.Unlock()
	next := &carried{name: NameOf(link), link: link, signed: signed, invited: time.Now(), mark: markOf(link, in.Unlisted)}
	next.listed.Store(!in.Unlisted)
	// A channel that has been renamed is the same broadcast, whose requests must not go to its old self.
	former := c.find(func(ch *carried) bool { return ch.name != next.name && ch.link.Stream.Tag() == link.Stream.Tag() })
	if former != nil && !signed.After(former.signed) {
		return nil
	} else if former != nil {
		c.remove(former)
	}
	switch was := c.named(next.name); {
	case c.start == nil:
		return errors.New("this server is stopping")
	case was == nil:
	case !signed.After(was.signed):
		return nil
	case was.link.Stream.Tag() == link.Stream.Tag() && (was.given || was.link.Issuer.Equal(link.Issuer)):
		was.signed, was.invited, was.mark = signed, next.invited, next.mark
		was.listed.Store(!in.Unlisted)
		return nil
	case time.Since(was.invited) < replaceAfter:
		return errors.New("another broadcast has that channel's name")
	default:
		c.remove(was)
	}
	err := c.add(next)
	if err == nil {
		c.log.Info("carrying another channel", "channel", next.name, "stream", link.Stream.Name)
	}
	return err
}

// renew notes that some channels go on, and returns the marks of which it knows nothing. A renewal that is played again changes nothing.
func (c *Carrier) renew(r renewal) (lacks []string) {
	c.changing.Lock()
	defer c.changing.Unlock()
	for _, mark := range r.Marks {
		ch := c.find(func(ch *carried) bool { return ch.mark == mark })
		if ch == nil {
			lacks = append(lacks, mark)
		} else if r.At.After(ch.signed) {
			ch.signed, ch.invited = r.At, time.Now()
		}
	}
	return lacks
}

func (c *Carrier) dropForgotten() {
	c.changing.Lock()
	defer c.changing.Unlock()
	for _, ch := range c.all() {
		if !ch.given && IsTrack(ch.name) && time.Since(ch.invited) > dropTrackAfter {
			c.remove(ch)
		} else if !ch.given && time.Since(ch.invited) > dropAfter {
			c.log.Info("no origin has spoken of this channel for an hour, so it is no longer carried", "channel", ch.name)
			c.remove(ch)
		}
	}
}

// Close stops every service.
func (c *Carrier) Close() {
	c.stop()
	c.running.Wait()
	c.changing.Lock()
	defer c.changing.Unlock()
	c.start = nil
	for _, ch := range c.all() {
		c.remove(ch)
	}
}

// ServeHTTP gives each request to the channel that it is for.
func (c *Carrier) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name, inner := Route(r)
	switch ch := c.choose(name, inner); {
	case r.URL.Path == InvitationPath && r.Method == http.MethodPost:
		c.serveInvitation(w, r)
	case r.URL.Path == RenewalPath && r.Method == http.MethodPost:
		c.serveRenewal(w, r)
	case r.URL.Path == "/metrics" && (len(c.all()) > 1 || ch == nil):
		metrics.Labelled(c.kind, c.figures).ServeHTTP(w, r)
	case ch == nil:
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Access-Control-Allow-Origin", "*")
		http.Error(w, fmt.Sprintf("this %s has not been told of that channel", c.kind), http.StatusServiceUnavailable)
	case AddSlash(w, r, name):
	case len(c.all()) > 1:
		ch.ServeHTTP(w, httpd.ForStream(inner, ch.link.Stream.Tag()))
	default:
		ch.ServeHTTP(w, inner)
	}
}

// choose returns the channel that a request names, or else whose objects it asks for, or else the main one. If there is none, any will say how the server is.
func (c *Carrier) choose(name string, r *http.Request) *carried {
	if name != "" {
		return c.named(name)
	}
	asked := c.find(func(ch *carried) bool { return Asks(r, ch.link) })
	if asked != nil || AsksForAny(r) && time.Since(c.began) < replaceAfter { // its invitation may be on the way
		return asked
	}
	return cmp.Or(c.named(Main), c.find(func(*carried) bool { return r.URL.Path == "/healthz" }))
}

func (c *Carrier) serveInvitation(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(http.MaxBytesReader(w, r.Body, longestInvitation)) // one that is cut short has no signature
	link, in, err := open(c.key, body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	if err := c.accept(link, in); err != nil {
		c.refused.Do(func() { c.log.Warn("cannot carry a channel", "channel", NameOf(link), "error", err) })
		http.Error(w, err.Error(), http.StatusConflict)
	}
}

func (c *Carrier) serveRenewal(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(http.MaxBytesReader(w, r.Body, longestInvitation)) // likewise
	var m renewal
	if err := openJSON(c.key, renewalContext, body, &m); err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	_ = json.NewEncoder(w).Encode(c.renew(m)) // an origin that has gone will ask again
}

func (c *Carrier) figures() map[string][]metrics.Figure {
	all := map[string][]metrics.Figure{}
	for _, ch := range c.all() {
		all[ch.label()] = ch.Figures()
	}
	return all
}

// label returns what stands for it in the metrics, which anyone can read.
func (ch *carried) label() string {
	if ch.name == Main || IsTrack(ch.name) || ch.listed.Load() {
		return ch.name
	}
	return fmt.Sprintf("unlisted_%.4x", sha256.Sum256([]byte("layermesh label\x00"+ch.link.TagText())))
}
