package objectserver

import (
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/objects"
)

const (
	// At an open broadcast, a cache keeps older video for as long as a match lasts, so the origin sends each part of it once.
	forTheMatch = "public, max-age=14400, immutable"
	// pastPasses is how many segments one request for passes covers.
	pastPasses = 120

	unsure = "this server cannot tell yet what has been kept"
	spent  = "this server has no upload to spare for older video"
)

var keptKinds = []objects.Kind{objects.Manifest, objects.Layer, objects.Sound}

// Past is the older video that a server has, or can get. Its methods are called from any goroutine.
type Past interface {
	Reach(context.Context) objects.Reach
	// Find returns a manifest, a layer or a commentary. The error is [os.ErrNotExist] if there is none, and any other if it may be had later.
	Find(context.Context, objects.Object) ([]byte, error)
	// Allow is as [Config.Allow]. Anything but a layer counts as the base.
	Allow(r *http.Request, layer, bytes int) bool
}

// PastFolder returns the path, ending in a slash, at which to mount [Server.ServePast].
func (s *Server) PastFolder() string { return s.folder + objects.PastName }

// ServePast returns the handler for viewers who rewind. It serves nothing from before the [objects.Reach].
func (s *Server) ServePast(past Past) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		names := s.names
		s.mu.Unlock()
		name, reach := strings.TrimPrefix(r.URL.Path, s.PastFolder()), past.Reach(r.Context())
		o, caching, named := s.parsePast(names, s.folder+name)
		deny := func(caching, why string) {
			if reach.Doubtful {
				Later(w, unsure)
			} else {
				refuse(w, caching, why, http.StatusNotFound)
			}
		}
		switch wanted, forPasses := strings.CutPrefix(name, objects.PassesName); {
		case r.URL.RawPath != "" || r.URL.RawQuery != "" || r.URL.ForceQuery: // another spelling, to get past a cache
			refuse(w, never, "there is no such object", http.StatusNotFound)
		case name == objects.ReachName && reach.Doubtful && reach.First == 0:
			Later(w, unsure)
		case name == objects.ReachName && reach.Doubtful: // it can still serve some of that
			s.send(w, r, never, reach.Encode())
		case name == objects.ReachName:
			s.send(w, r, briefly, reach.Encode())
		case forPasses:
			number, proof, _ := strings.Cut(wanted, "/")
			if from, err := strconv.ParseUint(number, 10, 31); err != nil || !reach.Has(uint32(from)) {
				deny(never, "there are no passes for that segment")
			} else if now, _, admitted := s.admit(w, names, proof); admitted {
				given, _ := names.PastAt(now)
				s.send(w, r, never, given.PastPasses(uint32(from), min(uint32(from)+pastPasses, reach.Last)))
			}
		case !named && names.Secret != nil:
			refuse(w, never, "this broadcast needs a ticket", http.StatusForbidden)
		case !slices.Contains(keptKinds, o.Kind), o.Period != 0:
			refuse(w, never, "there is no such object", http.StatusNotFound)
		case !reach.Has(o.Seq):
			deny(briefly, "that segment is out of reach")
		default:
			s.serveOlder(w, r, past, o, caching)
		}
	})
}

// parsePast reads an address that has not run out, and says how it may be cached.
func (s *Server) parsePast(names objects.Names, address string) (o objects.Object, caching string, ok bool) {
	if o, ok = names.Parse(address); names.Secret == nil {
		return o, forTheMatch, ok
	} else if ok { // no pass makes this one, so it is from a relay that has the secret
		return o, never, true
	}
	_, now, _, known := s.cfg.Clock()
	for _, at := range []mesh.Time{now, now - objects.PastTerm, now + newsSpan} { // another server's clock may be a little ahead
		given, end := names.PastAt(at)
		if o, ok = given.Parse(address); ok && known {
			return o, keptFor(end - now), true
		}
	}
	return objects.Object{}, never, false
}

func keptFor(life time.Duration) string {
	return "public, max-age=" + strconv.Itoa(int(life/time.Second)) + ", immutable"
}

func (s *Server) serveOlder(w http.ResponseWriter, r *http.Request, past Past, o objects.Object, caching string) {
	layer := 1
	if o.Kind == objects.Layer {
		layer = o.Layer
	}
	if !past.Allow(r, layer, 0) {
		Later(w, spent)
		return
	}
	switch body, err := past.Find(r.Context(), o); {
	case errors.Is(err, os.ErrNotExist):
		refuse(w, briefly, "that object is not here", http.StatusNotFound)
	case err != nil:
		Later(w, unsure)
	case r.Method != http.MethodHead && !past.Allow(r, 1, len(body)): // it has been fetched, so its layer no longer matters
		Later(w, spent)
	default:
		s.send(w, r, caching, body)
	}
}

// Later refuses a request for older video that may yet succeed. A cache would take a 503 for the server's
// failure, and stop asking it for live video too.
func Later(w http.ResponseWriter, why string) {
	w.Header().Set("Retry-After", "1")
	refuse(w, never, why, StatusLater)
}

// StatusLater is the status of [Later].
const StatusLater = http.StatusTooManyRequests
