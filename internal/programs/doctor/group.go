package doctor

import (
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"layermesh/internal/programs/dashboard"
)

// Every segment waits a round trip for a majority, and a failover takes several. Beyond farMember, that
// is a good part of a second. Beyond tooFarMember, elections time out before their votes are back.
const (
	farMember    = 100 * time.Millisecond
	tooFarMember = 300 * time.Millisecond
)

// judgeSize says whether a group of so many is worth its servers.
func judgeSize(members int) Finding {
	switch spare := (members - 1) / 2; {
	case members == 2:
		return warn("the group has 2 members, so it stops if either does").so("Add a third.")
	case members%2 == 0:
		return warn("the group has %d members, and can lose only %d, as one of %d could", members, spare, members-1).so("Add a member, or retire one.")
	case members == 1:
		return warn("the group has 1 member, so it stops if that does").so("Add two more.")
	default:
		return ok("the group has %d members, and can lose %d", members, spare)
	}
}

// knockAtMember is all that can be tried while this machine's own member is not running.
func knockAtMember(ctx context.Context, address string) Finding {
	c, err := (&net.Dialer{Timeout: localPatience}).DialContext(ctx, "tcp", address)
	if err != nil {
		return fail("the member at %s cannot be reached: %v", address, err).so("Start it, and open that TCP port to the other members.")
	}
	c.Close()
	return warn("something listens at %s, but only a running member can see what", address).so("Start this one, and run this again.")
}

// judgeGroup judges the members as the one on this machine finds them.
func judgeGroup(self string, members []dashboard.Member) []Finding {
	found := []Finding{judgeSize(len(members))}
	own, reached, leader := dashboard.Member{}, 0, ""
	machines := map[string][]string{}
	for _, m := range members {
		if m.Address == self {
			own = m
		}
		if m.Status != "" {
			reached, machines[m.Machine] = reached+1, append(machines[m.Machine], m.Address)
		}
		if m.Status != "" && m.Leader {
			leader = m.Address
		}
	}
	switch {
	case 2*reached <= len(members):
		found = append(found, fail("this member reaches %d of %d, itself included, which is no majority", reached, len(members)).
			so("Start the others. If most are gone for good, see `layermesh group alone --help`."))
	case leader == "":
		found = append(found, fail("%d of %d members answer, but none leads", reached, len(members)).
			so("If they have just started, run this again. Otherwise see their logs: a new group waits for every member, and for one with a new broadcast."))
	default:
		found = append(found, ok("%d of %d members answer, and %s leads", reached, len(members), leader))
	}
	for _, m := range members {
		if m.Address != self {
			found = append(found, judgeMember(own, m)...)
		}
	}
	for _, machine := range slices.Sorted(maps.Keys(machines)) {
		if sharing := machines[machine]; machine != "" && len(sharing) > 1 {
			found = append(found, warn("these share a machine, and would fail together: %s", strings.Join(sharing, ", ")).so("Give each member a machine of its own."))
		}
	}
	return found
}

func judgeMember(own, m dashboard.Member) (found []Finding) {
	if m.Status == "" {
		return []Finding{fail("the member at %s does not answer: %s", m.Address, cmp.Or(m.Problem, "no reason is known")).
			so("See that it is running, that its port is open to the other members, and that it was given `layermesh group export` from this one.")}
	}
	for _, name := range slices.Sorted(maps.Keys(own.Settings)) {
		if ours, theirs := own.Settings[name], m.Settings[name]; ours != theirs {
			found = append(found, fail("%s has %s %q, and this member %q", m.Address, name, theirs, ours).so("Make that the same on every member, and restart them one at a time."))
		}
	}
	if m.Status == dashboard.Failing || m.Status == dashboard.Recovering {
		found = append(found, fail("%s is %s: %s", m.Address, m.Status, m.Problem).so("If it has just started, run this again. Otherwise see its log."))
	}
	if skew := m.Skew.Abs() - m.RoundTrip/2; skew > mostSkew {
		found = append(found, fail("the clock of %s differs from this machine's by %v", m.Address, skew.Round(100*time.Millisecond)).
			so("Have both follow a time server: a group that has lost power starts from its machines' clocks."))
	}
	trip := m.RoundTrip.Round(100 * time.Microsecond)
	switch {
	case trip > tooFarMember:
		found = append(found, fail("%s is a round trip of %v away, too far for a quick election", m.Address, trip).so("Keep the members within %v of each other.", farMember))
	case trip > farMember:
		found = append(found, warn("%s is a round trip of %v away, which slows every segment and any failover", m.Address, trip).so("Keep the members within %v of each other.", farMember))
	case len(found) == 0:
		found = append(found, ok("%s has the same broadcast, settings and time, and is a round trip of %v away", m.Address, trip))
	}
	return found
}
