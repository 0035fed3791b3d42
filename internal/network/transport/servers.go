package transport

// A site starts with the servers that its link names, and then follows the signed list. The slots by which it knows
// them are its own: a server keeps the one that it had, whatever the list calls it, so no socket or handshake is lost.

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/streamlink"
)

// server is one that the site can call.
type server struct {
	servers.Server
	socket string
	// A spare is in the link and not in the list. It may have been retired, or be a listed one under another name.
	spare bool
}

// callable returns those of a list that have an address and a known role.
func callable(list servers.List) (all []server) {
	directs := streamlink.Directs(list)
	for _, s := range list.Servers {
		if socket, ok := streamlink.SocketOf(s); ok {
			s.Direct = directs[s.Address]
			all = append(all, server{Server: s, socket: socket})
		}
	}
	return all
}

func indexOf(all []server, socket string) int {
	return slices.IndexFunc(all, func(s server) bool { return s.socket == socket })
}

// Follow takes a bulletin whose signature has been checked. If it is a later list of servers, the site goes by that from now on.
func (s *Site) Follow(now mesh.Time, b stream.Bulletin) {
	if b.Topic != stream.Servers || s.posted != nil && b.Version <= s.posted.Version {
		return
	}
	list, err := servers.Decode(b.Body)
	if err != nil {
		return // a later version of the program may know how to read it
	}
	s.posted, s.list = &b, list
	var next []server
	listed := callable(list)
	for i, srv := range slices.Concat(listed, callable(s.link.Servers())) {
		if srv.spare = i >= len(listed); indexOf(next, srv.socket) < 0 {
			next = append(next, srv)
		}
	}
	s.servers = s.seat(next)
	for _, p := range s.parties {
		p.follow(now)
	}
}

// seat gives slots to as many as there is room for, from the first on.
func (s *Site) seat(next []server) []server {
	var unused, vacated []mesh.Addr
	room := 0
	for slot := mesh.FirstTracker; slot.IsTracker(); slot++ {
		if s.parties[slot] == nil {
			room++
		}
	}
	next = next[:min(len(next), room)]
	for slot := mesh.FirstTracker; slot.IsTracker(); slot++ {
		switch old := s.serverAt(slot); {
		case s.parties[slot] != nil:
		case old == nil:
			unused = append(unused, slot)
		case indexOf(next, old.socket) < 0 || s.servers[indexOf(s.servers, old.socket)].Slot != slot:
			vacated = append(vacated, slot) // the machine may still have contacts through it
		}
	}
	free := slices.Concat(unused, vacated)
	for i := range next {
		if k := indexOf(s.servers, next[i].socket); k >= 0 && s.parties[s.servers[k].Slot] == nil {
			next[i].Slot = s.servers[k].Slot
		} else {
			next[i].Slot, free = free[0], free[1:]
		}
	}
	return next
}

func (s *Site) serverAt(slot mesh.Addr) *server {
	if i := slices.IndexFunc(s.servers, func(srv server) bool { return srv.Slot == slot }); i >= 0 {
		return &s.servers[i]
	}
	return nil
}

// List returns the signed list of servers, or until there is one, those that the link names.
func (s *Site) List() (list servers.List, signed bool) { return s.list, s.posted != nil }

// Slots returns the addresses by which the site's machines know the servers that have any of the roles.
// The spares are those that only the link names.
func (s *Site) Slots(roles ...servers.Role) (listed, spare []mesh.Addr) {
	for _, srv := range s.servers {
		switch {
		case !slices.Contains(roles, srv.Role):
		case srv.spare:
			spare = append(spare, srv.Slot)
		default:
			listed = append(listed, srv.Slot)
		}
	}
	return listed, spare
}

// follow gives the endpoint a line to each server that it may call. An origin calls only the lone trackers.
func (e *Endpoint) follow(now mesh.Time) {
	old := e.lines
	e.lines = nil
	for _, srv := range e.site.servers {
		if e.id.addr == mesh.Origin && (srv.Role != servers.Tracker || srv.spare) {
			continue
		}
		if i := slices.IndexFunc(old, func(l *line) bool { return l.addr == srv.Slot && l.url == srv.socket }); i >= 0 {
			e.lines, old = append(e.lines, old[i]), slices.Delete(old, i, i+1)
		} else {
			e.lines = append(e.lines, &line{e: e, addr: srv.Slot, url: srv.socket})
		}
	}
	for _, l := range old {
		l.end(now)
	}
}

// Locator returns a server's own addresses, given those of the list's lone trackers.
// called says that a visitor has reached it by one that it had before.
type Locator func(listed []string, called bool) []string

// follow has a tracker find itself in the list.
func (sb *SignalServer) follow(mesh.Time) {
	if sb.Locate != nil {
		sb.Addresses = sb.Locate(sb.site.list.Addresses(servers.Tracker), sb.called)
	}
}

// Posted returns the signed list of servers, if the site has one. It takes the loop itself, so it must be called off it.
func (sb *SignalServer) Posted() (b *stream.Bulletin) {
	sb.site.loop.Do(func(mesh.Time) { b = sb.site.posted })
	return b
}
