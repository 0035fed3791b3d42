package summary

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// Folder holds a broadcast's counts, in a file for each minute: FIRST/MINUTE.json. So a save costs the same however long the match.
type Folder string

const (
	suffix = ".json"
	// Minutes are before lastMinute, in the year 2160. No bin of first pictures is further from 0 than lastBin, and no sum is over largest.
	lastMinute = 100_000_000
	lastBin    = 1000
	largest    = 1e18
)

func (f Folder) of(match uint32) string { return filepath.Join(string(f), fmt.Sprint(match)) }
func (f Folder) file(s sheet) string {
	return filepath.Join(f.of(s.match), fmt.Sprint(s.minute, suffix))
}

// isSound reports whether a minute can be added up.
func (m *minute) isSound() bool {
	if m == nil || m.Groups == nil || len(m.Ladder) > stream.MaxLayers {
		return false
	}
	numbers := []float64{m.Relayed}
	for _, g := range m.Groups {
		if g == nil || slices.ContainsFunc(slices.Collect(maps.Keys(g.Starts)), func(bin int) bool { return bin < -lastBin || bin > lastBin }) {
			return false
		}
		numbers = append(numbers, slices.Concat(g.Watched[:], g.Bytes[:], g.Audience[:], slices.Collect(maps.Values(g.Starts)), []float64{g.Dark, g.Replayed})...)
	}
	return slices.Min(numbers) >= 0 && slices.Max(numbers) <= largest
}

// read returns nil for a minute that is missing or damaged.
func (f Folder) read(s sheet) (m *minute) {
	if data, err := os.ReadFile(f.file(s)); err != nil || json.Unmarshal(data, &m) != nil || !m.isSound() {
		return nil
	}
	return m
}

// readFrom returns a match's minutes, from one on.
func (f Folder) readFrom(match uint32, from int64) (minutes, error) {
	files, err := os.ReadDir(f.of(match))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	all := minutes{}
	for _, file := range files {
		if n, err := strconv.ParseInt(strings.TrimSuffix(file.Name(), suffix), 10, 64); err == nil && n >= max(from, 0) && n < lastMinute {
			if m := f.read(sheet{match, n}); m != nil {
				all[n] = m
			}
		}
	}
	return all, nil
}

// improve saves a minute, unless a fuller count of it is there. Only a member's own count is synced:
// another's can be fetched again, and syncing hundreds of those would hold up the segments' own syncs.
func (f Folder) improve(s sheet, m *minute, own bool) error {
	if m.weight() < f.read(s).weight() {
		return nil
	}
	data, err := json.Marshal(m)
	if err = cmp.Or(err, store.MakeDir(f.of(s.match))); err != nil {
		return err
	} else if own {
		return store.WriteFile(store.Peek(f.of(s.match)), filepath.Base(f.file(s)), data)
	}
	draft := filepath.Join(f.of(s.match), "unfinished")
	if err := os.WriteFile(draft, data, 0o600); err != nil {
		return err
	}
	return os.Rename(draft, f.file(s))
}
