package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/fresh"
	"layermesh/internal/programs/origin/port"
	"layermesh/internal/programs/origin/shelf"
)

// Which channel a request is for. An origin whose only one is the main one gives it every request, as it comes.

const notRunning = "this channel is not running; see the origin's dashboard"

func (s *Server) named(name string) *slot {
	is := func(sl *slot) bool { return sl.cfg.ChannelName() == name }
	if lineup.IsTrack(name) {
		return first(s.lodgers.all(), is)
	}
	return s.find(is)
}

func (s *Server) find(is func(*slot) bool) *slot { return first(s.slots, is) }

func first(slots []*slot, is func(*slot) bool) *slot {
	if i := slices.IndexFunc(slots, is); i >= 0 {
		return slots[i]
	}
	return nil
}

// serveViewer answers on the public port. The bare address is the main channel's, or else plays the first.
func (s *Server) serveViewer(w http.ResponseWriter, r *http.Request) {
	name, inner := lineup.Route(r)
	sl := s.named(name)
	if name == "" {
		sl = s.unnamed(r)
	}
	if sl == nil {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if name == "" && lineup.AsksForAny(r) || lineup.IsTrack(name) {
			fresh.Unavailable(w, notRunning)
		} else {
			http.Error(w, "this origin has no such channel", http.StatusNotFound)
		}
		return
	} else if lineup.AddSlash(w, r, name) {
		return
	}
	sl.house.port.Visited(1)
	c := sl.channel.Load()
	if c == nil {
		sl.servePage(w, inner)
		return
	}
	if len(s.slots)+len(s.lodgers.all()) > 1 {
		inner = httpd.ForStream(inner, c.broadcast.Identity().Tag())
	}
	shelf.Discreet(c.forViewers).ServeHTTP(w, inner)
}

// unnamed returns the slot for a request that names no channel, or nil.
func (s *Server) unnamed(r *http.Request) *slot {
	tagged := s.find(func(sl *slot) bool { return sl.isLinked() && lineup.Asks(r, sl.link()) })
	if len(s.slots) > 1 && lineup.AsksForAny(r) && s.find(func(sl *slot) bool { return !sl.isLinked() }) != nil { // it may be for that one
		return tagged
	}
	if sl := cmp.Or(tagged, s.named(lineup.Main)); sl != nil || r.URL.Path == streamlink.TrackerPath {
		return sl
	}
	return s.slots[0]
}

// servePage gives a channel that is not running its page, whose viewers may find the mesh or another member.
func (sl *slot) servePage(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/" || strings.HasPrefix(r.URL.Path, "/built/") {
		sl.house.page.ServeHTTP(w, r)
		return
	}
	w.Header().Set("Access-Control-Allow-Origin", "*")
	fresh.Unavailable(w, notRunning)
}

// adminRoutes answers on the admin port.
func (s *Server) adminRoutes(ingestToken, adminToken string) http.Handler {
	operator := func(h http.HandlerFunc) http.Handler { return port.OperatorsOnly(adminToken, h) }
	common := http.NewServeMux()
	common.HandleFunc("GET /healthz", s.health)
	common.Handle("GET /metrics", operator(s.metrics))
	common.Handle("GET /{$}", operator(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "."+lineup.Path(s.slots[0].cfg.ChannelName())+"/")
		w.WriteHeader(http.StatusFound)
	}))
	common.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if port.HasToken(r, ingestToken) {
			s.askForName(w, r)
		} else {
			operator(s.askForName).ServeHTTP(w, r)
		}
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, inner := lineup.Route(r)
		sl := s.named(name)
		if name == "" && (len(s.slots) == 1 || strings.HasPrefix(r.URL.Path, ingest.Path)) { // an encoder goes on as it was when a channel is added
			sl = s.only(r)
		}
		switch {
		case inner.URL.Path == dashboard.LineupPath:
			operator(s.listChannels).ServeHTTP(w, r)
		case sl == nil && lineup.IsTrack(name): // another member may have started it already
			fresh.Unavailable(w, notRunning)
		case sl == nil:
			common.ServeHTTP(w, r)
		case !lineup.AddSlash(w, r, name):
			sl.serveOperator(w, inner, adminToken)
		}
	})
}

// only returns the slot for a request that needs no name, or nil. Video that is meant for the main channel never goes to another.
func (s *Server) only(r *http.Request) *slot {
	if strings.HasPrefix(r.URL.Path, ingest.Path) {
		return s.named(lineup.Main)
	}
	return s.slots[0]
}

func (s *Server) askForName(w http.ResponseWriter, r *http.Request) {
	var names []string
	for _, sl := range s.slots {
		names = append(names, sl.cfg.ChannelName())
	}
	why := "this origin needs to be told the channel"
	if name, _ := lineup.Route(r); name != "" {
		why = fmt.Sprintf("this origin is not running a channel %q", name)
	}
	http.Error(w, fmt.Sprintf("%s; give --channel with one of: %s", why, strings.Join(names, ", ")), http.StatusBadRequest)
}

// serveOperator gives the channel a request, or says for it why it is not running.
func (sl *slot) serveOperator(w http.ResponseWriter, r *http.Request, adminToken string) {
	if c := sl.channel.Load(); c != nil {
		c.forOperator.ServeHTTP(w, r)
		return
	}
	switch down := sl.outage.Load(); {
	case r.URL.Path == "/healthz":
		writeHealth(w, sl.health(r.Context()))
	case down == nil, strings.HasPrefix(r.URL.Path, ingest.Path):
		fresh.Unavailable(w, notRunning)
	case r.URL.Path == "/" || r.URL.Path == "/state" || r.URL.Path == "/metrics" || path.Ext(r.URL.Path) != "":
		port.OperatorsOnly(adminToken, down.dashboard).ServeHTTP(w, r)
	default:
		port.OperatorsOnly(adminToken, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fresh.Unavailable(w, "this channel is not running: "+down.err.Error())
		})).ServeHTTP(w, r)
	}
}

// health is what /healthz says.
type health struct {
	Status   dashboard.Status  `json:"status"`
	Seq      uint32            `json:"seq"`
	Cause    string            `json:"cause,omitempty"`
	Channels map[string]health `json:"channels,omitempty"`
}

// writeHealth answers 200 if the origin would announce what it was handed. Having no feed is not its fault, and restarting it would not help.
func writeHealth(w http.ResponseWriter, h health) {
	w.Header().Set("Content-Type", "application/json")
	if h.Status.IsUnwell() {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	json.NewEncoder(w).Encode(h)
}

// health waits to find out whether the channel is up to date.
func (sl *slot) health(ctx context.Context) health {
	c := sl.channel.Load()
	if c == nil {
		return health{Status: dashboard.Failing, Cause: "stopped"}
	}
	_ = c.fresh.Confirm(ctx) // the condition has the outcome
	return c.health()
}

// healths returns every channel's, in order. None waits for another.
func (s *Server) healths(ctx context.Context) []health {
	all := make([]health, len(s.slots))
	var asking sync.WaitGroup
	for i, sl := range s.slots {
		asking.Go(func() { all[i] = sl.health(ctx) })
	}
	asking.Wait()
	return all
}

// health gives each channel's, under that of the first which is unwell, or else of the first.
func (s *Server) health(w http.ResponseWriter, r *http.Request) {
	all := s.healths(r.Context())
	h := all[max(slices.IndexFunc(all, func(h health) bool { return h.Status.IsUnwell() }), 0)]
	h.Channels = map[string]health{}
	for i, sl := range s.slots {
		h.Channels[sl.cfg.ChannelName()] = all[i]
	}
	writeHealth(w, h)
}

func (s *Server) dashboards() (all dashboard.Lineup) {
	for _, sl := range s.slots {
		all = append(all, dashboard.Channel{Name: sl.cfg.ChannelName(), Dashboard: sl.dashboard()})
	}
	return all
}

func (s *Server) metrics(w http.ResponseWriter, r *http.Request) {
	s.healths(r.Context())
	s.dashboards().ServeMetrics(w, r)
}

func (s *Server) listChannels(w http.ResponseWriter, r *http.Request) { s.dashboards().ServeHTTP(w, r) }
