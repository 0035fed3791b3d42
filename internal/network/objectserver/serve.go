package objectserver

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/ticket"
)

const (
	// A request is held if its object should exist within soon, which is longer than nginx keeps a refusal.
	// So nobody can have a refusal cached that outlasts the wait for the object.
	soon = 3 * time.Second
	// It is refused once the object is overdue by so much. The sum is under the 5 s for which nginx lets others wait behind a request.
	overdue = time.Second
	// The news is served at the addresses of newsSpan either side of the present.
	newsSpan = 10 * time.Second

	// Once an entry has expired, nginx passes on every request for it, unless it may give the old answer meanwhile.
	briefly = "public, max-age=1, stale-while-revalidate=5"
	never   = "no-store"
)

// Config says what is served, and to whom.
type Config struct {
	// Names must have a secret if the Rule has an issuer.
	Names objects.Names
	Rule  ticket.Rule
	// Clock returns the name of the origin's clock and bounds on what it shows, if those are known. It is called from any goroutine.
	Clock func() (name uint32, earliest, latest mesh.Time, known bool)
	// Allow, if set, is asked whether there is room to send so many bytes of a layer. The base is 1.
	// A request for a whole layer is first asked about with no bytes, so that none is held only to be refused.
	Allow func(r *http.Request, layer, bytes int) bool
}

// Folder returns the path, ending in a slash, at which to mount the server.
func (s *Server) Folder() string { return s.folder }

// ServeHTTP serves every address in the [Server.Folder].
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	names := s.names
	s.mu.Unlock()
	o, named := names.Parse(r.URL.Path)
	switch proof, forPasses := strings.CutPrefix(r.URL.Path, s.folder+objects.PassesName); {
	case r.URL.Path == s.folder+objects.NowName:
		s.ServeNow(w, r)
	case forPasses:
		s.servePasses(w, r, names, proof)
	case !named && names.Secret != nil:
		refuse(w, never, "this broadcast needs a ticket", http.StatusForbidden)
	// With another spelling of an address, a stranger could draw the same bytes past a cache again and again.
	case !named || o.Kind == objects.HLS || r.URL.RawPath != "" || r.URL.RawQuery != "" || r.URL.ForceQuery:
		refuse(w, never, "there is no such object", http.StatusNotFound)
	case o.Kind == objects.News:
		s.serveNews(w, r, o)
	default:
		s.serveVideo(w, r, o)
	}
}

// ServeNow gives a [cdn.Reading] to anyone. Its address is [objects.NowName] in the [Server.Folder].
func (s *Server) ServeNow(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	reading, known := cdn.Reading{Newest: s.furthest(), Segment: s.format.Segment, News: s.news()}, false
	s.mu.Unlock()
	if reading.Clock, reading.Earliest, reading.Latest, known = s.cfg.Clock(); !known {
		refuse(w, never, noTime, http.StatusBadGateway)
		return
	}
	w.Header().Set("Timing-Allow-Origin", "*") // so that a page can leave the handshake out of the round trip
	s.send(w, r, never, reading.Encode())
}

func (s *Server) serveNews(w http.ResponseWriter, r *http.Request, o objects.Object) {
	_, now, _, known := s.cfg.Clock()
	if !known || (o.Seq-cdn.NewsAt(now-newsSpan).Seq)&stream.MaxSeq > uint32(2*newsSpan/cdn.NewsPeriod) {
		refuse(w, briefly, "there is no news of that time", http.StatusNotFound)
		return
	}
	s.mu.Lock()
	news := s.news()
	s.mu.Unlock()
	s.send(w, r, briefly, news.Encode())
}

// servePasses gives those for the segments in flight, and for those that will be made before the ticket expires.
func (s *Server) servePasses(w http.ResponseWriter, r *http.Request, names objects.Names, proof string) {
	s.mu.Lock()
	format := s.format
	s.mu.Unlock()
	if format.Segment == 0 {
		refuse(w, never, noPasses, http.StatusNotFound)
	} else if now, expires, ok := s.admit(w, names, proof); ok {
		from, until := now-format.Delay-format.Segment-afterDue, min(expires, now+ticket.UsualLife)
		s.send(w, r, never, names.ByTime().Passes(objects.PeriodAt(from), objects.PeriodAt(until)))
	}
}

const (
	noPasses = "there are no passes to give"
	noTime   = "this server does not know the broadcast's time"
)

// admit returns the time, and when the ticket in a proof expires, or else refuses the request.
func (s *Server) admit(w http.ResponseWriter, names objects.Names, proof string) (now, expires mesh.Time, ok bool) {
	_, now, _, known := s.cfg.Clock()
	if s.cfg.Rule.Issuer == nil {
		refuse(w, never, noPasses, http.StatusNotFound)
		return 0, 0, false
	} else if !known {
		refuse(w, never, noTime, http.StatusBadGateway)
		return 0, 0, false
	}
	token, holder, ok := names.Examine(proof, now)
	if !ok {
		refuse(w, never, "the proof is forged, or too old", http.StatusForbidden)
		return 0, 0, false
	}
	term, err := s.cfg.Rule.Check(token, holder)
	if err == nil {
		err = term.At(now)
	}
	if err != nil {
		refuse(w, never, err.Error(), http.StatusForbidden)
	}
	return now, term.Expires, err == nil
}

func (s *Server) serveVideo(w http.ResponseWriter, r *http.Request, o objects.Object) {
	allowed := func(layer, bytes int) bool {
		return s.cfg.Allow == nil || r.Method == http.MethodHead || s.cfg.Allow(r, layer, bytes)
	}
	period := o.Period
	if o.Period = 0; period != 0 && o.Kind == objects.Manifest {
		if _, now, _, _ := s.cfg.Clock(); period < objects.PeriodAt(now-newsSpan) || period > objects.PeriodAt(now+newsSpan) {
			refuse(w, never, "that pass is for another time", http.StatusForbidden)
			return
		}
	} else if o.Kind == objects.Layer && !allowed(o.Layer, 0) {
		Full(w)
		return
	}
	s.mu.Lock()
	body, layer, ok := s.find(o)
	if !ok {
		s.await(r.Context(), o)
		body, layer, ok = s.find(o)
	}
	// Nobody needs an object after it is due. So if a restored origin does use a number again, no cache holds the old one for long.
	life := s.format.Delay + afterDue
	mistimed := layer > 0 && period != 0 && period != objects.PeriodOf(s.segments[o.Seq].Manifest)
	s.mu.Unlock()
	from, to := s.rangeOf(r, o, len(body))
	switch {
	case !ok:
		refuse(w, briefly, "that object is not here", http.StatusNotFound)
	case mistimed:
		refuse(w, never, "that pass is for another time", http.StatusForbidden)
	case layer > 0 && !allowed(layer, to-from):
		Full(w)
	case to-from < len(body):
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, to-1, len(body)))
		s.sendAs(w, r, http.StatusPartialContent, keptFor(life), body[from:to])
	default:
		w.Header().Set("Accept-Ranges", "bytes") // or nginx would serve none from its copy
		s.send(w, r, keptFor(life), body)
	}
}

// rangeOf returns the part of an object to send. An origin sends all of what a CDN asks it for,
// so that one which passes ranges on still fetches one copy, however many different ranges its viewers want.
func (s *Server) rangeOf(r *http.Request, o objects.Object, size int) (from, to int) {
	var last int
	if _, err := fmt.Sscanf(r.Header.Get("Range")+"\n", "bytes=%d-%d\n", &from, &last); err != nil || from < 0 || last < from || last >= size || s.cfg.Allow == nil && o.Layer <= 1 {
		return 0, size
	}
	return from, last + 1
}

// await returns once an object is here, or is not worth waiting for. The caller holds the lock, which is let go meanwhile.
func (s *Server) await(ctx context.Context, o objects.Object) {
	ahead := int(o.Seq) - int(s.newest.Seq)
	early := time.Duration(min(ahead, stream.MaxWindow))*s.format.Segment - min(time.Since(s.came), s.format.Segment)
	if s.format.Segment == 0 || ahead < -s.format.Window() || early > soon {
		return
	}
	w := s.awaited[o]
	if w == nil {
		w = &wait{ready: make(chan struct{})}
		s.awaited[o] = w
	}
	w.requests++
	s.mu.Unlock()
	select {
	case <-w.ready:
	case <-ctx.Done():
	case <-time.After(max(early, 0) + overdue):
	}
	s.mu.Lock()
	if w.requests--; w.requests == 0 && s.awaited[o] == w {
		delete(s.awaited, o)
	}
}

func (s *Server) send(w http.ResponseWriter, r *http.Request, caching string, body []byte) {
	s.sendAs(w, r, http.StatusOK, caching, body)
}

func (s *Server) sendAs(w http.ResponseWriter, r *http.Request, status int, caching string, body []byte) {
	h := w.Header()
	h.Set("Access-Control-Allow-Origin", "*")
	h.Set("Cache-Control", caching)
	h.Set("Content-Type", "application/octet-stream")
	h.Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	s.sent.Add(int64(httpd.Send(w, r, body)))
}

// Full answers that the server has no room.
func Full(w http.ResponseWriter) {
	w.Header().Set("Retry-After", "1")
	refuse(w, never, "this relay is full", http.StatusServiceUnavailable)
}

// Done answers a request that asks for nothing back.
func Done(w http.ResponseWriter) { refuse(w, never, "", http.StatusNoContent) }

func refuse(w http.ResponseWriter, caching, why string, status int) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", caching)
	http.Error(w, why, status)
}
