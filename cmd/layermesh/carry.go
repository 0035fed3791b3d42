package main

import (
	"log/slog"

	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/lineup"
)

// parseLinks reads those that a tracker or relay is given.
func parseLinks(first string, more []string) (links []streamlink.Link, _ error) {
	for _, text := range append([]string{first}, more...) {
		link, err := streamlink.Parse(text)
		if err != nil {
			return nil, err
		}
		links = append(links, link)
	}
	return links, nil
}

// logOf returns the log of one of its channels.
func logOf(log *slog.Logger, channel string) *slog.Logger {
	if channel == lineup.Main {
		return log
	}
	return log.With("channel", channel)
}
