package origin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/summary"
)

const (
	// summariesDir, in the data folder, has a folder for each broadcast's counts.
	summariesDir = "summaries"
	// summaryPath is where the admin port serves how a match went.
	summaryPath = "/summary"
)

func summariesIn(cfg Config) string { return filepath.Join(cfg.Data, summariesDir) }

// countsOf returns the name of a broadcast's folder of counts. Until [labelCounts] has run, that lacks the key.
func countsOf(cfg Config, id stream.Identity) string {
	if _, err := os.Stat(filepath.Join(summariesIn(cfg), id.Name)); err == nil {
		return id.Name
	}
	return string(archive.LabelOf(id))
}

// labelCounts adds the key to the names of release 0.3's folders, since a name may be used again with another key.
func labelCounts(cfg Config) (failure error) {
	names, _ := store.Peek(summariesIn(cfg)).List() // there is none before the first viewer
	for _, name := range names {
		if !namePattern.MatchString(name) {
			continue
		} else if id, _, err := ReadCatalogue(cfg, name); err == nil {
			failure = cmp.Or(failure, summary.Refile(summariesIn(cfg), name, string(archive.LabelOf(id))))
		}
	}
	return failure
}

// airOf goes by the catalogue, which has the matches that a lost or restored ledger has forgotten.
func airOf(now mesh.Time, c archive.Stock) summary.Air {
	return summary.Air{Now: now, Format: c.Format, Last: c.Last, Programme: c.Programme(), Skipped: c.Skipped(), Doubted: c.Restores(), Unvouched: !c.Fresh}
}

func airNow(s *Server) summary.Air {
	st, c := s.keeper.Status(), s.library.catalogue()
	a := airOf(st.Time, c)
	a.Stale = !s.isAlone(st) && st.Time > c.At+st.Format.Delay
	return a
}

// openClerk starts counting, once the ledger and the library are open.
func openClerk(s *Server) *summary.Clerk {
	if err := labelCounts(s.cfg); err != nil {
		s.log.Warn("the summaries' folders cannot be renamed, so other members will not copy them; check the disk, and restart", "error", err)
	}
	c := summary.NewClerk(summariesIn(s.cfg), countsOf(s.cfg, s.broadcast.Identity()), func() summary.Air { return airNow(s) })
	s.dashboard.OnRelay(func(before, after dashboard.Relay, heard time.Time) {
		sent := summary.Relayed{
			Run: after.Server, Uptime: time.Duration(before.UptimeMS) * time.Millisecond,
			Span: time.Duration(after.UptimeMS-before.UptimeMS) * time.Millisecond, Age: time.Since(heard),
			HLS: max(after.HLSBytes-before.HLSBytes, 0), Mesh: max(after.MeshBytes-before.MeshBytes, 0),
		}
		for j := range sent.Segments {
			sent.Segments[j] = max(after.HLSSegments[j]-before.HLSSegments[j], 0)
		}
		c.HearRelay(sent)
	})
	s.tasks.Go(func() { c.Run(s.ctx, s.log) })
	if s.group != nil {
		s.membersMux.Handle("POST "+summary.SharePath, c.Shares())
		s.membersMux.Handle("POST "+summary.LatePath, c.Late())
		s.membersMux.Handle("POST "+summary.HeirPath, c.Heir(s.group.Client(), func() []string { return otherMembers(s) }))
		s.tasks.Go(func() { c.HandOver(s.ctx, s.group.Client(), func() []string { return otherMembers(s) }) })
		compare := c.Comparer(s.group.Client(), func() []string { return otherMembers(s) })
		s.tasks.Go(func() { compare(s.ctx) })
	}
	return c
}

// saveSummariesOf has another member save whatever one has counted, if that is running.
func saveSummariesOf(s *Server, member string) (err error) {
	if s.group == nil || !slices.ContainsFunc(s.keeper.Status().Members, func(m ledger.Member) bool { return m.Address == member && m.Running }) {
		return nil
	} else if member == s.cfg.Member {
		err = summary.Bequeath(s.ctx, s.group.Client(), "http://"+member, otherMembers(s))
	} else {
		err = s.clerk.Inherit(s.ctx, s.group.Client(), "http://"+member)
	}
	if err != nil {
		return fmt.Errorf("that member's summaries cannot be copied: %w; try again, or stop it first to give up any that only it has", err)
	}
	return nil
}

// summaryOf returns the match to sum up, as [Kept.Match] chooses it.
func summaryOf(a summary.Air, id uint32) (programme.Match, error) {
	if m, err := chooseMatch(a.Programme, id); err != nil || m.ID != 0 {
		return m, err
	} else if all := a.Matches(); len(all) > 0 {
		return all[0], nil
	}
	return programme.Match{}, errors.New("the broadcast has had no video yet")
}

// summaries serves the operator a page, or its figures as JSON.
func summaries(s *Server) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		query, air := r.URL.Query(), airNow(s)
		id, err := strconv.ParseUint(cmp.Or(query.Get("match"), "0"), 10, 32)
		if format := query.Get("format"); err != nil || format != "" && format != "json" {
			http.Error(w, "give a match's number, as in ?match=3, and format=json if you want no page", http.StatusBadRequest)
			return
		} else if own := s.broadcast.Identity(); !slices.Contains([]string{"", own.Name, string(archive.LabelOf(own))}, query.Get("broadcast")) {
			http.Error(w, "this origin is running another broadcast", http.StatusMisdirectedRequest)
			return
		}
		match, err := summaryOf(air, uint32(id))
		if err != nil {
			http.Error(w, err.Error(), http.StatusNotFound)
			return
		}
		var silent []string
		if s.group != nil {
			silent = s.clerk.Gather(r.Context(), s.group.Client(), otherMembers(s), match.First)
		}
		sum, err := s.clerk.Sum(match)
		for _, member := range silent {
			sum.Doubts = append(sum.Doubts, fmt.Sprintf("The member %s could not be asked, and may have counted more.", strings.TrimPrefix(member, "http://")))
		}
		switch w.Header().Set("Cache-Control", "no-store"); {
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		case query.Has("format"):
			w.Header().Set("Content-Type", "application/json")
			json.NewEncoder(w).Encode(sum)
		default:
			if w.Header().Set("Content-Type", "text/html; charset=utf-8"); sum.Live {
				w.Header().Set("Refresh", "15")
			}
			others := slices.DeleteFunc(air.Matches(), func(m programme.Match) bool { return m.ID == match.ID })
			slices.Reverse(others)
			sum.WritePage(w, others) // a browser that has gone needs no answer
		}
	}
}

// Summarise returns how a match went, or the latest if the number is 0. The name and the address are as for [OpenArchive].
// It asks the origin, and if that is not running, reads its folder.
func Summarise(ctx context.Context, cfg Config, name, address string, id uint32) (sum summary.Summary, err error) {
	current, err := folder{store.Peek(cfg.Data), cfg.Data}.name(cfg)
	if name = cmp.Or(name, current); !namePattern.MatchString(name) {
		return sum, cmp.Or(err, fmt.Errorf("%s has no such broadcast; give the origin's --config or --data", cfg.Data))
	}
	if name == current {
		if sum, answered, err := askForSummary(ctx, cfg, name, address, id); answered || address != "" {
			return sum, err
		}
	}
	broadcast, catalogue, err := ReadCatalogue(cfg, name)
	if err != nil {
		return sum, err
	}
	air := airOf(time.Duration(time.Now().UnixNano()), catalogue)
	match, err := summaryOf(air, id)
	air.Over = name != current
	if err == nil {
		sum, err = summary.Saved(summariesIn(cfg), countsOf(cfg, broadcast), air, match)
	}
	if catalogue.At == 0 {
		sum.Doubts = append(sum.Doubts, "The figures may be too low: the list of this broadcast's matches has been lost, so only the first is counted.")
	}
	if !catalogue.Shared && len(cfg.Members) < 2 {
		return sum, err
	} else if err != nil {
		return sum, fmt.Errorf("%w; that is by this member's disk alone, so try another member", err)
	}
	sum.Doubts = append(sum.Doubts, "This is from one member's disk alone. The others may know of more viewers, and of later events.")
	return sum, nil
}

func askForSummary(ctx context.Context, cfg Config, name, address string, id uint32) (sum summary.Summary, answered bool, err error) {
	c, err := NewClient(cfg, address)
	if err != nil {
		return sum, false, err
	}
	query := url.Values{"format": {"json"}, "match": {fmt.Sprint(id)}, "broadcast": {name}}
	if key, err := ReadKey(folder{store.Peek(cfg.Data), cfg.Data}.keyPath(cfg)); err == nil { // a name may be used again with another key
		query.Set("broadcast", string(archive.LabelOf(stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: name})))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.address+summaryPath+"?"+query.Encode(), nil)
	if err != nil {
		return sum, false, err
	}
	reply, err := (&http.Client{Transport: c, Timeout: c.http.Timeout}).Do(request)
	if err != nil {
		return sum, false, fmt.Errorf("cannot reach the origin: %w", err)
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(reply.Body, 500)) // whatever has come says most
		return sum, reply.StatusCode == http.StatusNotFound || reply.StatusCode == http.StatusServiceUnavailable, errors.New(string(why))
	}
	err = json.NewDecoder(reply.Body).Decode(&sum)
	return sum, true, err
}
