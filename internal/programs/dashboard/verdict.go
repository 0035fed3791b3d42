package dashboard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/programme"
)

const (
	// promise is the share of viewers who must have a picture. Under outage, the trouble is no longer a few viewers' own.
	promise = 0.99
	outage  = 0.9
	// feedWindow is how far back the feed must be whole. A flaw shorter than leastFlaw in all that time is
	// what two clocks that drift apart cause, and nobody sees it. From gravestFlaw, everybody does.
	feedWindow  = 30 * time.Second
	leastFlaw   = 250 * time.Millisecond
	gravestFlaw = feedWindow / 10
	// reportLag is how long viewers take to report a change.
	reportLag = 12 * time.Second
	// callAgain is how long an encoder takes to find that the origin is back, and to hand over its backlog.
	callAgain = 10 * time.Second
)

// Level is how well a broadcast is going. Only Good is green.
type Level string

// The levels.
const (
	Good Level = "good" // the audience has a picture, the feed is whole, and every server is there
	Idle Level = "idle" // nothing has failed, but nobody is known to have a picture
	Warn Level = "warn"
	Bad  Level = "bad"
)

// levels lists them from best to worst.
var levels = []Level{Good, Idle, Warn, Bad}

// Cause names one thing that can be wrong. The page, the metrics and the log all use these names.
type Cause string

// The causes. docs/operators/monitoring.md explains each.
const (
	NoMajority       Cause = "no_majority"
	OriginFailing    Cause = "origin_failing"
	OriginRecovering Cause = "origin_recovering"
	OriginWarning    Cause = "origin_warning"
	EncoderRefused   Cause = "encoder_refused"
	FeedMissing      Cause = "no_feed"
	FeedDropping     Cause = "feed_dropping"
	FeedStalling     Cause = "feed_stalling"
	FeedSilent       Cause = "feed_silent"
	FeedLate         Cause = "feed_late"
	TicketsLapsed    Cause = "tickets_lapsed"
	CannotConnect    Cause = "viewers_cannot_connect"
	MeshFull         Cause = "mesh_full"
	RelaysFull       Cause = "relays_full"
	Skipping         Cause = "viewers_skipping"
	MainEncoderLost  Cause = "main_encoder_lost"
	StandbyLost      Cause = "standby_lost"
	StandbyFlawed    Cause = "standby_flawed"
	MemberDown       Cause = "member_down"
	MemberUnwell     Cause = "member_unwell"
	MembersDiffer    Cause = "members_differ"
	TrackerDown      Cause = "tracker_down"
	RelayDown        Cause = "relay_down"
	CDNDown          Cause = "cdn_down"
	CDNCapped        Cause = "cdn_capped"
	ArchiveFailing   Cause = "archive_failing"
	AudienceUnknown  Cause = "audience_unknown"
	MatchDue         Cause = "match_due"
	NoMatch          Cause = "between_matches"
	Starting         Cause = "starting"
	NoAudience       Cause = "no_audience"
)

// Causes lists them all. Of two that are as grave, the earlier is shown first.
var Causes = []Cause{
	NoMajority, OriginFailing, OriginRecovering, EncoderRefused, StreamDiffers, FeedDropping, FeedMissing, FeedStalling, FeedSilent, FeedLate, MatchDue, RenditionIdle,
	TicketsLapsed, CannotConnect, MeshFull, RelaysFull, Skipping, OriginWarning, MainEncoderLost, StandbyLost, StandbyFlawed,
	MemberDown, MemberUnwell, MembersDiffer, TrackerDown, RelayDown, CDNDown, CDNCapped, ArchiveFailing, ArchiveFull, UploadShort, PartlyUnshared, RolloutOff, AudienceUnknown, NoMatch, Starting, NoAudience,
}

// Finding is one thing that is wrong, and what to do about it.
type Finding struct {
	Cause  Cause  `json:"cause"`
	Level  Level  `json:"level"`
	Title  string `json:"title"`
	Text   string `json:"text"`
	Remedy string `json:"remedy"`
	// Subject is the server or encoder that it is about, if there may be several.
	Subject string `json:"subject,omitempty"`
}

// Verdict is what the operator is told. Its level and title are those of its first finding, which is the gravest.
type Verdict struct {
	Level    Level     `json:"level"`
	Title    string    `json:"title"`
	Findings []Finding `json:"findings"`
}

// facts is all that a verdict depends on.
type facts struct {
	Status    Status // of this origin
	Problem   string
	Seq       uint32
	Delay     time.Duration
	Counting  bool          // the audience, after this member has been away
	OnAirFor  time.Duration // since the broadcast last was not
	UpFor     time.Duration // since this origin was last stopped, frozen or unwell
	FeedBroke bool          // within feedWindow, in a match that was on air
	Overdue   programme.Match
	Closing   bool // as a match is after its end

	NoMajority   bool
	Members      []Member // all of them, or none if there is no group
	Encoders     []encoderView
	Refusal      *refusal
	Relays       []relayView
	DownTrackers []string
	CDN          CDN
	Archive      archive.Status
	Audience     audience
	AsIs         *AsIs
	UploadPart   float64
}

// IsUnwell reports whether the origin would not announce what it was handed.
func (s Status) IsUnwell() bool { return s == Failing || s == Recovering }

// onAir reports whether the broadcast is. The others' word is seconds old, so it counts only if this member cannot tell.
func (f facts) onAir() bool {
	return f.Status == OnAir || f.Status.IsUnwell() && slices.ContainsFunc(f.Members, func(m Member) bool { return m.Status == OnAir })
}

// baseOnTime returns nil if that is not known: between matches, and while viewers' reports are still from before the feed.
func (f facts) baseOnTime() *float64 {
	a := f.Audience
	if a.Reports == 0 || f.Status == OffAir || f.onAir() && a.OffAir > 0 && f.OnAirFor < f.Delay+reportLag {
		return nil
	}
	return &a.BaseOnTime
}

// wasAway reports whether the origin had only just come back, so long ago. A fault in the feed was then of its own making.
func (f facts) wasAway(ago time.Duration) bool {
	return f.UpFor-ago < callAgain && ago < f.UpFor+Interval
}

// breaks remembers when a match last lacked its feed.
type breaks struct {
	inMatch bool
	last    time.Time
}

// recent takes the latest facts, and reports whether that was within feedWindow.
func (b *breaks) recent(now time.Time, f facts) bool {
	if b.inMatch = f.onAir() || b.inMatch && f.Status != OffAir; b.inMatch && !f.onAir() && !f.Status.IsUnwell() && !f.wasAway(0) {
		b.last = now
	}
	return b.inMatch && now.Sub(b.last) < feedWindow
}

// judge decides what the operator is told.
func judge(f facts) Verdict {
	found := slices.Concat(judgeOrigin(f), judgeGroup(f), judgeSettings(f.Members), judgeTrackers(f), judgeRelays(f), judgeDropping(f), judgeArchive(f))
	if f.AsIs != nil {
		found, f.FeedBroke = slices.Concat(judgeAsIs(f), judgeGroup(f), judgeSettings(f.Members), judgeTrackers(f)), false
	} else if f.onAir() { // otherwise these would only be the same news again
		found = slices.Concat(found, judgeEncoders(f), judgeDeclined(f.Audience), judgeAudience(f), judgeCDN(f))
	}
	if len(found) == 0 && f.FeedBroke { // which an encoder that has been restarted cannot report
		found = append(found, finding(FeedStalling, Warn, "Feed interrupted", "The feed stopped within the last %.0f s, so viewers lose their picture for a while.", feedWindow.Seconds()).
			so("See the encoder's log, if you did not restart it."))
	}
	if len(found) == 0 {
		return Verdict{Good, "On air", []Finding{}}
	}
	for i, one := range found {
		found[i] = one.or("If this lasts, see \"When something fails\" in the guide.")
	}
	slices.SortStableFunc(found, func(a, b Finding) int {
		return cmp.Or(slices.Index(levels, b.Level)-slices.Index(levels, a.Level), slices.Index(Causes, a.Cause)-slices.Index(Causes, b.Cause))
	})
	return Verdict{found[0].Level, found[0].Title, found}
}

func finding(cause Cause, level Level, title, format string, args ...any) Finding {
	return Finding{Cause: cause, Level: level, Title: title, Text: fmt.Sprintf(format, args...)}
}

// so adds the remedy.
func (f Finding) so(remedy string) Finding {
	f.Remedy = remedy
	return f
}

// or adds a remedy if there is none.
func (f Finding) or(remedy string) Finding { return f.so(cmp.Or(f.Remedy, remedy)) }

func (f Finding) about(subject string) Finding {
	f.Subject = subject
	return f
}

// quoting makes a finding of an error, which by the project's rule reads "what is wrong; what to do".
func quoting(cause Cause, level Level, title, prefix, problem string) Finding {
	wrong, remedy, _ := strings.Cut(problem, "; ")
	return finding(cause, level, title, "%s", sentence(prefix+wrong)).so(sentence(remedy))
}

func sentence(s string) string {
	if s == "" {
		return ""
	} else if 'a' <= s[0] && s[0] <= 'z' {
		s = strings.ToUpper(s[:1]) + s[1:]
	}
	return strings.TrimSuffix(s, ".") + "."
}

// graveIf returns the level of something that is wrong.
func graveIf(grave bool) Level {
	if grave {
		return Bad
	}
	return Warn
}

// judgeRefusal is grave only while a feed is wanted, and missing. Anyone who can reach the port can show a wrong token,
// so that matters only while no other encoder is there.
func judgeRefusal(f facts) []Finding {
	r, between := f.Refusal, f.Status == OffAir
	fed := f.onAir() || between && slices.ContainsFunc(f.Encoders, func(e encoderView) bool { return !e.Lost })
	if r == nil || fed && (r.Stranger || r.Ago >= refusalMemory) {
		return nil
	}
	one := quoting(EncoderRefused, graveIf(!fed && !between), "Encoder refused", "the origin refused the encoder at "+r.From+": ", r.Reason)
	return []Finding{one.or("Correct the encoder's settings, and restart it.")}
}

func judgeOrigin(f facts) []Finding {
	found := judgeRefusal(f)
	switch {
	case slices.Contains([]Status{OnAir, OffAir}, f.Status) && f.Problem != "":
		return append(found, quoting(OriginWarning, Warn, "Origin needs attention", "", f.Problem))
	case f.onAir():
		return found
	case f.NoMajority:
		reached := 0
		for _, m := range f.Members {
			if m.Status != "" {
				reached++
			}
		}
		if strings.Contains(f.Problem, ledger.ErrDisk.Error()) { // some answer, but cannot help
			return append(found, quoting(NoMajority, Bad, "No majority", "", f.Problem))
		}
		return append(found, finding(NoMajority, Bad, "No majority", "This member has no majority, so it signs nothing. It reaches %d of the group's %d, itself included.", reached, len(f.Members)).
			so("Start the missing members, or mend the network between them. If only this one is cut off, the broadcast goes on: look at another's dashboard."))
	case f.Status == Failing:
		return append(found, quoting(OriginFailing, Bad, "Failing", "", f.Problem))
	case f.Status == Recovering:
		return append(found, quoting(OriginRecovering, graveIf(f.Seq > 0), "Recovering", "", f.Problem))
	case f.Status == OffAir:
		return append(found, judgeProgramme(f))
	}
	return append(found, judgeSilence(f))
}

// judgeSilence says why a well origin has no feed.
func judgeSilence(f facts) Finding {
	switch {
	case f.Seq == 0:
		return finding(FeedMissing, Idle, "No feed", "The origin is waiting for the feed.").so("Start the encoder, and whatever sends to it.")
	case f.wasAway(0):
		return finding(FeedMissing, Bad, "No feed", "This origin has only just come back, and no segment has arrived since.").so("Wait a few seconds. An encoder that is running calls again by itself.")
	}
	return finding(FeedMissing, Bad, "No feed", "No segments are arriving, so viewers lose their picture.").so("Start the encoder, or whatever sends to it. The encoder's log says which has stopped.")
}

// judgeLateness says why an encoder's segments were overdue.
func judgeLateness(f facts, e encoderView) Finding {
	if f.wasAway(e.skipped) {
		return finding(FeedLate, Warn, "Origin was away", "Segments fell due while this origin was stopped, frozen or unable to take them, so viewers skipped them.").
			so("Nothing more is needed. If you did not restart it, see the origin's log.")
	}
	return finding(FeedLate, Warn, "Segments lost", "Segments from the encoder at %s were overdue before the origin could take them, so viewers skipped them.", e.From).
		so("If this lasts, check the encoder's line to the origin, and the origin's disk.")
}

func judgeGroup(f facts) (found []Finding) {
	for _, m := range f.Members {
		switch {
		case m.Status == "":
			found = append(found, quoting(MemberDown, Warn, "Member down", "", strings.TrimSuffix("the member at "+m.Address+" does not answer: "+m.Problem, ": ")).
				about(m.Address).or("Start it again, or replace it, before another fails."))
		case m.Status.IsUnwell() && (f.onAir() || !f.Status.IsUnwell()):
			found = append(found, quoting(MemberUnwell, Warn, "Member "+string(m.Status), "the member at "+m.Address+" is "+string(m.Status)+": ", m.Problem).about(m.Address))
		}
	}
	return found
}

// judgeSettings names the first setting in which two members differ. What viewers and encoders get then depends on which they call.
func judgeSettings(members []Member) []Finding {
	members = slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.Settings == nil })
	for _, m := range members {
		for _, name := range slices.Sorted(maps.Keys(m.Settings)) {
			if first := members[0]; m.Settings[name] != first.Settings[name] {
				return []Finding{finding(MembersDiffer, Warn, "Members differ", "The member at %s has %s %q, and the one at %s %q.", m.Address, name, m.Settings[name], first.Address, first.Settings[name]).
					so("Make that the same on every member, and restart them one at a time.")}
			}
		}
	}
	return nil
}

func judgeRelays(f facts) (found []Finding) {
	for _, r := range f.Relays {
		switch {
		case r.Silent:
			found = append(found, finding(RelayDown, Warn, "Relay down", "No relay of this broadcast answers at %s.", r.Name).about(r.Name).
				so("Start it with this broadcast's link, or take it off the list."))
		case !r.OK && f.onAir() && min(f.OnAirFor, r.Uptime) > f.Delay+reportLag:
			found = append(found, finding(RelayDown, Warn, "Relay has no stream", "The relay %s is not getting the stream.", r.Name).about(r.Name).
				so("Open its UDP port, and see its log."))
		}
	}
	return found
}

func lost(d time.Duration) string {
	return fmt.Sprintf("%.1f s of the last %.0f", min(d, feedWindow).Seconds(), feedWindow.Seconds())
}

// judgeDropping holds off air too: an encoder can be so slow that the feed seems to stop between its segments.
func judgeDropping(f facts) (found []Finding) {
	for _, e := range f.Encoders {
		if e.Main && e.Dropped >= leastFlaw {
			found = append(found, finding(FeedDropping, graveIf(e.Dropped >= gravestFlaw), "Dropping video", "The encoder at %s cannot keep up, and dropped %s.", e.From, lost(e.Dropped)).
				about(e.Feed).so("Give it more cores, or restart it with a faster --preset, a smaller --size or a lower --fps."))
		}
	}
	return found
}

func judgeEncoders(f facts) (found []Finding) {
	if !slices.ContainsFunc(f.Encoders, func(e encoderView) bool { return !e.Lost }) {
		return nil // a segment is on air a moment before its encoder is seen, so who sent it is not yet known
	}
	for _, e := range f.Encoders {
		add := func(one Finding) { found = append(found, one.about(e.Feed)) }
		switch {
		case e.Lost && e.Main:
			add(finding(MainEncoderLost, Warn, "Main encoder lost", "The main encoder, at %s, has stopped sending, and the standby has taken over.", e.From).
				so("Start it again, or whatever sends to it. It will become the standby."))
		case e.Lost:
			add(finding(StandbyLost, Warn, "Standby lost", "The standby encoder, at %s, has stopped sending.", e.From).
				so("Start it again, or whatever sends to it."))
		case !e.Main && max(e.Dropped, e.Frozen) >= leastFlaw:
			add(finding(StandbyFlawed, Warn, "Standby losing video", "The standby encoder, at %s, dropped or froze %s.", e.From, lost(e.Dropped+e.Frozen)).
				so("See its log before it is needed."))
		}
		if e.Lost || !e.Main {
			continue
		}
		if e.Frozen >= leastFlaw {
			add(finding(FeedStalling, Warn, "Picture freezing", "Video is not reaching the encoder at %s steadily, so the picture was frozen for %s.", e.From, lost(e.Frozen)).
				so("Check the sender and its line, or lower the sender's rate."))
		}
		if e.Silent >= gravestFlaw {
			add(finding(FeedSilent, Warn, "No sound", "The encoder at %s was sent no sound for %s.", e.From, lost(e.Silent)).
				so("Check the sender's sound. The encoder's log lists the tracks that it found."))
		}
		if e.Late {
			add(judgeLateness(f, e))
		}
	}
	return found
}

const ticketRemedy = "Check the site at ticket_url. Viewers resume by themselves once it gives them tickets."

// judgeDeclined takes the site's refusals for the broadcaster's choice, unless it refuses most of those who were watching.
func judgeDeclined(a audience) []Finding {
	if a.Declined <= a.Total {
		return nil
	}
	const text = "Your site refuses to renew the tickets of %d of %d viewers, so they have no picture."
	return []Finding{finding(TicketsLapsed, Bad, "Tickets refused", text, a.Declined, a.Declined+a.Total).so(ticketRemedy)}
}

func judgeAudience(f facts) (found []Finding) {
	a := f.Audience
	dark := a.Waiting + a.WaitingAtRelays + a.Unreached + a.Lapsed
	settled := a.Total - a.Joining
	pictured := 1 - float64(dark)/float64(max(settled, 1))
	if a.Reports > 0 {
		pictured = min(pictured, a.BaseOnTime)
	}
	switch {
	case f.Counting:
		return []Finding{finding(Starting, Idle, "On air, counting viewers", "This member has only just started or returned.").so("Wait a few seconds.")}
	case a.Total == 0 && a.Televisions:
		return []Finding{finding(NoAudience, Idle, "On air, televisions only", "Only HLS players are watching, and they do not say whether they have a picture.").so("Open the link to see it for yourself.")}
	case a.Total == 0:
		return []Finding{finding(NoAudience, Idle, "On air, no viewers", "No viewer has reported.").so("Open the link, or give it out.")}
	case a.Reports > 0 && pictured >= promise:
		return nil
	case settled == 0 || f.OnAirFor < f.Delay+reportLag:
		return []Finding{finding(Starting, Idle, "On air, viewers starting", "Viewers have yet to report a picture.").so("Wait a few seconds.")}
	case a.Reports == 0 && pictured >= promise:
		return []Finding{finding(AudienceUnknown, Warn, "Audience silent", "Most viewers have stopped reporting, so whether they have a picture is unknown.").
			so("If they have not just left, check that the origin's public port can be reached.")}
	}

	// Of several causes, those that are under a tenth of the trouble are left out.
	missing, level := (1-pictured)*float64(settled), graveIf(pictured < outage)
	add := func(cause Cause, viewers int, title, text, remedy string) {
		if viewers > 0 && float64(viewers) >= missing/10 {
			found = append(found, finding(cause, level, title, "%d of %d viewers %s.", viewers, a.Total, text).so(remedy))
		}
	}
	remedy := "Check the STUN server, and add a relay for networks that block UDP."
	if a.Children == 0 {
		remedy = "The origin feeds nobody, so open its UDP port, and check public_ips."
	}
	add(TicketsLapsed, a.Lapsed, "Tickets expired", "have no picture, since their tickets have expired and cannot be renewed", ticketRemedy)
	add(CannotConnect, a.Unreached, "Viewers cannot connect", "cannot connect to anyone who has the stream", remedy)
	add(MeshFull, a.Waiting, "Viewers queued", "are waiting for room, since the audience has too little upload", "Run `layermesh relay` on well-connected servers. Each adds its upload to the mesh.")
	add(RelaysFull, a.WaitingAtRelays, "Relays full", "are waiting for a place at a relay", "Add a relay, or give the relays more upload and cores.")
	if rest := int(missing+0.5) - dark; len(found) == 0 || rest > dark {
		add(Skipping, max(rest, 1), "Viewers missing video", "did not play the last segment", "If this lasts, check the origin's line against upload_mbps, and add relays.")
	}
	return found
}
