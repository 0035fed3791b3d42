package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"layermesh/internal/core/servers"
)

// Limits that keep a slip of the finger from exhausting memory or overflowing.
const (
	maxViewers  = 20_000_000
	maxSeconds  = 7 * 24 * 3600
	maxMbps     = 1e6
	maxMembers  = 7
	maxTrackers = servers.Most - maxMembers
	minMbps     = 0.001 // rates are planned in whole kbit/s
	// shareSlack forgives shares such as three of 0.333.
	shareSlack = 0.002
)

// eventKeys lists the keys that each action takes, besides at_s and do.
var eventKeys = map[Action][]string{
	Leave:       {"over_s", "share", "pick", "how"},
	Join:        {"over_s", "share", "class"},
	Throttle:    {"over_s", "share", "pick", "upload_factor", "download_factor", "for_s"},
	Pause:       {"over_s", "share", "pick", "for_s"},
	Stall:       {"over_s", "share", "pick", "for_s", "stall_ms", "run_ms"},
	Partition:   {"over_s", "share", "pick", "for_s"},
	OriginCrash: {"for_s"},
	OriginLine:  {"upload_factor"},
	CDNOutage:   {"for_s"},
	OriginLoss:  {"pick", "how", "for_s"},
}

// checker keeps the first complaint about a scenario.
type checker struct {
	table string // where the keys being checked are
	err   error
}

func (c *checker) that(ok bool, format string, args ...any) {
	if !ok && c.err == nil {
		c.err = fmt.Errorf("%s%s", c.table, fmt.Sprintf(format, args...))
	}
}

func (c *checker) within(key string, x, low, high float64) {
	c.that(x >= low && x <= high, "%s is %.10g; set it between %.10g and %.10g", key, x, low, high)
}

func (c *checker) pair(key string, r Range, low, high float64) {
	c.that(len(r) == 2 && low <= r[0] && r[0] <= r[1] && r[1] <= high,
		"%s is %v; set it to a pair [low, high] between %.10g and %.10g", key, r, low, high)
}

func oneOf[T ~string](c *checker, key string, x T, choices ...T) {
	c.that(slices.Contains(choices, x), "%s is %q; use one of %q", key, x, choices)
}

// Validate says what, if anything, keeps the scenario from being run.
func (s *Scenario) Validate() error {
	c := new(checker)
	c.within("viewers", float64(s.Viewers), 1, maxViewers)
	c.within("lost_viewers", float64(s.LostViewers), 0, maxViewers)
	c.within("duration_s", s.DurationS, 1, maxSeconds)
	c.within("ramp_s", s.RampS, 0, s.DurationS)
	c.within("score_from_s", s.ScoreFromS, 0, s.DurationS)

	c.table = "[stream]: "
	c.that(s.Stream.SegmentMs > 0, "set segment_ms, to 1000 for instance")
	c.that(s.Stream.DelayMs > 0, "set delay_ms, to 8000 for instance")
	err := s.Format().Validate()
	c.that(err == nil, "%v", err)
	c.within("size_jitter", s.Stream.SizeJitter, 0, 0.99)
	c.following(s.Stream)
	c.sliced(s)

	c.table = "[origin]: "
	c.within("upload_mbps", s.Origin.UploadMbps, minMbps, maxMbps)
	c.within("members", float64(s.Origin.Members), 0, maxMembers)

	if c.table = "[trackers]: "; s.Trackers != (Trackers{}) {
		c.within("count", float64(s.Trackers.Count), 0, float64(maxTrackers))
		c.within("upload_mbps", s.Trackers.UploadMbps, minMbps, maxMbps)
	}

	if c.table = "[cdn]: "; s.CDN != (CDN{}) {
		oneOf(c, "fill", s.CDN.Fill, FillBase, FillAll)
		c.within("rtt_ms", s.CDN.RTTMs, 1, 60_000)
	}

	c.table = "[network]: "
	c.pair("rtt_ms", s.Network.RTTMs, 0, 60_000)
	oneOf(c, "wire", cmp.Or(s.Network.Wire, Plain), Plain, WebRTC)
	c.within("download_buffer_ms", s.Network.DownloadBufferMs, 0, 4000)
	c.within("loss_percent", s.Network.LossPercent, 0, 99)
	c.within("unreachable_percent", s.Network.UnreachablePercent, 0, 100)
	c.within("clock_skew_ms", s.Network.ClockSkewMs, 0, maxSeconds*1000)

	classes := c.classes(s.Classes)
	c.places(s, "site", s.Sites, classes)
	c.places(s, "provider", s.Providers, classes)
	audience := float64(s.Viewers)
	for i, e := range s.Events {
		c.table = fmt.Sprintf("[[event]] %d: ", i+1)
		c.event(e, classes)
		c.that(e.Do != OriginLoss || s.Members() >= 3, "origin_loss needs a group; set members = 3 in [origin], or use origin_crash")
		c.that(e.Do != CDNOutage || s.CDN.Fill != "", "cdn_outage needs a CDN; add a [cdn] table, or remove the event")
		c.placed(s, e)
		if e.Do == Join {
			audience += e.Share * float64(s.Viewers)
			c.that(audience <= maxViewers, "share takes the audience past %d; lower it", maxViewers)
		}
	}
	return c.err
}

// classes checks the classes and returns their names.
func (c *checker) classes(classes []Class) (names []string) {
	total := 0.0
	for i, class := range classes {
		c.table = fmt.Sprintf("[[class]] %d: ", i+1)
		taken := append([]string{"", PickRandom, PickFastest, PickProvider, PickImporters}, names...)
		c.that(!slices.Contains(taken, class.Name), "name is %q; give the class a name of its own", class.Name)
		c.within("share", class.Share, 0, 1)
		c.pair("upload_mbps", class.UploadMbps, minMbps, maxMbps)
		c.pair("download_mbps", class.DownloadMbps, minMbps, maxMbps)
		c.within("download_loss_percent", class.DownloadLossPercent, 0, 99)
		c.within("most_kbps", float64(class.MostKbps), 0, 1000*maxMbps)
		oneOf(c, "behaviour", class.Behaviour, Honest, Freeride, Corrupt, Blackhole, Greedy, Forge, Understate, Overstate, Overreach, Usurp)
		oneOf(c, "nat", cmp.Or(class.NAT, OpenNAT), OpenNAT, ConeNAT, SymmetricNAT, Blocked)
		c.that(!class.KeepsUpload || class.Behaviour == Honest, "keeps_upload is for honest viewers; remove it, or the behaviour")
		names, total = append(names, class.Name), total+class.Share
	}
	c.table = ""
	c.that(math.Abs(total-1) <= shareSlack, "the shares of the [[class]] tables add up to %.4g; make that 1", total)
	return names
}

func (c *checker) event(e Event, classes []string) {
	oneOf(c, "do", e.Do, Leave, Join, Throttle, Pause, Stall, Partition, OriginCrash, OriginLoss, OriginLine, CDNOutage)
	c.line(e)
	// given reports whether a key is set, and complains if it should not be.
	given := func(key string, set bool) bool {
		keys := eventKeys[e.Do]
		c.that(!set || slices.Contains(keys, key), "%s does not take %s; it takes %s", e.Do, key, strings.Join(keys, ", "))
		return set
	}
	c.stall(e, given("stall_ms", e.StallMs != nil), given("run_ms", e.RunMs != nil))
	c.within("at_s", e.AtS, 0, maxSeconds)
	if given("over_s", e.OverS != 0) {
		c.within("over_s", e.OverS, 0, maxSeconds)
	}
	if given("share", e.Share != 0) || e.Do.strikesViewers() {
		c.that(e.Share > 0 && e.Share <= maxViewers, "share is %v; set it to a part of the audience, such as 0.15", e.Share)
	}
	if e.Do == OriginLoss {
		oneOf(c, "pick", e.Pick, PickLeader, PickFollower)
	} else if given("pick", e.Pick != "") {
		oneOf(c, "pick", e.Pick, slices.Concat([]string{PickRandom, PickFastest}, classes, []string{PickProvider, PickImporters})...)
	}
	if e.Do == OriginLoss {
		oneOf(c, "how", cmp.Or(e.How, HowCrash), Losses...)
	} else if given("how", e.How != "") {
		oneOf(c, "how", e.How, HowCrash, HowBye)
	}
	if given("class", e.Class != "") {
		oneOf(c, "class", e.Class, classes...)
	}
	if given("upload_factor", e.UploadFactor != nil) {
		c.within("upload_factor", *e.UploadFactor, 0, 1000)
	}
	if given("download_factor", e.DownloadFactor != nil) {
		c.within("download_factor", *e.DownloadFactor, 0, 1000)
	}
	if given("for_s", e.ForS != 0) || e.Do == Pause || e.Do == Partition || e.Do == OriginCrash || e.Do == CDNOutage {
		c.within("for_s", e.ForS, 0.001, maxSeconds)
	}
}

// stall checks that a computer which stalls also runs.
func (c *checker) stall(e Event, stalls, runs bool) {
	if stalls || runs || e.Do == Stall {
		c.pair("stall_ms", e.StallMs, 1, 60_000)
		c.pair("run_ms", e.RunMs, 1, 1000*maxSeconds)
	}
}

// line checks that an origin's line carries something, and no more than the origin may send.
func (c *checker) line(e Event) {
	if e.Do == OriginLine {
		c.within("upload_factor", *cmp.Or(e.UploadFactor, new(0.0)), 0.001, 1)
	}
}

func (c *checker) sliced(s *Scenario) {
	if s.Stream.Sliced {
		c.that(s.CDN.Fill == FillAll, `sliced needs a CDN; add a [cdn] table with fill = "all"`)
		c.that(!s.Stream.Groups && !s.Stream.Follows(), "a sliced stream has neither groups nor most_kbps; remove them")
	}
}
