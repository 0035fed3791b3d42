package roster

import (
	"crypto/ed25519"
	"encoding/json"
	"log/slog"
	"net/netip"
	"slices"
	"testing"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/origin/decision"
	"layermesh/internal/programs/origin/direct"
)

func newRoster(member string, settings servers.List) *Roster {
	r := &Roster{key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), settings: settings}
	r.own, r.witness, r.edited = r.member(member), decision.Open(decision.Place{Folder: new(store.Mem)}, noteFile), func() bool { return false }
	return r
}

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
		r := newRoster(m.Address, servers.List{})
		r.carried.Named = with(servers.List{}, relay)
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
	wantCommandsRecalled(t, 3)
}

// rosters returns those of a group whose members have these settings, and a function that has each in turn revise a list.
func rosters(settings ...servers.List) (all []*Roster, revise func(ledger.Bulletin) ledger.Bulletin) {
	var st ledger.Status
	for i, own := range settings {
		st.Members = append(st.Members, ledger.Member{Address: string(rune('a' + i))})
		all = append(all, newRoster(st.Members[i].Address, own))
	}
	return all, func(b ledger.Bulletin) ledger.Bulletin {
		for _, r := range all {
			d := r.revise(b, st)
			a := must(d.amendment())
			must(0, r.witnessed(d))
			b.Version, b.Body, b.Memo = b.Version+1, a.Body, a.Memo
		}
		return b
	}
}

func wantCommandsRecalled(t *testing.T, members int) {
	relay := func(name string) servers.Server { return servers.Server{Role: servers.Relay, Address: aRelay + name} }
	retired, added, set := relay("/old"), relay("/new"), relay("/set")
	all, revise := rosters(slices.Repeat([]servers.List{with(servers.List{}, retired)}, members)...)
	all[members-1].settings = with(all[members-1].settings, set)
	for _, r := range all {
		r.listed = &r.settings
	}
	b := revise(ledger.Bulletin{Version: 1, Body: must(servers.List{}.Revise(servers.List{Servers: []servers.Server{added, set}})).Encode()})
	if got := readDraft(b).memo.Commanded; !has(got, retired) || !has(got, added) || has(got, set) {
		t.Errorf("it remembers %+v", got)
	}
}

func TestWhatOneMembersSettingsTookOutStaysOutOfTheNextBroadcast(t *testing.T) {
	full := servers.List{Servers: []servers.Server{{Role: servers.Relay, Address: aRelay}}, CDN: aRelay + "/cdn"}
	for _, undone := range []bool{false, true} {
		all, revise := rosters(full, full, full)
		b := revise(revise(ledger.Bulletin{}))
		all[1].settings = servers.List{}
		if b = revise(b); undone {
			all[1].settings = full
			b = revise(b)
		}
		for _, r := range all {
			r.carried = new(readDraft(b)).toCarry()
		}
		if next := readDraft(revise(revise(ledger.Bulletin{}))).list; has(next, full.Servers[0]) != undone || (next.CDN != "") != undone {
			t.Errorf("if the edit is undone is %v, and the list is %+v", undone, next)
		}
	}
}

const aRelay = "https://relay.example.org"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// log is the ledger of an origin that is alone.
type log struct{ list ledger.Bulletin }

func (l *log) Status() ledger.Status                 { return ledger.Status{Members: []ledger.Member{{Address: "a"}}} }
func (l *log) Bulletin(stream.Topic) ledger.Bulletin { return l.list }

func (l *log) Amend(a ledger.Amendment) error {
	l.list = ledger.Bulletin{Version: l.list.Version + 1, Body: a.Body, Memo: a.Memo}
	return nil
}

func TestACommandOutranksAListThatIsShownAfterIt(t *testing.T) {
	relay := func(name string) servers.Server { return servers.Server{Role: servers.Relay, Address: aRelay + name} }
	dead, lost, added := relay("/dead"), relay("/lost"), relay("/added")
	all, _ := rosters(with(servers.List{}, dead))
	r := all[0]
	r.own.Address = "https://live.example.org"
	r.Follow(new(log))
	must(r.Settle())
	found := r.draft()
	list := must(found.list.Revise(with(found.list, lost)))
	must(0, r.ledger.Amend(must(r.Replace(dead, added))))
	r.adopt(stream.Bulletin{Version: found.from.Version + 1, Body: list.Encode()}, found, slog.New(slog.DiscardHandler))
	st := r.ledger.Status()
	if listed := r.Wanted(st).Addresses(servers.Relay); !slices.Equal(listed, []string{added.Address}) || !slices.Equal(r.Withheld(st), []string{lost.Address}) {
		t.Errorf("it lists %v, and withholds %v", listed, r.Withheld(st))
	}
}

// A member of release 0.4 took a list that it could not read for an empty one, and left the memo as it was.
func TestServersThatAnUpgradeDroppedComeBackFromTheSettings(t *testing.T) {
	relay := func(name string) servers.Server { return servers.Server{Role: servers.Relay, Address: aRelay + name} }
	tracker := servers.Server{Role: servers.Tracker, Address: aRelay + "/tracker"}
	common := servers.List{Servers: []servers.Server{relay("/set"), relay("/retired"), relay("/removed")}}
	first := with(with(common, tracker), relay("/stale"))
	first.CDN = aRelay + "/cdn"
	all, _ := rosters(first, common, common)
	was := memo{Commanded: with(servers.List{}, relay("/retired")), Dropped: with(servers.List{}, relay("/removed"))}
	st := ledger.Status{Last: stream.Mark{Seq: 9}}
	was.Settings = map[uint64]servers.List{}
	for i, r := range all {
		was.Settings[r.own.ID], st.Members = r.settings, append(st.Members, ledger.Member{Address: string(rune('a' + i))})
	}
	got := all[1].revise(ledger.Bulletin{Version: 5, Memo: must(json.Marshal(was))}, st).list
	if !slices.Equal(got.Addresses(servers.Relay), []string{aRelay + "/set"}) || !has(got, tracker) || got.CDN != first.CDN {
		t.Errorf("it lists %+v", got)
	}
}

func TestTheListHasNothingThatRelease04CannotReadUntilEveryMemberIsUpgraded(t *testing.T) {
	r := newRoster("a", servers.List{})
	r.own.Address, r.template.Stream = "http://127.0.0.1:8080", ledger.Config{Key: r.key, Name: "final"}.Identity()
	r.Publish(direct.Own{Port: 8080})
	var b ledger.Bulletin
	for i, earlier := range []bool{true, false, true} { // a member that is away is not known to have been
		a := must(r.revise(b, ledger.Status{Members: []ledger.Member{{Address: "a"}, {Address: "b", Earlier: earlier}}}).amendment())
		b.Version, b.Body, b.Memo = b.Version+1, a.Body, a.Memo
		if own := readDraft(b).list.Servers[0]; (own.Direct != "") != (i > 0) {
			t.Errorf("at step %d, it lists %+v", i, own)
		}
	}
}

func TestAListThatALateMemberOfRelease04EmptiesIsPutBack(t *testing.T) {
	relay := func(name string) servers.Server { return servers.Server{Role: servers.Relay, Address: aRelay + name} }
	added, retired, edited := relay("/added"), relay("/retired"), relay("/edited")
	set := servers.List{Servers: []servers.Server{retired, edited}, CDN: aRelay + "/cdn"}
	all, revise := rosters(set, set, set)
	d := readDraft(revise(revise(ledger.Bulletin{})))
	d.command(added, true, stamp{At: 1})
	d.command(retired, false, stamp{At: 1})
	d.list.Servers[0].Address = "http://127.0.0.1:8080"
	d.list.Servers[0].Direct = streamlink.NewDirect([32]byte{}, netip.MustParseAddrPort("127.0.0.1:8080"))
	a := must(d.amendment())
	whole := ledger.Bulletin{Version: 100, Body: a.Body, Memo: a.Memo}

	d = readDraft(whole)
	d.list, d.memo.Decided, d.memo.Dropped = with(servers.List{}, all[2].own), nil, with(servers.List{}, edited)
	a = must(d.amendment())
	st := ledger.Status{Members: []ledger.Member{{Address: "a"}, {Address: "b"}, {Address: "c", Earlier: true}}}
	got := all[1].revise(ledger.Bulletin{Version: 101, Body: a.Body, Memo: a.Memo, Before: &whole}, st).list
	isUnreadable := slices.ContainsFunc(got.Servers, func(s servers.Server) bool { return s.Direct != "" })
	if !has(got, added) || has(got, retired) || has(got, edited) || got.CDN != set.CDN || !all[1].Complete(got, st) || isUnreadable {
		t.Errorf("it lists %+v", got)
	}
}
