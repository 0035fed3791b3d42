package plan

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"layermesh/internal/lab/score"
)

const (
	// student makes the standard error of four runs a margin at 95%.
	student = 3.18
	// modelMargin is the share of what the mesh carries by which a sample may differ from the whole audience. See journal/planning.md.
	modelMargin = 0.06
	// mostDark is the share of viewing time that may have no picture, by the promise about the base.
	mostDark = 0.01
	// safeCover is the upload, in bases for each viewer, that a mend aims for. The mesh begins to queue under about 1.4.
	// A base under thinKbps needs hardly less than one of that rate, since its messages do not shrink with it.
	safeCover, thinKbps = 1.8, 400
	// largestRun is the most viewers that have been simulated or run at once.
	largestRun = 300_000
)

// Answer is a plan. docs/operators/planning.md explains each field.
type Answer struct {
	Audience  *Audience `json:"audience"`
	Broadcast Broadcast `json:"broadcast"`
	Sample    Sample    `json:"sample"`
	// CarriesBase says that there is a picture for at least 99% of the time. If not, Cause and Mends say why and what to do.
	CarriesBase bool     `json:"carries_base"`
	Cause       string   `json:"cause,omitempty"`
	Mends       []Mend   `json:"mends,omitempty"`
	Quality     Quality  `json:"quality"`
	Arrivals    Arrivals `json:"arrivals"`
	Servers     Servers  `json:"servers"`
	Saving      Saving   `json:"saving"`
	Notes       []string `json:"notes,omitempty"`
}

// Sample is what was simulated.
type Sample struct {
	Runs    int     `json:"runs"`
	Viewers int     `json:"viewers"` // in each
	Seconds float64 `json:"seconds"`
	Whole   bool    `json:"whole"` // that is everyone who can join the mesh
}

// Estimate is a figure, give or take a margin.
type Estimate struct {
	Value  float64 `json:"value"`
	Margin float64 `json:"margin"`
}

// Quality is what those who can join the mesh are shown. The shares are of their viewing time.
type Quality struct {
	PictureKbps Estimate `json:"picture_kbps"`
	CarriedKbps float64  `json:"carried_kbps"`
	TopKbps     float64  `json:"top_kbps"`
	AtTop       float64  `json:"at_top"`
	AtBase      float64  `json:"at_base"`
	NoPicture   float64  `json:"no_picture"`
}

// Saving compares the whole event with a CDN that sends each viewer the same picture. It is negative for a loss.
type Saving struct {
	WithoutGB float64  `json:"without_mesh_gb"`
	CDNGB     float64  `json:"cdn_gb"`
	ServersGB float64  `json:"servers_gb"` // the origin's and the relays'
	GB        Estimate `json:"gb"`
	Money     Estimate `json:"money"`
	Share     Estimate `json:"share"`
}

// begin returns an answer that has only what was asked.
func begin(q Question) (p *Answer, err error) {
	if err := q.check(); err != nil {
		return nil, err
	}
	p = new(Answer)
	if p.Broadcast, err = q.broadcast(); err != nil {
		return nil, err
	}
	p.Audience, p.Notes, err = q.audience()
	return p, err
}

// Ask answers a question. The same one always has the same answer, on any number of cores.
func Ask(ctx context.Context, q Question) (*Answer, error) {
	p, err := begin(q)
	if err != nil {
		return nil, err
	}
	a, b := p.Audience, p.Broadcast
	all := swarms(a, b)
	sizes := sampleSizes(all, b, q.Sample)
	results := make([][]measured, runs)
	running, ctx := errgroup.WithContext(ctx)
	for r := range results {
		results[r] = make([]measured, len(all))
		for i, s := range all {
			if !s.skipped {
				running.Go(func() (err error) {
					cores := min(runtime.GOMAXPROCS(0)/runs, sizes[i]/viewersPerCore)
					results[r][i], err = simulate(ctx, s.scenario(a, b, sizes[i], q.Seed*runs+int64(r)), max(cores, 1))
					return err
				})
			}
		}
	}
	if err := running.Wait(); err != nil {
		return nil, err
	}
	p.Sample = Sample{Runs: runs, Seconds: all[0].timetable(b).end, Whole: true}
	for i, s := range all {
		p.Sample.Viewers += sizes[i]
		p.Sample.Whole = p.Sample.Whole && (s.skipped || float64(sizes[i]) > s.viewers-1)
	}
	p.conclude(all, results)
	return p, nil
}

// viewersPerCore repay giving a run another core.
const viewersPerCore = 250

// flows is one run, scaled to the whole audience. Those that are not of the mean viewer are in kbit/s for all together.
type flows struct {
	measured                     // of the mean viewer who can join a mesh
	without, cdn, origin, relays float64
	byMesh                       float64 // what viewers gave each other, which is what a sample may misjudge
}

func (f flows) saved() float64 { return f.without - f.cdn - f.origin - f.relays }

// ofPlayer scales up a run of our own player.
func (p *Answer) ofPlayer(s swarm, m measured) flows {
	a, b := p.Audience, p.Broadcast
	if narrow := s.classes.downloading(0, float64(b.baseKbps())/usable).total(); narrow > 0 { // whom the score leaves out
		for _, x := range []*float64{&m.shown, &m.carried, &m.cdn, &m.topShare, &m.baseShare, &m.dark} {
			*x *= 1 - narrow
		}
		m.dark = min(m.dark+narrow, 1)
	}
	f := flows{measured: m, without: s.viewers * m.shown, cdn: s.viewers * m.cdn, origin: s.originKbps * m.originUse}
	f.byMesh = max(s.viewers*m.carried-f.cdn-f.origin, 0)
	televisions := float64(a.Viewers) * a.Televisions
	f.without += televisions * m.top
	if !b.hasCDN() {
		blocked := float64(a.Viewers) * (1 - a.Televisions) * a.NoUDP
		f.without, f.relays = f.without+blocked*m.top, blocked*m.total+televisions*m.top
	} else if televisions > 0 { // the CDN has their HLS from a relay
		f.cdn, f.relays = f.cdn+televisions*m.top, m.total
	}
	return f
}

// ofLoader adds up a run's swarms. A broadcaster's own player takes whatever they lack from its CDN, so its picture is as it was.
func (p *Answer) ofLoader(all []swarm, results []measured) (f flows) {
	const encoderCopies = 2
	b, viewers := p.Broadcast, float64(p.Audience.Viewers)*(1-p.Audience.Televisions)
	f.top = float64(slices.Max(b.RenditionsKbps))
	for i, s := range all {
		kbps, m := float64(s.kbps), results[i]
		spared := s.viewers * (m.carried - m.cdn)
		f.without, f.cdn, f.origin = f.without+s.viewers*kbps, f.cdn+s.viewers*kbps-spared, f.origin+s.originKbps*m.originUse
		f.byMesh += max(spared, 0)
		if kbps == f.top {
			f.topShare = s.viewers / viewers
		} else if s.kbps == b.baseKbps() {
			f.baseShare = s.viewers / viewers
		}
	}
	f.shown, f.carried = f.without/viewers, f.without/viewers
	televisions := float64(p.Audience.Viewers) * p.Audience.Televisions * f.top
	f.without, f.cdn = f.without+televisions, f.cdn+televisions+encoderCopies*b.totalKbps()
	return f
}

func mean(all []flows, of func(flows) float64) (sum float64) {
	for _, f := range all {
		sum += of(f)
	}
	return sum / float64(len(all))
}

// estimate returns the runs' mean. Its margin is that of their luck, together with a doubt that they all share.
func estimate(all []flows, doubt float64, of func(flows) float64) Estimate {
	value := mean(all, of)
	variance := mean(all, func(f flows) float64 { return math.Pow(of(f)-value, 2) }) / float64(len(all)-1)
	return Estimate{value, math.Hypot(student*math.Sqrt(variance), doubt)}
}

func (e Estimate) times(x float64) Estimate { return Estimate{e.Value * x, e.Margin * x} }

func (p *Answer) conclude(all []swarm, results [][]measured) {
	a, b := p.Audience, p.Broadcast
	var each []flows
	var joins []float64
	for _, run := range results {
		if b.AsIs {
			each = append(each, p.ofLoader(all, run))
		} else {
			each, joins = append(each, p.ofPlayer(all[0], run[0])), append(joins, run[0].joins...)
		}
	}
	q := &p.Quality
	q.CarriedKbps, q.TopKbps = mean(each, func(f flows) float64 { return f.carried }), mean(each, func(f flows) float64 { return f.top })
	q.PictureKbps = estimate(each, modelMargin*q.CarriedKbps, func(f flows) float64 { return f.shown })
	if b.AsIs {
		q.PictureKbps.Margin = 0
	}
	q.AtTop, q.AtBase = mean(each, func(f flows) float64 { return f.topShare }), mean(each, func(f flows) float64 { return f.baseShare })
	q.NoPicture = mean(each, func(f flows) float64 { return f.dark })

	var notes []string
	p.Arrivals, p.Servers, notes = door(a, b, relaysFor(mean(each, func(f flows) float64 { return f.relays })))
	slices.Sort(joins)
	p.Arrivals.FirstPictureS = score.Quantile(joins, 0.5)
	if p.Arrivals.FirstPictureS >= score.NoPicture {
		p.Arrivals.FirstPictureS = 0
	}

	gb := a.Minutes * 60 * 125 / 1e9 // for each kbit/s
	s := &p.Saving
	cdn := mean(each, func(f flows) float64 { return f.cdn })
	s.WithoutGB, s.CDNGB = gb*mean(each, func(f flows) float64 { return f.without }), gb*cdn
	s.ServersGB = gb * mean(each, func(f flows) float64 { return f.origin + f.relays })
	doubt := modelMargin * mean(each, func(f flows) float64 { return f.byMesh })
	s.GB = estimate(each, doubt, flows.saved).times(gb)
	s.Money = s.GB.times(b.CDNPrice)
	if s.WithoutGB > 0 {
		s.Share = s.GB.times(1 / s.WithoutGB)
		if !b.hasCDN() { // less upload then means a smaller picture, and much the same share
			s.Share = estimate(each, 0, func(f flows) float64 { return f.saved() / max(f.without, 1) })
		}
	}
	p.Servers.CDNGbps = cdn / 1e6
	p.Notes = slices.Concat(p.Notes, notes, p.remarks())
	if p.CarriesBase = q.NoPicture <= mostDark; !p.CarriesBase {
		p.diagnose(all[0])
	} else if all[0].isTight(b) {
		p.Notes = append(p.Notes, "The upload only just carries the base, so a rush or an exodus may leave viewers queued. A CDN would prevent that: try --cdn-fill base.")
	}
}

// remarks are on what a broadcaster might not expect.
func (p *Answer) remarks() (notes []string) {
	b := p.Broadcast
	copies := 1.3 // as in docs/operators/operating.md
	if b.AsIs {
		copies = 6 // as in docs/operators/as-is.md
	}
	if want := math.Ceil(copies * b.totalKbps() / 1000); b.OriginMbps < want {
		notes = append(notes, fmt.Sprintf("The origin has too little upload to seed this ladder well. Try --origin-mbps %.0f.", want))
	}
	if !b.AsIs && p.Saving.GB.Value < 0 && p.Servers.CDNGbps > 0 {
		notes = append(notes, "Our player fetches every rendition below the one that it shows, so the CDN sends more than with no mesh. Try --as-is.")
	}
	if p.Audience.Viewers > largestRun {
		notes = append(notes, "No audience of this size has been run or simulated whole, so the margins may be too narrow.")
	}
	return notes
}
