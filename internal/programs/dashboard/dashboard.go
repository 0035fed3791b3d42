// Package dashboard shows an operator how a broadcast is going, as a live web
// page and as Prometheus metrics. It checks nobody's credentials: that is for
// whoever serves it.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
)

// Interval is how often Record should be called.
const Interval = time.Second

// points is how many snapshots the charts span: five minutes, which shows a halftime
// whole. Anything longer is for whatever scrapes the metrics.
const points = 300

//go:embed page
var page embed.FS

// Status is the state of the broadcast, in one word.
type Status string

// The statuses of a broadcast.
const (
	OnAir      Status = "on_air"
	NoFeed     Status = "no_feed"    // the origin is well, but is handed nothing
	Recovering Status = "recovering" // it is finding out how far it had got
	Failing    Status = "failing"    // it cannot announce what it is handed
)

// Snapshot is the broadcast at one instant.
type Snapshot struct {
	At      mesh.Time
	Name    string
	Link    string
	Format  stream.Format
	Status  Status
	Problem string // what is wrong and what to do, if anything

	Seq         uint32 // the newest segment
	Census      tracker.Census
	Children    int     // viewers that the origin feeds itself
	SentBytes   int64   // all the origin's upload so far
	UploadLimit float64 // bytes a second
}

// Action is a button on the page.
type Action struct {
	Label string `json:"label"`
	Do    func() `json:"-"`
}

// point is a snapshot as the charts need it. Rates are in bytes a second.
type point struct {
	AtMs       int64   `json:"at_ms"`
	Audience   int     `json:"audience"`
	Margin     int     `json:"margin"`
	Reports    int     `json:"reports"` // without any, BaseOnTime and Spare are unknown
	States     []int   `json:"states"`
	Layers     []int   `json:"layers"` // viewers playing none, one, and so on
	BaseOnTime float64 `json:"base_on_time"`
	Spare      float64 `json:"spare"`
	Played     float64 `json:"played"`
	Upload     float64 `json:"upload"`

	// These are not added to the census, which for a while may count the same viewers.
	AtRelays       int `json:"at_relays"`
	QueuedAtRelays int `json:"queued_at_relays"`
}

// Dashboard is an [http.Handler] for the page, and for metrics at /metrics.
type Dashboard struct {
	http.Handler
	actions []Action
	lookUp  func(ctx context.Context, host string) ([]string, error)

	mu      sync.Mutex
	latest  Snapshot
	refresh func(*Snapshot)
	history []point
	relays  map[string]servers // by listed address
	// balance is the bytes played, less those sent. It dips whenever video is sent and has yet
	// to be played. A counter may not fall, so saved is the highest that it has been.
	balance, saved float64
	// unplayed is the video that has been made and not yet counted as played. Reports are seconds old,
	// so without it viewers would seem to play on into a pause.
	unplayed time.Duration
}

// New returns a dashboard with a button for each action.
func New(actions ...Action) *Dashboard {
	d := &Dashboard{actions: actions, refresh: func(*Snapshot) {}, relays: map[string]servers{}, lookUp: net.DefaultResolver.LookupHost}
	files, _ := fs.Sub(page, "page") // fails only for a malformed name
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("GET /metrics", d.metrics())
	mux.HandleFunc("GET /state", d.state)
	for i, a := range actions {
		mux.HandleFunc("POST /actions/"+strconv.Itoa(i), func(http.ResponseWriter, *http.Request) { a.Do() })
	}
	// Another site, open in the operator's browser, must not press the buttons.
	d.Handler = http.NewCrossOriginProtection().Handler(mux)
	return d
}

// Refresh has the latest snapshot brought up to date for each answer, as far as that can be done without waiting.
func (d *Dashboard) Refresh(refresh func(*Snapshot)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.refresh = refresh
}

// Record adds a snapshot.
func (d *Dashboard) Record(s Snapshot) {
	c := s.Census
	p := point{
		AtMs: s.At.Milliseconds(), Audience: c.Audience, Margin: c.Margin, Reports: c.Reports, States: c.States[:],
		Layers: c.Layers[:len(s.Format.Ladder)+1], BaseOnTime: c.BaseOnTime, Spare: c.Spare,
	}
	if c.Reports > 0 { // else viewers who have gone would pass for bandwidth saved
		for layers, viewers := range p.Layers {
			p.Played += float64(viewers) * s.Format.Rate(layers)
		}
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.atRelays()
	p.AtRelays, p.QueuedAtRelays = r.Children, r.Queued
	if c.Reports > 0 && r.Reports > 0 {
		// A relay counts everyone, and the census may be only a sample.
		inMesh := float64(max(c.Audience-c.States[mesh.Joining], c.Reports))
		p.BaseOnTime = (c.BaseOnTime*inMesh + float64(r.OnTime)) / (inMesh + float64(r.Reports))
	}
	if elapsed := (s.At - d.latest.At).Seconds(); len(d.history) > 0 && elapsed > 0 {
		p.Upload = float64(max(s.SentBytes-d.latest.SentBytes, 0)) / elapsed
		made := time.Duration(max(s.Seq, d.latest.Seq)-d.latest.Seq) * s.Format.Segment
		d.unplayed = min(d.unplayed+made, s.Format.Delay+s.Format.Segment)
		playing := min(s.At-d.latest.At, d.unplayed)
		if p.Played > 0 {
			d.unplayed -= playing
		}
		d.balance += p.Played*playing.Seconds() - p.Upload*elapsed
		d.saved = max(d.saved, d.balance)
	}
	d.latest, d.history = s, append(d.history[max(len(d.history)+1-points, 0):], p)
}

// state answers the page's poll with the points after the time that it names.
func (d *Dashboard) state(w http.ResponseWriter, r *http.Request) {
	after, _ := strconv.ParseInt(r.FormValue("after"), 10, 64) // all of them, if it names none
	d.mu.Lock()
	s, saved := d.latest, d.saved
	d.refresh(&s)
	fresh := slices.DeleteFunc(append([]point{}, d.history...), func(p point) bool { return p.AtMs <= after })
	d.mu.Unlock()

	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	json.NewEncoder(w).Encode(map[string]any{ // a page that misses a reply asks again
		"name": s.Name, "link": s.Link, "status": s.Status, "problem": s.Problem,
		"seq": s.Seq, "delay_ms": s.Format.Delay.Milliseconds(), "layers_kbps": s.Format.Ladder,
		"children": s.Children, "upload_limit": s.UploadLimit, "saved_bytes": saved,
		"actions": d.actions, "points": fresh, "span_ms": points * Interval.Milliseconds(),
	})
}
