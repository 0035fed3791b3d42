package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/programs/asis"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/video/encode"
	"layermesh/internal/video/playlist"
)

// asIsFlags are the encoder's, for a stream that viewers go on playing in the broadcaster's own player.
type asIsFlags struct {
	// AsIs keeps the broadcaster's player, DRM and CDN, and takes load off that CDN. It is off because only a page with the loader can
	// play such a stream. Turn it on if you already publish HLS or DASH. See journal/as-is-streams.md.
	AsIs bool `help:"Share the files of a live HLS or DASH stream as they are, for the loader in your own player. Needs no ffmpeg and no keys."`
}

func (c *encodeCmd) carryAsIs(ctx context.Context, log *slog.Logger) (err error) {
	if c.Passthrough || c.Decrypt || c.Listen || c.Loop || c.Film || c.Preview != "" || c.FPS != 0 || c.Codec+c.Preset+c.SoundTrack != "" || len(c.LayersKbps)+len(c.Renditions) > 0 {
		return errors.New("--as-is changes nothing of the stream; leave out the flags that choose, decrypt or encode video")
	}
	cfg := asis.Config{Log: log}
	if cfg.Sessions, err = c.sessions(); err != nil {
		return err
	}
	token, err := c.token()
	if err != nil {
		return err
	}
	cfg.Dial = func(track string) (*ingest.Client, error) {
		if track == "" {
			return c.dial(token)
		} else if !lineup.IsTrack(track) {
			return nil, fmt.Errorf("%.80q is not a swarm's name", track)
		}
		return c.dialChannel(token, track)
	}
	return asis.Run(ctx, cfg)
}

// sessions returns two viewers' of the input.
func (c *encodeCmd) sessions() (both [2]*playlist.Session, err error) {
	if !strings.HasPrefix(c.Input, "http://") && !strings.HasPrefix(c.Input, "https://") {
		return both, errors.New("--as-is must see the stream as viewers do; give the address of its .m3u8 or .mpd on your CDN")
	}
	for i := range both {
		settings, err := c.source(encode.Config{})
		if err != nil {
			return both, err
		}
		input, _ := settings.Source() // which has just been checked
		address, err := playlist.Address(input.Address())
		if err != nil {
			return both, err
		}
		both[i] = playlist.NewSession(&input.Web, address)
	}
	return both, nil
}
