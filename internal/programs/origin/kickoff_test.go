package origin

import (
	"errors"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/library"
)

// The encoder's playlist is so far behind that it keeps giving video from before the start.
func TestAMatchThatWaitsForItsFirstPictureRaisesNoAlarm(t *testing.T) {
	memnet.Test(t, testAMatchThatWaitsForItsFirstPictureRaisesNoAlarm)
}

func testAMatchThatWaitsForItsFirstPictureRaisesNoAlarm(t *testing.T) {
	cfg := testConfig(t)
	s := start(t, cfg, false)
	client := must(control.NewClient(cfg, s.admin.URL))
	for _, o := range []control.Order{{Action: programme.Start, Title: "Rehearsal"}, {Action: programme.End}, {Action: programme.Start, Title: "Final"}} {
		must(client.Order(t.Context(), o))
	}
	format := ledger.WithLadder(s.seat.Status().Format)
	settled := time.Now().Add(ledger.QuietSegments * format.Segment)
	await(t, "it is on air", func() bool {
		_, err := s.intake.Submit(ledger.Handover{Feed: "playlist", Index: "0", Layers: ingest.Synthetic(format, 1), Source: ledger.Source{Making: time.Hour}})
		return errors.Is(err, ledger.ErrBeforeStart) && time.Now().After(settled) && s.judge.Now().Status == dashboard.OnAir
	})
}

func TestAnExportWaitsForAMatchThatIsClosingBehindAnother(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := testConfig(t)
		s := start(t, cfg, false)
		await(t, "it has had video", func() bool {
			_, err := s.intake.Submit(ledger.Handover{Feed: "main", Index: "0", Layers: ingest.Synthetic(ledger.WithLadder(s.seat.Status().Format), 1)})
			return err == nil
		})
		client := must(control.NewClient(cfg, s.admin.URL))
		for _, title := range []string{"Rehearsal", "Final"} {
			must(client.Order(t.Context(), control.Order{Action: programme.Start, Title: title}))
			must(client.Order(t.Context(), control.Order{Action: programme.End}))
		}
		if m, found := must(library.OpenMatch(t.Context(), cfg, "", s.admin.URL, 3)).Whole().Find(3); !found || m.Closing {
			t.Errorf("it has not waited for %+v", m)
		}
	})
}
