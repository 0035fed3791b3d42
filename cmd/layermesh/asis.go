package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/programs/asis"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/video/feed"
	"layermesh/internal/video/feed/source"
	"layermesh/internal/video/playlist"
)

// asIsFlags are the encoder's, for a stream that viewers go on playing in the broadcaster's own player.
type asIsFlags struct {
	// AsIs keeps the broadcaster's player, DRM and CDN, and takes load off that CDN. It is off because only a page with the loader can
	// play such a stream. Turn it on if you already publish HLS or DASH. See journal/as-is-streams.md.
	AsIs bool `help:"Share the files of a live HLS or DASH stream as they are, for the loader in your own player. Needs no ffmpeg and no keys."`

	Second        string `placeholder:"URL" help:"With --as-is, the same stream's address for another viewer, with a token of its own. What differs between the two is not shared."`
	SecondHeaders string `placeholder:"TEXT" help:"That viewer's headers, such as 'Cookie: token=...', in place of any -headers and -cookies."`
	// SameForAll shares a stream with tokens whatever its ETags are. It is off because a watermark could then reach the wrong viewer.
	// Turn it on if you have none. See journal/the-lock.md.
	SameForAll bool `help:"With --as-is, your word that all viewers get the same bytes for each file. Where they have tokens, it is needed unless each ETag is a hash of its file."`
}

func (c *encodeCmd) carryAsIs(ctx context.Context, log *slog.Logger) (err error) {
	if c.Passthrough || c.Decrypt || c.Listen || c.Loop || c.Film || c.Preview != "" || c.FPS != 0 || c.Codec+c.Preset+c.SoundTrack != "" || len(c.LayersKbps)+len(c.Renditions) > 0 {
		return errors.New("--as-is changes nothing of the stream; leave out the flags that choose, decrypt or encode video")
	}
	cfg := asis.Config{Credentials: c.credentials(), SameForAll: c.SameForAll, VerdictFile: c.verdictFile(), Log: log}
	if cfg.Sessions, err = c.sessions(); err != nil {
		return err
	} else if c.Second+c.SecondHeaders == c.Input {
		log.Warn("--second is the same address, so a watermark that goes by a token would be found only by each viewer; if yours have tokens, give another's")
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
	first := source.Config{Input: c.Input, Options: c.FFArgs}
	second := source.Config{Input: cmp.Or(c.Second, c.Input), Options: c.FFArgs}
	if c.SecondHeaders != "" {
		second.Options = append(withoutCredentials(c.FFArgs), "-headers", c.SecondHeaders)
	}
	for i, viewer := range []source.Config{first, second} {
		if !strings.HasPrefix(viewer.Input, "http://") && !strings.HasPrefix(viewer.Input, "https://") {
			return both, errors.New("--as-is must see the stream as viewers do; give the address of its .m3u8 or .mpd on your CDN")
		}
		input, err := feed.Config{Config: viewer}.Source()
		if err != nil {
			return both, err
		}
		address, err := playlist.Address(input.Address())
		if err != nil {
			return both, err
		} else if c.Second+c.SecondHeaders == "" && (asis.MayHaveToken(address) || len(withoutCredentials(c.FFArgs)) < len(c.FFArgs)) {
			return both, errors.New("this address or its headers may have a viewer's token, by which a CDN can choose a watermark; " +
				"give another viewer's with --second URL or --second-headers TEXT, or the same address again if everyone has that")
		}
		both[i] = playlist.NewSession(&input.Web, address)
	}
	return both, nil
}

// credentials returns whatever the operator has given to say who is asking.
func (c *encodeCmd) credentials() (all []string) {
	rest := withoutCredentials(c.FFArgs)
	all = slices.DeleteFunc(slices.Clone(c.FFArgs), func(option string) bool { return slices.Contains(rest, option) })
	if c.SecondHeaders != "" {
		all = append(all, c.SecondHeaders)
	}
	return all
}

// verdictFile returns one for the channel, or "" if the encoder is to keep nothing.
func (c *encodeCmd) verdictFile() string {
	if c.Receipts == "" {
		return ""
	}
	name := sha256.Sum256(fmt.Append(nil, slices.Sorted(slices.Values(c.Origin)), cmp.Or(c.Channel, lineup.Main)))
	return filepath.Join(c.Receipts, fmt.Sprintf("differs-%x.json", name[:8]))
}

// withoutCredentials returns some options but for those that may say who is asking.
func withoutCredentials(options []string) (rest []string) {
	for i := 0; i < len(options); i++ {
		if name, _, _ := strings.Cut(options[i], ":"); name == "-headers" || name == "-cookies" {
			i++
		} else {
			rest = append(rest, options[i])
		}
	}
	return rest
}
