package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"layermesh/internal/ledger"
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

func summariesOf(cfg Config, name string) summary.Folder {
	return summary.Folder(filepath.Join(cfg.Data, summariesDir, name))
}

func airOf(st ledger.Status) summary.Air {
	return summary.Air{Now: st.Time, Format: st.Format, Last: st.Last, Programme: st.Programme}
}

// openClerk starts counting, once the ledger is open.
func openClerk(s *Server) *summary.Clerk {
	c := summary.NewClerk(summariesOf(s.cfg, s.broadcast.Name), s.cfg.Member, func() summary.Air { return airOf(s.keeper.Status()) })
	s.dashboard.OnRelay(func(before, after dashboard.Relay, heard time.Time) {
		sent := summary.Relayed{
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
		s.membersMux.Handle("GET "+summary.SharePath, c.Shares())
		s.membersMux.Handle("POST "+summary.LatePath, c.Late())
		s.tasks.Go(func() { c.HandOver(s.ctx, s.group.Client(), func() []string { return otherMembers(s) }) })
		s.tasks.Go(func() { c.Compare(s.ctx, s.group.Client(), func() []string { return otherMembers(s) }) })
	}
	return c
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
		query, air := r.URL.Query(), airOf(s.keeper.Status())
		id, err := strconv.ParseUint(cmp.Or(query.Get("match"), "0"), 10, 32)
		if format := query.Get("format"); err != nil || format != "" && format != "json" {
			http.Error(w, "give a match's number, as in ?match=3, and format=json if you want no page", http.StatusBadRequest)
			return
		}
		match, err := summaryOf(air, uint32(id))
		if err != nil {
			http.Error(w, err.Error(), http.StatusNotFound)
			return
		}
		if s.group != nil {
			s.clerk.Gather(r.Context(), s.group.Client(), otherMembers(s), match.First, 0)
		}
		sum, err := s.clerk.Sum(match)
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
		if sum, answered, err := askForSummary(ctx, cfg, address, id); answered || address != "" {
			return sum, err
		}
	}
	st, err := ledger.PeekStatus(store.Peek(filepath.Join(cfg.Data, broadcastsDir, name)))
	if err != nil {
		return sum, fmt.Errorf("cannot read the broadcast %q: %w", name, err)
	}
	st.Time = time.Duration(time.Now().UnixNano())
	match, err := summaryOf(airOf(st), id)
	if err != nil {
		return sum, err
	}
	return summariesOf(cfg, name).Sum(airOf(st), match)
}

func askForSummary(ctx context.Context, cfg Config, address string, id uint32) (sum summary.Summary, answered bool, err error) {
	c, err := NewClient(cfg, address)
	if err != nil {
		return sum, false, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s%s?format=json&match=%d", c.address, summaryPath, id), nil)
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
