package viewer

import (
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/extras"
	"layermesh/internal/network/objects"
)

// A commentary that no server has sent is asked for once more, after soundRetry.
const soundRetry = time.Second

// Commentary fetches the sound track that a viewer has chosen, from a relay or the CDN, while the mesh brings the rest of its segment.
// It is the peer's [stream.Verifier], and so hears of each manifest as it comes. Its methods may be called from any goroutine, and by the player.
type Commentary struct {
	stream.Identity

	mu      sync.Mutex
	servers *Recaller
	choice  string
	coming  []*dubbing // in no order
	played  uint32     // the last segment that was taken
}

// dubbing is a segment that is yet to be played.
type dubbing struct {
	*stream.Manifest
	annex [][]byte
	stop  chan struct{} // is closed once the track that is being fetched is not wanted
}

// Choose takes the name or the language of a track. Any that the broadcast lacks stands for the main sound. Until it is called, nothing is fetched.
func (c *Commentary) Choose(servers *Recaller, choice string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.servers = servers; choice != c.choice {
		c.choice = choice
		for _, d := range c.coming {
			close(d.stop)
			c.fetch(d)
		}
	}
}

// Open implements [stream.Verifier].
func (c *Commentary) Open(raw []byte) (*stream.Manifest, error) {
	m, err := c.Identity.Open(raw)
	if err != nil || len(extras.Sounds(m.Heading)) == 0 {
		return m, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	known := m.Seq <= c.played // a parent can replay any old one
	for _, d := range c.coming {
		known = known || d.Seq == m.Seq
	}
	if !known {
		c.pass(m.Seq - min(m.Seq, uint32(2*m.Format.Window()))) // a viewer in the queue plays nothing
		d := &dubbing{Manifest: m}
		c.coming = append(c.coming, d)
		c.fetch(d)
	}
	return m, nil
}

// fetch starts on the chosen track, if the segment has it. The caller holds the lock.
func (c *Commentary) fetch(d *dubbing) {
	servers, choice, stop := c.servers, c.choice, make(chan struct{})
	if d.annex, d.stop = nil, stop; choice == "" {
		return
	}
	go func() {
		annex, err := servers.sound(stop, d.Manifest, choice, true)
		if err != nil {
			time.Sleep(soundRetry)
			annex, _ = servers.sound(stop, d.Manifest, choice, true) // the main sound stands in
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if d.stop == stop {
			d.annex = annex
		}
	}()
}

// Take returns the [stream.Segment.Annex] of a segment that is being played or skipped. That ends
// with the chosen track, and has no other. It never waits: if the track has not come, it is empty.
func (c *Commentary) Take(seq uint32) [][]byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pass(seq)
}

// pass gives up on the segments up to one, and returns what had come of that. The caller holds the lock.
func (c *Commentary) pass(seq uint32) (annex [][]byte) {
	var later []*dubbing
	for _, d := range c.coming {
		if d.Seq > seq {
			later = append(later, d)
		} else if close(d.stop); d.Seq == seq {
			annex = d.annex
		}
	}
	c.coming, c.played = later, max(c.played, seq)
	return annex
}

// Served reports whether the viewer knows of any relay or CDN, without which it can have no commentary. Only the player may call it.
func (c *Commentary) Served() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.servers != nil && len(c.servers.c.sources) > 0
}

// Sound is [Commentary.Take] for a segment that the viewer has rewound to, and waits for it.
func (r *Recaller) Sound(stop <-chan struct{}, seq uint32, choice string) ([][]byte, error) {
	all, _ := r.servers()
	for _, s := range all {
		if m, _, err := r.manifestFrom(stop, s, seq); err == nil {
			return r.sound(stop, m, choice, false)
		}
	}
	return nil, ErrUnavailable
}

// sound returns an annex that ends with the chosen track, checked, or an empty one if that is not a commentary of the segment.
func (r *Recaller) sound(stop <-chan struct{}, m *stream.Manifest, choice string, live bool) ([][]byte, error) {
	sounds := extras.Sounds(m.Heading)
	o := objects.Object{Kind: objects.Sound, Seq: m.Seq, Layer: extras.Find(sounds, choice)}
	if o.Layer <= 0 || sounds[o.Layer].Size == 0 {
		return nil, nil
	}
	if live {
		o.Period = objects.PeriodOf(m)
	}
	all, _ := r.servers()
	for _, s := range all {
		if live {
			s.folder = s.folder[:len(s.folder)-len(objects.PastName)]
		}
		if track := r.soundFrom(stop, s, o, sounds[o.Layer].Size); sounds[o.Layer].Is(track) {
			r.c.v.loop.Do(func(mesh.Time) { r.last = s.address })
			return append(make([][]byte, o.Layer-1), track), nil
		}
	}
	return nil, ErrUnavailable
}

// soundFrom counts what it takes from the CDN as the base, and takes nothing while the cap has too little for that.
func (r *Recaller) soundFrom(stop <-chan struct{}, s server, o objects.Object, size int) []byte {
	if s.allowance.Shut > 0 {
		return nil
	}
	pass, err := r.pass(stop, s, o)
	if err != nil {
		return nil
	}
	track, _ := r.get(stop, s, pass.Name(o), size, 0)()
	if s.carrier == wire.ByCDN {
		r.c.v.loop.Do(func(mesh.Time) { r.c.v.peer.Sources.Charge(wire.Drawn{Base: uint64(len(track))}) })
	}
	return track
}
