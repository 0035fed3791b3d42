package dashboard

import (
	"slices"
	"testing"

	"layermesh/internal/ledger/archive"
)

func TestAnArchiveThatFailsIsAWarning(t *testing.T) {
	for _, problem := range []error{nil, archive.ErrNoRoom} {
		d := New()
		d.Record(Snapshot{Status: OnAir, Archive: archive.Status{Problem: problem}})
		_, verdict := d.current()
		if warns := slices.ContainsFunc(verdict.Findings, func(f Finding) bool { return f.Cause == ArchiveFailing && f.Level == Warn }); warns != (problem != nil) {
			t.Errorf("with the problem %v, the verdict is %+v", problem, verdict)
		}
	}
}
