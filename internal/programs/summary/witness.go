package summary

// A file that is missing, or has been put back from a backup, cannot say so itself. So the weight of each minute that is saved is noted
// in another folder, in a file for each hour. That is only ever a lower bound, so it is not synced, and its loss does no harm.

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"layermesh/internal/ledger/store"
)

// witnessSuffix gives that folder's name, from that of the counts'.
const witnessSuffix = ".seen"

type witness struct{ Weights [minutesAnHour]float64 }

func (f *shelf) witnessesOf(b book) string {
	return filepath.Join(filepath.Clean(f.root)+witnessSuffix, b.Broadcast, fmt.Sprint(b.Match))
}

// witnessed returns the most that each minute of an hour is known to have weighed.
func (f *shelf) witnessed(h hour) [minutesAnHour]float64 {
	var w witness
	data, _ := os.ReadFile(filepath.Join(f.witnessesOf(h.book), fmt.Sprint(h.Hour)))
	if !decode(data, &w) {
		for i := range w.Weights {
			w.Weights[i] = (*minute)(nil).weight()
		}
	}
	return w.Weights
}

// witness notes some sheets that have been saved.
func (f *shelf) witness(sheets []sheet, data map[sheet][]byte) {
	hours := map[hour]*witness{}
	for _, s := range sheets {
		var m *minute
		if !decode(data[s], &m) {
			continue
		} else if hours[s.hour()] == nil {
			hours[s.hour()] = &witness{f.witnessed(s.hour())}
		}
		weight := &hours[s.hour()].Weights[s.minute%minutesAnHour]
		*weight = max(*weight, m.weight())
	}
	for h, w := range hours {
		path := filepath.Join(f.witnessesOf(h.book), fmt.Sprint(h.Hour))
		if os.MkdirAll(filepath.Dir(path), 0o700) == nil && os.WriteFile(path+".draft", encode(w), 0o600) == nil {
			_ = os.Rename(path+".draft", path) // the last one is still true
		}
	}
}

// witnessedIn returns the weights of a book's minutes between two, both included. Call it before they are read, since they may grow.
func (f *shelf) witnessedIn(b book, first, last int64) map[int64]float64 {
	weights := map[int64]float64{}
	names, _ := store.Peek(f.witnessesOf(b)).List() // with none, nothing is known
	for _, name := range names {
		n, err := strconv.ParseInt(name, 10, 64)
		if err != nil || n < first/minutesAnHour || n > last/minutesAnHour {
			continue
		}
		for i, weight := range f.witnessed(hour{b, n}) {
			if at := n*minutesAnHour + int64(i); weight >= 0 && at >= first && at <= last {
				weights[at] = weight
			}
		}
	}
	return weights
}
