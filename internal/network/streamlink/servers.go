package streamlink

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
)

// Servers returns what the link names, as a list. A link need not say which of its trackers are members.
func (l Link) Servers() servers.List {
	list := servers.List{CDN: l.CDN}
	for _, address := range l.Trackers {
		list.Servers = append(list.Servers, servers.Server{Slot: mesh.Tracker(len(list.Servers)), Role: servers.Tracker, Address: address, Direct: l.Direct[address]})
	}
	for _, address := range l.Relays {
		list.Servers = append(list.Servers, servers.Server{Slot: mesh.Tracker(len(list.Servers)), Role: servers.Relay, Address: address})
	}
	return list
}

// SocketOf returns the WebSocket address of a listed server, if it has a tracker.
func SocketOf(s servers.Server) (string, bool) {
	address, err := ParseAddress(s.Address)
	if err != nil || s.Role != servers.Member && s.Role != servers.Tracker {
		return "", false
	}
	return socket(address, TrackerPath), true
}

// With returns the link with the servers of a list in place of its own. Its signature for HLS no longer applies, and is left out.
func (l Link) With(list servers.List) Link {
	if l.Page == "" {
		l.Page = l.Trackers[0]
	}
	if trackers := list.Addresses(servers.Member, servers.Tracker); len(trackers) > 0 {
		l.Trackers, l.Direct, l.Lone, l.Members = trackers, Directs(list), false, 0
	}
	l.Relays, l.CDN, l.HLSSignature = list.Addresses(servers.Relay), list.CDN, nil
	return l
}
