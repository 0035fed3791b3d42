package origin

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"

	"layermesh/internal/core/mesh"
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
)

// derive returns a secret that is the same at every member, and says nothing of the signing key.
func derive(key ed25519.PrivateKey, purpose string) []byte {
	mac := hmac.New(sha256.New, key.Seed())
	fmt.Fprint(mac, "layermesh ", purpose)
	return mac.Sum(nil)
}

// access returns what the operator's CDN and relays need to fetch objects. The path outlasts the broadcast, and so do a CDN's settings.
func (s *Server) access() dashboard.Access {
	a := dashboard.Access{Pull: fmt.Sprintf("%s%.16x", pullFolder, derive(s.broadcast.Key, "pull"))}
	if s.roster.template.Issuer != nil {
		a.Secret = derive(s.broadcast.Key, "objects "+s.roster.template.TagText())
	}
	return a
}

func (s *Server) openObjects() {
	s.objects = objectserver.New(objectserver.Config{
		Names: objects.Names{Tag: s.broadcast.Identity().Tag(), Secret: s.access().Secret}, Rule: ticket.RuleOf(s.roster.template),
		Clock: func() (name uint32, earliest, latest mesh.Time, known bool) {
			if g := s.seeding.Load(); g != nil && s.serving.Load() {
				g.loop.Do(func(now mesh.Time) { name, earliest, latest, known = g.loop.ClockName(), now, now, true })
			}
			return name, earliest, latest, known
		},
	})
}

func (s *Server) shelve(news keeper.Signed) {
	for _, seg := range news.Segments {
		s.objects.Add(seg)
		s.intake.preview.add(onAir, media.Layers(seg, 1)[0], seg.Format.Segment)
	}
	for _, n := range news.Notices {
		s.objects.Notice(n)
	}
	for _, b := range news.Bulletins {
		s.objects.Post(b)
	}
}

// mountObjects gives anyone the time, and the rest only to those who know the secret path.
func mountObjects(s *Server, rt *router) {
	path := s.access().Pull
	names := objects.Names{Tag: s.broadcast.Identity().Tag(), Secret: s.access().Secret}
	live, past := http.StripPrefix(path, s.objects), http.StripPrefix(path, servePast(s))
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
		if strings.HasPrefix(r.URL.Path, path+s.objects.PastFolder()) {
			past.ServeHTTP(w, r)
		} else {
			httpd.Prefer(r, stream.MaxSegmentBytes)
			live.ServeHTTP(w, r)
		}
	})
	door := func(confirmed http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch o, named := names.Parse(strings.TrimPrefix(r.URL.Path, path)); {
			case !hmac.Equal([]byte(pullFolder+r.PathValue("secret")), []byte(path)):
				http.NotFound(w, r)
			case named && holds(s.objects, o): // it is signed, and never changes
				serve.ServeHTTP(w, r)
			default:
				confirmed.ServeHTTP(w, r)
			}
		})
	}
	rt.handle("GET "+s.objects.Folder()+objects.NowName, anyone, current, whileServing(s.objects.ServeNow))
	rt.handle("GET "+pullFolder+"{secret}/", door, current, serve)
}

// holds reports whether an object is part of a segment that is here.
func holds(store *objectserver.Server, o objects.Object) bool {
	for m := range store.Held {
		if m.Seq == o.Seq {
			return o.Kind != objects.News
		}
	}
	return false
}
