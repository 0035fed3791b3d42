package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/watch"
)

type watchCmd struct {
	Link string `arg:"" help:"The stream's link, in quotes, or its origin's address."`

	Video   videoFlags  `embed:""`
	Tickets ticketFlags `embed:""`

	SoundTrack string `placeholder:"TRACK" help:"A commentary to have in place of the main sound, by its name or its language. It needs a relay or a CDN."`

	UploadMbps *float64 `placeholder:"N" xor:"share" help:"The most to upload (default: what the link is found to carry)."`
	// NoUpload holds what a viewer sends to 15% of what it plays, plus 50 kbit/s. It is off because the mesh lives on its viewers' upload,
	// and one who brings none waits longest when it is full. Turn it on where upload is metered. See journal/non-sharing-viewers.md.
	NoUpload     bool     `xor:"share" help:"Share nothing. When the mesh is full, such viewers wait longest."`
	DownloadMbps *float64 `placeholder:"N" help:"The most to download."`

	ICE      []streamlink.ICEServer `name:"ice" placeholder:"SERVER" help:"Use stun:HOST:PORT or turn:USER:PASSWORD@HOST:PORT, besides any in the link."`
	UDP      string                 `default:":0" placeholder:"ADDR" help:"The address for WebRTC (default: any port)."`
	PublicIP []netip.Addr           `name:"public-ip" placeholder:"IP" help:"The address of a router that forwards that port here."`

	// JSON gives a program each play, skip and state. It is off because it takes the standard output, which -o - needs for video. Turn it on
	// in scripts and checks. No gain was measured. journal/bugs/time-3.md and journal/bugs/watch-1.md say what its lines mean.
	JSON bool `help:"Write what happens to the standard output, as JSON lines."`
	// Quiet keeps progress out of a log. It is off because a person wants to know why there is no picture. Turn it on when nobody is looking.
	// Nothing was measured, and it has no journal entry.
	Quiet bool `help:"Show no progress."`
}

func (c *watchCmd) Run(ctx context.Context, stdout io.Writer) error {
	link, linkErr := findLink(ctx, c.Link)
	upload, uploadErr := bytesPerSecond("--upload-mbps", c.UploadMbps)
	download, downloadErr := bytesPerSecond("--download-mbps", c.DownloadMbps)
	tickets, ticketErr := c.Tickets.source(link)
	if err := cmp.Or(linkErr, uploadErr, downloadErr, ticketErr); err != nil {
		return err
	}
	if c.JSON && c.Video.Output == "-" {
		return errors.New("--json and -o - both want the standard output; give -o a file, or use --hls")
	}
	if c.NoUpload {
		upload = -1
	}
	cfg := watch.Config{Link: link, Tickets: tickets, SoundTrack: c.SoundTrack, Network: rtc.Config{
		Listen: c.UDP, ICE: slices.Concat(c.ICE, link.ICE), Public: c.PublicIP, Loopback: link.IsLocal(),
	}}
	cfg.Peer.Upload, cfg.Peer.Download = upload, download
	if c.JSON {
		lines := watch.NewSpool(ctx, stdout)
		defer lines.Close()
		cfg.Outputs = append(cfg.Outputs, watch.JSON(lines))
	}
	if !c.Quiet {
		info, err := os.Stderr.Stat()
		terminal := err == nil && info.Mode()&os.ModeCharDevice != 0
		news := watch.NewSpool(ctx, os.Stderr)
		defer news.Close()
		if cfg.Outputs = append(cfg.Outputs, watch.Text(news, terminal && !c.JSON)); terminal {
			defer fmt.Fprintln(news)
		}
	}
	return c.Video.watch(ctx, cfg, stdout)
}

// bytesPerSecond converts a flag in Mbps, and gives 0 for one that was left out.
func bytesPerSecond(flag string, mbps *float64) (float64, error) {
	switch {
	case mbps == nil:
		return 0, nil
	case !(*mbps >= 0.1 && *mbps <= 1e6):
		return 0, fmt.Errorf("%s is %v; use from 0.1 to a million, or leave it out", flag, *mbps)
	}
	return *mbps * mesh.Mbps, nil
}
