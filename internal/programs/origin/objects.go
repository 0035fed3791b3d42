package origin

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"path"
	"strings"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/network/ticket"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/video/media"
)

const (
	// pullFolder is where the public port serves the objects, under a secret name. pullFile, in the data folder, has the whole address.
	pullFolder = "/pull/"
	pullFile   = "pull.url"
	// relayPrefix begins the name that relays are given in its place.
	relayPrefix = pullFolder + "relays-"
)

// derive returns a secret that is the same at every member, and says nothing of the signing key.
func derive(key ed25519.PrivateKey, purpose string) []byte {
	mac := hmac.New(sha256.New, key.Seed())
	fmt.Fprint(mac, "layermesh ", purpose)
	return mac.Sum(nil)
}

// cdnPath returns where the operator's CDN fetches objects. It outlasts the broadcast, as a CDN's settings do.
func cdnPath(key ed25519.PrivateKey) string {
	return fmt.Sprintf("%s%.16x", pullFolder, derive(key, "pull"))
}

// access returns what the relays that are now listed need to fetch objects.
func (s *Server) access() dashboard.Access { return *s.leased.Load() }

// followLease brings that up to date with the log.
func (s *Server) followLease() {
	d, tag := readDraft(s.keeper.Bulletin(stream.Servers)), s.roster.template.TagText()
	a := dashboard.Access{Pull: fmt.Sprintf("%s%.16x", relayPrefix, derive(s.broadcast.Key, "relays "+tag+d.memo.Lease.Salt)), Relays: d.list.Addresses(servers.Relay)}
	if s.roster.template.Issuer != nil {
		a.Secret = derive(s.broadcast.Key, "objects "+tag+d.memo.Lease.Salt)
	}
	s.objects.SetSecret(a.Secret)
	s.leased.Store(&a)
}

func (s *Server) openObjects() {
	s.objects = objectserver.New(objectserver.Config{
		Names: objects.Names{Tag: s.broadcast.Identity().Tag()}, Rule: ticket.RuleOf(s.roster.template),
		Clock: func() (name uint32, earliest, latest mesh.Time, known bool) {
			if g := s.seeding.Load(); g != nil && s.serving.Load() {
				g.loop.Do(func(now mesh.Time) { name, earliest, latest, known = g.loop.ClockName(), now, now, true })
			}
			return name, earliest, latest, known
		},
	})
	s.followLease()
}

func (s *Server) shelve(news keeper.Signed) {
	for _, seg := range news.Segments {
		s.objects.Add(seg)
		base := media.Layers(seg, 1)[0]
		s.intake.preview.add(onAir, base, seg.Format.Segment)
		s.marker.read(seg.Heading, base)
	}
	for _, n := range news.Notices {
		s.objects.Notice(n)
	}
	for _, b := range news.Bulletins {
		s.objects.Post(b)
		s.followLease()
	}
}

// mountObjects gives anyone the time, and the rest only to those who know the secret path.
func mountObjects(s *Server, rt *router) {
	cdn, past := cdnPath(s.broadcast.Key), servePast(s)
	whileServing := func(serve http.HandlerFunc) http.Handler {
		return unlessLost(s, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if s.serving.Load() && s.seeding.Load() != nil {
				serve(w, r)
			} else {
				unavailable(w, notServing)
			}
		}))
	}
	serve := whileServing(func(w http.ResponseWriter, r *http.Request) {
		if path := pullFolder + r.PathValue("secret"); strings.HasPrefix(r.URL.Path, path+s.objects.PastFolder()) {
			http.StripPrefix(path, past).ServeHTTP(w, r)
		} else {
			httpd.Prefer(r, stream.MaxSegmentBytes)
			http.StripPrefix(path, s.objects).ServeHTTP(w, r)
		}
	})
	door := func(confirmed http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			path := pullFolder + r.PathValue("secret")
			switch byRelay := strings.HasPrefix(path, relayPrefix); {
			case byRelay && !hmac.Equal([]byte(path), []byte(s.access().Pull)): // a relay would take a 404 to mean that the video is gone
				objectserver.Later(w, "that address is out of date")
			case !byRelay && !hmac.Equal([]byte(path), []byte(cdn)):
				http.NotFound(w, r)
			case s.objects.Holds(strings.TrimPrefix(r.URL.Path, path)): // it is signed, and never changes
				serve.ServeHTTP(w, r)
			default:
				confirmed.ServeHTTP(w, r)
			}
		})
	}
	rt.handle("GET "+s.objects.Folder()+objects.NowName, anyone, current, whileServing(s.objects.ServeNow))
	rt.handle("GET "+pullFolder+"{secret}/", door, current, serve)
}

// discreet refuses the addresses that a router would redirect to a secret path. A CDN would pass that on to whoever asked.
func discreet(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if rest, secret := strings.CutPrefix(r.URL.Path, pullFolder); secret && (path.Clean(r.URL.Path) != r.URL.Path || !strings.Contains(rest, "/")) {
			http.NotFound(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}
