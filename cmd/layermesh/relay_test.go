package main

import (
	"bytes"
	"crypto/ed25519"
	"path/filepath"
	"testing"

	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
)

func TestHowARelayGetsItsTicketsDoesNotChangeItsSecretForHLS(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tickets.key")
	key, err := folder.CreateKey(file)
	if err != nil {
		t.Fatal(err)
	}
	link := streamlink.Link{Issuer: key.Public().(ed25519.PublicKey)}
	link.Stream.Key = link.Issuer
	for _, own := range []string{"", "0123456789abcdef"} {
		for _, tickets := range []ticketFlags{{TicketKey: file}, {TicketURL: "https://site.example/ticket"}} {
			s, err := (&relayCmd{Tickets: tickets, HLSSecret: own}).stream(lineup.Main, link)
			if err != nil || !bytes.Equal(s.HLSSecret, []byte(own)) {
				t.Errorf("given %q and %+v, it has a secret of %d bytes; %v", own, tickets, len(s.HLSSecret), err)
			}
		}
	}
}
