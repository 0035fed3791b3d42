package peer

import (
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
)

const (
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
	state     mesh.State
	delay     time.Duration
	skipped   int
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

// Started reports whether there has been a picture.
func (o *playout) Started() bool { return o.started }

// Watching reports whether the viewer has had a picture, and has kept its place.
func (o *playout) Watching() bool { return o.started && o.state != mesh.Queued }

// Waiting reports whether the viewer has no picture to lose. One that was watching
// before a pause that has just ended is no newcomer, whatever it was told in the pause.
func (o *playout) Waiting(now mesh.Time) bool {
	resuming := o.started && o.offAirAt > 0 && now-o.offAirAt < resumeDelays*o.delay
	return (o.state == mesh.Joining || o.state == mesh.Queued) && !resuming
}

// Skipped returns how many skips have been reported.
func (o *playout) Skipped() int { return o.skipped }

// FellShort reports whether the last segment had fewer layers than were aimed for.
func (o *playout) FellShort() bool { return o.fellShort }

// Dark returns how many segments in a row were wanted and skipped.
func (o *playout) Dark() int { return o.dark }

// LetDown returns the share of recent segments that were wanted and skipped.
func (o *playout) LetDown() float64 { return o.letDown }

// Forgive starts both of those afresh.
func (o *playout) Forgive() { o.dark, o.letDown = 0, 0 }

// openWindow begins at the oldest segment that can be in flight with a first manifest.
func (p *Peer) openWindow(m *stream.Manifest) {
	p.window.open(m.Format, m.Seq-min(m.Seq, uint32(m.Format.Window())))
	p.clock.SetSegment(m.Format.Segment)
	p.playout.delay = m.Format.Delay
}

// sawManifest takes in a manifest that is new to the viewer.
func (p *Peer) sawManifest(now mesh.Time, m *stream.Manifest) {
	p.playout.fedAt = now
	p.clock.SawMade(now, m.Due-m.Format.Delay)
}

// starved reports whether news of the stream has stopped reaching the viewer.
func (p *Peer) starved(now mesh.Time) bool {
	m := p.server.Newest()
	if m == nil {
		return now-p.joined > trial
	}
	return p.clock.Known() && p.clock.Age(now-m.Format.Segment, m) > starvedAfter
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
	if !p.window.known() || !p.clock.Known() {
		p.withoutNews(now)
	}
	for p.window.known() && p.clock.Known() {
		due, sure := p.nextDue(now)
		if at := p.clock.PlayTime(due); now < at {
			p.playout.at = at
			return
		}
		if !sure {
			p.withoutNews(now)
			return
		}
		layers := 0
		if slot := p.server.Slot(p.window.next); slot != nil && p.clock.InTime(now, due) && (p.playout.started && p.playout.state != mesh.Queued || p.mayStart(now)) {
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
			p.playout.skipped++
		}
		p.player.Play(now, play)
	}
	p.server.Drop(play.Seq)
	p.window.advance()
}
