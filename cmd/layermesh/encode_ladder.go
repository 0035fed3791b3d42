package main

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"

	"layermesh/internal/core/ladder"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/video/encode"
)

// formerDefault was the ladder until 0.4. An origin may have last had it before an upgrade.
var formerDefault = []int{400, 1200, 2400}

// errOtherLadder is for an encoder that was given no ladder, and has chosen another than the one with which the match then began.
var errOtherLadder = errors.New("another encoder has begun the match with other layers")

// chooseLadder gives the configuration its ladder, and any advice to follow. It returns the origin's client, unless this is a preview.
func (c *encodeCmd) chooseLadder(ctx context.Context, cfg *encode.Config, log *slog.Logger) (*ingest.Client, error) {
	if c.Preview != "" {
		if len(cfg.Ladder) == 0 {
			cfg.Ladder, cfg.Advice = encode.DefaultLadder(), func() (ladder.Rates, bool) { return ladder.First(), true }
		}
		return nil, nil
	}
	client, err := c.consult(ctx, cfg, log)
	if err != nil || len(c.LayersKbps) > 0 {
		return client, err
	}
	inForce := len(cfg.Ladder) > 0
	if !inForce && !c.Follow && wasChosen(client.LastLadder) {
		log.Info("keeping the last match's rates; to have them follow the audience, add --follow", "layers_kbps", client.LastLadder)
		cfg.Ladder = client.LastLadder
	}
	rates, advised := client.Advice()
	if !advised {
		rates = ladder.First()
	}
	steered := advised || client.Advises
	if len(cfg.Ladder) == 0 {
		cfg.Ladder = encode.Following(rates)
	} else if _, follows := encode.RatesOf(cfg.Ladder); !follows || !steered {
		if inForce && steered {
			log.Info("keeping the broadcast's fixed rates; to have them follow the audience, end the match, and restart the encoder with --follow once viewers have seen its end", "layers_kbps", cfg.Ladder)
		}
		return client, nil
	}
	cfg.Advice = client.Advice
	return client, nil
}

// wasChosen reports whether a match's ladder must have been the operator's choice, so that another encoder may still be making it.
func wasChosen(kbps []int) bool {
	_, followed := encode.RatesOf(kbps)
	return len(kbps) > 0 && !followed && !slices.Equal(kbps, formerDefault)
}

// explain returns [errOtherLadder] if that is why the origin has refused a segment, and otherwise the same error.
func (c *encodeCmd) explain(ctx context.Context, client *ingest.Client, err error) error {
	refusal, refused := errors.AsType[*ingest.Refusal](err)
	if !refused || refusal.Status != http.StatusBadRequest || len(c.LayersKbps) > 0 {
		return err
	}
	format, failure := client.Format(ctx)
	if failure != nil || len(format.Ladder) == 0 || format.MayBecome(client.Ladder) {
		return err
	}
	return errOtherLadder
}
