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
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/summary"
)

// Summarise returns how a match went, or the latest if the number is 0.
func Summarise(ctx context.Context, cfg settings.Config, name, address string, id uint32) (summary.Summary, error) {
	return Choice{Match: id}.Summarise(ctx, cfg, name, address)
}

// Summarise asks the origin, and if that is not running, reads its folder. The name and the address are as for [library.OpenArchive].
func (ch Choice) Summarise(ctx context.Context, cfg settings.Config, name, address string) (sum summary.Summary, err error) {
	current, err := folder.Peek(cfg.Data).Broadcast(cfg)
	if name = cmp.Or(name, current); !settings.IsName(name) {
		return sum, cmp.Or(err, fmt.Errorf("%s has no such broadcast; give the origin's --config or --data", cfg.Data))
	}
	if name == current {
		if sum, answered, err := askForSummary(ctx, cfg, name, address, ch); answered || address != "" {
			return sum, err
		}
	}
	return ch.fromFolder(cfg, name, name != current)
}

// fromFolder sums up by the data folder alone. Over says that another broadcast has followed.
func (ch Choice) fromFolder(cfg settings.Config, name string, over bool) (summary.Summary, error) {
	broadcast, catalogue, err := readCatalogue(cfg, name)
	if err != nil {
		return summary.Summary{}, err
	}
	air := airOf(time.Duration(time.Now().UnixNano()), catalogue)
	air.Over = over
	air.Unvouched = air.Unvouched && !catalogue.Shared // no one member's ledger vouches, which is said below
	sum, err := ch.of(catalogue, func(m programme.Match) (summary.Summary, error) {
		sum, err := summary.Saved(summariesIn(cfg), countsOf(cfg, broadcast), air, m)
		if catalogue.At == 0 {
			sum.Doubts = append(sum.Doubts, "The figures may be too low: the list of this broadcast's matches has been lost, so only the first is counted.")
		}
		return sum, err
	}, func(number uint32) (summary.Summary, error) { return savedShowing(cfg, broadcast, number) })
	if !catalogue.Shared && len(cfg.Members) < 2 {
		return sum, err
	} else if err != nil {
		return sum, fmt.Errorf("%w; that is by this member's disk alone, so try another member", err)
	}
	sum.Doubts = append(sum.Doubts, fromOneDisk)
	return sum, nil
}

// CarriedAsIs reports whether a channel's current broadcast has ever carried a stream as it is.
func CarriedAsIs(cfg settings.Config) bool {
	name, _ := folder.Peek(cfg.Data).Broadcast(cfg) // with none, there is no catalogue
	id, _, err := readCatalogue(cfg, name)
	if err == nil {
		_, err = savedShowing(cfg, id, 0)
	}
	return err == nil
}

func savedShowing(cfg settings.Config, id stream.Identity, number uint32) (summary.Summary, error) {
	sum, err := summary.SavedShowing(summariesIn(cfg), countsOf(cfg, id), earlierShowings(cfg, id), number, mesh.Time(time.Now().UnixNano()))
	sum.Live = false
	return sum, err
}

const fromOneDisk = "This is from one member's disk alone. The others may know of more viewers, and of later events."

func askForSummary(ctx context.Context, cfg settings.Config, name, address string, ch Choice) (sum summary.Summary, answered bool, err error) {
	c, err := control.NewClient(cfg, address)
	if err != nil {
		return sum, false, err
	}
	query := url.Values{"format": {"json"}, "match": {fmt.Sprint(ch.Match)}, "showing": {fmt.Sprint(ch.Showing)}, "broadcast": {name}}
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
