package streamlink

import (
	"fmt"
	"math/rand/v2"

	"layermesh/internal/core/mesh"
)

// RelayPath is where, under its address, a relay accepts WebSockets.
const RelayPath = "/relay"

// MasterPlaylist is the name, under [Link.HLSPath], of the playlist that lists the variants.
const MasterPlaylist = "live.m3u8"

// RelayAddrs returns the addresses by which a viewer knows the relays. They follow the trackers'.
func (l Link) RelayAddrs() (addrs []mesh.Addr) {
	for i := range l.Relays {
		addrs = append(addrs, mesh.Tracker(len(l.Trackers)+i))
	}
	return addrs
}

// RelaySocket returns the WebSocket address of the i'th relay.
func (l Link) RelaySocket(i int) string { return socket(l.Relays[i], RelayPath) }

// HLSPath returns the folder in which a relay serves HLS. It names the broadcast, so
// that no cache can answer with another's.
func (l Link) HLSPath() string { return fmt.Sprintf("/hls/%016x/", l.Stream.Tag()) }

// HLS returns an address for a television: the CDN's, or else that of a relay drawn at
// random. It is empty if there is neither.
func (l Link) HLS() string {
	server := l.CDN
	if server == "" {
		if len(l.Relays) == 0 {
			return ""
		}
		server = l.Relays[rand.IntN(len(l.Relays))]
	}
	return under(server, l.HLSPath()+MasterPlaylist)
}
