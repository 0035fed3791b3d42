package main

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"layermesh/internal/core/servers"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
)

// locator finds a tracker's or relay's own addresses in the signed list of servers, as that changes.
type locator struct {
	port  *portFlags
	plain string // the command's default for --listen
	log   *slog.Logger
	own   []string
	found bool // the flags have shown it to be in a list, or in the link
}

// start goes by the list if a tracker gives one. Otherwise it goes by the link, as the caller reads that.
func (l *locator) start(ctx context.Context, link streamlink.Link, role servers.Role, byLink func() ([]string, error)) (err error) {
	list, unanswered := rtc.FetchServers(ctx, link)
	if unanswered != nil {
		l.own, err = byLink()
		return err
	}
	return l.startAmong(link, list.Addresses(role))
}

// startAmong goes by the addresses that are known to be listed for its kind of server.
func (l *locator) startAmong(link streamlink.Link, listed []string) (err error) {
	if l.own, err = l.port.own(nil, l.plain); err != nil {
		return err
	}
	if mine := l.evident(slices.Concat(link.Trackers, link.Relays)); len(mine) > 0 {
		l.own, l.found = mine, true
	}
	l.locate(listed, false)
	return nil
}

// evident returns those of the addresses that the flags show to be this server's.
func (l *locator) evident(listed []string) (mine []string) {
	stated, _ := l.port.own(nil, l.plain) // checked at the start
	for _, a := range listed {
		if sameServer(stated, a) || l.port.Address == "" && leadsTo(a, l.port.address(l.plain)) {
			mine = append(mine, a)
		}
	}
	return mine
}

func sameServer(addresses []string, a string) bool {
	return slices.ContainsFunc(addresses, func(b string) bool { return streamlink.ServerName(a) == streamlink.ServerName(b) })
}

// locate is a [transport.Locator]. It takes the only one listed for its own just until it knows better:
// if it went on doing so after it had been replaced, it would answer to its successor's name.
func (l *locator) locate(listed []string, called bool) []string {
	switch mine := l.evident(listed); {
	case len(mine) > 0:
		l.own, l.found = mine, true
	case slices.ContainsFunc(listed, func(a string) bool { return sameServer(l.own, a) }):
	case len(listed) == 1 && !l.found && !called && l.port.Address == "" && l.port.Host == "":
		l.own = listed
		l.log.Info("taking the only server of this kind in the list for this one; if it is another, give --address", "address", listed[0])
	default:
		l.log.Warn("this server is not in the broadcast's list; add it at the origin, or if it is there, give --address", "listed", strings.Join(listed, ", "))
	}
	return l.own
}
