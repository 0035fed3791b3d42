package transport

// A lone tracker's door lets the broadcast's relays in ahead of viewers. Only the origin knows their keys, so it names them on its socket.

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"layermesh/internal/core/mesh"
)

// mostRelays is as many keys as fit in a message.
const mostRelays = (MaxSocketMessage - 1) / ed25519.PublicKeySize

// NameRelays has the origin tell the lone trackers of its relays' keys, if those have changed.
func (e *Endpoint) NameRelays(keys []ed25519.PublicKey) {
	keys = slices.SortedFunc(slices.Values(keys), func(a, b ed25519.PublicKey) int { return bytes.Compare(a, b) })
	named := slices.Concat(keys[:min(len(keys), mostRelays)]...)
	if bytes.Equal(named, e.relayKeys) {
		return
	}
	e.relayKeys = named
	for _, l := range e.lines {
		if l.ready {
			l.nameRelays()
		}
	}
}

func (l *line) nameRelays() { send(l.pipe, append([]byte{msgRelays}, l.e.relayKeys...)) }

// relaysNamed takes such a message. Each member has its own list, and what they said last stands while none is connected.
func (sb *SignalServer) relaysNamed(v *visitor, keys []byte) {
	if v.addr != mesh.Origin {
		return
	}
	v.relayKeys = keys
	all := map[string]bool{}
	for o := range sb.origins.All {
		for key := range slices.Chunk(o.relayKeys, ed25519.PublicKeySize) {
			all[string(key)] = true
		}
	}
	sb.relayKeys.Store(&all)
}

// IsRelay reports whether an origin has named a key as a relay's. It may be called off the loop.
func (sb *SignalServer) IsRelay(key ed25519.PublicKey) bool {
	all := sb.relayKeys.Load()
	return all != nil && (*all)[string(key)]
}
