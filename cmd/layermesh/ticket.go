package main

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/textfile"
	"layermesh/internal/network/ticket"
	"layermesh/internal/programs/origin/folder"
)

type ticketCmd struct {
	Link string `arg:"" help:"The stream's link, in quotes."`

	For string `placeholder:"KEY" xor:"kind" required:"" help:"A ticket for the viewer with this public key."`
	// HLS makes a token for a player that has no key of its own. It is off because such a token admits whoever holds it, which a viewer's
	// ticket does not. Turn it on for a television. No gain was measured. See journal/tickets.md and journal/bugs/K46.md.
	HLS   bool          `name:"hls" xor:"kind" required:"" help:"A token for a television, to put in the HLS address as ?token=."`
	Key   string        `default:"tickets.key" placeholder:"FILE" help:"The issuer's key (default: ${default})."`
	Valid time.Duration `default:"10m" placeholder:"TIME" help:"How long it can be used (default: ${default})."`
	Plays time.Duration `placeholder:"TIME" help:"With --hls, how long from now the television may play (default: as long as the broadcast)."`
	Check *string       `placeholder:"TOKEN" help:"Sign nothing, but say whether this one, from your own site, would be accepted."`
}

func (c *ticketCmd) Run(stdout io.Writer) error {
	link, err := streamlink.Parse(c.Link)
	holder, ok := streamlink.ParseKey(strings.TrimSpace(c.For))
	switch {
	case err != nil:
		return err
	case link.Issuer == nil:
		return errors.New("this broadcast is open to all; set the origin's ticket_issuer, and use the link that it then prints")
	case !ok && !c.HLS:
		return errors.New("--for is not a public key; give the 43 characters that the player sent as key")
	case c.Valid <= 0 || c.Plays < 0 || c.Plays > 0 && !c.HLS:
		return errors.New("--valid takes a time such as 10m, and so does --plays, with --hls")
	case c.Check != nil:
		return c.check(ticket.RuleOf(link), holder, stdout)
	}
	issuer, err := readIssuer(c.Key, link)
	if err != nil {
		return err
	}
	now, until := time.Now(), time.Time{}
	if c.Plays > 0 {
		until = now.Add(c.Plays)
	}
	token := issuer.Ticket(holder, now.Add(c.Valid))
	if c.HLS {
		token = issuer.Bearer(now.Add(c.Valid), until)
	}
	_, err = fmt.Fprintln(stdout, token)
	return err
}

func (c *ticketCmd) check(rule ticket.Rule, holder ed25519.PublicKey, stdout io.Writer) error {
	token := strings.TrimSpace(string(textfile.Decode([]byte(*c.Check)))) // it may have come from a file
	term, err := rule.Check(token, holder)
	if c.HLS {
		var until mesh.Time
		term, until, err = rule.CheckBearer(token)
		term.Expires = min(term.Expires, until)
	}
	if err = cmp.Or(err, term.At(time.Duration(time.Now().UnixNano()))); err != nil {
		return fmt.Errorf("%w; see docs/operators/tickets.md, and use the audience %q", err, rule.Audience)
	}
	_, err = fmt.Fprintf(stdout, "Valid until %s.\n", time.Unix(0, int64(term.Expires)).UTC().Format(time.RFC3339))
	return err
}

func readIssuer(file string, link streamlink.Link) (ticket.Issuer, error) {
	key, err := folder.ReadKey(file)
	if err == nil && !link.Issuer.Equal(key.Public()) {
		err = fmt.Errorf("%s is not the key of the link's issuer; use the one from `layermesh keygen --tickets`", file)
	}
	return ticket.Issuer{Key: key, Audience: ticket.RuleOf(link).Audience}, err
}

// ticketFlags says where a program that joins the mesh gets its tickets.
type ticketFlags struct {
	TicketURL string `name:"ticket-url" env:"LAYERMESH_TICKET_URL" placeholder:"URL" help:"Where to ask for tickets, with any USER:PASSWORD@ (default: as the link says)."`
	TicketKey string `name:"ticket-key" placeholder:"FILE" help:"Sign its own tickets with the issuer's key, as the broadcaster's servers may."`
}

// source returns nil for a broadcast that is open to all.
func (f ticketFlags) source(link streamlink.Link) (ticket.Source, error) {
	switch address := cmp.Or(f.TicketURL, link.TicketURL); {
	case link.Issuer == nil:
		return nil, nil
	case f.TicketKey != "":
		issuer, err := readIssuer(f.TicketKey, link)
		return issuer.Source(), err
	case address == "":
		return nil, errors.New("this broadcast needs a ticket; give --ticket-url the address from the broadcaster's site")
	default:
		if _, err := streamlink.ParseAddress(address); err != nil {
			return nil, errors.New("--ticket-url is not an address like https://USER:PASSWORD@example.org/ticket")
		}
		return ticket.FromSite(address), nil
	}
}
