package origin

import (
	"errors"
	"fmt"

	"layermesh/internal/network/streamlink"
)

// requireTickets puts the settings about tickets in the link, from which every node takes them.
func (c Config) requireTickets(link *streamlink.Link) (err error) {
	issuer, ok := streamlink.ParseKey(c.TicketIssuer)
	switch {
	case c.TicketIssuer == "" && c.TicketURL == "":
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
