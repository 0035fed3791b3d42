// Package published is three published designs for a pull mesh, against which the
// default is measured: CoolStreaming's rarest-first, PRIME, and Zhang's min-cost
// flow. Each replaces a viewer's scheduling, serving order, adverts and choice of
// layers, and keeps the rest. journal/runs/published-schedulers.md has the guesses and the tuning.
package published

import (
	"strings"
	"time"

	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/schedule"
)

// design is one paper's way of scheduling, and its tuning for an 8 s delay.
type design struct {
	name string
	// assign asks for blocks: at most its Slots of each source, within the round's Allowance.
	assign func(v *viewer, r *schedule.Round)

	patience time.Duration // how long a request may queue at a parent
	horizon  time.Duration // a link may have this much of its recent rate on request
	parents  int
	matched  bool // it keeps fewer parents if its download has no room for them
}

var designs = []design{
	{name: "rarest", assign: rarest, patience: time.Second, horizon: time.Second, parents: 16},
	{name: "prime", assign: prime, patience: 600 * time.Millisecond, horizon: 1200 * time.Millisecond, parents: 12, matched: true},
	{name: "flow", assign: flow, patience: 500 * time.Millisecond, horizon: 500 * time.Millisecond, parents: 12},
}

// period is the time between adverts, and between rounds of requests. The papers
// use seconds, which an 8 s delay cannot afford at every hop.
const period = 200 * time.Millisecond

// Tune returns what turns a viewer's configuration into that of the named design,
// or nil if there is none of that name. Two suffixes show how much is owed to
// things other than scheduling: "+tide" lends it the default's choice of layers
// and admission, and "+even" takes away children in proportion to upload.
func Tune(name string) func(*peer.Config) {
	name, variant, _ := strings.Cut(name, "+")
	for _, d := range designs {
		if d.name != name {
			continue
		}
		return func(cfg *peer.Config) {
			v := &viewer{design: d, layers: 1}
			cfg.Scheduler = v
			cfg.Rules = peer.Rules{Parents: v.chooseParents, EvenDegree: variant == "even", AdvertPeriod: period, InTurn: d.patience}
			if variant != "tide" {
				cfg.Rules.Layers = v.chooseLayers
			}
		}
	}
	return nil
}
