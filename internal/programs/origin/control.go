package origin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/network/streamlink"
)

const (
	// controlPath is where, on the admin port, the operator reads and changes the servers.
	controlPath = "/group"
	// longestChange is ample for two addresses, or a title.
	longestChange = 4 << 10
	// aloneAfter is how long a majority must have been missing before a member goes on alone. It outlasts the restart of a process.
	aloneAfter = 5 * time.Second
)

// ErrGoAlone ends an origin whose operator has said that the other members are gone for good. It is to be started again, with [Options.Alone].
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

func (s *Server) controls() http.Handler {
	return control(controlPath, `{"role": "relay", "add": "https://relay1.example.org"}`, orders{s}.change, s.describe)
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

func (s *Server) describe() Group {
	st, c := s.keeper.Status(), s.condition()
	d := s.roster.revise(s.keeper.Bulletin(stream.Servers), st) // the signed list may be a moment behind a change of members
	list := d.list
	g := Group{Name: s.broadcast.Name, Link: s.linkText(), Status: string(c.status), Problem: c.problem, Trackers: list.Addresses(servers.Tracker), Relays: list.Addresses(servers.Relay)}
	g.Withheld = d.memo.Withheld.Addresses(servers.Relay)
	if link, err := s.roster.link(list); err == nil && g.Link != "" { // the folder's may be a moment behind a change
		g.Link = link.String()
	}
	for _, m := range st.Members {
		one := Member{Address: m.Address, Self: m.Address == s.cfg.Member, State: "following"}
		if i := slices.IndexFunc(list.Servers, same(s.roster.member(m.Address))); i >= 0 {
			one.URL = list.Servers[i].Address
		}
		switch {
		case !m.InTouch:
			one.State, one.Why = "unreachable", s.whyUnreachable(m.Address)
		case !m.Running:
			one.State = "catching up"
		case m.Leads:
			one.State = "leading"
		}
		g.Members = append(g.Members, one)
	}
	return g
}

func (o orders) change(ctx context.Context, c Change) error {
	role := roles[c.Role]
	if len(c.Alone) > 0 {
		return o.goAlone(ctx, c.Alone)
	} else if role == 0 || c.Add == "" && c.Retire == "" {
		return invalid("name a member, tracker or relay to add or retire")
	}
	e, err := o.begin(ctx, c.Expires)
	if err != nil {
		return err
	} else if role == servers.Member {
		err = o.changeMember(e, c)
	} else {
		err = o.changeServer(e, role, c)
	}
	if err != nil {
		return err
	}
	s := o.server
	s.log.Info("the operator has changed the servers", "role", c.Role, "retired", c.Retire, "added", c.Add)
	return e.await(func() error {
		if retired := role == servers.Member && c.Retire == s.cfg.Member; !retired && s.linkText() != s.describe().Link {
			return errors.New("the link is still the old one")
		}
		return nil
	})
}

// changeServer changes a tracker or relay, in one bulletin.
func (o orders) changeServer(e *errand, role servers.Role, c Change) (err error) {
	s := o.server
	retired, added := servers.Server{Role: role}, servers.Server{Role: role}
	for address, text := range map[*string]string{&retired.Address: c.Retire, &added.Address: c.Add} {
		if *address, err = streamlink.ParseAddress(text); err != nil && text != "" {
			return invalid("%v", err)
		}
	}
	if d := s.roster.draft(); c.Retire != "" && !has(d.list, retired) && !has(d.memo.Withheld, retired) {
		return invalid("%s is not a %s of this broadcast; see `layermesh group list`", retired.Address, c.Role)
	}
	return e.amend(func() (ledger.Amendment, error) {
		d := s.roster.draft()
		if c.Retire != "" {
			d.list, d.memo.Commanded = without(d.list, same(retired)), with(d.memo.Commanded, retired)
		}
		if c.Add != "" {
			d.list, d.memo.Commanded = with(d.list, added), with(d.memo.Commanded, added)
		}
		d.memo.Withheld = without(without(d.memo.Withheld, same(retired)), same(added))
		if _, err := s.roster.link(d.list); err != nil {
			return ledger.Amendment{}, invalid("%v", err)
		}
		return d.amendment()
	})
}

// changeMember adds, retires or replaces one. It returns once a new member has caught up, and has listed itself.
func (o orders) changeMember(e *errand, c Change) error {
	s := o.server
	members := addresses(e.found)
	switch {
	case s.group == nil:
		return invalid("this origin has no address for other members; set member in its settings, and restart it")
	case c.Retire != "" && !slices.Contains(members, c.Retire):
		return invalid("%.80q is not one of the members, %v", c.Retire, members)
	case c.Retire == c.Add:
		return invalid("a member that keeps its address needs no command; start it with the group's secrets, and it catches up by itself")
	case c.Retire != "" && len(members) == 1:
		return invalid("%s is the only member; add another first", c.Retire)
	case c.Retire == s.cfg.Member && c.Add != "":
		return invalid("a member cannot replace itself; run this on one that is staying")
	}
	if c.Add != "" {
		if err := o.reach(c.Add); err != nil {
			return err
		}
	}
	if c.Retire != "" {
		if err := e.insist(func() error { return s.library.onlyAt(c.Retire) }); err != nil { // it may have died just now
			return err
		} else if err := e.insist(func() error { return saveSummariesOf(s, c.Retire) }); err != nil {
			return invalid("%v", err)
		}
	}
	if err := e.amend(func() (ledger.Amendment, error) { return ledger.Amendment{Remove: c.Retire, Add: c.Add}, nil }); err != nil || c.Add == "" {
		return err
	}
	return e.await(func() error {
		list, _ := s.roster.current()
		running := slices.ContainsFunc(s.keeper.Status().Members, func(m ledger.Member) bool { return m.Address == c.Add && m.Running })
		if !running || !has(list, s.roster.member(c.Add)) {
			return fmt.Errorf("%s has yet to catch up; see `layermesh group list`", c.Add)
		}
		return nil
	})
}

// reach makes sure that a member which is to be added is running this broadcast, and can be dialled.
func (o orders) reach(member string) error {
	s := o.server
	if err := checkMember(member); err != nil {
		return invalid("%v", err)
	} else if member == s.cfg.Member {
		return nil
	} else if err := s.group.Reach(s.ctx, member); err != nil {
		return invalid("cannot reach %s: %v; start it first, with this broadcast's secrets, and open its port to the other members", member, err)
	}
	return nil
}

// goAlone is the way on when a majority is gone for good. It is a command and not a setting, so it cannot be left on.
func (o orders) goAlone(ctx context.Context, gone []string) error {
	s := o.server
	others := slices.DeleteFunc(addresses(s.keeper.Status()), func(m string) bool { return m == s.cfg.Member })
	if len(others) == 0 {
		return invalid("this origin is alone already")
	} else if !slices.Equal(slices.Sorted(slices.Values(gone)), others) {
		return invalid("name every other member, to say that each is off and will stay off: %v", others)
	}
	for limit := time.Now().Add(aloneAfter); time.Now().Before(limit); time.Sleep(followEvery) {
		st := s.keeper.Status()
		if i := slices.IndexFunc(st.Members, func(m ledger.Member) bool { return m.InTouch && m.Address != s.cfg.Member }); i >= 0 {
			return invalid("%s is still running; stop it first, or if a majority is running, retire the others one by one", st.Members[i].Address)
		} else if errors.Is(st.Problem, ledger.ErrOutside) {
			return invalid("this origin is not a member; run this on one that is")
		} else if st.Fuller != "" {
			return invalid("%s is still running, and knows more of the broadcast; run this there", st.Fuller)
		}
	}
	if ctx.Err() != nil {
		return ledger.ErrExpired
	}
	s.log.Warn("going on alone, on the operator's word that the other members are gone for good", "gone", gone)
	s.fail(ErrGoAlone)
	return nil
}
