package origin

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/programs/origin/folder"
)

func TestCheckRefusesAnEmptyToken(t *testing.T) {
	memnet.Test(t, testCheckRefusesAnEmptyToken)
}

func testCheckRefusesAnEmptyToken(t *testing.T) {
	cfg := testConfig(t)
	start(t, cfg, false).stop()
	for _, name := range []string{folder.IngestTokenFile, folder.AdminTokenFile} {
		path := filepath.Join(cfg.Data, name)
		os.WriteFile(path, nil, 0o600)
		refused(t, cfg, false, name)
		if _, err := Check(cfg); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("with an empty %s, the check says %v", name, err)
		}
		os.Remove(path) // the origin would make another
		if _, err := Check(cfg); err != nil {
			t.Errorf("with no %s, the check says %v", name, err)
		}
	}
}

func TestAnUploadUnderTheSavedLadderIsRefused(t *testing.T) {
	memnet.Test(t, testAnUploadUnderTheSavedLadderIsRefused)
}

func testAnUploadUnderTheSavedLadderIsRefused(t *testing.T) {
	cfg := testConfig(t)
	cfg.LayersKbps = nil
	s := start(t, cfg, false)
	must(s.encoder(1000, 3000, 4000).Put(t.Context(), segment(0, 3), ""))
	s.stop()
	cfg.UploadMbps = 6
	if _, err := Check(cfg); err == nil || !strings.Contains(err.Error(), "upload_mbps") {
		t.Errorf("the check says %v", err)
	}
	refused(t, cfg, false, "upload_mbps")
	cfg.UploadMbps = 8
	if saved, err := Check(cfg); err != nil || !slices.Equal(saved.Ladder, []int{1000, 3000, 4000}) {
		t.Errorf("the check finds %+v, %v", saved, err)
	}
	start(t, cfg, false)
}

func TestCheckKnowsAFolderWithNoTraceOfItsBroadcast(t *testing.T) {
	memnet.Test(t, testCheckKnowsAFolderWithNoTraceOfItsBroadcast)
}

func testCheckKnowsAFolderWithNoTraceOfItsBroadcast(t *testing.T) {
	cfg := testConfig(t)
	for i, want := range []bool{false, false, true} {
		if saved := must(Check(cfg)); saved.Lost != want {
			t.Errorf("at step %d, it finds %+v", i, saved)
		}
		if i == 0 {
			s := start(t, cfg, false)
			s.insist(t, 0)
			s.stop()
		} else {
			os.RemoveAll(filepath.Join(cfg.Data, folder.BroadcastsDir))
		}
	}
}

func TestCheckRefusesAMembersFolderWithALoneOriginsSettings(t *testing.T) {
	memnet.Test(t, testCheckRefusesAMembersFolderWithALoneOriginsSettings)
}

func testCheckRefusesAMembersFolderWithALoneOriginsSettings(t *testing.T) {
	g := newTeam(t, 3)
	cfg := g.cfgs[0]
	cfg.Member, cfg.Members = "", nil
	if _, err := Check(cfg); err == nil || !strings.Contains(err.Error(), "belongs to a member") {
		t.Errorf("the check says %v", err)
	}
}
