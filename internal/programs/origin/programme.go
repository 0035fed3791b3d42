package origin

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"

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

// secrecy is what is known of the unlistedFile, which encoders' receipts bring back after a lost disk.
type secrecy struct {
	folder    folder
	forgotten bool // the disk was blank at the start
	marked    atomic.Bool
}

func (s *secrecy) recall() {
	if s.forgotten {
		s.marked.Store(true)
		_ = s.folder.note(unlistedFile, unlistedText) // the next receipt tries again
	}
}

// serveLink tells a player that has only this server's address which channel that is. Unless the page is kept
// elsewhere, the answer is only the link's fragment, so it holds by whatever name the server was reached.
func (c channel) serveLink(w http.ResponseWriter, _ *http.Request) {
	s := c.server
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	switch link := s.linkText(); {
	case s.cfg.Unlisted || s.secrecy.marked.Load():
		http.Error(w, "this broadcast is only for those who have its whole link", http.StatusNotFound)
	case link == "" || s.secrecy.forgotten && !s.keeper.Status().Serving:
		http.Error(w, notServing, http.StatusServiceUnavailable)
	case s.cfg.Page == "":
		fmt.Fprint(w, link[strings.Index(link, "#"):])
	default:
		fmt.Fprint(w, link)
	}
}
