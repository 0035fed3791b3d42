package dashboard

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/ledger/archive"
)

func TestAnArchiveThatFailsIsAWarning(t *testing.T) {
	for status, want := range map[archive.Status]Cause{
		{}: "", {Backlog: 3 * time.Second}: "", {Problem: archive.ErrNoRoom}: ArchiveFailing, {Backlog: time.Minute}: ArchiveFailing,
		{Low: true}: ArchiveFailing, {Stranded: 1}: ArchiveFailing, {Damaged: 1}: ArchiveFailing, {NextToGo: "match 1"}: ArchiveFull,
	} {
		d := New()
		d.Record(Snapshot{Status: OnAir, Archive: status})
		_, verdict := d.current()
		for _, cause := range []Cause{ArchiveFailing, ArchiveFull} {
			if warns := slices.ContainsFunc(verdict.Findings, func(f Finding) bool { return f.Cause == cause && f.Level == Warn }); warns != (cause == want) {
				t.Errorf("with %+v, the verdict is %+v", status, verdict)
			}
		}
	}
}
