package peer

import ("fmt";"time";"layermesh/internal/core/knob";"layermesh/internal/core/mesh")

var t0, t1 = knob.F("T0", 0), knob.F("T1", 1000)
func (p *Peer) traceSkip(now mesh.Time, seq uint32) {
	t := (p.clock.Latest(now) % (1000*time.Second)).Seconds()
	if !knob.Trace || !p.playout.Started() || t < t0 || t > t1 || knob.Who != 0 && uint64(p.cfg.Self-mesh.FirstViewer)+1 != knob.Who { return }
	s := fmt.Sprintf("SKIP %.2f v%d seq %d aim %d/%d st %d par %d room %.2f choked %v susp %v dl %.0f takes %v:", t, p.cfg.Self-mesh.FirstViewer, seq, p.aim(), p.window.Aim(seq), p.gate.State(), p.parents.Len(), p.room(), p.congestion.Choked(now), p.congestion.Suspected(now), p.downlink.Rate()/125, p.lanes.Takes())
	slot := p.window.Slot(seq)
	if slot == nil { knob.P("%s no manifest", s); return }
	s += fmt.Sprintf(" came %.2f", (now-slot.Came).Seconds())
	for piece := range (slot.Base() &^ slot.Have).All() {
		c := p.lanes.Carrier(slot, piece)
		fails, _ := p.window.Failures(seq, piece)
		h := p.window.Holders(seq, piece)
		s += fmt.Sprintf(" [b%d/%d holders %d fails %d off %v", piece, slot.Base().Len(), h.Len(), fails, p.window.OffLanes(seq).Has(piece))
		if c >= 0 { q := p.parents.At(c); s += fmt.Sprintf(" carrier v%d has %v silent %.1f", int(q.Addr())-int(mesh.FirstViewer), h.Has(c), (now-q.Heard()).Seconds()) }
		s += p.fetcher.Zz(now, seq, piece) + "]"
	}
	knob.P("%s", s)
}
