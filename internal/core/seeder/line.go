package seeder

// The origin is told what it may send, but its line can fall short of that. Children can say so falsely,
// in any number. But a line that is overfull holds up every child, so it is believed to be only while
// none finds it clear. The origin then does everything as if it had been told the lower figure.

import (
	"cmp"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// The line is overfull if leastHeld children are held up, heldMajority times those who are not,
	// and none has found it clear for jamSpan. That is as long as a child may sit on a receipt.
	leastHeld    = 3
	heldMajority = 2
	jamSpan      = 2 * time.Second
	// One that did find it clear is waited for, up to witnessLife. While over doubtShare of the children
	// are held up, those are offered less, so that any honest one among liars has slices to tell of.
	witnessLife = 3 * time.Second
	doubtShare  = 0.75
	// A slice is stuck if it took lossDelay, which is more than a queue explains, or has no receipt after
	// receiptWait, or if its child has spoken without one that was overdue.
	lossDelay   = 400 * time.Millisecond
	receiptWait = 1300 * time.Millisecond
	// A line that only queues is cut to mildCut. One in which most slices are stuck could be of any size, and
	// is full of resends. It is cut to leastBases copies of the base, which no word can take from it.
	mildCut    = 0.7
	leastBases = 4
	// Children who cannot feed each other are sure to lose the base under lackCover times what they lack. The
	// line may only have dipped, so it is not cut below that until it has been jammed for a whole delay.
	lackCover = 1.5
	// It gains lineRise each riseEvery while any child finds it clear, or there is no child or nothing to send.
	lineRise  = 1.1
	riseEvery = time.Second
	// A flood's cut is a guess. So it gains leap each leapEvery while it is in use and most children find the line clear. If they then find
	// it full, the last leap is taken back, and there are no more until it has passed that figure by a leap.
	leap      = 1.5
	leapEvery = 400 * time.Millisecond
	// If no child finds it clear for futile after a cut, the jam is probably their own, and the page is being kept from
	// others for nothing. The stated upload then stands for respite, or until one does find it clear.
	futile  = 20 * time.Second
	respite = 2 * time.Minute
	// If all of its children fall silent for outage, the origin was cut off or stood still. That says nothing of
	// the line's size, and nor does what is held up for repairTime afterwards.
	outage     = time.Second
	repairTime = 3 * time.Second
	// Under half of the stated upload, resends and handshakes may take more than all of it. They are then
	// charged for up to unpacedShare, or no block would leave, and no receipt would ever raise it.
	unpacedShare = 0.25
)

// line is what the origin believes of its line.
type line struct {
	cfg    *Config
	up     *serving.Uplink
	server *serving.Server

	upload  float64   // the stated one, or less
	changed mesh.Time // when that last did
	settled mesh.Time // a slice that was sent before this is no sign of a jam
	jammed  mesh.Time // when the first slice was sent that has been held up since, or 0
	heard   mesh.Time // when any child last was
	failing mesh.Time // when it was first cut since a child last found it clear, or 0
	tried   bool      // most of the upload is being used, so prompt receipts say that the line carries it
	leapt   bool      // the last change was a leap
	full    float64   // the upload at which it was last found full, or 0 after a flood
	relayed bool      // some child is vouched for
	doubted bool      // over doubtShare of them are held up, and not only by their silence
}

func (l *line) setUpload(now mesh.Time, upload float64) {
	upload = min(max(upload, leastBases*l.cfg.Format.Rate(1)), l.cfg.Upload)
	l.upload, l.changed, l.leapt = upload, now, false
	l.up.SetFloor(trustedUpload * upload)
	l.up.SetLimit(upload)
	l.server.Extras.Rate = extraShare * upload
	if l.up.MostUnpaced = 0; 2*upload < l.cfg.Upload {
		l.up.MostUnpaced = unpacedShare * upload
	}
}

// layers returns how many to offer. A line that has fallen short keeps room for the copies of the base.
func (l *line) layers() int {
	n, f := stream.MaxLayers, l.cfg.Format
	for l.upload < l.cfg.Upload && n > 1 && f.Rate(n)-f.Rate(1)+max(leastBases*f.Rate(1), l.lack()) > l.upload {
		n--
	}
	return n
}

// lack returns the upload that the children need for the base, beyond their own.
func (l *line) lack() (lack float64) {
	for _, c := range l.server.Children() {
		lack += l.cfg.Format.Rate(1) - c.Upload
	}
	return lackCover * lack
}

// rise raises the upload, given when the latest slice was sent that found the line clear.
func (l *line) rise(now, clear mesh.Time, idle bool) {
	prompt, late := 0, 0
	for _, c := range l.server.Children() {
		if t := c.Testimony; !c.Narrow && (t.Sent > l.changed && t.Late() || t.Sent != 0 && t.Awaited > l.changed && t.Overdue(now)) {
			late++
		} else if t.Sent > l.changed {
			prompt++
		}
	}
	repairing := slices.ContainsFunc(l.server.Children(), func(c *serving.Child) bool { // those resends have yet to cross the line
		return !c.Narrow && c.Testimony.Sent != 0 && c.Testimony.Overdue(now)
	})
	switch since := now - l.changed; {
	case l.leapt && late >= max(leastHeld, prompt):
		l.full = l.upload
		l.setUpload(now, l.upload/leap)
	case l.tried && clear > l.changed && prompt > heldMajority*late && !repairing && l.upload > leap*l.full && since >= leapEvery:
		l.setUpload(now, leap*l.upload)
		l.leapt = true
	case (clear > l.changed && !repairing || idle) && since >= riseEvery:
		l.setUpload(now, lineRise*l.upload)
	}
}

// witness reports whether a child finds the line clear, and is believed. Where the broadcaster vouches for some, only they are.
func (l *line) witness(c *serving.Child) bool {
	return c.Testimony.Steady() && (c.Vouched || !l.relayed)
}

// heldUp returns when a child was sent a slice that has been held up, or 0, and whether it is stuck.
func heldUp(now mesh.Time, c *serving.Child) (sent mesh.Time, stuck bool) {
	switch t := c.Testimony; {
	case c.Narrow: // so is all that its other parents send it
	case t.Awaited != 0 && now-t.Awaited > receiptWait, t.Overdue(c.Heard()):
		return t.Awaited, true
	case t.Late():
		return t.Sent, t.Delay > lossDelay
	}
	return 0, false
}

// review lowers or raises the upload by the children's testimony. It was due to be called at the given time.
// The origin is idle if it has no child, or nothing to send.
func (l *line) review(now, due mesh.Time, idle bool) (cut, flooded bool) {
	var clear mesh.Time
	l.relayed = slices.ContainsFunc(l.server.Children(), vouched)
	for _, c := range l.server.Children() {
		if l.heard = max(l.heard, c.Heard()); l.witness(c) {
			clear = max(clear, c.Testimony.Sent)
		}
	}
	if l.settled = max(l.settled, clear); l.heard != 0 && now-l.heard > outage || now-due > outage {
		l.settled = now + repairTime
	}
	if clear > l.changed || idle || now-l.failing > futile+respite {
		l.failing = 0
	}
	if l.failing != 0 && now-l.failing > futile {
		if l.settled = now; l.upload < l.cfg.Upload {
			l.setUpload(now, l.cfg.Upload)
		}
	} else if l.upload < l.cfg.Upload {
		l.rise(now, clear, idle)
	}

	v := l.hear(now)
	l.up.SetFloor(l.floor(v))
	l.doubted = v.complaining > doubtShare*float64(len(l.server.Children())) &&
		slices.ContainsFunc(l.server.Children(), func(c *serving.Child) bool { return c.Testimony.Late() })
	if v.late == 0 { // silence alone will not do: the children may have vanished
		l.jammed = 0
	} else if l.jammed <= l.settled {
		l.jammed = v.first
	}
	if l.jammed == 0 || now-l.jammed < jamSpan || v.held < max(leastHeld, heldMajority*v.prompt) || v.unheard {
		return false, false
	}
	l.settled, l.failing, flooded = now, cmp.Or(l.failing, now), 2*v.stuck > v.held
	upload := mildCut * l.upload
	if l.full = l.upload; flooded {
		upload, l.full = 0, 0
	}
	if lack := l.lack(); lack > max(upload, leastBases*l.cfg.Format.Rate(1)) && now-l.failing < l.cfg.Format.Delay {
		upload, flooded = min(lack, l.upload), false
	}
	l.setUpload(now, upload)
	return true, flooded
}

// floor returns the least that receipts may leave of the pace. Under leastHeld children can never have the line cut,
// so while all of them are held up they may slow the origin as much as a mild cut would. That starves only themselves.
func (l *line) floor(v verdict) float64 {
	if n := len(l.server.Children()); n < leastHeld && v.complaining == float64(n) {
		return mildCut * trustedUpload * l.upload
	}
	return trustedUpload * l.upload
}

// verdict counts the children by what has become of the slices that they were sent since the line was last settled.
type verdict struct {
	prompt, held int
	late, stuck  int       // of the held: those who say so, and those whose slices are stuck
	first        mesh.Time // when the first of theirs was sent
	unheard      bool      // a child that lately found the line clear has yet to be held up
	complaining  float64   // the children who are held up, since whenever
}

func (l *line) hear(now mesh.Time) verdict {
	v, settled := verdict{first: mesh.Never}, l.settled
	for _, c := range l.server.Children() {
		t := c.Testimony
		sent, stuck := heldUp(now, c)
		if sent == 0 {
			if v.unheard = v.unheard || l.witness(c) && now-t.Sent < witnessLife; t.Sent > settled {
				v.prompt++
			}
			continue
		}
		if v.complaining++; sent <= settled {
			continue
		}
		if v.held, v.first = v.held+1, min(v.first, sent); stuck {
			v.stuck++
		}
		if t.Late() && t.Sent > settled {
			v.late++
		}
	}
	return v
}

// followLine parts with the children that a line which has been cut cannot keep. After a flood that is nearly all,
// since hanging up ends the resends at once. So those who have lied to get this far lose their places by it.
func (s *Seeder) followLine(now mesh.Time) {
	s.line.tried = s.use >= slackUse
	cut, flooded := s.line.review(now, s.nextTick, len(s.seeds) == 0 || len(s.server.Children()) == 0)
	if !cut {
		return
	}
	for _, c := range slices.Backward(s.strangers()) {
		n := len(s.server.Children())
		if sent, _ := heldUp(now, c); sent != 0 && (n > s.line.affordable() || flooded && n > leastHeld) {
			s.dismiss(now, c.Addr)
		}
	}
}

// affordable returns the most children that the origin may have.
func (l *line) affordable() int {
	upkeep := childUpkeep + segmentUpkeep/l.cfg.Format.Segment.Seconds()
	return min(max(int(upkeepShare*l.upload/upkeep), fewestAffordable), mostChildren)
}
