package relay

import (
	"slices"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
	"layermesh/internal/network/objects"
)

// A commentary that no origin has sent is asked for again every soundRetry, for up to a delay.
const soundRetry = 500 * time.Millisecond

// opened takes a segment's manifest when it comes. The mesh does not carry its commentaries, so they are fetched from the origin.
func (r *Relay) opened(m *stream.Manifest) {
	r.hls.Learn(m.Heading)
	for i, sound := range extras.Commentaries(m.Heading) {
		if sound.Size > 0 {
			go r.fetchSound(m, i, sound)
		}
	}
}

func (r *Relay) fetchSound(m *stream.Manifest, i int, sound extras.Sound) {
	o := objects.Object{Kind: objects.Sound, Seq: m.Seq, Layer: i + 1}
	r.sounds.Do(objects.Pass(nil).Name(o), func() (any, error) { // several parents may bring the manifest
		for began := time.Now(); time.Since(began) < m.Format.Delay && r.source.objects.Annex(m.Seq)[i] == nil; {
			if track, err := r.memory.pull(r.memory.name(o), sound.Is); err == nil {
				r.source.objects.Add(stream.Segment{Manifest: m, Annex: append(make([][]byte, i), slices.Clip(track))})
			} else {
				time.Sleep(soundRetry)
			}
		}
		return nil, nil
	})
}
