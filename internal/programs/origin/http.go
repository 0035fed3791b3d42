package origin

import (
	"crypto/subtle"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/host"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/web"
)

const notServing = "this origin is not serving the broadcast yet, or any longer"

// port is a TCP address that the server listens on.
type port struct {
	net.Listener
	url      string // as reached from this machine
	loopback bool
	gate     *httpd.Gate
	guard    *httpd.Guard // if others can reach it, and it has no gate
	routes   *router
}

// listen opens the address of a setting. With limits it has a gate, and otherwise a guard.
// With a certificate it speaks TLS.
func (s *Server) listen(setting, address string, limits *httpd.Limits, secure *tls.Config) (port, error) {
	l, err := host.Listen(address)
	if err != nil {
		return port{}, fmt.Errorf("%w; choose another address with --%s", err, setting)
	}
	at := l.Addr().(*net.TCPAddr)
	p, u := port{loopback: at.IP.IsLoopback()}, url.URL{Scheme: "http", Host: at.String()}
	if limits != nil {
		p.gate = httpd.NewGate(l, *limits, s.log)
		l = p.gate
	} else if !p.loopback {
		p.guard = httpd.NewGuard(l)
		l = p.guard
	}
	p.Listener = l
	s.onClose(func() { l.Close() })
	if at.IP.IsUnspecified() {
		u.Host = fmt.Sprint("localhost:", at.Port)
	}
	// No certificate names 127.0.0.1, and nothing sent there leaves the machine.
	if p.gate != nil && secure != nil {
		p.Listener, u.Scheme = p.gate.Secure(secure), "https"
	} else if secure != nil && !p.loopback {
		p.Listener, u.Scheme = tls.NewListener(l, secure), "https"
	}
	p.url = u.String()
	return p, nil
}

// serve answers on a port until the server closes.
func (s *Server) serve(p port, h http.Handler) {
	s.tasks.Go(func() { s.fail(httpd.Serve(s.ctx, p, h, s.log)) })
}

// publicRoutes serves what viewers need, and nothing else.
func (s *Server) publicRoutes() *router {
	rt := newRouter(s.fresh)
	rt.handle("/", anyone, ageless, web.Handler())
	rt.handle("POST "+dashboard.ReportPath, anyone, current, s.dashboard.Reports())
	// An old link leads to the present servers, and is a newcomer's only way to them from a member that is cut off.
	rt.handle("GET "+streamlink.LinkPath, anyone, ageless, http.HandlerFunc(channel{s}.serveLink))
	mountObjects(s, rt)
	if s.cfg.OwnTracker { // what it says of the broadcast is signed
		rt.handle(streamlink.TrackerPath, anyone, ageless, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if g := s.seeding.Load(); g != nil {
				g.socket.ServeHTTP(w, r)
			} else {
				unavailable(w, notServing)
			}
		}))
	}
	return rt
}

// adminRoutes serves the encoder and the operator.
func adminRoutes(s *Server, ingestToken, adminToken string) *router {
	var feed http.Handler = &ingest.Handler{Stream: s.broadcast.Identity(), Token: ingestToken, Ledger: s.intake, Secret: s.secrecy.kept.Load, WasPublic: s.secrecy.wasPublic}
	if s.cfg.Synthetic {
		feed = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "this origin takes no encoder; restart it without --synthetic", http.StatusForbidden)
		})
	}
	feed = s.dashboard.WatchIngest(feed)
	operator := func(next http.Handler) http.Handler { return operatorsOnly(adminToken, next) }
	encoder := func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if hasToken(r, ingestToken) {
				next.ServeHTTP(w, r)
			} else {
				feed.ServeHTTP(w, r) // which refuses it
			}
		})
	}
	rt, servers, matches := newRouter(s.fresh), s.controls(), channel{s}.programmeControls()
	rt.handle(ingest.Path, encoder, prompt, feed)
	rt.handle("PUT "+ingest.Path, encoder, referred, feed)
	rt.handle("GET /healthz", anyone, candid, http.HandlerFunc(s.health))
	rt.handle(controlPath, operator, candid, servers)
	rt.handle("PATCH "+controlPath, operator, referred, servers)
	rt.handle(programmePath, operator, current, unlessLost(s, matches))
	rt.handle("PATCH "+programmePath, operator, referred, matches)
	rt.handle(archive.Path, operator, referred, s.library.exports()) // with no majority, it lists what it has, and says that there may be more
	rt.handle("GET "+previewPath, operator, current, channel{s}.previewHandler())
	rt.handle("GET "+summaryPath, operator, current, summaries(s))
	rt.handle("GET /state", operator, candid, s.dashboard)
	rt.handle("GET /metrics", operator, candid, s.dashboard)
	rt.handle("/", operator, ageless, dashboard.Page())
	return rt
}

// adminHandler has strangers wait their turn for the admin port.
func (s *Server) adminHandler(ingestToken, adminToken string) http.Handler {
	s.admin.routes = adminRoutes(s, ingestToken, adminToken)
	if s.admin.guard == nil {
		return s.admin.routes
	}
	s.admin.guard.Expect(ingestToken)
	return s.admin.guard.Handler(func(r *http.Request) bool { return isLocal(r) || hasToken(r, ingestToken) || hasToken(r, adminToken) }, s.admin.routes)
}

// unlessLost refuses while no member has a trace of the broadcast. Their log is then empty, and the broadcast may not be.
func unlessLost(s *Server, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.lost.Load() {
			unavailable(w, ledger.ErrLost.Error())
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

// health answers 200 if the origin would announce what it was handed. Having no
// feed is not its fault, and restarting it would not help.
func (s *Server) health(w http.ResponseWriter, _ *http.Request) {
	c := s.condition()
	w.Header().Set("Content-Type", "application/json")
	if c.status == dashboard.Failing || c.status == dashboard.Recovering {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	json.NewEncoder(w).Encode(struct {
		Status dashboard.Status `json:"status"`
		Seq    uint32           `json:"seq"`
		Cause  string           `json:"cause,omitempty"`
	}{c.status, c.seq, c.cause})
}

// operatorsOnly admits requests with the token. Being made on this machine is no proof: a proxy here may leave no sign of itself.
func operatorsOnly(token string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !hasToken(r, token) {
			w.Header().Set("WWW-Authenticate", `Basic realm="layermesh"`)
			http.Error(w, "give any user name, with the origin's "+adminTokenFile+" as the password", http.StatusUnauthorized)
			return
		}
		w.Header().Set("X-Frame-Options", "DENY") // or another site could lay its own buttons over the operator's
		next.ServeHTTP(w, r)
	})
}

// hasToken reports whether a request gives it as a bearer token or a password.
func hasToken(r *http.Request, token string) bool {
	_, given, ok := r.BasicAuth()
	if !ok {
		given = strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	}
	return subtle.ConstantTimeCompare([]byte(given), []byte(token)) == 1
}

// isLocal reports whether a request seems made on this machine and meant for it, and so need not wait among strangers'.
// A proxy, or a hostile site whose name resolves to 127.0.0.1, also connects
// from here, but mostly gives itself away in the headers.
func isLocal(r *http.Request) bool {
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	asked := (&url.URL{Host: r.Host}).Hostname()
	to, _ := netip.ParseAddr(asked)
	proxied := !r.ProtoAtLeast(1, 1) // which is how nginx asks, unless it is told otherwise
	for name := range r.Header {
		proxied = proxied || strings.HasPrefix(name, "X-Forwarded-") || name == "Forwarded" || name == "Via" || name == "X-Real-Ip"
	}
	return from.Addr().IsLoopback() && (asked == "localhost" || to.IsLoopback()) && !proxied
}
