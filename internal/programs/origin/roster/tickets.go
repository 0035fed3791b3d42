package roster

import (
	"errors"
	"fmt"
	"path/filepath"

	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

// requireTickets puts the settings about tickets in the link, from which every node takes them.
func requireTickets(c settings.Config, link *streamlink.Link) (err error) {
	issuer, ok := streamlink.ParseKey(c.TicketIssuer)
	switch {
	case c.TicketIssuer == "" && c.TicketURL == "":
		if given, _ := folder.ReadLink(c.Data); given.Issuer != nil && given.Stream.Tag() == link.Stream.Tag() {
			return fmt.Errorf("this broadcast has needed tickets; set ticket_issuer again, or to let anyone watch, delete %s", filepath.Join(c.Data, folder.LinkFile))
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
