package watch

import (
	"fmt"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/video/media"
)

// Video returns an output that hands each segment, as a fragment of MP4, to
// functions that must not block.
func Video(to ...func(media.Fragment)) Output { return &video{to: to} }

type video struct {
	muxer media.Muxer
	to    []func(media.Fragment)
}

func (v *video) Play(_ mesh.Time, p peer.Play) error {
	if p.Layers == 0 {
		return nil
	}
	f, err := v.muxer.Mux(media.Layers(p.Segment, p.Layers))
	if err != nil {
		return fmt.Errorf("cannot play segment %d: %w; watch a synthetic stream without --output or --hls", p.Seq, err)
	}
	for _, add := range v.to {
		add(f)
	}
	return nil
}

func (*video) Status(mesh.Time, Status) error { return nil }
