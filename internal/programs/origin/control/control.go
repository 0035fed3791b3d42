// Package control carries out the operator's changes to a broadcast's programme and servers, and is the commands' way to ask for them.
package control

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/group"
	"layermesh/internal/network/programme"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/condition"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
)

const (
	// GroupPath is where, on the admin port, the operator reads and changes the servers.
	GroupPath = "/group"
	// wholeQuery follows it for a [Change.Whole], unless the address names no channel.
	wholeQuery = "all"
	// ProgrammePath is where the operator does so for the programme.
	ProgrammePath = "/programme"
	// longestChange is ample for two addresses, or a title.
	longestChange = 4 << 10
	// aloneAfter is how long a majority must have been missing before a member goes on alone. It outlasts the restart of a process.
	aloneAfter = 5 * time.Second
)

// ErrGoAlone ends an origin whose operator has said that the other members are gone for good. It is to be started again, with [ledger.Config.Alone].
var ErrGoAlone = errors.New("the origin must be started again, to go on alone")

// The roles of servers, as the operator names them.
const (
	RoleMember  = "member"
	RoleTracker = "tracker"
	RoleRelay   = "relay"
)

var roles = map[string]servers.Role{RoleMember: servers.Member, RoleTracker: servers.Tracker, RoleRelay: servers.Relay}

// Change retires a server, or adds one, or does both. A member is named by its address in the group, and any other by its URL.
type Change struct {
	Role   string `json:"role,omitempty"`
	Retire string `json:"retire,omitempty"`
	Add    string `json:"add,omitempty"`
	// Alone, in place of all those, names the members that are gone for good. They must be all the others.
	Alone []string `json:"alone,omitempty"`
	// Whole says that a change of a tracker or relay is for every channel, running or not.
	Whole bool `json:"-"`
	// Without names the channels that are not running, and are to keep the old members.
	Without []string `json:"without,omitempty"`
	// Expires is as in [Order].
	Expires time.Time `json:"expires,omitzero"`
}

// Group is a broadcast's servers, as one member sees them.
type Group struct {
	Name     string   `json:"name"`
	Link     string   `json:"link,omitempty"`
	Status   string   `json:"status"`
	Problem  string   `json:"problem,omitempty"`
	Members  []Member `json:"members"`
	Trackers []string `json:"trackers"`
	Relays   []string `json:"relays"`
	// Withheld are the relays that a lost or restored disk does not list, until a command adds each again.
	Withheld []string `json:"withheld,omitempty"`
}

// Member is one of a [Group].
type Member struct {
	Address string `json:"address"`
	URL     string `json:"url,omitempty"`
	Self    bool   `json:"self,omitempty"`
	// State is "leading", "following", "catching up" or "unreachable". Why explains the last.
	State string `json:"state"`
	Why   string `json:"why,omitempty"`
}

// Archive is what a change needs of [library.Library].
type Archive interface {
	OnlyAt(ctx context.Context, member string) error
	Recall() error
}

// Desk takes the operator's changes.
type Desk struct {
	Name    string                     // the broadcast's
	Address func(server string) string // of the channel, at a tracker or relay
	Seat    *seat.Seat
	Roster  *roster.Roster
	Archive Archive
	Swarms  Swarms
	// Rescue has another member save what one has counted.
	Rescue func(ctx context.Context, member string) error
	// KnownBeside reports whether another channel has a tracker or relay, and Spread saves this one's commands for the others.
	KnownBeside func(servers.Server) bool
	Spread      func(...servers.Server) error
	// Resting returns the channels of which any member has data, but that it is not running.
	Resting   func(context.Context) []string
	Link      func() string // as it has been given out, or ""
	Condition func() condition.Condition
	Log       *slog.Logger

	// Running ends when the broadcast stops here, and Stop ends it.
	Running context.Context
	Stop    context.CancelCauseFunc
}

// Servers is the handler of [GroupPath].
func (d *Desk) Servers() http.Handler {
	const example = `{"role": "relay", "add": "https://relay1.example.org"}`
	own := control(GroupPath, example, d.Change, d.Describe)
	whole := control(GroupPath, example, func(ctx context.Context, c Change) error {
		c.Whole = true
		return d.Change(ctx, c)
	}, d.Describe)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has(wholeQuery) || !strings.Contains(r.RequestURI, lineup.Path("")) {
			whole.ServeHTTP(w, r)
		} else {
			own.ServeHTTP(w, r)
		}
	})
}

// Programme is the handler of [ProgrammePath].
func (d *Desk) Programme() http.Handler {
	const example = `{"action": "schedule", "title": "Cup final", "planned": "2030-05-18T15:00:00+01:00"}`
	return control(ProgrammePath, example, d.Obey, func() dashboard.Listing {
		st := d.Seat.Status()
		return dashboard.List(st.Programme, st.Time, programme.MaxEnded)
	})
}

// control serves something that the operator reads with GET and changes with PATCH, in JSON.
// A browser adds the admin token to any request by itself, so those that another site has caused are refused.
func control[Change, State any](path, example string, change func(context.Context, Change) error, state func() State) http.Handler {
	mux := http.NewServeMux()
	describe := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		json.NewEncoder(w).Encode(state())
	}
	mux.HandleFunc("GET "+path, describe)
	// A browser too old to say where a request comes from still lets no other site use this method.
	mux.HandleFunc("PATCH "+path, func(w http.ResponseWriter, r *http.Request) {
		var c Change
		text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, longestChange))
		strict := json.NewDecoder(bytes.NewReader(text))
		strict.DisallowUnknownFields()
		if _, long := errors.AsType[*http.MaxBytesError](err); long {
			http.Error(w, fmt.Sprintf("the request is too large; keep it to %d bytes", longestChange), http.StatusRequestEntityTooLarge)
		} else if err := cmp.Or(err, json.Unmarshal(text, new(any)), strict.Decode(&c)); err != nil { // the decoder would overlook a second value
			http.Error(w, fmt.Sprintf("%.200v; send a change in JSON, such as %s", err, example), http.StatusBadRequest)
		} else if err := change(r.Context(), c); errors.Is(err, ledger.ErrInvalid) {
			http.Error(w, strings.TrimPrefix(err.Error(), ledger.ErrInvalid.Error()+": "), http.StatusBadRequest)
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			describe(w, r)
		}
	})
	return http.NewCrossOriginProtection().Handler(mux)
}

// Describe returns the servers as this member sees them.
func (d *Desk) Describe() Group {
	st, c := d.Seat.Status(), d.Condition()
	list := d.Roster.Wanted(st) // the signed list may be a moment behind a change of members
	g := Group{Name: d.Name, Link: d.Link(), Status: string(c.Status), Problem: c.Problem, Trackers: list.Addresses(servers.Tracker), Relays: list.Addresses(servers.Relay)}
	g.Withheld = d.Roster.Withheld(st)
	if link, err := d.Roster.Link(list); err == nil && g.Link != "" { // the folder's may be a moment behind a change
		g.Link = link.String()
	}
	for _, m := range st.Members {
		one := Member{Address: m.Address, Self: m.Address == d.Seat.Self(), State: "following"}
		listed, _ := d.Roster.Find(list, m.Address)
		one.URL = listed.Address
		switch {
		case !m.InTouch:
			one.State, one.Why = "unreachable", d.Seat.WhySilent(m.Address)
		case !m.Running:
			one.State = "catching up"
		case m.Leads:
			one.State = "leading"
		}
		g.Members = append(g.Members, one)
	}
	return g
}

// Change changes the servers.
func (d *Desk) Change(ctx context.Context, c Change) error {
	role := roles[c.Role]
	if len(c.Alone) > 0 {
		return d.goAlone(ctx, c.Alone)
	} else if role == 0 || c.Add == "" && c.Retire == "" {
		return seat.Invalid("name a member, tracker or relay to add or retire")
	}
	e, err := d.begin(ctx, c.Expires)
	if err != nil {
		return err
	} else if role == servers.Member {
		err = d.changeMember(e, c)
	} else {
		err = d.changeServer(e, role, c)
	}
	if err != nil {
		return err
	}
	d.Log.Info("the operator has changed the servers", "role", c.Role, "retired", c.Retire, "added", c.Add)
	return e.await(func() error {
		if retired := role == servers.Member && c.Retire == d.Seat.Self(); !retired && d.Link() != d.Describe().Link {
			return errors.New("the link is still the old one")
		}
		return nil
	})
}

// changeServer changes a tracker or relay, in one bulletin.
func (d *Desk) changeServer(e *errand, role servers.Role, c Change) (err error) {
	retired, added := servers.Server{Role: role}, servers.Server{Role: role}
	for address, text := range map[*string]string{&retired.Address: c.Retire, &added.Address: c.Add} {
		if text == "" {
			continue
		}
		*address, err = streamlink.ParseAddress(d.Address(text))
		if err != nil {
			return seat.Invalid("%v", err)
		}
	}
	if c.Retire != "" && !d.Roster.Knows(retired) && !(c.Whole && d.KnownBeside(retired)) {
		return d.unknown(retired, c)
	} else if !c.Whole {
		return e.amend(func() (ledger.Amendment, error) { return d.Roster.Replace(retired, added) })
	} else if err := e.amend(func() (ledger.Amendment, error) { return d.Roster.ReplaceEverywhere(retired, added) }); err != nil {
		return err
	}
	if err := d.Spread(retired, added); err != nil {
		return fmt.Errorf("the change has been made, but a channel that is not running may miss it: %w", err)
	}
	return nil
}

// unknown refuses to retire a server that no running channel has.
func (d *Desk) unknown(s servers.Server, c Change) error {
	advice := "see `layermesh group list`"
	if resting := d.Resting(d.Running); len(resting) > 0 {
		advice += fmt.Sprintf(", and if it is only %s that has it, turn that on first", strings.Join(resting, " or "))
	}
	return seat.Invalid("%s is not a %s of this broadcast; %s", s.Address, c.Role, advice)
}

// changeMember adds, retires or replaces one. It returns once a new member has caught up, and has listed itself.
func (d *Desk) changeMember(e *errand, c Change) error {
	if err := d.checkMembers(c, seat.Addresses(e.found)); err != nil {
		return err
	}
	if err := d.checkResting(c); err != nil {
		return err
	}
	if c.Add != "" {
		if err := d.reach(c.Add); err != nil {
			return err
		}
	}
	if c.Retire != "" {
		if err := d.relieve(e, c.Retire); err != nil {
			return err
		}
	}
	if err := e.amend(func() (ledger.Amendment, error) { return ledger.Amendment{Remove: c.Retire, Add: c.Add}, nil }); err != nil || c.Add == "" {
		return err
	}
	return e.await(func() error {
		list, _ := d.Roster.Current()
		if _, listed := d.Roster.Find(list, c.Add); !listed || !seat.IsRunning(d.Seat.Status(), c.Add) {
			return fmt.Errorf("%s has yet to catch up; see `layermesh group list`", c.Add)
		}
		return nil
	})
}

// checkMembers refuses a change that does not fit the present members.
func (d *Desk) checkMembers(c Change, members []string) error {
	switch {
	case !d.Seat.CanBeJoined():
		return seat.Invalid("this origin has no address for other members; set member in its settings, and restart it")
	case c.Retire != "" && !slices.Contains(members, c.Retire):
		return seat.Invalid("%.80q is not one of the members, %v", c.Retire, members)
	case c.Retire == c.Add:
		return seat.Invalid("a member that keeps its address needs no command; start it with the group's secrets, and it catches up by itself")
	case c.Retire != "" && len(members) == 1:
		return seat.Invalid("%s is the only member; add another first", c.Retire)
	case c.Retire == d.Seat.Self() && c.Add != "":
		return seat.Invalid("a member cannot replace itself; run this on one that is staying")
	}
	return nil
}

// checkResting refuses a change of members that would not reach a channel, whose recordings would then leave with the old ones.
func (d *Desk) checkResting(c Change) error {
	missed := slices.DeleteFunc(d.Resting(d.Running), func(name string) bool { return slices.Contains(c.Without, name) })
	if len(missed) == 0 {
		return nil
	}
	return seat.Invalid("a channel that is not running would keep the old members, and its recordings would go with them; "+
		"turn on %[1]s at every member, or accept that with --without %[1]s", strings.Join(missed, ","))
}

// relieve makes sure that a member which is to be retired has nothing that no other has.
func (d *Desk) relieve(e *errand, member string) error {
	if err := e.insist(func() error { return d.Archive.OnlyAt(d.Running, member) }); err != nil { // it may have died just now
		return err
	}
	if err := e.insist(func() error { return d.Rescue(d.Running, member) }); err != nil {
		return seat.Invalid("%v", err)
	}
	return nil
}

// reach makes sure that a member which is to be added is running this broadcast, and can be dialled.
func (d *Desk) reach(member string) error {
	if err := settings.CheckMember(member); err != nil {
		return seat.Invalid("%v", err)
	} else if member == d.Seat.Self() {
		return nil
	} else if err := d.Seat.Reach(d.Running, member); err != nil {
		return seat.Invalid("cannot reach %s: %v; start it first, with this broadcast's secrets, and open its port to the other members", member, err)
	}
	return nil
}

// goAlone is the way on when a majority is gone for good. It is a command and not a setting, so it cannot be left on.
func (d *Desk) goAlone(ctx context.Context, gone []string) error {
	others := slices.DeleteFunc(seat.Addresses(d.Seat.Status()), func(m string) bool { return m == d.Seat.Self() })
	if len(others) == 0 {
		return seat.Invalid("this origin is alone already")
	} else if !slices.Equal(slices.Sorted(slices.Values(gone)), others) {
		return seat.Invalid("name every other member, to say that each is off and will stay off: %v", others)
	}
	for limit := time.Now().Add(aloneAfter); time.Now().Before(limit); time.Sleep(glanceEvery) {
		st := d.Seat.Status()
		if i := slices.IndexFunc(st.Members, func(m ledger.Member) bool { return m.InTouch && m.Address != d.Seat.Self() }); i >= 0 {
			return seat.Invalid("%s is still running; stop it first, or if a majority is running, retire the others one by one", st.Members[i].Address)
		} else if errors.Is(st.Problem, ledger.ErrOutside) {
			return seat.Invalid("this origin is not a member; run this on one that is")
		} else if st.Fuller != "" {
			return seat.Invalid("%s is still running, and knows more of the broadcast; run this there", st.Fuller)
		}
	}
	if i := slices.IndexFunc(gone, func(m string) bool { return errors.Is(d.Seat.Problem(m), group.ErrOtherChannels) }); i >= 0 {
		return seat.Invalid("%s is still running, though this channel is not; turn that on there, or stop it", gone[i])
	} else if ctx.Err() != nil {
		return ledger.ErrExpired
	}
	d.Log.Warn("going on alone, on the operator's word that the other members are gone for good", "gone", gone)
	d.Stop(ErrGoAlone)
	return nil
}
