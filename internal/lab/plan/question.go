// Package plan says beforehand what a broadcast will be like, and what it will save. It simulates samples of the audience,
// and works out the servers from what real ones were measured to carry. docs/operators/planning.md is its manual.
package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/programs/origin/settings"
)

// Question is what a broadcaster asks. A command embeds it as its flags, and those that are nil are left to the audience.
type Question struct {
	Audience    string   `default:"match-day" placeholder:"NAME" group:"The audience:" help:"Its lines and NATs: match-day, phones, fibre, restricted, ideal, or a scenario file (default: ${default})."`
	Summary     string   `placeholder:"FILE" group:"The audience:" help:"Take what is known of it from a past match's 'layermesh summary --json'."`
	Viewers     *int     `placeholder:"N" group:"The audience:" help:"How many watch at once (default: 200000)."`
	Minutes     *float64 `placeholder:"N" group:"The audience:" help:"For how long (default: 120)."`
	ArriveS     *float64 `name:"arrive-s" placeholder:"N" group:"The audience:" help:"At their fastest, they come as if all did in this many seconds (default: 180)."`
	Sharing     *float64 `placeholder:"PERCENT" group:"The audience:" help:"Of those who could, how many agree to upload."`
	UploadMbps  *float64 `placeholder:"N" group:"The audience:" help:"The mean upload of one who does."`
	NoUDP       *float64 `name:"no-udp" placeholder:"PERCENT" group:"The audience:" help:"How many are on networks that block UDP."`
	Televisions *float64 `placeholder:"PERCENT" group:"The audience:" help:"How many use televisions or apps, which stay outside the mesh."`

	AsIs           bool    `group:"The broadcast:" help:"Keep your own player and CDN, with the loader. It needs --renditions-kbps."`
	RenditionsKbps []int   `placeholder:"N" group:"The broadcast:" help:"A fixed ladder: each whole picture's rate, lowest first (default: a ladder that follows the audience)."`
	MostKbps       *int    `placeholder:"N" group:"The broadcast:" help:"The limit of a ladder that follows (default: 4000)."`
	SegmentMs      *int    `placeholder:"N" group:"The broadcast:" help:"The length of a segment (default: 1000, or 4000 with --as-is)."`
	DelayMs        *int    `placeholder:"N" group:"The broadcast:" help:"The origin's delay_ms (default: as there)."`
	OriginMbps     float64 `default:"60" placeholder:"N" group:"The broadcast:" help:"The origin's upload_mbps (default: ${default})."`
	CDNFill        string  `name:"cdn-fill" default:"none" enum:"none,base,all" placeholder:"FILL" group:"The broadcast:" help:"What our player may take from a CDN: none, base or all (default: ${default})."`
	CDNPrice       float64 `name:"cdn-price" default:"0.02" placeholder:"N" group:"The broadcast:" help:"What you pay for a gigabyte, in any currency (default: ${default})."`

	Sample int   `placeholder:"N" help:"Simulate up to this many viewers in each run (default: as many as four cores can in under a minute)."`
	Seed   int64 `default:"1" placeholder:"N" help:"Draw other samples."`
}

// The limits of a question. The fastest rates keep a plan's time and memory in bounds.
const (
	mostViewers   = 20_000_000
	mostMinutes   = 366 * 24 * 60
	mostSample    = 200_000
	mostKbps      = 50_000
	leastKbps     = 100
	mostSegmentMs = 10_000
	mostDelayMs   = 30_000
)

// Broadcast is the part of a question that is not about the audience, with its defaults filled in.
type Broadcast struct {
	AsIs           bool    `json:"as_is"`
	RenditionsKbps []int   `json:"renditions_kbps,omitempty"` // none if the ladder follows
	MostKbps       int     `json:"most_kbps,omitempty"`
	SegmentMs      int     `json:"segment_ms"`
	DelayMs        int     `json:"delay_ms"`
	OriginMbps     float64 `json:"origin_mbps"`
	CDNFill        string  `json:"cdn_fill"`
	CDNPrice       float64 `json:"cdn_price"`
}

func within[T int | float64](flag string, x *T, low, high T) error {
	if x == nil || *x >= low && *x <= high {
		return nil
	}
	return fmt.Errorf("%s is %v; give from %.10g to %.10g", flag, *x, float64(low), float64(high))
}

func (q Question) check() error {
	if q.Sample != 0 {
		if err := within("--sample", &q.Sample, leastSample, mostSample); err != nil {
			return err
		}
	}
	return cmp.Or(
		within("--viewers", q.Viewers, 1, mostViewers),
		within("--minutes", q.Minutes, 1, mostMinutes),
		within("--arrive-s", q.ArriveS, 1, 24*3600),
		percent("--sharing", q.Sharing, 100),
		within("--upload-mbps", q.UploadMbps, 0.05, 1000),
		percent("--no-udp", q.NoUDP, 90),
		percent("--televisions", q.Televisions, 99),
		within("--most-kbps", q.MostKbps, ladder.LeastLimit, ladder.HighestLimit),
		within("--segment-ms", q.SegmentMs, 400, mostSegmentMs),
		within("--delay-ms", q.DelayMs, 1000, mostDelayMs),
		within("--origin-mbps", &q.OriginMbps, 2, 100_000),
		within("--cdn-price", &q.CDNPrice, 0, 1e6),
		q.checkLadder(),
	)
}

// percent also refuses a fraction, since 0.4 is far likelier to mean 40% than four in a thousand who share.
func percent(flag string, x *float64, most float64) error {
	if x != nil && *x > 0 && *x < 1 {
		return fmt.Errorf("%s is a percentage; write %.10g for that share, or else 0 or 1", flag, *x*100)
	}
	return within(flag, x, 0, most)
}

func (q Question) checkLadder() error {
	const mostTracks = 12
	rates, most := q.RenditionsKbps, stream.MaxLayers
	if q.AsIs {
		most = mostTracks
	}
	switch {
	case q.AsIs && len(rates) == 0:
		return errors.New("--as-is needs your stream's rates, such as --renditions-kbps 800,1600,3000,6000")
	case q.AsIs && q.CDNFill == string(scenario.FillBase):
		return errors.New("with --as-is your CDN sends whatever the mesh does not; leave out --cdn-fill")
	case len(rates) > 0 && q.MostKbps != nil:
		return errors.New("--most-kbps is for a ladder that follows the audience; leave it out, or --renditions-kbps")
	case len(rates) > most:
		return fmt.Errorf("--renditions-kbps has %d rates; give up to %d", len(rates), most)
	}
	for i, kbps := range rates {
		if kbps < leastKbps || kbps > mostKbps {
			return fmt.Errorf("--renditions-kbps has %d; give rates in kbit/s from %d to %d, with commas only between them", kbps, leastKbps, mostKbps)
		} else if i > 0 && kbps <= rates[i-1] {
			return errors.New("--renditions-kbps must rise; give the lowest first")
		}
	}
	return nil
}

func (q Question) broadcast() (Broadcast, error) {
	b := Broadcast{AsIs: q.AsIs, RenditionsKbps: slices.Clone(q.RenditionsKbps), OriginMbps: q.OriginMbps, CDNFill: q.CDNFill, CDNPrice: q.CDNPrice}
	b.SegmentMs, b.DelayMs = *cmp.Or(q.SegmentMs, new(1000)), *cmp.Or(q.DelayMs, new(8000))
	if q.AsIs {
		b.SegmentMs, b.CDNFill = *cmp.Or(q.SegmentMs, new(4000)), string(scenario.FillAll)
		origin := settings.Config{DelayMs: int32(*cmp.Or(q.DelayMs, new(0)))}
		b.DelayMs = int(origin.FileDelay(millis(b.SegmentMs)).Milliseconds())
	} else if len(q.RenditionsKbps) == 0 {
		b.MostKbps = *cmp.Or(q.MostKbps, new(ladder.DefaultMostKbps))
	}
	return b, stream.Format{Segment: millis(b.SegmentMs), Delay: millis(b.DelayMs), Ladder: []int{b.baseKbps()}}.Validate()
}

func millis(ms int) time.Duration { return time.Duration(ms) * time.Millisecond }

func (b Broadcast) hasCDN() bool { return b.CDNFill != "none" }

func (b Broadcast) baseKbps() int {
	if b.MostKbps > 0 {
		return ladder.First().Base
	}
	return b.RenditionsKbps[0]
}

// totalKbps is the most that all the renditions come to.
func (b Broadcast) totalKbps() float64 {
	total := b.MostKbps
	for _, kbps := range b.RenditionsKbps {
		total += kbps
	}
	return float64(total)
}
