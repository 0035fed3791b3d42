package relay

import (
	"net/http"
	"path"
	"strings"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/node"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
)

const (
	// viewerKey is where a request keeps the name that its viewer gave, which is at most longestName.
	viewerKey   = "viewer"
	longestName = 32
	// smallLen is about the most that a manifest or the news comes to.
	smallLen = 2048
)

// serveObjects answers viewers, who name themselves, and caches and pages that have only begun to load, which do not.
func (r *Relay) serveObjects(w http.ResponseWriter, req *http.Request) {
	id, named := strings.CutPrefix(req.URL.RawQuery, objects.ViewerQuery)
	if named && path.Base(req.URL.Path) == objects.LeaveName {
		r.places.release(id, fair.SourceOf(httpd.Client(req)))
		objectserver.Done(w)
		return
	} else if named && len(id) <= longestName {
		req.URL.RawQuery = ""
		req.SetPathValue(viewerKey, strings.Clone(id))
		if r.places.prefers(node.Now(), id) {
			httpd.Prefer(req, smallLen)
		}
	} else if held, waiting, p := r.places.count(); path.Base(req.URL.Path) == objects.NowName && held+waiting >= p.places {
		objectserver.Full(w) // or the page would show a picture, and then be queued
		return
	}
	r.source.objects.ServeHTTP(w, req)
}

// allow implements [objectserver.Config.Allow]. Whoever has no place to ask for shares the televisions' ration.
func (r *Relay) allow(req *http.Request, layer, bytes int) bool {
	now, id, source := node.Now(), req.PathValue(viewerKey), fair.SourceOf(httpd.Client(req))
	if id == "" {
		return (layer == 1 || r.ration.ample()) && r.ration.take(now, source, bytes)
	}
	var reply transfer
	if bytes > 0 {
		reply = httpd.Track(req, bytes)
	}
	ok := r.places.ask(now, id, source, layer, bytes, reply)
	if ok && layer == 1 && bytes > 0 {
		httpd.Prefer(req, bytes)
	}
	return ok
}

// clock implements [objectserver.Config.Clock].
func (r *Relay) clock() (name uint32, earliest, latest mesh.Time, known bool) {
	r.viewer.Do(func(now mesh.Time) { name, earliest, latest, known = r.source.time(now) })
	return name, earliest, latest, known
}
