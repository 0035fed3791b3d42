package origin

import (
	"slices"
	"sync"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
)

// hearsay is the latest list of servers that viewers have shown, and that the origin has forgotten. Anyone can be a viewer,
// and show whichever old list suits them. So once the origin has settled on its relays, this can only strike one of them out.
type hearsay struct {
	mu     sync.Mutex
	relays []string // that the origin began with
	known  uint64   // the version that those go by
	signed []uint64 // the versions that it has signed since
	shown  stream.Bulletin
}

func (h *hearsay) doubt(relays []string, known uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.relays, h.known = relays, known
}

func (h *hearsay) latest() stream.Bulletin {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.shown
}

// hear takes the latest list that has been shown, and what has been signed since the last call.
func (h *hearsay) hear(shown stream.Bulletin, signed []stream.Bulletin) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, b := range signed {
		if b.Topic == stream.Servers {
			h.signed = append(h.signed, b.Version)
		}
	}
	if shown.Version > h.shown.Version && !slices.Contains(h.signed, shown.Version) {
		h.shown = shown
	}
}

// amend acts on each list once, so the operator can overrule it.
func (h *hearsay) amend(d *draft, st ledger.Status) {
	h.mu.Lock()
	defer h.mu.Unlock()
	l, listed := &d.memo.Lease, d.list.Addresses(servers.Relay)
	l.Struck = slices.DeleteFunc(l.Struck, func(address string) bool { return slices.Contains(listed, address) })
	if h.shown.Version <= max(h.known, l.Shown) || len(h.relays) == 0 || len(st.Members) > 1 {
		return
	}
	shown, _ := servers.Decode(h.shown.Body) // the origin made it
	l.Shown = h.shown.Version
	for _, address := range h.relays {
		if s := (servers.Server{Role: servers.Relay, Address: address}); has(d.list, s) && !has(shown, s) {
			d.list, d.memo.Commanded, l.Struck = without(d.list, same(s)), with(d.memo.Commanded, s), append(l.Struck, address)
		} else if has(shown, s) && slices.Contains(l.Struck, address) {
			d.list = with(d.list, s)
		}
	}
}
