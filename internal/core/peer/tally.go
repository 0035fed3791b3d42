package peer

import (
	"fmt"
	"os"
	"strings"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
)

var tallyFile, _ = os.OpenFile(os.Getenv("TALLY"), os.O_CREATE|os.O_WRONLY|os.O_TRUNC|os.O_APPEND, 0o644)

type tally struct {
	came  mesh.Time
	state admission.State
}

func (p *Peer) tallyReview(now mesh.Time) {
	if tallyFile == nil {
		return
	}
	if s := p.gate.State(); s != p.tally.state {
		p.tallyLine(now, "gate", fmt.Sprintf(`"from":%d,`, p.tally.state))
		p.tally.state = s
	}
	if p.ticks%8 == 0 && (p.cfg.Self%8 == 0 || !p.playout.Started() && now-p.tally.came > 16e9|| os.Getenv("ALL") != "") {
		p.tallyLine(now, "review", "")
	}
}

func (p *Peer) tallyPass(now mesh.Time, layers int) {
	if tallyFile == nil {
		return
	}
	next, _ := p.window.Span()
	slot := p.window.Slot(next)
	switch {
	case layers > 0 && !p.playout.Started():
		p.tallyLine(now, "first", "")
	case layers > 0 || !p.playout.Started():
	case slot == nil:
		p.tallyLine(now, "skip", fmt.Sprintf(`"seq":%d,"lacks":-1,"nowhere":0,`, next))
	default:
		missing, nowhere, holders, failures := slot.Upto(1)&^slot.Have, 0, 0, 0
		for piece := range missing.All() {
			n := p.window.Holders(next, piece).Len()
			failed, _ := p.window.Failures(next, piece)
			holders, failures = holders+n, failures+failed
			if n == 0 {
				nowhere++
			}
		}
		p.tallyLine(now, "skip", fmt.Sprintf(`"seq":%d,"blocks":%d,"lacks":%d,"nowhere":%d,"holders":%d,"failures":%d,`, next, uint64(missing), missing.Len(), nowhere, holders, failures))
	}
}

func (p *Peer) tallyLine(now mesh.Time, kind, more string) {
	var b strings.Builder
	fmt.Fprintf(&b, `{"k":%q,"t":%.2f,"id":%d,"age":%.2f,%s"played":%d,"told":%q,"gate":%d,"alive":%d,"wanted":%d,"children":%d`, kind, now.Seconds(), p.cfg.Self, (now - p.tally.came).Seconds(), more,
		p.playout.Played(), p.playout.Reason(), p.gate.State(), p.parents.Alive(now), p.parents.Wanted(), len(p.server.Children()))
	if p.window.IsOpen() {
		r, place, base := p.forAdmission(now), p.forPlayout(now), p.window.Format().Rate(1)
		fmt.Fprintf(&b, `,"cover":%.2f,"supply":%.2f,"brings":%.2f,"given":%.2f,"taken":%.2f,"late":%.2f,"hand":%.2f,"room":%.2f,"layers":%d,"hollow":%d,"down":%.1f,"is":"`, r.Cover, p.parents.Supply(now)/base, r.Brings, p.uplink.Given()/base, (p.uplink.Given()-p.uplink.Surplus())/base, r.Lateness, r.InHand, p.ownRoom(now), p.aim(), p.parents.Hollow(), min(p.downlink.Rate()/base, 999))
		for i, on := range []bool{r.Watching, place.Full, p.trackers.Schedule().Busy(), p.parents.Trusted().Len() < 3, p.congestion.Choked(now), p.plan.CatchingUp(now), r.Measured, place.Narrow, place.Gathering, p.gate.EverQueued(), p.parents.Has(mesh.Origin), p.timetable.Starved(now), p.congestion.Suspected(now), p.downlink.Cramped(1)} {
			if on {
				b.WriteString([]string{"watching", "full", "rushed", "lonely", "choked", "backlog", "measured", "narrow", "gathering", "everQueued", "root", "starved", "suspected", "cramped"}[i] + " ")
			}
		}
		b.WriteString(`","bases":"`)
		for slot := range p.window.All() {
			fmt.Fprintf(&b, "%d/%d%s ", (slot.Upto(1) & slot.Have).Len(), (slot.Upto(1) & (slot.Have | p.window.Offered(slot.Seq))).Len(), "-"[min(p.window.Aim(slot.Seq), 1):])
		}
		b.WriteString(`","parents":"`)
		for _, q := range p.parents.All() {
			fmt.Fprintf(&b, "%d:%.2f:%d ", q.Addr(), q.Report().Share/base, q.Delivered())
		}
		b.WriteString(`"`)
	}
	b.WriteString("}\n")
	_, _ = tallyFile.WriteString(b.String())
}
