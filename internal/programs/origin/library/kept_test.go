package library

import (
	"strings"
	"testing"

	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/programme"
)

func TestNoMatchIsGivenInThePlaceOfALaterOneThatHadNoVideo(t *testing.T) {
	semi := programme.Match{ID: 1, Title: "Semi-final", State: programme.Ended, First: 1, Last: 9}
	for _, state := range []programme.State{programme.Scheduled, programme.Live, programme.Ended} {
		p := programme.Programme{Count: 2, Matches: []programme.Match{semi, {ID: 2, Title: "Final", State: state}}}
		m, err := Kept{Stock: archive.Stock{Catalogue: archive.Catalogue{Matches: p.Matches, Count: p.Count}}}.Match(0)
		if state != programme.Ended && m != semi || state == programme.Ended && (err == nil || !strings.Contains(err.Error(), "Final")) {
			t.Errorf("with the final %v, got %q and %v", state, m.Title, err)
		}
		if m, err := airedMatch(p, 0); m != semi || err != nil {
			t.Errorf("with the final %v, viewers may replay %q: %v", state, m.Title, err)
		}
	}
}
