package objectserver

import (
	"context"
	"errors"
	"net/http"
	"os"
	"strconv"
	"strings"

	"layermesh/internal/network/objects"
)

const (
	// A cache keeps older video for as long as a match lasts, so the origin sends each part of it once.
	forTheMatch = "public, max-age=14400, immutable"
	// pastPasses is how many segments one request for passes covers.
	pastPasses = 120
)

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
		o, named := names.Parse(s.folder + name)
		switch wanted, forPasses := strings.CutPrefix(name, objects.PassesName); {
		case r.URL.RawPath != "" || r.URL.RawQuery != "" || r.URL.ForceQuery: // another spelling, to get past a cache
			refuse(w, never, "there is no such object", http.StatusNotFound)
		case name == objects.ReachName:
			s.send(w, r, briefly, reach.Encode())
		case forPasses:
			number, proof, _ := strings.Cut(wanted, "/")
			if from, err := strconv.ParseUint(number, 10, 31); err != nil || uint32(from) < reach.First || uint32(from) > reach.Last {
				refuse(w, never, "there are no passes for that segment", http.StatusNotFound)
			} else if _, admitted := s.admit(w, names, proof); admitted {
				s.send(w, r, never, names.Passes(uint32(from), min(uint32(from)+pastPasses, reach.Last)))
			}
		case !named && names.Secret != nil:
			refuse(w, never, "this broadcast needs a ticket", http.StatusForbidden)
		case o.Kind != objects.Manifest && o.Kind != objects.Layer && o.Kind != objects.Sound:
			refuse(w, never, "there is no such object", http.StatusNotFound)
		case o.Seq < reach.First || o.Seq > reach.Last:
			refuse(w, briefly, "that segment is out of reach", http.StatusNotFound)
		default:
			s.serveOlder(w, r, past, o)
		}
	})
}

func (s *Server) serveOlder(w http.ResponseWriter, r *http.Request, past Past, o objects.Object) {
	layer := 1
	if o.Kind == objects.Layer {
		layer = o.Layer
	}
	if !past.Allow(r, layer, 0) {
		Full(w)
		return
	}
	switch body, err := past.Find(r.Context(), o); {
	case errors.Is(err, os.ErrNotExist):
		refuse(w, briefly, "that object is not here", http.StatusNotFound)
	case err != nil || !past.Allow(r, 1, len(body)): // it has been fetched, so its layer no longer matters
		Full(w)
	default:
		s.send(w, r, forTheMatch, body)
	}
}
