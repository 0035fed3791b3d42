package origin

import (
	"os"
	"testing"

	"layermesh/internal/network/ports"
	"layermesh/internal/network/programme"
)

func TestAnEarlierBroadcastsSummaryIsItsOwnAndIsOver(t *testing.T) {
	cfg := testConfig(t)
	cfg.Admin = ports.Loopback()
	play := func(name string) running {
		cfg.Name = name
		s := start(t, cfg, true)
		must(must(NewClient(cfg, "")).Order(t.Context(), Order{Action: programme.Start, Title: name}))
		handInRun(t, s, name, 0, 2)
		return s
	}
	play("spring").stop()
	backup := cfg
	backup.Data = t.TempDir()
	must(0, os.CopyFS(backup.Data, os.DirFS(cfg.Data)))
	play("autumn")
	if sum := must(Summarise(t.Context(), backup, "spring", "", 1)); sum.Title != "spring" {
		t.Errorf("the backup's match is summed up as %q", sum.Title)
	}
	if sum := must(Summarise(t.Context(), cfg, "spring", "", 1)); sum.Title != "spring" || sum.Live {
		t.Errorf("the earlier match is %q, and is live: %v", sum.Title, sum.Live)
	}
}
