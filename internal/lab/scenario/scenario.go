// Package scenario reads the description of an audience, and resolves it into
// a [Plan] that says what happens to every viewer and when.
//
// The format is described in docs/developers/lab.md.
package scenario

import (
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// Scenario is a scenario file. Its numbers are in the file's own units, and its
// times count from the start of the run.
type Scenario struct {
	Name    string `toml:"name"`
	Seed    int64  `toml:"seed"`
	Viewers int    `toml:"viewers"`
	// LostViewers appears only in a record: those whose lines went down with a host.
	LostViewers int      `toml:"lost_viewers,omitempty"`
	RampS       float64  `toml:"ramp_s"`
	ScoreFromS  float64  `toml:"score_from_s"`
	DurationS   float64  `toml:"duration_s"`
	Stream      Stream   `toml:"stream"`
	Origin      Origin   `toml:"origin"`
	Trackers    Trackers `toml:"trackers,omitempty"`
	CDN         CDN      `toml:"cdn,omitempty"`
	Network     Network  `toml:"network"`
	Classes     []Class  `toml:"class"`
	Sites       []Places `toml:"site,omitempty"`
	Providers   []Places `toml:"provider,omitempty"`
	Events      []Event  `toml:"event,omitempty"`
}

// Stream is what is broadcast.
type Stream struct {
	SegmentMs  float64   `toml:"segment_ms"`
	DelayMs    float64   `toml:"delay_ms"`
	LayersKbps []float64 `toml:"layers_kbps"`
	SizeJitter float64   `toml:"size_jitter,omitempty"`
	Groups     bool      `toml:"groups,omitempty"`    // the upper layers have a key frame only every 2 s
	Sliced     bool      `toml:"sliced,omitempty"`    // the layers are slices of a CDN's files, for somebody else's player
	MostKbps   int       `toml:"most_kbps,omitempty"` // if set, the ladder follows the audience, up to so much in all
	Worth      []Range   `toml:"worth,omitempty"`     // pairs of a rendition's rate, and the rate of x264 that looks as good
}

// Origin is the broadcaster.
type Origin struct {
	UploadMbps float64 `toml:"upload_mbps"`       // of all its members together
	Members    int     `toml:"members,omitempty"` // 1 if zero
}

// Trackers are lone ones, beside the origin's own. They carry no video, and outlive its crashes.
type Trackers struct {
	Count      int     `toml:"count"`
	UploadMbps float64 `toml:"upload_mbps"` // of each
}

// CDN is a cache that every viewer can reach over HTTPS. There is none if Fill is empty.
type CDN struct {
	Fill  Fill    `toml:"fill"`
	RTTMs float64 `toml:"rtt_ms"` // from any viewer, and to the origin
}

// RTT returns its round trip.
func (c CDN) RTT() time.Duration { return millis(c.RTTMs) }

// Fill is what a viewer may take from the CDN.
type Fill string

// The fills.
const (
	FillBase Fill = "base"
	FillAll  Fill = "all"
)

// Network is what lies between the nodes.
type Network struct {
	RTTMs Range `toml:"rtt_ms"`
	// The WebRTC wire foretells real runs: release 0.1 scored 0.77 on it and 0.76 for real, but 0.934 on the plain wire. It is off because
	// the plain wire came first, and the older scenarios name none. Turn it on for any figure about real viewers. See
	// journal/webrtc-link-model.md.
	Wire               Wire    `toml:"wire,omitempty"` // Plain if empty
	LossPercent        float64 `toml:"loss_percent,omitempty"`
	UnreachablePercent float64 `toml:"unreachable_percent,omitempty"`
	RatesKnown         bool    `toml:"rates_known"`
	ClockSkewMs        float64 `toml:"clock_skew_ms,omitempty"`
	DownloadBufferMs   float64 `toml:"download_buffer_ms,omitempty"` // on the WebRTC wire; 200 if zero
	Unlabelled         bool    `toml:"unlabelled,omitempty"`         // trackers know nothing of the sites and providers
}

// Wire is how the links charge for what is sent.
type Wire string

// The wires.
const (
	Plain  Wire = "plain"
	WebRTC Wire = "webrtc"
)

// Range is a pair [low, high], from which each viewer draws once.
type Range []float64

// Class is one kind of viewer.
type Class struct {
	Name                string    `toml:"name"`
	Share               float64   `toml:"share"`
	UploadMbps          Range     `toml:"upload_mbps"`
	DownloadMbps        Range     `toml:"download_mbps"`
	DownloadLossPercent float64   `toml:"download_loss_percent,omitempty"` // on the WebRTC wire
	MostKbps            int       `toml:"most_kbps,omitempty"`             // the viewer's own cap, as on mobile data
	Behaviour           Behaviour `toml:"behaviour"`
	NAT                 NAT       `toml:"nat,omitempty"` // OpenNAT if empty
	// KeepsUpload is an honest viewer's choice to share nothing.
	// It is off because sharing is a viewer's default. Turn it on for a class that stands for metered links or tabs that have not agreed: as
	// these went from 25% to 90% of rtc-match-day, efficiency fell from 0.84 to 0.75. See journal/consent.md.
	KeepsUpload bool `toml:"keeps_upload,omitempty"`
}

// NAT is what stands between a viewer and the internet.
type NAT string

// The kinds of NAT.
const (
	OpenNAT      NAT = "open"
	ConeNAT      NAT = "cone"
	SymmetricNAT NAT = "symmetric"
	Blocked      NAT = "blocked" // no UDP at all: it reaches only trackers and the CDN
)

// Meets reports whether viewers behind two NATs can connect.
func (n NAT) Meets(other NAT) bool {
	if n == Blocked || other == Blocked {
		return false
	}
	closed := func(n NAT) bool { return n == ConeNAT || n == SymmetricNAT }
	return !closed(n) || !closed(other) || n == ConeNAT && other == ConeNAT
}

// Behaviour is how a viewer treats the others.
type Behaviour string

// The behaviours.
const (
	Honest     Behaviour = "honest"
	Freeride   Behaviour = "freeride"   // never serves
	Corrupt    Behaviour = "corrupt"    // serves wrong bytes
	Blackhole  Behaviour = "blackhole"  // advertises everything and top speed, serves nothing
	Greedy     Behaviour = "greedy"     // claims top speed, requests all it can, serves nothing
	Forge      Behaviour = "forge"      // sends its own manifests
	Understate Behaviour = "understate" // serves honestly, but says that the mesh is as poor as can be
	Overstate  Behaviour = "overstate"  // or as rich
	Overreach  Behaviour = "overreach"  // claims that a whole tree hangs from it, takes every lane, serves nothing
	Usurp      Behaviour = "usurp"      // claims to lead its site, under one name after another, and fetches only the base
)

// Event is something that happens to a share of the audience, or to the origin.
type Event struct {
	AtS            float64  `toml:"at_s"`
	OverS          float64  `toml:"over_s,omitempty"`
	Do             Action   `toml:"do"`
	Share          float64  `toml:"share,omitempty"`
	Pick           string   `toml:"pick,omitempty"`  // PickRandom if empty, PickFastest, or a class; for OriginLoss, PickLeader or PickFollower
	How            string   `toml:"how,omitempty"`   // HowCrash if empty, or HowBye; for OriginLoss, one of Losses
	Class          string   `toml:"class,omitempty"` // of those who join; the usual mix if empty
	UploadFactor   *float64 `toml:"upload_factor,omitempty"`
	DownloadFactor *float64 `toml:"download_factor,omitempty"`
	ForS           float64  `toml:"for_s,omitempty"`    // a throttle, a stall or an origin_loss without it lasts for good
	StallMs        Range    `toml:"stall_ms,omitempty"` // how long a computer stands still, each time
	RunMs          Range    `toml:"run_ms,omitempty"`   // and how long it runs in between
}

// MayPick reports whether the event can strike viewers of a class, in the provider of some number.
func (e Event) MayPick(class string, provider int) bool {
	return e.Pick == PickProvider && provider == 1 || e.Pick == "" || e.Pick == PickRandom || e.Pick == PickFastest || e.Pick == class
}

// Action is what an event does.
type Action string

// The actions.
const (
	Leave       Action = "leave"
	Join        Action = "join"
	Throttle    Action = "throttle"
	Pause       Action = "pause"
	Stall       Action = "stall"
	Partition   Action = "partition"
	OriginCrash Action = "origin_crash"
	OriginLoss  Action = "origin_loss"
	OriginLine  Action = "origin_line"
	CDNOutage   Action = "cdn_outage"
)

// StrikesOrigin reports whether the action befalls the origin, and not a share of the audience.
func (a Action) StrikesOrigin() bool { return a == OriginCrash || a == OriginLoss || a == OriginLine }

// strikesViewers reports whether it befalls a share of the audience.
func (a Action) strikesViewers() bool { return !a.StrikesOrigin() && a != CDNOutage }

// Values of [Event.Pick] and [Event.How].
const (
	PickRandom    = "random"
	PickFastest   = "fastest"
	PickProvider  = "first_provider" // which is the largest of its table
	PickImporters = "importers"      // those who turn out to be fetching from outside their sites
	HowCrash      = "crash"
	HowBye        = "bye"

	PickLeader   = "leader"
	PickFollower = "follower"
	HowFreeze    = "freeze"
	HowCut       = "cut"      // from the other members and the encoder, but not from its viewers
	HowBlank     = "blank"    // a crash, after which its disk is empty
	HowRollback  = "rollback" // a crash, after which its disk is as it was RollbackAge before
)

// Losses are the ways in which a member can be lost.
var Losses = []string{HowCrash, HowFreeze, HowCut, HowBlank, HowRollback}

// RollbackAge is how old a disk is when it has been rolled back.
const RollbackAge = 30 * time.Second

// Span returns when an event that strikes the origin or the CDN is in force.
func (e Event) Span() Span {
	if e.ForS == 0 {
		return Span{seconds(e.AtS), mesh.Never}
	}
	return Span{seconds(e.AtS), seconds(e.AtS + e.ForS)}
}

// Class returns the class of a name, or nil.
func (s *Scenario) Class(name string) *Class {
	for i := range s.Classes {
		if s.Classes[i].Name == name {
			return &s.Classes[i]
		}
	}
	return nil
}

// Format returns the format of the scenario's broadcast.
func (s *Scenario) Format() stream.Format {
	f := stream.Format{Segment: millis(s.Stream.SegmentMs), Delay: millis(s.Stream.DelayMs), Sliced: s.Stream.Sliced}
	for _, kbps := range s.Stream.LayersKbps {
		f.Ladder = append(f.Ladder, int(math.Round(kbps)))
	}
	return f
}

// Duration returns the length of the run.
func (s *Scenario) Duration() time.Duration { return seconds(s.DurationS) }

// FirstSegment returns when the encoder starts: before the run does, if that is
// needed for a segment to be due when scoring begins.
func (s *Scenario) FirstSegment() time.Duration {
	return min(0, time.Duration(s.ScoreFromS*1000)*time.Millisecond-s.Format().Delay)
}

// OriginUpload returns all that the broadcaster may send, in bytes a second.
func (s *Scenario) OriginUpload() float64 { return s.Origin.UploadMbps * 1000 * mesh.Kbps }

// TrackerUpload returns what each lone tracker may send.
func (s *Scenario) TrackerUpload() float64 { return s.Trackers.UploadMbps * mesh.Mbps }

// Members returns how many origins keep the log.
func (s *Scenario) Members() int { return max(s.Origin.Members, 1) }

// Outages returns when the origin is down, in order and without overlaps.
func (s *Scenario) Outages() []Span {
	var spans []Span
	for _, e := range s.Events {
		if e.Do == OriginCrash {
			spans = append(spans, e.Span())
		}
	}
	return Merge(spans)
}

// HasCDN reports whether there is a CDN, and it is up all the way from one time to another.
func (s *Scenario) HasCDN(from, to time.Duration) bool {
	return s.CDN.Fill != "" && !slices.ContainsFunc(s.Events, func(e Event) bool {
		return e.Do == CDNOutage && e.Span().From <= to && from <= e.Span().To
	})
}

// Every planned time is a whole millisecond, so that a record holds it exactly.
func millis(ms float64) time.Duration { return time.Duration(math.Round(ms)) * time.Millisecond }
func seconds(s float64) time.Duration { return millis(s * 1000) }
