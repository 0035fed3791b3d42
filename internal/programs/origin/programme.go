package origin

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/dashboard"
)

// programmePath is where, on the admin port, the operator reads and changes the programme.
const programmePath = "/programme"

// Order is a [programme.Order] as the operator sends it.
type Order struct {
	Action  programme.Action `json:"action"`
	Match   uint32           `json:"match,omitzero"`
	Title   string           `json:"title,omitzero"`
	Planned time.Time        `json:"planned,omitzero"`
}

// channel serves the programme, the preview and the link.
type channel struct{ server *Server }

func (c channel) programmeControls() http.Handler {
	s := c.server
	const example = `{"action": "schedule", "title": "Cup final", "planned": "YYYY-MM-DDT15:00:00+01:00"}`
	return control(programmePath, example, orders{s}.obey, func() dashboard.Listing {
		st := s.keeper.Status()
		return dashboard.List(st.Programme, st.Time, programme.MaxEnded)
	})
}

// upToDate holds a read of the programme, or of what rests on it, until this member has all that the group had decided before it. One that cannot tell refuses.
func upToDate(s *Server, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var err error
		if segment, ok := strings.CutPrefix(r.URL.Path, archive.Path); ok && segment != "" {
			// A segment never changes, so there is nothing to wait for. But one that only the others have must not pass for a hole.
			if st := s.keeper.Status(); st.OutOfTouch() {
				err = st.Problem
			}
		} else if r.Method == http.MethodGet {
			err = s.keeper.Confirm()
		}
		if err != nil {
			http.Error(w, err.Error()+"; ask another member", http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// obey has the group carry out an order once, and waits until this member can see that it has.
func (o orders) obey(given Order) error {
	s := o.server
	order := &ledger.Order{ID: rand.Uint64(), Order: programme.Order{Action: given.Action, Match: given.Match, Title: given.Title}}
	if !given.Planned.IsZero() {
		order.Planned = given.Planned.Sub(time.Unix(0, 0)) // which, unlike UnixNano, cannot wrap round
	}
	err := o.insist(func() error {
		if err := s.keeper.Amend(ledger.Amendment{Order: order}); err != nil || slices.Contains(s.keeper.Status().Orders, order.ID) {
			return err
		}
		return errors.New("this member is behind the others")
	})
	if err == nil {
		p := s.keeper.Status().Programme
		live, _ := p.Live()
		next, _ := p.Next()
		s.log.Info("the operator has changed the programme", "action", given.Action, "on_air", p.OnAir(), "live", live.Title, "next", next.Title)
	} else if !errors.Is(err, ledger.ErrInvalid) {
		return fmt.Errorf("the change is not confirmed: %w; see the list of matches before you try again", err)
	}
	return err
}

// serveLink tells a player that has only this server's address which channel that is. Unless the page is kept
// elsewhere, the answer is only the link's fragment, so it holds by whatever name the server was reached.
func (c channel) serveLink(w http.ResponseWriter, _ *http.Request) {
	s := c.server
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	switch link := s.linkText(); {
	case s.cfg.Unlisted:
		http.Error(w, "this broadcast is only for those who have its whole link", http.StatusNotFound)
	case link == "":
		http.Error(w, notServing, http.StatusServiceUnavailable)
	case s.cfg.Page == "":
		fmt.Fprint(w, link[strings.Index(link, "#"):])
	default:
		fmt.Fprint(w, link)
	}
}
