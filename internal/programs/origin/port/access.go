package port

import (
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
)

// OperatorsOnly admits requests with the token, and scrapes with the one for metrics. Being made on this machine is no proof: a proxy here may leave no sign of itself.
func OperatorsOnly(token string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !HasToken(r, token) && !isScrape(r, token) {
			w.Header().Set("WWW-Authenticate", `Basic realm="layermesh"`)
			http.Error(w, "give any user name, with the origin's "+folder.AdminTokenFile+" as the password", http.StatusUnauthorized)
			return
		}
		w.Header().Set("X-Frame-Options", "DENY") // or another site could lay its own buttons over the operator's
		next.ServeHTTP(w, r)
	})
}

// isScrape reports whether a request only reads the metrics, and gives the token for that.
func isScrape(r *http.Request, adminToken string) bool {
	_, inner := lineup.Route(r)
	return r.Method == http.MethodGet && inner.URL.Path == "/metrics" && HasToken(r, folder.MetricsToken(adminToken))
}

// HasToken reports whether a request gives it as a bearer token or a password.
func HasToken(r *http.Request, token string) bool {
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
