package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
)

const (
	// archiveDir, in the data folder, has a folder for each broadcast that has been kept.
	archiveDir = "archive"
	// spareDisk is left free beyond what the ledger needs, for logs and the rest of the machine.
	spareDisk = 1e9
)

// library is the origin's archive, and all that is served from it.
type library struct {
	server  *Server
	kept    *archive.Archivist
	members *archive.Members
}

// Reserve returns the bytes that the archive leaves free: the ledger's history twice over, at the most that the origin could send, and some to spare.
func (c Config) Reserve() float64 {
	f := c.Format()
	history := max(time.Duration(c.HistoryS)*time.Second, time.Duration(ledger.LeastKept(f))*f.Segment)
	rate := min(c.upload(), DefaultConfig().upload()) // the encoder may be yet to choose the ladder
	return 2*max(rate, f.Rate(stream.MaxLayers))*history.Seconds() + spareDisk
}

// openLibrary starts keeping segments, once the ledger is open.
func openLibrary(s *Server) *library {
	cfg, id := s.cfg, s.broadcast.Identity()
	l := &library{server: s, members: &archive.Members{List: func() (others archive.Union) {
		for _, server := range otherMembers(s) {
			others = append(others, archive.Remote{Client: s.group.Client(), Server: server, Stream: id})
		}
		return others
	}}}
	limits := archive.Config{Root: filepath.Join(cfg.Data, archiveDir), Stream: id, Limit: int64(cfg.ArchiveGB * 1e9), Reserve: int64(cfg.Reserve())}
	l.kept = archive.NewArchivist(limits, s.keeper.History(), l.members)
	if cfg.ArchiveGB > 0 && !cfg.Synthetic {
		s.tasks.Go(func() { l.kept.Run(s.ctx) })
	}
	if s.group != nil {
		s.membersMux.Handle(archive.Path, archive.Handler(archive.Union{l.kept, s.keeper.History()}))
		s.tasks.Go(func() { l.members.Run(s.ctx) })
	}
	return l
}

// otherMembers returns the addresses at which the group's client reaches them.
func otherMembers(s *Server) (servers []string) {
	for _, address := range addresses(s.keeper.Status()) {
		if s.group != nil && address != s.cfg.Member {
			servers = append(servers, "http://"+address)
		}
	}
	return servers
}

// exports serves the operator whatever any member has.
func (l *library) exports() http.Handler {
	all := archive.Handler(archive.Union{l.kept, l.server.keeper.History(), l.members})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == archive.Path {
			l.members.Survey(r.Context())
		}
		all.ServeHTTP(w, r)
	})
}

// Kept is a broadcast's archive, as a command sees it.
type Kept struct {
	Folder archive.Folder
	// Source is that folder, and if the origin is running, all that it and the other members have.
	Source archive.Source
	// Alone is why a member's origin could not be asked, or nil.
	Alone error

	saved store.FS // the ledger's folder
}

// Match returns one that has had video: the one with that number, or if that is 0, the latest. A broadcast with no programme has only the zero Match.
func (k Kept) Match(id uint32) (programme.Match, error) {
	st, err := ledger.PeekStatus(k.saved)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return programme.Match{}, fmt.Errorf("cannot read the programme: %w", err)
	}
	return chooseMatch(st.Programme, id)
}

func chooseMatch(p programme.Programme, id uint32) (programme.Match, error) {
	for _, m := range slices.Backward(p.Matches) {
		if m.First > 0 && (id == 0 || id == m.ID) {
			return m, nil
		}
	}
	if _, listed := p.Find(id); listed || id == 0 && p.Count > 0 {
		return programme.Match{}, errors.New("the match has had no video yet")
	} else if id != 0 {
		return programme.Match{}, fmt.Errorf("there is no match %d; see `layermesh match list`", id)
	}
	return programme.Match{}, nil
}

// OpenArchive returns that of the named broadcast, or else of the current one. The address, if not empty, is that of the admin port.
func OpenArchive(ctx context.Context, cfg Config, name, address string) (k Kept, err error) {
	f := folder{store.Peek(cfg.Data), cfg.Data}
	all, err := archive.Folders(filepath.Join(cfg.Data, archiveDir))
	if err != nil {
		return k, fmt.Errorf("%w; run this as the origin's user", err)
	} else if len(all) == 0 {
		return k, fmt.Errorf("%s has no archive; give the origin's --config or --data", cfg.Data)
	}
	current, err := f.name(cfg)
	if err != nil && name == "" {
		return k, err
	}
	name = cmp.Or(name, current)
	key, _ := ReadKey(f.keyPath(cfg)) // it only chooses between two broadcasts of one name
	var names []string
	for _, one := range all {
		if names = append(names, one.Stream.Name); one.Stream.Name == name && (k.Source == nil || key != nil && one.Stream.Key.Equal(key.Public())) {
			k.Folder, k.Source = one, one
		}
	}
	if k.Source == nil {
		return k, fmt.Errorf("the archive has no broadcast %q; give --broadcast with one of %s", name, strings.Join(slices.Compact(names), ", "))
	}
	if k.saved = store.Peek(filepath.Join(cfg.Data, broadcastsDir, name)); name != current {
		return k, nil
	}
	client, err := NewClient(cfg, address)
	if err == nil {
		running := archive.Remote{Client: &http.Client{Transport: client}, Server: client.address, Stream: k.Folder.Stream}
		if _, err = running.Held(ctx, archive.All); err == nil {
			k.Source = archive.Union{k.Folder, running}
		}
	}
	if len(cfg.Members) > 1 || address != "" {
		k.Alone = err
	}
	return k, nil
}

// RoundTrip implements [http.RoundTripper], for requests to the origin.
func (c *Client) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	if strings.HasPrefix(r.URL.String(), c.address+"/") { // and not wherever that redirects
		r.Header.Set("Authorization", "Bearer "+c.token)
	}
	return c.http.Transport.RoundTrip(r)
}
