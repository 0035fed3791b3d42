package dashboard

import (
	"encoding/json"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// LineupPath is where, beside any channel's page, all of them are listed.
const LineupPath = "/lineup"

// Channel is one of an origin's.
type Channel struct {
	Name      string
	Dashboard *Dashboard // nil while it is starting
}

// Lineup is all of them.
type Lineup []Channel

// Glance is how a channel is going, in brief. Rates are in bytes a second, and are this member's own.
type Glance struct {
	Name        string  `json:"name"`
	Link        string  `json:"link"`
	Status      Status  `json:"status"`
	Verdict     Verdict `json:"verdict"`
	Match       string  `json:"match"` // the title of the live one
	Audience    int     `json:"audience"`
	Upload      float64 `json:"upload"`
	UploadLimit float64 `json:"upload_limit"`
}

func (c Channel) glance() Glance {
	d := c.Dashboard
	if d == nil {
		return Glance{Name: c.Name, Status: Recovering, Verdict: Verdict{Level: Warn, Title: "Starting"}}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	s, verdict := d.current()
	g := Glance{Name: c.Name, Link: s.Link, Status: s.Status, Verdict: verdict, Audience: d.facts.Audience.Total, UploadLimit: s.UploadLimit}
	if s.Programme != nil {
		live, _ := s.Programme.Live()
		g.Match = live.Title
	}
	if n := len(d.history); n > 0 {
		g.Upload = d.history[n-1].own
	}
	return g
}

// ServeHTTP answers at [LineupPath].
func (l Lineup) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	var all []Glance
	for _, c := range l {
		all = append(all, c.glance())
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	json.NewEncoder(w).Encode(all) // a page that misses a reply asks again
}

// unchecked is a collector that says nothing in advance, since one channel may have metrics that another lacks.
type unchecked struct{ prometheus.CollectorFunc }

func (unchecked) Describe(chan<- *prometheus.Desc) {}

// ServeMetrics gives every channel's, each with its name as the label "channel".
func (l Lineup) ServeMetrics(w http.ResponseWriter, r *http.Request) {
	registry := processMetrics()
	for _, c := range l {
		if c.Dashboard != nil {
			prometheus.WrapRegistererWith(prometheus.Labels{"channel": c.Name}, registry).MustRegister(unchecked{c.Dashboard.collect})
		}
	}
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}
