package peer

// Passing segments from the window to the player, as package playout says.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/playout"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/peer/timetable"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// buffer implements [playout.Buffer].
type buffer struct {
	window *window
	server *serving.Server
}

func (b buffer) Span() (next, end uint32)      { return b.window.next, b.window.end() }
func (b buffer) Slot(seq uint32) *serving.Slot { return b.server.Slot(seq) }
func (b buffer) Aim(seq uint32) int            { return b.window.at(seq).aim }

// openWindow begins at the oldest segment that can be in flight with a first manifest.
func (p *Peer) openWindow(m *stream.Manifest) {
	p.window.open(m.Format, m.Seq-min(m.Seq, uint32(m.Format.Window())))
	p.clock.SetSegment(m.Format.Segment)
	p.playout.Open(m.Format)
}

// onNotice takes in the origin's word of a pause, and passes it on if it is news.
func (p *Peer) onNotice(now mesh.Time, f mesh.Frame) error {
	var m wire.Notice
	if err := m.Decode(f); err != nil || !p.timetable.IsNews(now, m.At) {
		return err
	}
	if !p.cfg.Stream.Issued(stream.Notice(m)) {
		return stream.ErrForged
	}
	p.timetable.HearNotice(now, stream.Notice(m))
	p.server.Notify(now, m)
	p.play(now)
	return nil
}

// starved reports whether news of the stream has stopped reaching the viewer.
func (p *Peer) starved(now mesh.Time) bool {
	return p.timetable.Starved(now) || !p.window.known() && now-p.joined > trial
}

// place gathers what playout needs to know of the other parts.
func (p *Peer) place(now mesh.Time) playout.Place {
	return playout.Place{
		Aim: p.aim, Since: p.gate.Since(), EverQueued: p.gate.EverQueued(),
		Roomy: p.window.known() && p.roomy(), Choked: p.choked(now), HeldUp: p.keptWaiting(now), Starved: p.upset,
		Link: p.link(now),
	}
}

// link returns how far the viewer's own link, either way, may be what keeps word from it.
func (p *Peer) link(now mesh.Time) timetable.Link {
	switch {
	case p.signs.Congested(p.window.format.Segment):
		return timetable.Congested
	case p.mayBeChoked(now) || p.down.Lag() > chokeDelay:
		return timetable.Suspect
	}
	return timetable.Blameless
}

// play plays or skips every segment that has fallen due.
func (p *Peer) play(now mesh.Time) {
	for {
		event, layers := p.playout.Poll(now, p.place(now))
		if event == status.Waited || event == status.Stalled {
			p.tell(now, event)
			return
		}
		p.pass(now, layers)
	}
}

// pass plays so many layers of the next segment, and moves on from it.
func (p *Peer) pass(now mesh.Time, layers int) {
	play := Play{Seq: p.window.next, Layers: layers}
	if slot := p.server.Slot(play.Seq); slot != nil {
		play.Segment = slot.Segment
		for piece := range (slot.Have &^ stream.Only(stream.ManifestPiece)).All() {
			if slot.LayerOf(piece) < layers {
				p.stats.PlayedBytes += int64(slot.Len(piece))
			} else {
				p.stats.UnfinishedBytes += int64(slot.Len(piece))
			}
		}
	}
	if p.playout.Note(now, layers, p.place(now)) && p.playout.Skipped() > 1 && !p.roomy() && p.gate.Missed(now) {
		p.aim = 0
		p.playout.Forgive()
	}
	if layers > 0 {
		p.tell(now, status.Played)
	} else {
		p.tell(now, status.Skipped)
	}
	if p.playout.Started() {
		p.player.Play(now, play)
	}
	p.server.Drop(play.Seq)
	p.window.advance()
}

// tell lets the player know of any change that an event brings.
func (p *Peer) tell(now mesh.Time, e status.Event) {
	if p.playout.Review(now, e, p.place(now)) {
		p.player.Status(now, p.playout.Reason())
	}
}
