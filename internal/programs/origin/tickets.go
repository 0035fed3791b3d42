package origin

import (
	"errors"
	"fmt"
	"path/filepath"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/streamlink"
)

// requireTickets puts the settings about tickets in the link, from which every node takes them.
func (c Config) requireTickets(link *streamlink.Link) (err error) {
	issuer, ok := streamlink.ParseKey(c.TicketIssuer)
	switch {
	case c.TicketIssuer == "" && c.TicketURL == "":
		if given, _ := ReadLink(c.Data); given.Issuer != nil && given.Stream.Tag() == link.Stream.Tag() {
			return fmt.Errorf("this broadcast has needed tickets; set ticket_issuer again, or to let anyone watch, delete %s", filepath.Join(c.Data, linkFile))
		}
		return nil
	case !ok:
		return errors.New("ticket_issuer is not a public key; use the one that `layermesh keygen --tickets` prints")
	case issuer.Equal(link.Stream.Key):
		return errors.New("ticket_issuer is the key that signs video, which no web site should hold; make another with `layermesh keygen --tickets`")
	case c.TicketURL != "":
		if link.TicketURL, err = streamlink.ParseTicketURL(c.TicketURL); err != nil {
			return fmt.Errorf("check ticket_url: %w", err)
		}
	}
	link.Issuer = issuer
	return nil
}

const withTickets = ", with ticket_issuer"

// terms returns the name by which members know each other's broadcast. One that would serve anyone is given none of a paid one's video.
func (c Config) terms(name string) string {
	if c.TicketIssuer != "" {
		return name + withTickets
	}
	return name
}

// otherTerms returns any other name that this member accepts. One that last served the broadcast to anyone
// accepts both, so that tickets can be turned on one member at a time.
func (c Config) otherTerms(id stream.Identity) string {
	if c.TicketIssuer == "" {
		return id.Name + withTickets
	} else if given, err := ReadLink(c.Data); err == nil && given.Issuer == nil && given.Stream.Tag() == id.Tag() {
		return id.Name
	}
	return ""
}
