package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"

	"layermesh/internal/core/door"
	"layermesh/internal/core/servers"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/places"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/port"
	"layermesh/internal/programs/replica"
)

const trackerPort = ":8082"

type trackerCmd struct {
	Link       string    `arg:"" help:"The stream's link, in quotes. The tracker also serves every other channel of that origin which lists it."`
	UploadMbps float64   `default:"60" placeholder:"N" help:"This computer's upload (default: ${default})."`
	Sites      string    `placeholder:"FILE" help:"The origin's CSV file of subnets and their sites, if it has one."`
	Providers  string    `placeholder:"FILE" help:"Its .mmdb file of providers, likewise."`
	Port       portFlags `embed:"" set:"port=:8082"`
}

func (c *trackerCmd) Run(ctx context.Context) error {
	link, linkErr := streamlink.Parse(c.Link)
	upload, uploadErr := bytesPerSecond("--upload-mbps", &c.UploadMbps)
	log := slog.New(slog.NewTextHandler(serverLog, nil))
	known, placesErr := places.Open(c.Sites, c.Providers, log)
	if err := cmp.Or(linkErr, uploadErr, placesErr); err != nil {
		return err
	}
	first, err := c.locate(ctx, link, log)
	if err != nil {
		return err
	}
	var carrying atomic.Pointer[lineup.Carrier] // which needs the port
	limits := httpd.Limits{Upload: upload, Patience: door.UsualPatience, Trusts: func(key ed25519.PublicKey) bool {
		carrier := carrying.Load()
		return link.Stream.Key.Equal(key) || carrier != nil && carrier.Trusts(key)
	}}
	if len(link.Trackers) > 1 {
		limits.Patience = door.BriskPatience
	}
	listener, gate, err := c.Port.open(ctx, trackerPort, limits, log)
	if err != nil {
		return err
	}
	defer listener.Close()
	// Several trackers may have been started in one folder.
	_, number, _ := net.SplitHostPort(listener.Addr().String())
	defer port.KeepQueue(gate, filepath.Join(c.Port.Data, folder.QueueFile+"-"+number))()
	reception, err := rtc.Receive(listener.Addr().String(), gate)
	if err != nil {
		return fmt.Errorf("%w; a tracker needs UDP at its port too, so choose another address with --listen", err)
	}
	defer reception.Close()

	carrier, err := lineup.Carry("tracker", []streamlink.Link{link}, func(name string, own streamlink.Link) (_ lineup.Service, err error) {
		self, log := first, logOf(log, name)
		if own.Stream.Tag() != link.Stream.Tag() {
			// An invitation has the present list. To ask for that could take seconds, for each channel in turn.
			self = &locator{port: &c.Port, plain: trackerPort, log: log}
			err = self.startAmong(own, own.Trackers[own.Members:])
		}
		if err != nil {
			return nil, err
		}
		return replica.Start(replica.Config{Link: own, Upload: upload, Addresses: self.own, Locate: self.locate, Crowded: gate.Crowded, Places: known, Reception: reception}, log), nil
	}, log)
	if err != nil {
		return err
	}
	defer carrier.Close()
	carrying.Store(carrier)
	log.Info("waiting for the origin", "stream", link.Stream.Name, "listen", listener.Addr())
	return httpd.Serve(ctx, listener, carrier, log)
}

// locate finds which of a channel's trackers this is.
func (c *trackerCmd) locate(ctx context.Context, link streamlink.Link, log *slog.Logger) (*locator, error) {
	self := &locator{port: &c.Port, plain: trackerPort, log: log}
	err := self.start(ctx, link, servers.Tracker, func() ([]string, error) {
		own, err := c.Port.own(link.Trackers, trackerPort)
		if err != nil && len(link.Trackers) > 1 && !link.Lone { // the first is the origin's own
			return c.Port.own(link.Trackers[1:], trackerPort)
		}
		return own, err
	})
	return self, err
}
