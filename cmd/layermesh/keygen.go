package main

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"

	"layermesh/internal/programs/origin"
)

type keygenCmd struct {
	File string `arg:"" optional:"" default:"origin.key" help:"Where to write it (default: ${default})."`
}

func (c *keygenCmd) Run(stdout io.Writer) error {
	key, err := origin.CreateKey(c.File)
	if err != nil {
		return err
	}
	public := base64.RawURLEncoding.EncodeToString(key.Public().(ed25519.PublicKey))
	fmt.Fprintf(stdout, "Wrote %s. Keep it secret, and keep a copy.\nLinks will show its public half: key=%s\nBroadcast with: layermesh origin --key %[1]s\n", c.File, public)
	return nil
}
