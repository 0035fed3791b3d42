package origin

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/diary"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/tally"
	"layermesh/internal/programs/summary"
)

// playMatch airs a short match, which so many viewers watch for a second, and stops the origin.
func playMatch(t *testing.T, cfg settings.Config, viewers float64) {
	cfg.Synthetic = true
	s := start(t, cfg, true)
	await(t, "it is on air", func() bool { return s.judge.Now().Seq > 2 })
	must(must(control.NewClient(cfg, s.admin.URL)).Order(t.Context(), control.Order{Action: programme.End}))
	second := wire.Experience{Number: 1, Kind: diary.Kind("phone", "wifi", "mesh"), Span: time.Second}
	second.Watched[0] = time.Second
	s.tally.Hear(tracker.Testimony{Experience: second, Until: s.seat.Status().Time, Viewers: viewers})
	must(0, s.stop())
}

func wantSecondsWatched(t *testing.T, cfg settings.Config, want int) {
	t.Helper()
	if sum, err := tally.Summarise(t.Context(), cfg, "", "", 1); err != nil || int(sum.Minutes*60+0.5) != want || sum.Doubts != nil {
		t.Fatalf("got %v s with the doubts %q (%v), want %d s", sum.Minutes*60, sum.Doubts, err, want)
	}
}

func TestASummaryOutlivesTheLedgerAndDoesNotPassToAnotherKey(t *testing.T) {
	memnet.Test(t, testASummaryOutlivesTheLedgerAndDoesNotPassToAnotherKey)
}

func testASummaryOutlivesTheLedgerAndDoesNotPassToAnotherKey(t *testing.T) {
	cfg := testConfig(t)
	cfg.Name, cfg.Key = "final", filepath.Join(t.TempDir(), "key")
	must(folder.CreateSigningKey(cfg.Key))
	playMatch(t, cfg, 3)
	must(0, os.RemoveAll(filepath.Join(cfg.Data, folder.BroadcastsDir)))
	if sum, err := tally.Summarise(t.Context(), cfg, "", "", 1); err != nil || int(sum.Minutes*60+0.5) != 3 || len(sum.Doubts) != 1 {
		t.Fatalf("with no ledger to vouch for it, it has %v s and the doubts %q (%v)", sum.Minutes*60, sum.Doubts, err)
	}

	cfg.Key = filepath.Join(t.TempDir(), "key")
	must(folder.CreateSigningKey(cfg.Key))
	playMatch(t, cfg, 1)
	wantSecondsWatched(t, cfg, 1)
}

func TestASummaryOutlivesItsVideo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := testConfig(t)
		playMatch(t, cfg, 3)
		name := must(folder.Peek(cfg.Data).Broadcast(cfg))
		must(0, start(t, cfg, true).stop())
		for _, video := range append(must(filepath.Glob(filepath.Join(cfg.ArchiveRoot(), name+"~*"))), filepath.Join(cfg.Data, folder.BroadcastsDir, name)) {
			must(0, os.RemoveAll(video))
		}
		if sum, err := tally.Summarise(t.Context(), cfg, name, "", 1); err != nil || int(sum.Minutes*60+0.5) != 3 {
			t.Errorf("it has %v s (%v)", sum.Minutes*60, err)
		}
	})
}

func TestSummariesThatAreFiledByNameAloneOpenBeforeAndAfterAStart(t *testing.T) {
	memnet.Test(t, testSummariesThatAreFiledByNameAloneOpenBeforeAndAfterAStart)
}

func testSummariesThatAreFiledByNameAloneOpenBeforeAndAfterAStart(t *testing.T) {
	cfg := testConfig(t)
	cfg.Name = "final"
	playMatch(t, cfg, 3)
	labelled := must(filepath.Glob(filepath.Join(filepath.Join(cfg.Data, "summaries"), "*")))[0]
	must(0, os.Rename(labelled, filepath.Join(filepath.Join(cfg.Data, "summaries"), cfg.Name)))
	wantSecondsWatched(t, cfg, 3)
	must(0, start(t, cfg, false).stop())
	must(os.Stat(labelled))
	wantSecondsWatched(t, cfg, 3)
}

func TestASummarySaysWhenMembersCouldNotBeAsked(t *testing.T) {
	memnet.Test(t, testASummarySaysWhenMembersCouldNotBeAsked)
}

func testASummarySaysWhenMembersCouldNotBeAsked(t *testing.T) {
	g := newTeam(t, 3)
	g.encoder().more(t, 5)
	stopped := (g.leader() + 1) % 3
	g.members[stopped].awaitArchived(t, 2)
	g.crash(stopped)
	for member, want := range map[int]string{stopped: "one member's disk alone", (stopped + 1) % 3: g.cfgs[stopped].Member + " could not be asked"} {
		var sum summary.Summary
		await(t, "it gives a summary", func() bool {
			var err error
			sum, err = tally.Summarise(t.Context(), g.cfgs[member], "", "", 0)
			return err == nil
		})
		if !strings.Contains(strings.Join(sum.Sentences(), " "), want) {
			t.Errorf("it says %q, and not %q", sum.Sentences(), want)
		}
	}
}
