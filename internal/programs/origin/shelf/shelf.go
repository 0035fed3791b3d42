// Package shelf serves what the ledger has signed over HTTP, to the CDN and to the relays that are listed.
package shelf

import (
	"crypto/ed25519"
	"crypto/hmac"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync/atomic"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/fresh"
	"layermesh/internal/video/media"
)

const (
	// PullFolder is where the public port serves the objects, under a secret name.
	PullFolder = "/pull/"
	// relayPrefix begins the name that relays are given in its place.
	relayPrefix = PullFolder + "relays-"
)

// CDNPath returns where the operator's CDN fetches objects. It outlasts the broadcast, as a CDN's settings do.
func CDNPath(key ed25519.PrivateKey) string {
	return fmt.Sprintf("%s%.16x", PullFolder, folder.Derive(key, "pull"))
}

// Config describes a shelf.
type Config struct {
	Key  ed25519.PrivateKey
	Link streamlink.Link // for its stream, and its issuer
	// Lease is [roster.Roster.Lease].
	Lease func() (relays []string, salt string)
	// Clock is as in [objectserver.Config].
	Clock func() (name uint32, earliest, latest mesh.Time, known bool)
}

// Shelf holds a broadcast's live objects.
type Shelf struct {
	*objectserver.Server
	cfg    Config
	leased atomic.Pointer[dashboard.Access]
	marker marker
}

// New returns an empty one.
func New(cfg Config) *Shelf {
	s := &Shelf{cfg: cfg, Server: objectserver.New(objectserver.Config{Names: objects.Names{Tag: cfg.Link.Stream.Tag()}, Rule: ticket.RuleOf(cfg.Link), Clock: cfg.Clock})}
	s.followLease()
	return s
}

// Take adds what the ledger has signed.
func (s *Shelf) Take(news keeper.Signed) {
	for _, seg := range news.Segments {
		s.Add(seg)
		s.marker.read(seg.Heading, media.Layers(seg, 1)[0])
	}
	for _, n := range news.Notices {
		s.Notice(n)
	}
	for _, b := range news.Bulletins {
		s.Post(b)
		s.followLease()
	}
}

// followLease brings the relays' secrets up to date with the log.
func (s *Shelf) followLease() {
	relays, salt := s.cfg.Lease()
	salt = s.cfg.Link.TagText() + salt
	a := dashboard.Access{Pull: fmt.Sprintf("%s%.16x", relayPrefix, folder.Derive(s.cfg.Key, "relays "+salt)), Relays: relays}
	if s.cfg.Link.Issuer != nil {
		a.Secret = folder.Derive(s.cfg.Key, "objects "+salt)
	}
	s.SetSecret(a.Secret)
	s.leased.Store(&a)
}

// Access returns what the relays that are now listed need to fetch objects.
func (s *Shelf) Access() dashboard.Access { return *s.leased.Load() }

// Mount gives anyone the time, and the rest only to those who know the secret path. It gives nothing while unfit returns an error.
func (s *Shelf) Mount(rt *fresh.Router, older objectserver.Past, unfit func() error) {
	cdn, past := CDNPath(s.cfg.Key), s.ServePast(older)
	whileServing := func(serve http.HandlerFunc) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if err := unfit(); err != nil {
				fresh.Unavailable(w, err.Error())
			} else {
				serve(w, r)
			}
		})
	}
	serve := whileServing(func(w http.ResponseWriter, r *http.Request) {
		if path := PullFolder + r.PathValue("secret"); strings.HasPrefix(r.URL.Path, path+s.PastFolder()) {
			http.StripPrefix(path, past).ServeHTTP(w, r)
		} else {
			if !strings.HasSuffix(r.URL.Path, string(objects.Sound)) { // a commentary must not hold up a base
				httpd.Prefer(r, stream.MaxSegmentBytes)
			}
			http.StripPrefix(path, s.Server).ServeHTTP(w, r)
		}
	})
	door := func(confirmed http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			path := PullFolder + r.PathValue("secret")
			byCDN := hmac.Equal([]byte(path), []byte(cdn))
			if byCDN {
				httpd.NotePuller(r)
			}
			switch byRelay := strings.HasPrefix(path, relayPrefix); {
			case byRelay && !hmac.Equal([]byte(path), []byte(s.Access().Pull)): // a relay would take a 404 to mean that the video is gone
				objectserver.Later(w, "that address is out of date")
			case !byRelay && !byCDN:
				http.NotFound(w, r)
			case s.Holds(strings.TrimPrefix(r.URL.Path, path)): // it is signed, and never changes
				serve.ServeHTTP(w, r)
			default:
				confirmed.ServeHTTP(w, r)
			}
		})
	}
	rt.Handle("GET "+s.Folder()+objects.NowName, fresh.Anyone, fresh.Current, whileServing(s.ServeNow))
	rt.Handle("GET "+PullFolder+"{secret}/", door, fresh.Current, serve)
}

// Discreet refuses the addresses that a router would redirect to a secret path. A CDN would pass that on to whoever asked.
func Discreet(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if rest, secret := strings.CutPrefix(r.URL.Path, PullFolder); secret && (path.Clean(r.URL.Path) != r.URL.Path || !strings.Contains(rest, "/")) {
			http.NotFound(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}
