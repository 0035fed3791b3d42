package httpd

import (
	"net/http"
	"strconv"
	"strings"
)

// Accepts reports whether a request takes a content coding, such as gzip (RFC 9110, 12.5.3).
func Accepts(r *http.Request, coding string) bool {
	others := false
	for item := range strings.SplitSeq(strings.ToLower(strings.Join(r.Header.Values("Accept-Encoding"), ",")), ",") {
		name, parameter, weighted := strings.Cut(item, ";")
		weight, _ := strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(parameter), "q="), 64) // one that cannot be read is 0
		switch strings.TrimSpace(name) {
		case coding:
			return !weighted || weight > 0
		case "*":
			others = !weighted || weight > 0
		}
	}
	return others
}

// Preflight lets a page from an origin, or from any if that is *, read with whatever headers it likes, such as a range or a player's analytics.
func Preflight(w http.ResponseWriter, origin string) {
	h := w.Header()
	h.Set("Access-Control-Allow-Origin", origin)
	h.Set("Access-Control-Allow-Methods", "GET, HEAD")
	h.Set("Access-Control-Allow-Headers", "*, Authorization") // which the star does not cover
	h.Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
}
