package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSwarmStartsItsOwnHostsAndPrintsTheScore(t *testing.T) {
	t.Parallel()
	const brief = `
		viewers = 6
		duration_s = 2
		stream = {segment_ms = 100, delay_ms = 1000, layers_kbps = [100]}
		origin = {upload_mbps = 2}
		network = {rtt_ms = [10, 10]}
		class = [{name = "all", share = 1.0, upload_mbps = [1, 1], download_mbps = [5, 5]}]`
	dir := t.TempDir()
	path := filepath.Join(dir, "brief.toml")
	if err := os.WriteFile(path, []byte(brief), 0o644); err != nil {
		t.Fatal(err)
	}
	printed, err := program(t, "swarm", path, "--out", dir, "--viewers", "9", "--processes", "3").CombinedOutput()
	for _, want := range []string{"9 viewers for 2s, on 3 hosts", "layermesh watch 'http://127.0.0.1:", "0 lost", "violations"} {
		if err != nil || !strings.Contains(string(printed), want) {
			t.Fatalf("%v; no %q in:\n%s", err, want, printed)
		}
	}
}

func TestSwarmAndDemoSayWhatIsWrong(t *testing.T) {
	swarm := "swarm herd --viewers 9 --out " + filepath.ToSlash(t.TempDir())
	for line, want := range map[string]string{
		"swarm herd":                     "--out",
		swarm + " --rank 1":              "--rank needs --hosts",
		swarm + " --hosts a,b --rank 0":  "LAYERMESH_SECRET",
		swarm + " --gateway nowhere":     "the gateway for real viewers",
		swarm + " --data " + os.DevNull:  "--data",
		"swarm rtc-hybrid --out nowhere": "a swarm has no CDN",
		"demo --dashboard nowhere":       "the dashboard",
		"demo --listen nowhere":          "the gateway for real viewers",
	} {
		var stderr strings.Builder
		cmd := program(t, strings.Fields(line)...)
		cmd.Stderr = &stderr
		if err := cmd.Run(); err == nil || !strings.Contains(stderr.String(), want) || strings.Count(stderr.String(), "\n") != 1 {
			t.Errorf("%s: %v, %q; want one line with %q", line, err, &stderr, want)
		}
	}
}
