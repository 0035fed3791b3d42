package plan

import (
	"fmt"
	"math"
)

// Mend is one way to give everyone the base. Only the relays cannot be planned for, since the simulator has none.
type Mend struct {
	Say   string   `json:"say"`
	Flags []string `json:"flags,omitempty"` // that plan for it, if any can
}

// safeSupply returns the upload, in kbit/s for each viewer, at which nobody queues for the base.
func (b Broadcast) safeSupply() float64 { return safeCover * float64(max(b.baseKbps(), thinKbps)) }

// diagnose says why the mesh does not carry the base, and what would mend that.
func (p *Answer) diagnose(s swarm) {
	base, supply := float64(p.Broadcast.baseKbps()), s.supplyKbps(leastSample)
	if narrow := s.classes.downloading(0, base/usable).total(); narrow > mostDark {
		p.Cause = fmt.Sprintf("The downloads of %.0f%% of viewers are too narrow for it.", 100*narrow)
		p.Mends = []Mend{{Say: "Add a lower rendition."}}
		return
	}
	if p.Broadcast.hasCDN() {
		p.Cause = "Even the CDN does not bring it in time."
		p.Mends = []Mend{{Say: "Use a longer delay, or a lower base."}}
		return
	}
	p.Mends = []Mend{{"Let a CDN send the base to those who lack it.", []string{"--cdn-fill", "base"}}}
	if !s.isTight(p.Broadcast) {
		p.Cause = "There is upload enough, but it does not reach everyone: too few share, their NATs are too strict, or the delay is too short."
		return
	}
	safe := p.Broadcast.safeSupply()
	p.Cause = fmt.Sprintf("There is %.0f kbit/s of upload for each viewer, and a base of %.0f takes about %.0f to be safe.", supply, base, safe)
	relays := relaysFor((safe - supply) * s.viewers)
	p.Mends = append(p.Mends, Mend{Say: fmt.Sprintf("Run %s of 1 Gbps, to make up the upload. A few viewers may still skip.", plural(relays, "more relay"))})
	for percent := int(math.Round(100*p.Audience.Sharing)) + 1; percent <= 100; percent++ {
		more := s
		if more.classes = s.classes.sharing(float64(percent) / 100); more.supplyKbps(leastSample) >= safe {
			p.Mends = append(p.Mends, Mend{fmt.Sprintf("Have %d%% of viewers agree to upload.", percent), []string{"--sharing", fmt.Sprint(percent)}})
			break
		}
	}
}
