package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"layermesh/internal/network/httpd"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/relay"
)

const relayPort = ":8083"

type relayCmd struct {
	Link       string       `arg:"" help:"The stream's link, in quotes. The relay also carries every other channel of that origin which lists it."`
	More       []string     `arg:"" optional:"" name:"more-links" help:"The links of other channels, if the origin does not list this relay, or cannot reach it."`
	UploadMbps float64      `default:"100" placeholder:"N" help:"The most that the relay sends, in every way together (default: ${default})."`
	RewindMB   uint16       `name:"rewind-mb" default:"200" placeholder:"N" help:"The memory for older video, which viewers who rewind then need not get from the origin (default: ${default})."`
	Port       portFlags    `embed:"" set:"port=:8083"`
	UDP        string       `placeholder:"ADDR" help:"The address for WebRTC (default: as --listen)."`
	PublicIP   []netip.Addr `name:"public-ip" placeholder:"IP" help:"The address of a router that forwards that port here."`

	Tickets   ticketFlags `embed:""`
	HLSSecret string      `name:"hls-secret" env:"LAYERMESH_HLS_SECRET" placeholder:"TEXT" help:"With tickets, what keeps televisions admitted. Give every relay the same (default: from the origin)."`
}

func (c *relayCmd) Run(ctx context.Context) error {
	links, linkErr := parseLinks(c.Link, c.More)
	upload, uploadErr := bytesPerSecond("--upload-mbps", &c.UploadMbps)
	if err := cmp.Or(linkErr, uploadErr); err != nil {
		return err
	}
	first, log := links[0], slog.New(slog.NewTextHandler(serverLog, nil))
	if _, err := c.stream(lineup.NameOf(first), first); err != nil { // before a key is made
		return err
	}
	key, err := relayKey(c.Port.Data, log)
	if err != nil {
		return err
	}
	machine, _ := os.Hostname() // the name is only for the dashboard to show
	host, err := relay.NewHost(relay.Config{
		Key: key, Name: strings.TrimSpace(machine + " " + c.Port.address(relayPort)), Upload: upload, Memory: int(min(int64(c.RewindMB)*1e6, math.MaxInt)),
		Network: rtc.Config{Listen: cmp.Or(c.UDP, c.Port.address(relayPort)), ICE: first.ICE, Public: c.PublicIP, Loopback: first.IsLocal()},
	}, log)
	if err != nil {
		return err
	}
	defer host.Close()
	carrier, err := lineup.Carry("relay", links, func(name string, link streamlink.Link) (lineup.Service, error) {
		s, err := c.stream(name, link)
		if err != nil {
			return nil, err
		}
		return host.Carry(s, logOf(log, name)), nil
	}, log)
	if err != nil {
		return err
	}
	defer carrier.Close()
	listener, _, err := c.Port.open(ctx, relayPort, host.Limits(), log)
	if err != nil {
		return err
	}
	defer listener.Close()
	log.Info("relaying", "stream", first.Stream.Name, "listen", listener.Addr(), "key", host.Key(), "hls", first.HLSPath()+streamlink.MasterPlaylist)
	return httpd.Serve(ctx, listener, carrier, log)
}

// stream returns what the flags say of one channel.
func (c *relayCmd) stream(name string, link streamlink.Link) (relay.Stream, error) {
	file := "trackers"
	if name != lineup.Main {
		file += "-" + name
	}
	tickets, ticketErr := c.Tickets.source(link)
	secret, secretErr := c.hlsSecret()
	return relay.Stream{Link: link, TrackersFile: filepath.Join(c.Port.Data, file), Tickets: tickets, HLSSecret: secret}, cmp.Or(ticketErr, secretErr)
}

// relayKey returns the key in a relay's data folder, which it makes if there is none. It returns nil
// if it cannot: a relay needs no folder, and the origin finds a listed one under whatever key it has.
func relayKey(data string, log *slog.Logger) (ed25519.PrivateKey, error) {
	path := filepath.Join(data, "relay.key")
	if info, err := os.Stat(path); err == nil && info.Size() > 0 { // an empty one is being made by another relay
		return folder.ReadKey(path)
	}
	os.MkdirAll(data, 0o700) // if this fails, so does the next step
	key, err := folder.CreateKey(path)
	if err != nil {
		log.Warn("cannot keep a key, so this relay has a new one at each start; give --data a folder that it can write", "file", path)
	}
	return key, nil
}

// hlsSecret returns none unless it is given one. The relay then goes by the origin's, as the others do however they get their tickets.
func (c *relayCmd) hlsSecret() ([]byte, error) {
	const shortest = 16
	switch {
	case len(c.HLSSecret) >= shortest:
		return []byte(c.HLSSecret), nil
	case c.HLSSecret != "":
		return nil, errors.New("--hls-secret could be guessed; use what `openssl rand -hex 16` prints")
	}
	return nil, nil
}
