package origin

import (
	"fmt"
	"net/http"
	"strings"

	"layermesh/internal/network/programme"
	"layermesh/internal/programs/dashboard"
)

// programmePath is where, on the admin port, the operator reads and changes the programme.
const programmePath = "/programme"

// channel serves the programme, the preview and the link.
type channel struct{ server *Server }

func (c channel) programmeControls() http.Handler {
	s := c.server
	const example = `{"action": "schedule", "title": "Cup final", "planned": "2030-05-18T15:00:00+01:00"}`
	return control(programmePath, example, orders{s}.obey, func() dashboard.Listing {
		st := s.keeper.Status()
		return dashboard.List(st.Programme, st.Time, programme.MaxEnded)
	})
}

// serveLink tells a player that has only this server's address which channel that is. Unless the page is kept
// elsewhere, the answer is only the link's fragment, so it holds by whatever name the server was reached.
func (c channel) serveLink(w http.ResponseWriter, _ *http.Request) {
	s := c.server
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	switch link := s.linkText(); {
	case s.secrecy.unknown.Load() && !s.cfg.Unlisted && !s.keeper.Status().Serving:
		http.Error(w, notServing, http.StatusServiceUnavailable)
	case s.cfg.Unlisted || s.secrecy.kept.Load():
		http.Error(w, "this broadcast is only for those who have its whole link", http.StatusNotFound)
	case link == "":
		http.Error(w, notServing, http.StatusServiceUnavailable)
	case s.cfg.Page == "":
		fmt.Fprint(w, link[strings.Index(link, "#"):])
	default:
		fmt.Fprint(w, link)
	}
}
