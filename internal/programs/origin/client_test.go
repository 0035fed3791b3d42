package origin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/network/programme"
	"layermesh/internal/programs/dashboard"
)

// answeredBy is a transport that calls a handler, with no network.
type answeredBy http.HandlerFunc

func (h answeredBy) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	h(w, r)
	return w.Result(), nil
}

func TestAnOrderIsSentAgainOnlyToAnOriginThatKnowsNoExpiry(t *testing.T) {
	for refusal, want := range map[string][]bool{`json: unknown field "expires"`: {true, false}, "no match is live": {true}} {
		synctest.Test(t, func(t *testing.T) {
			var expiring []bool
			origin := func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPatch {
					var o Order
					must(0, json.NewDecoder(r.Body).Decode(&o))
					if expiring = append(expiring, !o.Expires.IsZero()); !o.Expires.IsZero() {
						http.Error(w, refusal, http.StatusBadRequest)
						return
					}
				}
				must(0, json.NewEncoder(w).Encode(dashboard.Listing{Now: time.Now()}))
			}
			c := &Client{address: "http://localhost", http: &http.Client{Transport: answeredBy(origin)}}
			if _, err := c.Order(t.Context(), Order{Action: programme.Start}); !slices.Equal(expiring, want) || (err == nil) != (len(want) == 2) {
				t.Errorf("after %q it got %v, and whether each order had an expiry is %v", refusal, err, expiring)
			}
		})
	}
}
