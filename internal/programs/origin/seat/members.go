package seat

import (
	"context"
	"net/http"
	"slices"

	"layermesh/internal/ledger"
)

// Self returns the address by which the other members know this one.
func (s *Seat) Self() string { return s.self }

// CanBeJoined reports whether it has such an address.
func (s *Seat) CanBeJoined() bool { return s.link != nil }

// IsAlone reports whether this origin is the only member.
func (s *Seat) IsAlone(st ledger.Status) bool {
	return slices.Equal(Addresses(st), []string{s.self})
}

// HasCaughtUp reports whether this origin is a member, and knows all that it may once have acknowledged.
func (s *Seat) HasCaughtUp(st ledger.Status) bool { return IsRunning(st, s.self) }

// IsRunning reports the same of any member.
func IsRunning(st ledger.Status, member string) bool {
	return slices.ContainsFunc(st.Members, func(m ledger.Member) bool { return m.Address == member && m.Running })
}

// Addresses returns the members'.
func Addresses(st ledger.Status) (all []string) {
	for _, m := range st.Members {
		all = append(all, m.Address)
	}
	return all
}

// Leader returns the address of the member that leads, or "" if none is known to.
func Leader(st ledger.Status) string {
	if i := slices.IndexFunc(st.Members, func(m ledger.Member) bool { return m.Leads }); i >= 0 {
		return st.Members[i].Address
	}
	return ""
}

// Others returns the URLs at which [Seat.Client] reaches the other members.
func (s *Seat) Others() (servers []string) {
	for _, address := range Addresses(s.Status()) {
		if address != s.self {
			servers = append(servers, "http://"+address)
		}
	}
	return servers
}

// Client reaches what the other members have given to [Seat.Handle]. It is nil if there can be none.
func (s *Seat) Client() *http.Client {
	if s.link == nil {
		return nil
	}
	return s.link.Client()
}

// Handle answers the other members at a pattern.
func (s *Seat) Handle(pattern string, h http.Handler) { s.routes.Handle(pattern, h) }

// Reach is [group.Link.Reach].
func (s *Seat) Reach(ctx context.Context, member string) error { return s.link.Reach(ctx, member) }

// Problem is [group.Link.Problem].
func (s *Seat) Problem(member string) error { return s.link.Problem(member) }

// WhySilent says why a member is not in touch.
func (s *Seat) WhySilent(member string) string {
	if err := s.Problem(member); err != nil {
		return err.Error()
	}
	return "it has sent nothing lately"
}

// Sent returns the bytes that the other members have been sent.
func (s *Seat) Sent() int64 {
	if s.link == nil {
		return 0
	}
	return s.link.Sent()
}

// ShareCensus sends another member's tracker a message from this one's.
func (s *Seat) ShareCensus(to string, message []byte) { s.send(to, censusLane, message) }

// OnCensus says who is to be given such messages.
func (s *Seat) OnCensus(hear func(from string, message []byte)) { s.census.Store(&hear) }
