package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/lineup"
)

const (
	linkWithin  = 15 * time.Second
	longestLink = 64 << 10
)

// findLink reads a link or, given only an origin's or a channel's address, asks the origin for it.
func findLink(ctx context.Context, text string) (streamlink.Link, error) {
	link, badLink := streamlink.Parse(text)
	address, err := streamlink.ParseAddress(streamlink.TrimAddress(text))
	server, _ := url.Parse(address)
	if badLink == nil || err != nil || !isBare(server) {
		return link, badLink
	}
	server = server.JoinPath("/")
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.JoinPath(streamlink.LinkPath).String(), nil) // the address has been checked
	reply, err := (&http.Client{Timeout: linkWithin}).Do(request)
	if err != nil {
		return link, fmt.Errorf("cannot ask %s what it broadcasts: %w; check the address, or give the whole link in quotes", server.Host, err)
	}
	defer reply.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(reply.Body, longestLink))
	if err != nil || reply.StatusCode != http.StatusOK {
		return link, badLink
	}
	whole, err := server.Parse(string(answer))
	if err != nil {
		return link, badLink
	}
	return streamlink.Parse(whole.String())
}

func isBare(server *url.URL) bool {
	name, named := strings.CutPrefix(strings.TrimSuffix(server.Path, "/"), lineup.Path(""))
	return server.Path == "" || named && lineup.CheckName(name) == nil
}
