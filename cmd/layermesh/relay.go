package main

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"os"

	"layermesh/internal/network/httpd"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/relay"
)

const relayPort = ":8083"

type relayCmd struct {
	Link       string       `arg:"" help:"The stream's link, in quotes."`
	UploadMbps float64      `default:"100" placeholder:"N" help:"The most that the relay sends, in every way together (default: ${default})."`
	Port       portFlags    `embed:"" set:"port=:8083"`
	UDP        string       `placeholder:"ADDR" help:"The address for WebRTC (default: as --listen)."`
	PublicIP   []netip.Addr `name:"public-ip" placeholder:"IP" help:"The address of a router that forwards that port here."`
}

func (c *relayCmd) Run(ctx context.Context) error {
	link, linkErr := streamlink.Parse(c.Link)
	upload, uploadErr := bytesPerSecond("--upload-mbps", &c.UploadMbps)
	if err := cmp.Or(linkErr, uploadErr); err != nil {
		return err
	}
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	r, err := relay.Start(relay.Config{Link: link, Upload: upload, Network: rtc.Config{
		Listen: cmp.Or(c.UDP, c.Port.address(relayPort)), ICE: link.ICE, Public: c.PublicIP, Loopback: isLocal(link.Trackers[0]),
	}}, log)
	if err != nil {
		return err
	}
	defer r.Close()
	listener, err := c.Port.open(ctx, relayPort, r.Limits(), log)
	if err != nil {
		return err
	}
	defer listener.Close()
	log.Info("relaying", "stream", link.Stream.Name, "listen", listener.Addr(), "hls", link.HLSPath()+streamlink.MasterPlaylist)
	return httpd.Serve(ctx, listener, r, log)
}
