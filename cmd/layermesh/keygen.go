package main

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"io"

	"layermesh/internal/network/ticket"
	"layermesh/internal/programs/origin/folder"
)

type keygenCmd struct {
	File string `arg:"" optional:"" help:"Where to write it (default: origin.key, or tickets.key)."`
	// Tickets makes the issuer's key, so that a site can admit viewers without being able to sign video. It is off because every broadcast
	// needs the other key, and few need this one. Turn it on when you set up tickets. No gain was measured. See journal/tickets.md.
	Tickets bool `help:"Make the key with which your site signs tickets, rather than the one that signs video."`
}

func (c *keygenCmd) Run(stdout io.Writer) error {
	file, use := "origin.key", "Links will show its public half: key=%[2]s\nBroadcast with: layermesh origin --key %[1]s\n"
	create := folder.CreateSigningKey
	if c.Tickets {
		create = folder.CreateKey
		file, use = "tickets.key", "Give %[1]s to your site, and the origin only its public half: layermesh origin --ticket-issuer=%[2]s\n"
	}
	file = cmp.Or(c.File, file)
	key, err := create(file)
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Wrote %s. Keep it secret, and keep a copy.\n"+use, file, ticket.KeyText(key.Public().(ed25519.PublicKey)))
	return nil
}
