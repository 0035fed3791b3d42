package tally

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
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/summary"
)

// Summarise returns how a match went, or the latest if the number is 0. The name and the address are as for [library.OpenArchive].
// It asks the origin, and if that is not running, reads its folder.
func Summarise(ctx context.Context, cfg settings.Config, name, address string, id uint32) (sum summary.Summary, err error) {
	current, err := folder.Peek(cfg.Data).Broadcast(cfg)
	if name = cmp.Or(name, current); !settings.IsName(name) {
		return sum, cmp.Or(err, fmt.Errorf("%s has no such broadcast; give the origin's --config or --data", cfg.Data))
	}
	if name == current {
		if sum, answered, err := askForSummary(ctx, cfg, name, address, id); answered || address != "" {
			return sum, err
		}
	}
	broadcast, catalogue, err := library.ReadCatalogue(cfg, name)
	if name == current && CarriedAsIs(cfg, catalogue.Last.Due) {
		return savedShowing(cfg, id)
	} else if err != nil {
		return sum, err
	}
	air := airOf(time.Duration(time.Now().UnixNano()), catalogue)
	match, err := summaryOf(catalogue, id)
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
	sum.Doubts = append(sum.Doubts, fromOneDisk)
	return sum, nil
}

// CarriedAsIs reports whether a channel has carried a stream as it is since a time on its clock.
func CarriedAsIs(cfg settings.Config, since mesh.Time) bool {
	showings, err := summary.ReadShowings(ShowingsIn(cfg))
	return err != nil && since == 0 || showings.Latest().End.After(time.Unix(0, int64(since)))
}

func savedShowing(cfg settings.Config, id uint32) (sum summary.Summary, err error) {
	showings, err := summary.ReadShowings(ShowingsIn(cfg))
	if err == nil {
		sum, err = showings.Sum(id, time.Now())
	}
	if sum.Live = false; len(cfg.Members) > 1 {
		sum.Doubts = append(sum.Doubts, fromOneDisk)
	}
	return sum, err
}

const fromOneDisk = "This is from one member's disk alone. The others may know of more viewers, and of later events."

func askForSummary(ctx context.Context, cfg settings.Config, name, address string, id uint32) (sum summary.Summary, answered bool, err error) {
	c, err := control.NewClient(cfg, address)
	if err != nil {
		return sum, false, err
	}
	query := url.Values{"format": {"json"}, "match": {fmt.Sprint(id)}, "broadcast": {name}}
	if key, err := folder.ReadKey(folder.Peek(cfg.Data).KeyPath(cfg)); err == nil { // a name may be used again with another key
		query.Set("broadcast", string(archive.LabelOf(stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: name})))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Address()+Path+"?"+query.Encode(), nil)
	if err != nil {
		return sum, false, err
	}
	reply, err := (&http.Client{Transport: c, Timeout: control.AnswerWithin}).Do(request)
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
