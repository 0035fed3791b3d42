package streamlink

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
)

// MasterPlaylist is the name, under [Link.HLSPath], of the playlist that lists the variants.
const MasterPlaylist = "live.m3u8"

// HLSPath returns the folder in which a relay serves HLS. It names the broadcast, so
// that no cache can answer with another's.
func (l Link) HLSPath() string { return "/hls/" + l.TagText() + "/" }

// TagText returns the broadcast's tag, which stands for its name and its key together.
func (l Link) TagText() string { return fmt.Sprintf("%016x", l.Stream.Tag()) }

// HLS returns an address for a television: the CDN's, or else that of a relay drawn at
// random. It is empty if there is no relay.
func (l Link) HLS() string {
	servers := l.hlsServers()
	if len(servers) == 0 {
		return ""
	}
	return under(servers[rand.IntN(len(servers))], l.HLSPath()+MasterPlaylist)
}

func (l Link) hlsServers() []string {
	if l.CDN != "" && len(l.Relays) > 0 { // only relays make HLS
		return []string{l.CDN}
	}
	return l.Relays
}

// VouchForHLS signs, with the stream's key, the servers that [Link.HLS] may name, if tickets are needed.
// A television's token works for whoever is sent it, and anyone can write a link.
func (l *Link) VouchForHLS(key ed25519.PrivateKey) {
	if l.Issuer != nil && len(l.hlsServers()) > 0 {
		l.HLSSignature = ed25519.Sign(key, l.hlsClaim())
	}
}

// HLSIsVouchedFor reports whether a television's token may be sent to [Link.HLS].
func (l Link) HLSIsVouchedFor() bool {
	return ed25519.Verify(l.Stream.Key, l.hlsClaim(), l.HLSSignature)
}

// hlsClaim has the servers as a link that is read back would, and escapes all, so that no two lists look alike.
func (l Link) hlsClaim() []byte {
	claim := "layermesh hls\x00" + escape(l.Stream.Name)
	for _, server := range l.hlsServers() {
		address, _ := ParseAddress(server) // a link with a bad one is refused
		claim += "&" + escape(address)
	}
	return []byte(claim)
}
