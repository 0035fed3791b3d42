package viewer

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
	"layermesh/internal/network/streamlink"
)

// posted takes a bulletin from the peer, which cannot be called back until it has returned.
func (v *Viewer) posted(b stream.Bulletin) {
	if b.Topic == stream.Servers {
		v.loop.After(0, func(now mesh.Time) { v.follow(now, b) })
	} else if b.Topic == stream.Allowance {
		v.allowance = servers.DecodeAllowance(b.Body)
	} else if b.Topic == stream.Programme {
		v.bill, _ = programme.Decode(b.Body) // one that cannot be read says nothing
	}
}

func (v *Viewer) follow(now mesh.Time, b stream.Bulletin) {
	v.site.Follow(now, b)
	listed, spare := v.site.Slots(servers.Member, servers.Tracker)
	members, _ := v.site.Slots(servers.Member)
	v.peer.UseTrackers(listed, spare, members)
	v.courier.follow(now)
	list, _ := v.site.List()
	if !slices.Equal(hlsServers(list), v.hlsFrom) {
		v.hlsFrom = hlsServers(list)
		v.hls.Store(television(v.link, list))
	}
}

// television returns a list's address for HLS, or else the link's. A relay that the broadcaster vouched for, and no longer lists, has been retired.
func television(link streamlink.Link, list servers.List) string {
	if address := link.With(list).HLS(); address != "" || link.HLSIsVouchedFor() {
		return address
	}
	return link.HLS()
}

func hlsServers(l servers.List) []string { return append(l.Addresses(servers.Relay), l.CDN) }

// Servers returns the signed list, or until that has come, those that the link names.
func (v *Viewer) Servers() (list servers.List) {
	v.loop.Do(func(mesh.Time) { list, _ = v.site.List() })
	return list
}

// HLS returns an address for a television, or "". It stays the same until the list's relays or CDN change.
func (v *Viewer) HLS() string { return v.hls.Load().(string) }
