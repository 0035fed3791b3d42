// Package diary keeps account of what a viewer has seen, for the census. It goes by what the player
// showed, and not by what the peer handed over. The page links it, so it must stay small.
package diary

import (
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/wire"
)

const (
	// The wait for a first picture counts as time without one once it has lasted patience.
	patience = 10 * time.Second
	// A new experience is made no sooner than rest after the last was answered. That is longer than a tracker insists on.
	rest = 3 * time.Second
)

// Diary implements [peer.Diary]. It is safe for concurrent use.
type Diary struct {
	mu              sync.Mutex
	device, network string
	joined          mesh.Time
	untimed         bool // it has had a first picture, or has had to wait for a reason of the broadcaster's or its own
	offAir          bool
	length          time.Duration // of a segment
	accounted       mesh.Time     // until when each moment has been counted
	silence         time.Duration // that has been counted since the last picture, and that no skip has yet explained

	page                   wire.Experience // so far
	opened                 mesh.Time       // when that began
	counted                [wire.Carriers]int64
	served                 int64
	fromSite, fromProvider int64

	sent     wire.Experience // that is yet to be answered
	previous wire.Experience // the last that was
	ended    mesh.Time       // that one
	number   byte
	answered mesh.Time
}

// New returns that of a viewer who began to wait for a picture at a time.
func New(joined mesh.Time) *Diary {
	return &Diary{joined: joined, opened: joined, answered: joined, accounted: joined + patience, length: time.Second}
}

// Describe gives the kinds of device and of network. See [Devices] and [Networks].
func (d *Diary) Describe(device, network string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.device, d.network = device, network
}

// Shown takes a live segment, or with no layers a skip. The length may be 0 if it is not known.
func (d *Diary) Shown(now mesh.Time, layers int, length time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.untimed && layers == 0 {
		return
	} else if !d.untimed {
		d.page.FirstPicture = now - d.joined
	}
	switch d.pass(now, length); {
	case layers > 0:
		d.page.Watched[layers-1] += d.length
		d.silence = 0
	case d.silence > d.length/2: // it is reported long after its time, which has been counted
		d.silence, d.accounted = d.silence-d.length, d.accounted-d.length
	default:
		d.page.Dark += d.length
	}
}

// Unwatched takes a live segment that the viewer chose not to see.
func (d *Diary) Unwatched(now mesh.Time, length time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pass(now, length)
	d.silence = 0
}

// Replayed takes a segment that was shown behind live.
func (d *Diary) Replayed(length time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.page.Replayed += length
}

// Fetched takes video that did not come through the peer.
func (d *Diary) Fetched(by wire.Carrier, bytes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.page.Bytes[by] += int64(bytes)
}

// Status takes each change in where the viewer stands.
func (d *Diary) Status(now mesh.Time, r status.Reason) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.catchUp(now)
	d.offAir = r == status.Paused || d.offAir && r == status.Resuming // with no signal, a match may have begun
	d.untimed = d.untimed || d.offAir
}

// pass accounts for a segment's time.
func (d *Diary) pass(now mesh.Time, length time.Duration) {
	if length > 0 {
		d.length = length
	}
	if d.catchUp(now); !d.untimed {
		d.untimed, d.accounted = true, now
	}
	d.accounted = min(d.accounted+d.length, now+2*d.length)
}

// catchUp takes a silence of over two segments for time without a picture.
func (d *Diary) catchUp(now mesh.Time) {
	if d.offAir {
		d.accounted = now
	} else if silence := now - d.accounted; silence > 2*d.length {
		d.page.Dark, d.silence, d.accounted = d.page.Dark+silence, d.silence+silence, now
	}
}

// Report implements [peer.Diary].
func (d *Diary) Report(now mesh.Time, s peer.Stats) wire.Experience {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.sent.Number == 0 && now >= d.answered+rest {
		d.turnPage(now, s)
	}
	if d.sent.Number != 0 {
		d.sent.Age = now - d.opened
	}
	return d.sent
}

func (d *Diary) turnPage(now mesh.Time, s peer.Stats) {
	d.catchUp(now)
	route := "mesh"
	if s.Mainstay != "" {
		route = "server"
	} else if s.ServedBytes > d.served {
		route = "sharing"
	}
	received := [wire.Carriers]int64{wire.ByViewers: s.FromPeers, wire.ByOrigin: s.FromOrigin, wire.ByRelays: s.FromRelays, wire.ByCDN: s.FromCDN}
	for by, n := range received {
		d.page.Bytes[by] += n - d.counted[by]
	}
	all := max(float64(d.page.Bytes[wire.ByViewers]), 1)
	d.page.Inside = wire.Inside{Site: float64(s.FromSite-d.fromSite) / all, Provider: float64(s.FromProvider-d.fromProvider) / all}
	d.fromSite, d.fromProvider = s.FromSite, s.FromProvider
	d.number = max(d.number+1, 1)
	d.page.Number, d.page.Kind, d.page.Span = d.number, Kind(d.device, d.network, route), now-d.opened
	d.sent, d.page, d.opened, d.counted, d.served = d.page, wire.Experience{}, now, received, s.ServedBytes
}

// Previous implements [peer.Diary].
func (d *Diary) Previous(now mesh.Time) wire.Experience {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.previous.Age = now - d.ended; d.previous.Number == 0 || d.previous.Age > wire.LongestExperience {
		return wire.Experience{}
	}
	return d.previous
}

// Answered implements [peer.Diary].
func (d *Diary) Answered(now, sent mesh.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.sent.Number != 0 && sent >= d.opened {
		d.previous, d.ended = d.sent, d.opened
		d.sent, d.answered = wire.Experience{}, now
	}
}
