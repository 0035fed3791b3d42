package origin

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/lab/script"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/tally"
)

func TestAnEarlierBroadcastsSummaryIsItsOwnAndIsOver(t *testing.T) {
	memnet.Test(t, testAnEarlierBroadcastsSummaryIsItsOwnAndIsOver)
}

func testAnEarlierBroadcastsSummaryIsItsOwnAndIsOver(t *testing.T) {
	cfg := testConfig(t)
	cfg.Admin = ports.Loopback()
	play := func(name string) running {
		cfg.Name = name
		s := start(t, cfg, true)
		must(must(control.NewClient(cfg, "")).Order(t.Context(), control.Order{Action: programme.Start, Title: name}))
		handInRun(t, s, name, 0, 2)
		return s
	}
	play("spring").stop()
	backup := cfg
	backup.Data = t.TempDir()
	must(0, os.CopyFS(backup.Data, os.DirFS(cfg.Data)))
	play("autumn")
	if sum := must(tally.Summarise(t.Context(), backup, "spring", "", 1)); sum.Title != "spring" {
		t.Errorf("the backup's match is summed up as %q", sum.Title)
	}
	if sum := must(tally.Summarise(t.Context(), cfg, "spring", "", 1)); sum.Title != "spring" || sum.Live {
		t.Errorf("the earlier match is %q, and is live: %v", sum.Title, sum.Live)
	}
}

// doubtsOf returns those of the summary of an archive that has a catalogue, a first segment, and one from after a lost disk.
func doubtsOf(t *testing.T, c archive.Catalogue) []string {
	cfg := testConfig(t)
	key := must(folder.CreateKey(filepath.Join(cfg.Data, "origin.key")))
	a, label := archive.New(archive.Config{Root: cfg.ArchiveRoot(), Limit: 1e9}), archive.LabelOf(stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: "final"})
	c.Format = cfg.Format()
	must(0, a.Learn(archive.Inventory{label: {Catalogue: c}}))
	for _, h := range []stream.Heading{{Seq: 1}, {Seq: 100, Breaks: 100}} {
		h.Format, h.Due = c.Format, time.Hour+time.Duration(h.Seq)*c.Format.Segment
		h.Run = stream.Run{Count: 1, Due: h.Due}
		must(0, a.Put(label, must(h.Sign(key, "final", [][]byte{{1}, {2}}))))
	}
	return must(tally.Summarise(t.Context(), cfg, "final", "", 0)).Doubts
}

func TestASummaryIsDoubtedIfTheListOfMatchesIsLost(t *testing.T) {
	memnet.Test(t, testASummaryIsDoubtedIfTheListOfMatchesIsLost)
}

func testASummaryIsDoubtedIfTheListOfMatchesIsLost(t *testing.T) {
	if doubts := doubtsOf(t, archive.Catalogue{}); !strings.Contains(strings.Join(doubts, " "), "matches has been lost") {
		t.Errorf("its doubts are %q", doubts)
	}
}

func TestASummaryIsDoubtedThoughOnlyTheManifestsShowARestore(t *testing.T) {
	memnet.Test(t, testASummaryIsDoubtedThoughOnlyTheManifestsShowARestore)
}

func testASummaryIsDoubtedThoughOnlyTheManifestsShowARestore(t *testing.T) {
	if len(doubtsOf(t, archive.Catalogue{At: time.Hour, Last: stream.Mark{Seq: 1}, Unplanned: true})) == 0 {
		t.Error("it has no doubt")
	}
}

func TestAGroupsEarlierBroadcastIsNotSaidToHaveBeenRestored(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		o := newOperator(t, script.Rand(7, 8))
		main := o.channels[0]
		o.recordOn(main)
		o.check()
		time.Sleep(30 * time.Second) // for the last reports
		o.stopAll()
		o.begin(main)
		o.startAll()
		sum := must(tally.Summarise(t.Context(), must(o.cfgs[0].Channel(main.name)), main.recordings[0].broadcast, "", 0))
		if len(sum.Doubts) != 1 || !strings.Contains(sum.Doubts[0], "one member's disk") {
			t.Errorf("its doubts are %q", sum.Doubts)
		}
	})
}
