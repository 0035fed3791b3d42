package peer

import (
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
)

const (
	// playLead is how long before it is due a segment is handed to the player, so
	// that a timer that fires late does no harm.
	playLead = 250 * time.Millisecond
	// tooLate is how long after it is due a segment is skipped even if whole.
	tooLate = 30 * time.Millisecond
	// startPatience is how long, in delays, a viewer that has been let in waits for
	// a safe start. After that it takes any.
	startPatience = 1.15
	// fade is the weight of the latest segment in a share of recent ones.
	fade = 1.0 / 32
	// starvedAfter is how overdue the next manifest must be, as a part of the
	// delay, for a viewer to look for other parents.
	starvedAfter = 0.4
)

// playout is the state of playback.
type playout struct {
	at        mesh.Time // when the next segment is to be played, if that is known
	started   bool      // there has been a picture
	fellShort bool      // the last segment had fewer layers than were aimed for
	dark      int       // segments wanted and skipped, in a row
	blank     int       // recent skips, wanted or not, less the pictures since
	darkAt    mesh.Time // when the last of them was
	fedAt     mesh.Time // when a manifest last came
	idleAt    mesh.Time // when there was last nothing to play or skip
	offAirAt  mesh.Time // when the broadcast was last seen to have stopped
	letDown   float64   // the share of recent segments that were wanted and skipped
	onTime    float64   // the share of recent segments that were played
}

// lead returns how long before it is due a segment is handed to the player.
func (p *Peer) lead() time.Duration { return min(playLead, p.window.format.Segment/4) }

// starved reports whether news of the stream has stopped reaching the viewer.
func (p *Peer) starved(now mesh.Time) bool {
	m := p.server.Newest()
	if m == nil {
		return now-p.joined > trial
	}
	return p.clock.set && p.age(now-m.Format.Segment, m) > starvedAfter
}

// nextDue returns when the next segment is due, and whether that is sure enough
// to skip it by. Without its manifest, a later segment gives the latest that it can
// be due. Without that either, the feed may have paused, and a skip would lose a
// segment that is yet to be made.
func (p *Peer) nextDue(now mesh.Time) (due mesh.Time, sure bool) {
	w, held := &p.window, p.server.Newest().Seq
	for seq := w.next; seq <= held && seq != w.end(); seq++ {
		if slot := p.server.Slot(seq); slot != nil {
			return slot.Due - time.Duration(seq-w.next)*w.format.Segment, true
		}
	}
	newest := p.newest()
	made := newest.Seq >= w.next || p.belief(now) == cutOff
	// Nothing signed vouches for it, so no tracker may make skips come faster than segments do.
	hasty := time.Duration(w.next-held)*w.format.Segment > now-p.playout.fedAt+w.format.Delay
	return newest.Due + time.Duration(int32(w.next-newest.Seq))*w.format.Segment, p.playout.started && made && !hasty
}

// play plays or skips every segment that has fallen due.
func (p *Peer) play(now mesh.Time) {
	p.playout.at = mesh.Never
	if !p.window.known() || !p.clock.set {
		p.withoutNews(now)
	}
	for p.window.known() && p.clock.set {
		due, sure := p.nextDue(now)
		if at := p.playTime(due); now < at {
			p.playout.at = at
			return
		}
		if !sure {
			p.withoutNews(now)
			return
		}
		layers := 0
		if slot := p.server.Slot(p.window.next); slot != nil && p.inTime(now, due) && (p.playout.started && p.stats.State != mesh.Queued || p.mayStart(now)) {
			layers = slot.Playable(slot.Have)
		}
		p.pass(now, layers)
	}
}

// mayStart reports whether to show a first picture. A late start is better than a
// false one, and in a tight mesh a newcomer catches up slowly. So it waits until it
// has passed over no later segment and the next few are whole. One that was never
// queued is owed a picture, and asks for fewer as it nears the end of its patience.
func (p *Peer) mayStart(now mesh.Time) bool {
	if p.tide.aim == 0 || p.roomy() {
		return p.tide.aim > 0
	}
	f := p.window.format
	whole := f.Window() / 4
	if !p.admission.queued {
		patience := p.admission.since + time.Duration(startPatience*float64(f.Delay)) - now
		whole = min(whole, int((patience+f.Segment-1)/f.Segment))
	}
	for seq := p.window.next; seq != p.window.end(); seq++ {
		slot := p.server.Slot(seq)
		if (slot == nil || slot.Playable(slot.Have) == 0) && (int(seq-p.window.next) <= whole || slot != nil && p.window.at(seq).aim == 0) {
			return false
		}
	}
	return true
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
	p.takeStock(now, layers, p.window.at(play.Seq).aim)
	if p.playout.started = p.playout.started || layers > 0; p.playout.started {
		p.stats.Layers = layers
		p.playout.onTime += fade * (float64(min(layers, 1)) - p.playout.onTime)
		if layers > 0 {
			p.stats.Played++
		} else {
			p.stats.Skipped++
		}
		p.player.Play(now, play)
	}
	p.server.Drop(play.Seq)
	p.window.advance()
}

// age returns how much of a segment's delay has passed: 0 when the origin is
// handed it, and 1 when it is due.
func (p *Peer) age(now mesh.Time, m *stream.Manifest) float64 {
	return 1 - float64(p.playTime(m.Due)-now)/float64(m.Format.Delay)
}
