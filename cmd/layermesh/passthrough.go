package main

import (
	"context"
	"errors"
	"log/slog"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/video/encode"
	"layermesh/internal/video/passthrough"
)

// passthroughFlags are the encoder's, for an input that needs no encoding.
type passthroughFlags struct {
	// Passthrough saves nearly all of the encoder's CPU, and a generation of quality. It is off because it takes only an HLS ladder
	// whose key frames suit the broadcast. Turn it on if you already make one. See journal/passthrough.md.
	Passthrough bool  `help:"Broadcast an HLS ladder in H.264 as it is, with no encoding. The input is its master playlist."`
	Renditions  []int `placeholder:"N" help:"With --passthrough, which of the ladder's renditions to take, counting from 1 for the lowest (default: the lowest, the highest, and any between that waste little)."`
}

func (c *encodeCmd) passThrough(ctx context.Context, log *slog.Logger) (err error) {
	switch {
	case !c.Passthrough:
		return errors.New("--renditions chooses from a ladder that is passed through; add --passthrough, or leave it out")
	case c.Listen || c.Loop || c.FPS != 0 || c.Codec != "" || c.Preset != "":
		return errors.New("--passthrough fetches a playlist, and encodes nothing; leave out --listen, --loop, --fps, --codec and --preset")
	}
	cfg := encode.Config{Ladder: c.LayersKbps}
	settings, err := c.source(cfg)
	if err != nil {
		return err
	}
	input, _ := settings.Source() // which has just been checked
	var client *ingest.Client
	var last []int
	if c.Preview == "" {
		if client, err = c.consult(ctx, &cfg, log); err != nil {
			return err
		}
		last = client.LastLadder
	}
	ladder, err := passthrough.Open(ctx, passthrough.Config{
		Input: input.Address(), Live: c.Live, Film: input.Film, Decrypt: input.Decrypt, Client: &input.Web, Sound: c.SoundTrack, Renditions: c.Renditions, Segment: cfg.Segment, Ladder: cfg.Ladder, LastLadder: last, Hurry: c.Preview != "",
	}, log)
	if err != nil {
		return err
	}
	defer ladder.Close()
	cfg.Segment, cfg.Ladder = ladder.Segment, ladder.Kbps
	report := func() ingest.Health {
		h := ladder.Health() // all of which is the source's doing, and none for want of CPU
		return ingest.Health{Repeated: h.Lost + h.Held, Stalled: h.Stalled, Silent: h.Silent}
	}
	return c.deliver(ctx, client, cfg, log, report, func(ctx context.Context, emit func(encode.Segment) error) error {
		return ladder.Run(ctx, func(layers [][]byte) error {
			from, to := ladder.Span()
			return emit(encode.Segment{Layers: layers, Moment: ladder.Moment(), From: from, To: to})
		})
	})
}
