package settings

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnEditOfTheRolloutCountsOnceTheFileIsSound(t *testing.T) {
	path := filepath.Join(t.TempDir(), "origin.toml")
	synctest.Test(t, func(t *testing.T) {
		const tables = "\n[[channel]]\nname = 'a'\n[[channel]]\nname = 'b'\nrollout_percent = 5\n"
		os.WriteFile(path, []byte("rollout_percent = 0"+tables), 0o600)
		current := Watch(mustLoad(Load(path, nil)), path, nil, slog.New(slog.DiscardHandler))
		rollout := func(channel string) int { return current(channel).RolloutPercent }
		for _, c := range []struct {
			text string
			want int
		}{{"", 0}, {"rollout_percent = " + tables, 0}, {"rollout_percent = 101" + tables, 0}, {"\ufeffrollout_percent = 40\r" + tables, 40}} {
			os.WriteFile(path, []byte(c.text), 0o600)
			for range 8 {
				time.Sleep(250 * time.Millisecond)
				rollout("a")
			}
			if rollout("a") != c.want || rollout("b") != 5 {
				t.Errorf("%q: got %d and %d", c.text, rollout("a"), rollout("b"))
			}
		}
	})
}

func TestEachLineThatSetsTheRolloutIsToldFromThoseThatItHides(t *testing.T) {
	const top, table = "rollout_percent = 100\n", "[[channel]]\nname = 'a'\n"
	path, below := filepath.Join(t.TempDir(), "origin.toml"), -1
	for _, c := range []struct {
		text    string
		environ []string
	}{{table, nil}, {top + table, nil}, {top + table, []string{envPrefix + "ROLLOUT_PERCENT=100"}}, {top + table + top, nil}} {
		os.WriteFile(path, []byte(c.text), 0o600)
		watch := Watch(mustLoad(Load(path, c.environ)), path, c.environ, slog.New(slog.DiscardHandler))
		if now := watch("a"); now.RolloutDepth != below+1 || now.Edited || now.Written.IsZero() {
			t.Errorf("%q: the depth is %d, and edited is %v", c.text, now.RolloutDepth, now.Edited)
		}
		if os.WriteFile(path, []byte(c.text+"#"), 0o600); !watch("a").Edited {
			t.Errorf("%q: an edit is not noticed at once", c.text)
		}
		below++
	}
}
