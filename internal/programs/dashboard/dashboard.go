// Package dashboard shows an operator how a broadcast is going, as a live web
// page, as Prometheus metrics and in the log. It checks no operator's credentials:
// that is for whoever serves it.
//
//	verdict.go   whether all is well, and if not why: one pure function of the facts
//	audience.go  each viewer once; savings.go, the bandwidth that they save
//	ladder.go    the picture that they see, and why it is no better
//	encoders.go  what encoders say and are told
//	relays.go    what relays report, and which are believed; report.go, the format
//	trackers.go  whether those that stand alone are working
//	cdn.go       what the CDN sends, and whether it works
//	programme.go the matches
//	group.go     what the other members know
//	asis.go      a stream that is carried as it is; asis_verdict.go, its findings and metrics
//	lineup.go    all of an origin's channels at a glance
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/chore"
	"layermesh/internal/programs/summary"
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
	OffAir     Status = "off_air"    // it is well, but no match is live
	Recovering Status = "recovering" // it is finding out how far it had got
	Failing    Status = "failing"    // it cannot announce what it is handed
)

// Snapshot is the broadcast at one instant, as one origin sees it.
type Snapshot struct {
	At      mesh.Time
	Name    string
	Tag     string // of the name and the key together
	Link    string
	Format  stream.Format // with no ladder until the broadcast has one
	Ladder  ladder.Status // what encoders are advised, and why
	Fixed   bool          // by the settings, so that they are not
	Status  Status
	Problem string // what is wrong and what to do, if anything

	Programme *programme.Programme // nil if the operator cannot change that

	Seq         uint32 // the newest segment
	Census      tracker.Census
	Children    int     // viewers that this origin feeds itself
	SentBytes   int64   // all its upload so far
	UploadLimit float64 // bytes a second

	AsIs       *AsIs   // if that is what the channel carries
	UploadPart float64 // bytes a second that it is sure of

	CDN       CDN
	Archive   archive.Status
	Trackers  []string // the addresses of those that stand alone
	Relays    []string // their listed addresses
	RelayKeys []string // of those that may report, whether or not an address leads to them

	// These are empty without a group.
	Members      []string
	Self, Leader string
	NoMajority   bool
	Unreached    map[string]string // why a member cannot be reached, if that is known
	Machine      string            // the same at members that share one
	Settings     map[string]string // that must be the same at all
}

// Action is a button on the page. If it cannot be done now, its error is shown.
type Action struct {
	Label string       `json:"label"`
	Do    func() error `json:"-"`
}

// point is a snapshot as the charts need it. Rates are in bytes a second.
type point struct {
	AtMs int64 `json:"at_ms"`
	audience
	picture
	OnTime      *float64 `json:"base_on_time"`
	Spare       *float64 `json:"spare"`
	Watched     float64  `json:"watched"` // by televisions too
	Upload      float64  `json:"upload"`  // of all members
	RelayUpload float64  `json:"relay_upload"`
	CDNUpload   float64  `json:"cdn_upload"`
	Saved       *float64 `json:"saved"`       // the share of Watched, which is negative if the servers sent more
	InSite      *float64 `json:"in_site"`     // the share of the video received that never left its site,
	InProvider  *float64 `json:"in_provider"` // or its site or provider

	own           float64       // this member's upload
	drawn         float64       // bytes from the CDN, since the last point
	elapsed, made time.Duration // since the last point: the time, and the video
}

// Dashboard is an [http.Handler] for the page, and for metrics at /metrics.
type Dashboard struct {
	http.Handler
	// Log is told of each finding as it begins and ends. Set it before the first snapshot.
	Log *slog.Logger
	// Access, if set, gives the answer to a report that is believed. Invitation is what the origin
	// shows the relays that it visits: see [Invite]. Set them before the first snapshot too.
	Access     func() Access
	Invitation string
	// Showings, if set, is told of a stream that is carried as it is. Set it then too.
	Showings Showings
	// Client visits the trackers, and Transport returns a new one for each visit to a relay. Replace them before [Dashboard.Run].
	Client    *http.Client
	Transport func() *http.Transport

	actions    []Action
	lookUp     func(ctx context.Context, host string) ([]string, error)
	segments   segments
	signed     atomic.Int64 // bytes
	relayAddrs atomic.Pointer[map[mesh.Addr]bool]

	mu       sync.Mutex
	latest   Snapshot
	refresh  func(*Snapshot)
	history  []point
	facts    facts
	breaks   breaks
	offAir   time.Time // when the broadcast last was
	recorded time.Time // when the latest snapshot was
	away     time.Time // when this member last may have missed reports
	down     time.Time // when this origin last could not have taken a segment
	logged   map[topic]logged
	encoders encoders
	relays   relays
	others   map[string]*member
	trackers map[string]int // the visits in a row that each has missed

	asIs    asIs
	savings savings
	stored  *savings // if they are kept in a file, as far as they have been
	// unplayed is the video that has been made and not yet counted as played. Reports are seconds old,
	// so without it viewers would seem to play on into a pause.
	unplayed time.Duration
}

// Page serves the page's own files, which hold nothing of a broadcast.
func Page() http.Handler {
	files, _ := fs.Sub(page, "page") // fails only for a malformed name
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	return mux
}

// New returns a dashboard with a button for each action.
func New(actions ...Action) *Dashboard {
	d := &Dashboard{
		Log: slog.New(slog.DiscardHandler), actions: actions, lookUp: net.DefaultResolver.LookupHost,
		Client: http.DefaultClient, Transport: http.DefaultTransport.(*http.Transport).Clone,
		refresh: func(*Snapshot) {}, offAir: time.Now(), logged: map[topic]logged{}, others: map[string]*member{}, trackers: map[string]int{},
		encoders: encoders{runs: map[string]*encoder{}}, relays: relays{listed: map[string]*listing{}, runs: map[string]*run{}},
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", Page())
	mux.Handle("GET /metrics", d.metrics())
	mux.HandleFunc("GET /state", d.state)
	for i, a := range actions {
		mux.HandleFunc("POST /actions/"+strconv.Itoa(i), func(w http.ResponseWriter, _ *http.Request) {
			if err := a.Do(); err != nil {
				http.Error(w, err.Error(), http.StatusConflict)
			}
		})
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

// Run gathers what snapshots do not hold, until the context ends. Call it after the first. It visits the relays and trackers and,
// if there is a group, asks the other members through its client.
func (d *Dashboard) Run(ctx context.Context, members *http.Client) {
	var tasks sync.WaitGroup
	tasks.Go(func() { chore.Every(ctx, visitEvery, func() { d.visitRelays(ctx) }) })
	tasks.Go(func() { chore.Every(ctx, visitEvery, func() { d.visitTrackers(ctx) }) })
	if members != nil {
		tasks.Go(func() { chore.Every(ctx, Interval, func() { d.askMembers(ctx, members, &tasks) }) })
	}
	tasks.Wait()
}

// ListedKeys returns the keys of the relays that have answered at a listed address.
func (d *Dashboard) ListedKeys() (keys []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range d.relays.listed {
		keys = append(keys, l.keys...)
	}
	return keys
}

// Record adds a snapshot.
func (d *Dashboard) Record(s Snapshot) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now, p := time.Now(), point{AtMs: s.At.Milliseconds()}
	news := d.addTracks(&s)
	if s.At < d.latest.At { // the broadcast's clock has been set back
		d.history = nil
	}
	if len(d.history) > 0 && s.At > d.latest.At {
		p.elapsed, p.made = s.At-d.latest.At, time.Duration(max(s.Seq, d.latest.Seq)-d.latest.Seq)*s.Format.Segment
		p.own = float64(max(s.SentBytes-d.latest.SentBytes, 0)) / p.elapsed.Seconds()
		p.drawn = max(s.Census.Drawn.All()-d.latest.Census.Drawn.All(), 0)
		if p.made > p.elapsed+s.Format.Delay { // numbers were passed over
			p.made = 0
		}
	}
	d.latest = s
	d.noteAbsence(now)

	running, relayViews := d.relays.review(now, d.Log)
	d.relayAddrs.Store(new(d.relays.addrs))
	var reports []Relay
	var hls float64
	for _, r := range running {
		reports, hls, p.RelayUpload = append(reports, r.Relay), hls+r.hls, p.RelayUpload+r.upload
	}
	census, counting := d.census(now)
	p.audience = count(census, reports, s.Format)
	p.picture = p.meanPicture(d.layout(s))
	p.Televisions, p.Children, p.Upload = hls > 0, s.Children, p.own
	p.takeShares(census)
	members := d.members(now, p.own)
	for _, m := range members {
		if m.Address != s.Self {
			p.Children, p.Upload = p.Children+m.Children, p.Upload+m.Upload
		}
	}
	d.facts = facts{
		Status: s.Status, Problem: s.Problem, Seq: s.Seq, Delay: s.Format.Delay, NoMajority: s.NoMajority, Members: members, Overdue: s.overdue(), Closing: s.closing(), DownTrackers: d.downTrackers(),
		Encoders: d.encoders.review(now, s.Format.Segment, d.Log), Relays: relayViews, CDN: s.CDN, Archive: s.Archive, Audience: p.audience, Counting: counting, AsIs: s.AsIs, UploadPart: s.UploadPart,
	}
	if r := d.encoders.refusal; r != nil {
		d.facts.Refusal = new(*r)
	}
	if !d.facts.onAir() || s.Programme != nil && s.Programme.Between() {
		d.offAir = now
	}
	d.facts.OnAirFor, d.facts.UpFor = now.Sub(d.offAir), now.Sub(d.down)
	d.facts.FeedBroke, p.OnTime = d.breaks.recent(now, d.facts), d.facts.baseOnTime()

	d.history = append(d.history[max(len(d.history)+1-points, 0):], p)
	d.reckon(&d.history[len(d.history)-1], hls, news)
	d.log(now, judge(d.facts))
}

// reckon gives the latest point what has been saved.
func (d *Dashboard) reckon(p *point, hls float64, news []summary.Rendition) {
	if a := d.latest.AsIs; a != nil {
		d.facts.Encoders = a.encoders()
		d.saveAsIs(p, news)
		return
	}
	d.save(p, hls)
	if p.CDNUpload = cdnRate(d.history); d.facts.onAir() {
		p.Saved = savedShare(d.history)
	}
}

// noteAbsence follows a snapshot. The origin has been away if it is unwell, or if it has only now started or thawed.
func (d *Dashboard) noteAbsence(now time.Time) {
	started := d.recorded.IsZero() && d.latest.Status != OnAir
	thawed := !d.recorded.IsZero() && now.Sub(d.recorded) > memberSilence
	if d.latest.Seq > 0 && (started || thawed || d.latest.Status.IsUnwell()) {
		d.down = now
	}
}

// current returns the latest snapshot with its status brought up to date, and the verdict on that.
func (d *Dashboard) current() (Snapshot, Verdict) {
	s, f := d.latest, d.facts
	d.refresh(&s)
	f.Status, f.Problem, f.Seq, f.NoMajority = s.Status, s.Problem, s.Seq, s.NoMajority
	f.Overdue, f.Closing = s.overdue(), s.closing()
	if f.Members = slices.Clone(f.Members); s.Self != "" {
		if i := slices.IndexFunc(f.Members, func(m Member) bool { return m.Address == s.Self }); i >= 0 {
			f.Members[i].Status, f.Members[i].Problem = s.Status, s.Problem
		}
	}
	return s, judge(f)
}

// state answers the page's poll with the points after the time that it names.
func (d *Dashboard) state(w http.ResponseWriter, r *http.Request) {
	after, _ := strconv.ParseInt(r.FormValue("after"), 10, 64) // all of them, if it names none
	d.mu.Lock()
	s, verdict := d.current()
	asIs := d.viewAsIs(s)
	f, saved, behind := d.facts, d.savings.Balance, d.encoders.behind()
	fresh := slices.DeleteFunc(append([]point{}, d.history...), func(p point) bool { return p.AtMs <= after })
	d.mu.Unlock()

	limit := s.UploadLimit
	for _, m := range f.Members {
		if m.Address != s.Self {
			limit += m.UploadLimit
		}
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	json.NewEncoder(w).Encode(map[string]any{ // a page that misses a reply asks again
		"name": s.Name, "link": s.Link, "status": s.Status, "on_air": f.onAir(), "problem": s.Problem, "verdict": verdict,
		"seq": s.Seq, "delay_ms": s.Format.Delay.Milliseconds(), "behind_ms": behind.Milliseconds(), "layers_kbps": s.Format.Ladder, "ladder": viewLadder(s, d.nominal(s)),
		"children": f.Audience.Children, "upload_limit": limit, "saved_bytes": saved, "as_is": asIs,
		"self": s.Self, "members": f.Members, "encoders": f.Encoders, "relays": f.Relays, "cdn": s.CDN, "programme": s.listing(),
		"actions": d.actions, "summary": d.relays.told != nil, "points": fresh, "at_ms": s.At.Milliseconds(), "span_ms": points * Interval.Milliseconds(),
	})
}
