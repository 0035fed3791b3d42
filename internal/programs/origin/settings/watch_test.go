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
		rollout := WatchRollout(mustLoad(Load(path, nil)), path, nil, slog.New(slog.DiscardHandler))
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
