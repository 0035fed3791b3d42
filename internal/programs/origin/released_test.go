package origin

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/export"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/tally"
)

// unpack makes a data folder of one that testdata/make-folder has had a release write. Its ledger is given the birth of its new marker, so that it is no copy.
func unpack(t *testing.T, release string) settings.Config {
	cfg := testConfig(t)
	cfg.SegmentMs, cfg.LayersKbps = 1000, []int{200}
	packed := must(zip.OpenReader(filepath.Join("testdata", release+".zip")))
	defer packed.Close()
	must(0, os.CopyFS(cfg.Data, packed))

	folder, marker := filepath.Split(must(filepath.Glob(filepath.Join(cfg.Data, folder.BroadcastsDir, "*", "saves-*")))[0])
	head := filepath.Join(folder, ledger.HeadFile)
	line, _, _ := bytes.Cut(must(os.ReadFile(head)), []byte("\n"))
	line = regexp.MustCompile(`"Birth":"[^"]*"`).ReplaceAll(line, fmt.Appendf(nil, `"Birth":%q`, store.Peek(folder).Birth(marker)))
	sum := sha256.Sum256(append(line, '\n'))
	must(0, os.WriteFile(head, fmt.Appendf(nil, "%s\n%x\n", line, sum[:16]), 0o600))
	return cfg
}

func exportOf(t *testing.T, cfg settings.Config, id uint32) export.Result {
	kept := must(library.OpenMatch(t.Context(), cfg, "", "", id))
	return must(must(export.Select(t.Context(), kept.Stock, kept.Read, must(kept.Match(id)))).Write(t.Context(), 1, &nowhere{}))
}

// wantUnsealed requires the match that the release had ended to be all there, and to be said not to be proved.
func wantUnsealed(t *testing.T, cfg settings.Config) {
	t.Helper()
	m, got := must(must(library.OpenArchive(t.Context(), cfg, "", "")).Match(2)), exportOf(t, cfg, 2)
	if m.Title != "Semi-final" || got.Segments < 4 || got.Segments != int(m.Last) || got.Lacks() || !errors.Is(got.Unproved, programme.ErrUnsealed) {
		t.Errorf("the export of %+v is %+v", m, got)
	}
	if sum := must(tally.Summarise(t.Context(), cfg, "", "", 2)); sum.Minutes == 0 || !strings.Contains(strings.Join(sum.Doubts, " "), "earlier release") {
		t.Errorf("its summary has %v minutes, and the doubts %q", sum.Minutes, sum.Doubts)
	}
}

func TestAFolderWithNoSealsOpensWholeAndGoesOnWithItsLiveMatch(t *testing.T) {
	for _, release := range []string{"0.3", "0.4"} {
		memnet.Run(t, release, func(t *testing.T) {
			cfg := unpack(t, release)
			wantUnsealed(t, cfg)
			before := exportOf(t, cfg, 3)
			if !before.Open || before.Unproved != nil || before.Segments < 2 || before.Lacks() {
				t.Errorf("the export of the live match is %+v", before)
			}

			s := start(t, cfg, false)
			time.Sleep(3 * library.RecallEvery)
			wantUnsealed(t, cfg)
			p := s.seat.Status().Programme
			if !p.OnAir() || len(p.Matches) != 3 || slices.ContainsFunc(p.Matches, func(m programme.Match) bool { return m.Restored }) {
				t.Fatalf("it has the programme %+v", p)
			}
			e := startEncoder(t, cfg.Format(), must(s.folder.Token(folder.IngestTokenFile)), s.admin.Addr().String())
			e.more(t, 2)
			must(0, s.desk.Obey(t.Context(), control.Order{Action: programme.End}))
			after := exportOf(t, cfg, 3)
			if e.acked()[0].Seq != before.Span.Last+1 || after.Span != before.Span || after.Unproved != nil || after.Open || after.Lacks() { // what it has had since is noise
				t.Errorf("it went on with %d, and the export is then %+v", e.acked()[0].Seq, after)
			}
		})
	}
}
