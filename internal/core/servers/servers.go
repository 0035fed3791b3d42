// Package servers is the list of a broadcast's members, trackers and relays: the body of the
// [stream.Servers] bulletin. The link is only the way in. This list says who is serving now.
package servers

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// Most is how many servers can have an address, since each needs a slot.
const Most = int(mesh.FirstViewer - mesh.FirstTracker)

// Role is what a server does. An entry with a role that a node does not know is left out, so a later version can add anything as one.
type Role uint8

// The roles.
const (
	Member  Role = iota + 1 // an origin, with its tracker
	Tracker                 // a tracker that stands alone
	Relay
)

// Direct is all that a viewer needs to open a data channel straight to a tracker: the hash of its certificate,
// and its UDP ports. It holds the bytes that the list and the link carry, and is empty for a tracker that has only sockets.
type Direct string

// Server is one entry of the list.
type Server struct {
	// Slot is its address in the mesh, which it keeps while it is listed. It is 0 if there is no Address.
	Slot mesh.Addr
	Role Role
	// ID, if not 0, is the origin's name for it, which outlasts a change of address.
	ID uint64
	// Address is the http or https address at which viewers reach it, or empty if they do not.
	Address string
	// ForRelays is the address of a member that has no tracker, and so no Address.
	ForRelays string
	// Key, if not empty, is the one under which it reports to the origin.
	Key ed25519.PublicKey
	// Direct is a tracker's, in place of a Key. It follows from the rest, and is made afresh for each list.
	Direct Direct `json:"-"`
}

// is reports whether two entries are of the same server.
func (s Server) is(t Server) bool {
	switch {
	case s.Role != t.Role:
		return false
	case s.ID != 0 && t.ID != 0:
		return s.ID == t.ID
	}
	return s.Address == t.Address && (s.Address != "" || bytes.Equal(s.Key, t.Key))
}

// List is all of a broadcast's servers.
type List struct {
	Servers []Server
	// CDN, if not empty, is the address of a cache of the broadcast's objects, and of any relays' HLS.
	CDN string
}

// Addresses returns those of the servers that have any of the roles, each once.
func (l List) Addresses(roles ...Role) (addresses []string) {
	for _, s := range l.Servers {
		if s.Address != "" && slices.Contains(roles, s.Role) && !slices.Contains(addresses, s.Address) {
			addresses = append(addresses, s.Address)
		}
	}
	return addresses
}

// Origins returns the addresses at which relays reach the members.
func (l List) Origins() (addresses []string) {
	for _, s := range l.Servers {
		if address := cmp.Or(s.Address, s.ForRelays); s.Role == Member && address != "" {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// Revise returns the wanted list with its slots filled in. A server that is in both lists keeps its slot.
func (l List) Revise(wanted List) (List, error) {
	next := List{Servers: slices.Clone(wanted.Servers), CDN: wanted.CDN}
	var taken [mesh.FirstViewer]bool
	for i, s := range next.Servers {
		if slices.ContainsFunc(next.Servers[:i], s.is) {
			return List{}, fmt.Errorf("the server %s is listed twice", s.Address)
		}
		next.Servers[i].Slot = 0
		if k := slices.IndexFunc(l.Servers, s.is); k >= 0 && s.Address != "" && !taken[l.Servers[k].Slot] {
			next.Servers[i].Slot, taken[l.Servers[k].Slot] = l.Servers[k].Slot, true
		}
	}
	for i, s := range next.Servers {
		if s.Address == "" || s.Slot != 0 {
			continue
		}
		free := slices.Index(taken[mesh.FirstTracker:], false)
		if free < 0 {
			return List{}, fmt.Errorf("a broadcast can have at most %d members, trackers and relays", Most)
		}
		next.Servers[i].Slot, taken[mesh.Tracker(free)] = mesh.Tracker(free), true
	}
	body := next.Encode()
	if len(body) > stream.MaxBulletinLen {
		return List{}, fmt.Errorf("the list of servers takes %d bytes, and at most %d are allowed", len(body), stream.MaxBulletinLen)
	}
	return Decode(body)
}

// Encode returns the body of the bulletin.
func (l List) Encode() []byte {
	b := appendField(nil, []byte(l.CDN))
	for _, s := range l.Servers {
		b = binary.AppendUvarint(append(b, byte(s.Slot), byte(s.Role)), s.ID)
		b = appendField(appendField(b, []byte(cmp.Or(s.Address, s.ForRelays))), []byte(cmp.Or(string(s.Key), string(s.Direct))))
	}
	return b
}

func appendField(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

var errMalformed = errors.New("the list of servers is malformed")

// Decode reads the body of a bulletin. An empty body is an empty list.
func Decode(body []byte) (l List, err error) {
	if len(body) == 0 {
		return l, nil
	}
	r := reader{rest: body, bad: len(body) > stream.MaxBulletinLen}
	l.CDN = string(r.field())
	var taken [mesh.FirstViewer]bool
	for len(r.rest) > 0 && !r.bad {
		head := r.take(2)
		if r.bad {
			break
		}
		s := Server{Slot: mesh.Addr(head[0]), Role: Role(head[1]), ID: r.uvarint(), Address: string(r.field()), Key: r.field()}
		if s.Role < Member || s.Role > Relay {
			continue
		}
		s.Key, s.Direct = keyOrDirect(s.Role, s.Key)
		r.bad = r.bad || !s.settle(&taken)
		l.Servers = append(l.Servers, s)
	}
	if r.bad {
		return List{}, errMalformed
	}
	return l, nil
}

// settle gives an entry that has been read its slot, and reports whether it is a possible one.
func (s *Server) settle(taken *[mesh.FirstViewer]bool) bool {
	switch {
	case len(s.Key) != 0 && len(s.Key) != ed25519.PublicKeySize:
		return false
	case s.Address == "":
		return s.Slot == 0
	case s.Slot == 0 && s.Role == Member:
		s.Address, s.ForRelays = "", s.Address
	case !s.Slot.IsTracker() || taken[s.Slot]:
		return false
	default:
		taken[s.Slot] = true
	}
	return true
}

// keyOrDirect reads the field that holds either.
func keyOrDirect(role Role, field []byte) (ed25519.PublicKey, Direct) {
	if role != Relay && len(field) > ed25519.PublicKeySize {
		return nil, Direct(field)
	}
	return field, ""
}

type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) uvarint() uint64 {
	x, n := binary.Uvarint(r.rest)
	r.rest, r.bad = r.rest[max(n, 0):], r.bad || n <= 0
	return x
}

func (r *reader) take(n uint64) (b []byte) {
	if r.bad = r.bad || n > uint64(len(r.rest)); !r.bad && n > 0 {
		b, r.rest = bytes.Clone(r.rest[:n]), r.rest[n:]
	}
	return b
}

func (r *reader) field() []byte { return r.take(r.uvarint()) }
