package main

import (
	"cmp"
	"context"
	"log/slog"
	"os"

	"layermesh/internal/network/httpd"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/replica"
)

const trackerPort = ":8082"

type trackerCmd struct {
	Link       string    `arg:"" help:"The stream's link, in quotes."`
	UploadMbps float64   `default:"60" placeholder:"N" help:"This computer's upload (default: ${default})."`
	Port       portFlags `embed:"" set:"port=:8082"`
}

func (c *trackerCmd) Run(ctx context.Context) error {
	link, linkErr := streamlink.Parse(c.Link)
	upload, uploadErr := bytesPerSecond("--upload-mbps", &c.UploadMbps)
	if err := cmp.Or(linkErr, uploadErr); err != nil {
		return err
	}
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	own, err := c.Port.own(link.Trackers, trackerPort)
	if err != nil && len(link.Trackers) > 1 && !link.Lone { // the first is the origin's own
		own, err = c.Port.own(link.Trackers[1:], trackerPort)
	}
	if err != nil {
		return err
	}
	link.Trackers = own
	listener, err := c.Port.open(ctx, trackerPort, httpd.Limits{Upload: upload}, log)
	if err != nil {
		return err
	}
	defer listener.Close()

	r := replica.New(link, upload, log)
	defer r.Close()
	log.Info("waiting for the origin", "stream", link.Stream.Name, "listen", listener.Addr())
	return httpd.Serve(ctx, listener, r, log)
}
