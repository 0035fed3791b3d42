package relay

import (
	"os"
	"slices"
	"strings"

	"layermesh/internal/core/servers"
	"layermesh/internal/network/streamlink"
)

// Every server in a relay's link may have been replaced by the time that it restarts. So it keeps the
// latest trackers in a file, after the broadcast's tag. Those are only more ways in, and are trusted with nothing.

// recalled returns a link with the trackers of such a file added.
func recalled(link streamlink.Link, file string) streamlink.Link {
	text, _ := os.ReadFile(file) // without it, the link will do
	kept, ours := strings.CutPrefix(string(text), link.TagText())
	for line := range strings.FieldsSeq(kept) {
		address, err := streamlink.ParseAddress(line)
		if ours && err == nil && !slices.Contains(link.Trackers, address) && len(link.Trackers)+len(link.Relays) < streamlink.MaxTrackers {
			link.Trackers = append(slices.Clip(link.Trackers), address)
		}
	}
	return link
}

// remember writes that file, unless it has the same trackers already.
func (r *Relay) remember(file string) {
	text := strings.Join(append([]string{r.tag}, r.viewer.Servers().Addresses(servers.Member, servers.Tracker)...), "\n") + "\n"
	if kept, _ := os.ReadFile(file); file != "" && string(kept) != text {
		os.WriteFile(file, []byte(text), 0o600) // the operator has been told if the folder cannot be written
	}
}
