package relay

import (
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
	"layermesh/internal/network/objects"
)

// A commentary that no origin has sent is asked for again every soundRetry, for half the delay.
const soundRetry = 500 * time.Millisecond

// opened takes a segment's manifest when it first comes. The mesh does not carry its commentaries, so they are fetched from the origin.
func (r *Relay) opened(m *stream.Manifest) {
	r.hls.Learn(m.Heading)
	for n, sound := range extras.Decode(m.Extras).Sounds {
		if sound.Size > 0 {
			go r.fetchSound(m, n, sound)
		}
	}
}

func (r *Relay) fetchSound(m *stream.Manifest, n int, sound extras.Sound) {
	o := objects.Object{Kind: objects.Sound, Seq: m.Seq, Layer: n}
	r.sounds.Do(objects.Pass(nil).Name(o), func() (any, error) { // several parents may bring the manifest
		for began := time.Now(); time.Since(began) < m.Format.Delay/2 && !r.source.objects.Has(o); {
			if track, _ := r.memory.pull(r.memory.name(o)); sound.Is(track) {
				r.source.objects.Add(stream.Segment{Manifest: m, Annex: append(make([][]byte, n-1), track)})
			} else {
				time.Sleep(soundRetry)
			}
		}
		return nil, nil
	})
}
