package origin

import (
	"crypto/ed25519"
	"testing"

	"layermesh/internal/core/servers"
	"layermesh/internal/lab/known"
	"layermesh/internal/ledger"
)

// listsCarriedRelay reports whether a group's next broadcast lists a relay, once each member in turn has revised the list.
// Each argument is a member: true if the last command that its folder noted added the relay, and false if that retired it.
func listsCarriedRelay(added ...bool) bool {
	relay := servers.Server{Role: servers.Relay, Address: aRelay}
	var st ledger.Status
	for i := range added {
		st.Members = append(st.Members, ledger.Member{Address: string(rune('a' + i))})
	}
	var b ledger.Bulletin
	for i, m := range st.Members {
		r := &roster{key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), blank: true}
		r.own, r.carried.Named = r.member(m.Address), with(servers.List{}, relay)
		if added[i] {
			r.carried.Added = r.carried.Named
		} else {
			r.carried.Version++
		}
		a := must(r.revise(b, st).amendment())
		b.Version, b.Body, b.Memo = b.Version+1, a.Body, a.Memo
	}
	return has(readDraft(b).list, relay)
}

func TestAGroupCarriesACommandsRelayIntoTheNextBroadcast(t *testing.T) {
	if !listsCarriedRelay(true, true, true) {
		t.Error("the group has forgotten the relay")
	}
}

func TestAMemberThatMissedARetireDoesNotBringTheRelayBack(t *testing.T) {
	if !listsCarriedRelay(true) {
		t.Fatal("not even one origin carries the relay over")
	} else if listsCarriedRelay(true, false, false) || listsCarriedRelay(false, false, true) {
		t.Error("the retired relay is back")
	}
}

func TestTheCommandsOfRelease03AreRemembered(t *testing.T) {
	wantCommandsRecalled(t, 1)
}

func TestAGroupRemembersTheCommandsOfRelease03(t *testing.T) {
	if known.Bug(t, "order-57", "it remembers") {
		return
	}
	wantCommandsRecalled(t, 3)
}

func wantCommandsRecalled(t *testing.T, members int) {
	retired, added := servers.Server{Role: servers.Relay, Address: aRelay}, servers.Server{Role: servers.Relay, Address: aRelay + "/new"}
	r := &roster{key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), settings: with(servers.List{}, retired)}
	r.own, r.listed = r.member(""), &r.settings
	d := r.revise(ledger.Bulletin{Version: 1, Body: must(servers.List{}.Revise(with(servers.List{}, added))).Encode()}, ledger.Status{Members: make([]ledger.Member, members)})
	if got := d.memo.Commanded; !has(got, retired) || !has(got, added) {
		t.Errorf("it remembers %+v", got)
	}
}
