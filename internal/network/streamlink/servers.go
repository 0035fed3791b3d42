package streamlink

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
)

// Servers returns what the link names, as a list. A link does not say which of its trackers are members.
func (l Link) Servers() servers.List {
	list := servers.List{CDN: l.CDN}
	for _, address := range l.Trackers {
		list.Servers = append(list.Servers, servers.Server{Slot: mesh.Tracker(len(list.Servers)), Role: servers.Tracker, Address: address})
	}
	for _, address := range l.Relays {
		list.Servers = append(list.Servers, servers.Server{Slot: mesh.Tracker(len(list.Servers)), Role: servers.Relay, Address: address})
	}
	return list
}
