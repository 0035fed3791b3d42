package viewer

import (
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/extras"
	"layermesh/internal/network/node"
	"layermesh/internal/network/objects"
)

const (
	// A commentary that no server has sent is asked for once more, after soundRetry.
	soundRetry = time.Second
	// While no server is known to have the commentaries, the wait before they are asked again doubles from the first of these to the second.
	firstAskAfter, lastAskAfter = 2 * time.Second, time.Minute
)

// Commentary fetches the sound track that a viewer has chosen, from a relay or the CDN, while the mesh brings the rest of its segment.
// It is the peer's [stream.Verifier], and so hears of each manifest as it comes. Its methods may be called from any goroutine, and by the player.
type Commentary struct {
	stream.Identity

	mu       sync.Mutex
	servers  *Recaller
	choice   string
	coming   []*dubbing // in no order
	played   uint32     // the last segment that was taken
	served   bool       // a server has said that it has the commentaries
	askAt    mesh.Time  // or else when they may next be asked
	askAfter time.Duration
}

// dubbing is a segment that is yet to be played.
type dubbing struct {
	*stream.Manifest
	annex [][]byte
	stop  chan struct{} // is closed once the track that is being fetched is not wanted
}

// NewCommentary returns one that fetches nothing until it is given servers and a choice.
func NewCommentary(id stream.Identity) *Commentary {
	return &Commentary{Identity: id, askAfter: firstAskAfter}
}

// Choose takes the name or the language of a track. Any that the broadcast lacks stands for the main sound.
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
	if err != nil || len(extras.Decode(m.Extras).Sounds) == 0 {
		return m, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	known := m.Seq <= c.played // a parent can replay any old one
	for _, d := range c.coming {
		known = known || d.Seq == m.Seq || d.Seq > m.Seq+stream.MaxWindow
	}
	if !known {
		c.pass(m.Seq - min(m.Seq, uint32(2*m.Format.Window()))) // a viewer in the queue plays nothing
		c.coming = append(c.coming, &dubbing{Manifest: m})
		c.fetch(c.coming[len(c.coming)-1])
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
		annex, err := servers.sound(stop, d.Manifest, choice, false)
		if err != nil {
			time.Sleep(soundRetry)
			annex, _ = servers.sound(stop, d.Manifest, choice, false) // the main sound stands in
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

// Offered returns the tracks of a segment, the main one first, once a server has said that it has them. Until then it returns none.
func (c *Commentary) Offered(h stream.Heading) []extras.Sound {
	sounds := extras.Decode(h.Extras).Sounds
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.served {
		return sounds
	}
	if servers := c.servers; len(sounds) > 0 && servers != nil && node.Now() >= c.askAt {
		c.askAt = mesh.Never
		go func() {
			err := servers.ask(func(s server) error {
				_, err := servers.getSound(nil, s.live(), objects.SoundsName, 0, 0)
				return err
			})
			c.mu.Lock()
			defer c.mu.Unlock()
			c.served, c.askAt, c.askAfter = err == nil, node.Now()+c.askAfter, min(2*c.askAfter, lastAskAfter)
		}()
	}
	return nil
}

// Sound is [Commentary.Take] for a segment that the viewer has rewound to.
func (r *Recaller) Sound(stop <-chan struct{}, seq uint32, choice string) ([][]byte, error) {
	var m *stream.Manifest
	if err := r.ask(func(s server) (err error) {
		m, _, err = r.manifestFrom(stop, s, seq)
		return err
	}); err != nil {
		return nil, err
	}
	return r.sound(stop, m, choice, true)
}

// sound returns an annex that ends with the chosen track, checked, or an empty one if that is not a commentary of the segment.
func (r *Recaller) sound(stop <-chan struct{}, m *stream.Manifest, choice string, past bool) (annex [][]byte, err error) {
	sounds := extras.Decode(m.Extras).Sounds
	n := extras.Find(sounds, choice)
	if n <= 0 {
		return nil, nil
	}
	err = r.ask(func(s server) error {
		if !past {
			s = s.live()
		}
		pass, err := r.pass(stop, s, m.Seq)
		if err != nil {
			return err
		}
		track, err := r.getSound(stop, s, pass.Name(objects.Object{Kind: objects.Sound, Seq: m.Seq, Layer: n}), sounds[n].Size, m.Format.Segment)
		if err == nil && !sounds[n].Is(track) {
			return ErrUnavailable
		} else if err == nil {
			annex = append(make([][]byte, n-1), track)
		}
		return err
	})
	return annex, err
}

// getSound counts what it takes from the CDN as the base, and takes nothing while the cap has too little for that.
func (r *Recaller) getSound(stop <-chan struct{}, s server, name string, limit int, length time.Duration) ([]byte, error) {
	if s.allowance.Shut > 0 {
		return nil, errBusy
	}
	body, err := r.get(stop, s, name, limit, length)()
	if s.carrier == wire.ByCDN {
		r.c.v.loop.Do(func(mesh.Time) { r.c.v.peer.Sources.Charge(wire.Drawn{Base: uint64(len(body))}) })
	}
	return body, err
}
