package origin

import (
	"fmt"
	"net/http"
	"strings"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/tracks"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/fresh"
	"layermesh/internal/programs/origin/intake"
	"layermesh/internal/programs/origin/port"
	"layermesh/internal/programs/origin/seeding"
	"layermesh/internal/programs/origin/shelf"
	"layermesh/internal/programs/origin/tally"
)

// publicRoutes serves what viewers need, and nothing else.
func (c *Channel) publicRoutes() *fresh.Router {
	rt := fresh.NewRouter(c.fresh)
	rt.Handle("POST "+dashboard.ReportPath, fresh.Anyone, fresh.Current, c.dashboard.Reports())
	// An old link leads to the present servers, and is a newcomer's only way to them from a member that is cut off.
	rt.Handle("GET "+streamlink.LinkPath, fresh.Anyone, fresh.Ageless, http.HandlerFunc(c.serveLink))
	c.shelf.Mount(rt, c.library.Past(c.shelf.Held, c.house.replays), c.seeding.Unfit)
	if !c.cfg.IsTrack() {
		list := tracks.Path(c.broadcast.Identity())
		rt.Handle("GET "+list, anySite, fresh.Current, c.swarms.List(false))
		rt.Handle("GET "+tracks.BarePath, c.unlessSecret, fresh.Current, c.swarms.List(false))
		rt.Handle("GET "+shelf.CDNPath(c.broadcast.Key)+list, anySite, fresh.Current, c.swarms.List(true))
	}
	if c.cfg.OwnTracker { // what it says of the broadcast is signed
		rt.Handle(streamlink.TrackerPath, fresh.Anyone, fresh.Ageless, c.seeding)
	}
	rt.Handle("/", fresh.Anyone, fresh.Ageless, http.HandlerFunc(c.servePage))
	return rt
}

// adminRoutes serves the encoder and the operator.
func (c *Channel) adminRoutes() *fresh.Router {
	feed := c.dashboard.WatchIngest(c.ingestHandler())
	operator := func(next http.Handler) http.Handler { return port.OperatorsOnly(c.adminToken, next) }
	encoder := func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if port.HasToken(r, c.ingestToken) {
				next.ServeHTTP(w, r)
			} else {
				feed.ServeHTTP(w, r) // which refuses it
			}
		})
	}
	rt, servers, matches := fresh.NewRouter(c.fresh), c.desk.Servers(), c.desk.Programme()
	rt.Handle(ingest.Path, encoder, fresh.Prompt, feed)
	rt.Handle("PUT "+ingest.Path, encoder, fresh.Referred, feed)
	if !c.cfg.IsTrack() && !c.cfg.Synthetic {
		rt.Handle("POST "+ingest.TracksPath, encoder, fresh.Prompt, ingest.Offers(c.takeOffer))
	}
	rt.Handle("GET /healthz", fresh.Anyone, fresh.Candid, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { writeHealth(w, c.health()) }))
	rt.Handle(control.GroupPath, operator, fresh.Candid, servers)
	rt.Handle("PATCH "+control.GroupPath, operator, fresh.Referred, servers)
	rt.Handle(control.ProgrammePath, operator, fresh.Current, c.unlessLost(matches))
	rt.Handle("PATCH "+control.ProgrammePath, operator, fresh.Referred, matches)
	rt.Handle(control.RolloutPath, operator, fresh.Current, c.desk.Rollouts())
	rt.Handle(archive.Path, operator, fresh.Referred, c.library.Exports()) // with no majority, it lists what it has, and says that there may be more
	rt.Handle("GET "+intake.PreviewPath, operator, fresh.Current, c.intake.Preview(c.seat))
	rt.Handle("GET "+tally.Path, operator, fresh.Current, c.tally)
	rt.Handle("GET /state", operator, fresh.Candid, c.dashboard)
	rt.Handle("GET /metrics", operator, fresh.Candid, c.dashboard)
	rt.Handle("/", operator, fresh.Ageless, dashboard.Page())
	return rt
}

func (c *Channel) ingestHandler() http.Handler {
	if c.cfg.Synthetic {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "this origin takes no encoder; restart it without --synthetic", http.StatusForbidden)
		})
	}
	h := &ingest.Handler{Stream: c.broadcast.Identity(), Token: c.ingestToken, Ledger: c.intake}
	h.Secret, h.WasPublic = c.secrecy.IsKept, c.secrecy.WasPublic
	if c.cfg.Ladder().MostKbps > 0 {
		h.Advice = c.seeding.Advice
	}
	return h
}

// unlessLost refuses while no member has a trace of the broadcast. Their log is then empty, and the broadcast may not be.
func (c *Channel) unlessLost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.seeding.IsLost() {
			fresh.Unavailable(w, ledger.ErrLost.Error())
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

// servePage gives the player's files. A stream that is carried as it is has nothing that it could play.
func (c *Channel) servePage(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path != "/" || !c.swarms.IsInUse() {
		c.house.page.ServeHTTP(w, r)
		return
	}
	w.Header().Set("Cache-Control", "no-store")
	fmt.Fprintln(w, "This stream plays only in its broadcaster's own player. Watch it on their site, or give this link to the loader there.")
}

// anySite lets any page read the answer, or the refusal.
func anySite(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		next.ServeHTTP(w, r)
	})
}

// unlessSecret refuses those who know only the server's name, if the link is kept from them.
func (c *Channel) unlessSecret(next http.Handler) http.Handler {
	return anySite(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.isSecret() {
			http.Error(w, onlyByLink, http.StatusNotFound)
		} else {
			next.ServeHTTP(w, r)
		}
	}))
}

const onlyByLink = "this broadcast is only for those who have its whole link"

// serveLink tells a player that has only this server's address which channel that is. Unless the page is kept
// elsewhere, the answer is only the link's fragment, so it holds by whatever name the server was reached.
func (c *Channel) serveLink(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	switch link := c.tender.Text(); {
	case c.secrecy.IsUnknown() && !c.cfg.Unlisted && !c.seat.Status().Serving:
		http.Error(w, seeding.ErrNotServing.Error(), http.StatusServiceUnavailable)
	case c.isSecret():
		http.Error(w, onlyByLink, http.StatusNotFound)
	case link == "":
		http.Error(w, seeding.ErrNotServing.Error(), http.StatusServiceUnavailable)
	case c.cfg.Page == "" && (c.cfg.IsMain() || r.RequestURI != streamlink.LinkPath): // or it was asked at the origin's bare address
		fmt.Fprint(w, link[strings.Index(link, "#"):])
	default:
		fmt.Fprint(w, link)
	}
}

func (c *Channel) health() health {
	now := c.condition()
	return health{Status: now.Status, Seq: now.Seq, Cause: now.Cause}
}
