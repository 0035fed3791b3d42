package dashboard

// A channel that carries a stream as it is has a swarm for each rendition, each with a dashboard that nobody sees. The channel's adds them up.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/tracker"
	"layermesh/internal/programs/summary"
)

// An encoder reads each file readsPerFile times, as so many viewers.
const readsPerFile = 2

// Showings keeps what is counted of such a stream. Neither method may wait.
type Showings interface {
	Show(summary.Sample)
	Showing() summary.Showing
}

// AsIs is such a stream.
type AsIs struct {
	Rollout   int     `json:"rollout_percent"`
	Forgotten bool    `json:"rollout_forgotten"` // so it is 0 until it is set again
	Withheld  string  `json:"withheld"`          // why nothing is shared, or ""
	Note      string  `json:"note"`              // what else is not
	InBreak   bool    `json:"in_break"`
	Tracks    []Track `json:"tracks"`
	// Unsigned is a running count, for each rendition, of what the encoders have fetched besides the files that they handed over.
	Unsigned map[string]int64 `json:"-"`
}

// Track is one of its renditions. Rates are in bytes a second.
type Track struct {
	Name      string `json:"name"`
	Swarm     string `json:"swarm"`
	SegmentMs int64  `json:"segment_ms"`
	DelayMs   int64  `json:"delay_ms"`
	Swarming
}

// Swarming is how its swarm is going.
type Swarming struct {
	Status   Status  `json:"status"`
	Problem  string  `json:"problem"`
	Kbps     int     `json:"kbps"`
	Audience int     `json:"audience"`
	Upload   float64 `json:"upload"` // of all members

	census   tracker.Census
	known    bool // its viewers, if it has any, are reporting
	children int
	limit    float64
	sent     int64 // by this member, since it started
	signed   int64 // likewise
	encoders []encoderView
	findings []Finding
}

// Swarming returns how the swarm of which this is the dashboard is going.
func (d *Dashboard) Swarming() Swarming {
	d.mu.Lock()
	defer d.mu.Unlock()
	s, verdict := d.current()
	w := Swarming{
		Status: s.Status, Problem: s.Problem, Kbps: int(s.Format.Rate(len(s.Format.Ladder)) / mesh.Kbps), Audience: d.facts.Audience.Total - d.facts.Audience.Lapsed,
		census: s.Census, known: !d.facts.Counting && (d.facts.Audience.Reports > 0 || d.facts.Audience.Total == d.facts.Audience.Joining),
		children: s.Children, limit: s.UploadLimit, sent: s.SentBytes, signed: d.signed.Load(), encoders: d.facts.Encoders, findings: verdict.Findings,
	}
	if n := len(d.history); n > 0 {
		w.Upload = d.history[n-1].Upload
	}
	return w
}

// asIs is what a dashboard keeps of such a stream.
type asIs struct {
	last     map[string]Swarming // by the swarm
	sent     int64               // by all swarms, since the start
	total    summary.Rendition   // likewise
	recent   []summary.Rendition // one for each of the latest points
	unsigned *AsIs               // whose [AsIs.Unsigned] was last taken
}

// addTracks counts what a snapshot's swarms have done since the last, and adds them to its own figures. It returns that count.
func (d *Dashboard) addTracks(s *Snapshot) (news []summary.Rendition) {
	a, last := &d.asIs, d.asIs.last
	a.last = map[string]Swarming{}
	elapsed := min(max(s.At-d.latest.At, 0), memberSilence)
	for _, t := range s.AsIs.tracks() {
		was := last[t.Swarm]
		a.last[t.Swarm], a.sent = t.Swarming, a.sent+max(t.sent-was.sent, 0)
		s.Census.Audience, s.Census.Margin, s.Census.Joins = s.Census.Audience+t.Audience, s.Census.Margin+t.census.Margin, s.Census.Joins+t.census.Joins
		s.Children, s.UploadLimit = s.Children+t.children, s.UploadLimit+t.limit
		readers := len(slices.DeleteFunc(slices.Clone(t.encoders), func(e encoderView) bool { return e.Lost }))
		news = append(news, summary.Rendition{
			Name: t.Name, Minutes: float64(t.census.Handed) * elapsed.Minutes(), Origin: t.Upload * elapsed.Seconds(),
			Files: max(t.census.Drawn.Files-was.census.Drawn.Files, 0), Ranges: max(t.census.Drawn.All()-was.census.Drawn.All(), 0),
			Encoders: float64(readsPerFile*max(readers, 1)) * float64(max(t.signed-was.signed, 0)),
		})
	}
	s.SentBytes += a.sent
	return append(news, a.unsignedSince(s.AsIs)...)
}

// unsignedSince returns what has been added to [AsIs.Unsigned]. What it had at first was counted before this process began.
func (a *asIs) unsignedSince(now *AsIs) (news []summary.Rendition) {
	if now == nil {
		return nil
	}
	was := cmp.Or(a.unsigned, now).Unsigned
	a.unsigned = now
	for _, name := range slices.Sorted(maps.Keys(now.Unsigned)) {
		if more := float64(now.Unsigned[name] - was[name]); more > 0 {
			news = append(news, summary.Rendition{Name: name, Encoders: more, Unsigned: true})
		}
	}
	return news
}

func (a *AsIs) tracks() []Track {
	if a == nil {
		return nil
	}
	return a.Tracks
}

// isKnown reports whether every swarm's viewers are being counted.
func (a *AsIs) isKnown() bool {
	return !slices.ContainsFunc(a.tracks(), func(t Track) bool { return !t.known })
}

// saveAsIs counts the latest point, and gives it the CDN's figures. Viewers report every few seconds, so those are means over shareWindow.
func (d *Dashboard) saveAsIs(p *point, news []summary.Rendition) {
	a, s := &d.asIs, d.latest
	sample := summary.Sample{At: s.At, News: news, Restored: s.AsIs.Forgotten}
	for _, t := range s.AsIs.Tracks { // the audience has those who have lately left a rendition too, and any doctor
		sample.Audience += t.census.Handed
	}
	if d.wholeCensus(time.Now()) == nil {
		sample.Back = s.At - time.Since(d.away)
	}
	if !s.NoMajority && d.Showings != nil {
		d.Showings.Show(sample)
	}
	a.total = a.total.Plus(summary.Total(news))
	a.recent = append(a.recent[max(len(a.recent)+1-shareWindow, 0):], summary.Total(news))
	lately, span := summary.Total(a.recent), float64(len(a.recent))*Interval.Seconds()
	p.Watched, p.CDNUpload, p.Saved = lately.Files/span, (lately.Ranges+lately.Encoders)/span, nil
	if lately.Files > 0 && s.AsIs.isKnown() {
		p.Saved = new(lately.Saved() / lately.Files)
	}
}

// asIsView is the stream as the page is shown it.
type asIsView struct {
	*AsIs
	Known   bool            `json:"known"`
	Showing summary.Showing `json:"showing"`
	Saved   float64         `json:"saved_bytes"` // in that
}

func (d *Dashboard) viewAsIs(s Snapshot) *asIsView {
	if s.AsIs == nil {
		return nil
	}
	var showing summary.Showing
	if d.Showings != nil {
		showing = d.Showings.Showing()
	}
	return &asIsView{s.AsIs, s.AsIs.isKnown(), showing, summary.Total(showing.Renditions).Saved()}
}

// encoders returns those of the first swarm that has any. Each feeds all of them.
func (a *AsIs) encoders() []encoderView {
	for _, t := range a.Tracks {
		if len(t.encoders) > 0 {
			return t.encoders
		}
	}
	return nil
}
