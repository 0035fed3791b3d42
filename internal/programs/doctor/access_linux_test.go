package doctor

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAKeyThatOnlyAnotherGroupMayReadIsFound(t *testing.T) {
	const nobody = 65534
	cfg := someSettings(t)
	broadcast(t, cfg)
	key := filepath.Join(cfg.Data, "origin.key")
	if err := os.Chmod(key, 0o640); err != nil {
		t.Fatal(err)
	}
	owners := func(path string) (uint32, bool) {
		if filepath.Base(path) == filepath.Base(key) {
			return 0, true
		}
		return nobody, true
	}
	for running, verdict := range map[bool]Verdict{false: Fail, true: Warn} {
		f, _ := judgeOwners(cfg, running, owners, inGroup)
		want(t, f, verdict, "origin.key")
		if f, found := judgeOwners(cfg, running, owners, anyGroup); found {
			t.Errorf("for one of the group: %+v", f)
		}
	}
	if !inGroup(uint32(os.Getuid()), key) {
		t.Error("its maker is not in its group")
	}
}
