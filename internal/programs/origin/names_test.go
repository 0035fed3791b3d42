package origin

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

// found waits until something has shown an origin how far its broadcast had got.
func (r running) found(t *testing.T) running {
	await(t, "it has been shown the past", func() bool { return r.seat.Status().Last.Seq > 0 })
	return r
}

// released gives an origin the operator's word to go on, if it is waiting for that.
func (r running) released(t *testing.T) running {
	await(t, "it is on air", func() bool {
		return !r.seat.Status().Programme.Held || r.desk.Obey(t.Context(), control.Order{Action: programme.Start}) == nil
	})
	return r
}

func TestOnlyAFolderThatKnowsEveryNameOfItsKeyBeginsOneAsItIsGiven(t *testing.T) {
	memnet.Test(t, testOnlyAFolderThatKnowsEveryNameOfItsKeyBeginsOneAsItIsGiven)
}

func testOnlyAFolderThatKnowsEveryNameOfItsKeyBeginsOneAsItIsGiven(t *testing.T) {
	begin := func(cfg settings.Config, name string, isNew bool) string {
		cfg.Name = name
		s := start(t, cfg, isNew)
		defer s.stop()
		return s.broadcast.Name
	}
	cfg := testConfig(t)
	backup, semi := cfg, begin(cfg, "semi", true)
	backup.Data = t.TempDir()
	must(0, os.CopyFS(backup.Data, os.DirFS(cfg.Data)))
	final, again := begin(cfg, "final", true), begin(backup, "final", true)
	if resumed := begin(backup, "final", false); semi != "semi" || final != "final" || again == final || resumed != again {
		t.Errorf("the folder began %q and %q; its backup began %q, and resumed %q", semi, final, again, resumed)
	}
}

func TestAGroupThatRelease03PreparedBeginsUnlessItsFolderIsACopy(t *testing.T) {
	memnet.Test(t, testAGroupThatRelease03PreparedBeginsUnlessItsFolderIsACopy)
}

func testAGroupThatRelease03PreparedBeginsUnlessItsFolderIsACopy(t *testing.T) {
	cfg := testConfig(t)
	cfg.Member, cfg.Members = "127.0.0.1:1", []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}
	must(folder.NewGroup(cfg, lineup.Main))
	f, path := folder.Peek(cfg.Data), filepath.Join(cfg.Data, folder.BeginFile)
	must(0, os.Remove(path+folder.BirthSuffix))
	if !must(f.Choose(cfg, false)).New {
		t.Error("it does not begin")
	}
	must(0, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	if must(f.Choose(cfg, false)).New == f.Backdated(folder.BeginFile) {
		t.Errorf("on %s, a copy begins", runtime.GOOS)
	}
}

func TestTheNextBroadcastOfAChannelWithAProgrammeBeginsOffAir(t *testing.T) {
	memnet.Test(t, testTheNextBroadcastOfAChannelWithAProgrammeBeginsOffAir)
}

func testTheNextBroadcastOfAChannelWithAProgrammeBeginsOffAir(t *testing.T) {
	cfg := testConfig(t)
	s := start(t, cfg, false)
	must(0, s.desk.Obey(t.Context(), control.Order{Action: programme.Start, Title: "Final"}))
	await(t, "the folder says so", func() bool { return s.folder.Has(folder.PlannedFile) })
	s.stop()
	if !s.folder.HadProgramme(s.broadcast.Key) {
		t.Error("its own note does not count")
	}
	for _, name := range []string{folder.PlannedFile, folder.UsedFile + folder.BirthSuffix} { // as release 0.3 left it
		must(0, os.Remove(filepath.Join(cfg.Data, name)))
	}
	s = start(t, cfg, true)
	await(t, "it is off air", func() bool { return s.judge.Now().Status == dashboard.OffAir })
	must(0, s.folder.Note(folder.PlannedFile, ""))
	handInRun(t, s.released(t), "a", 0, 1)
	await(t, "the channel has no programme", func() bool { return !s.folder.Has(folder.PlannedFile) })
}

func TestATrialWithNoiseLeavesANewBroadcastOffAir(t *testing.T) {
	memnet.Test(t, testATrialWithNoiseLeavesANewBroadcastOffAir)
}

func testATrialWithNoiseLeavesANewBroadcastOffAir(t *testing.T) {
	cfg := testConfig(t)
	s := start(t, cfg, false)
	must(0, s.desk.Obey(t.Context(), control.Order{Action: programme.Start, Title: "Final"}))
	await(t, "the folder says so", func() bool { return s.folder.Has(folder.PlannedFile) })
	s.stop()
	cfg.Synthetic = true
	s = start(t, cfg, true)
	if time.Sleep(time.Second); s.seat.Status().Programme.OnAir() {
		t.Error("it is on air, for whatever feeds it next")
	}
}
