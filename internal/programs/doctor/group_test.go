package doctor

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/network/ports"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

func TestEachFaultOfAGroupIsNamed(t *testing.T) {
	type group = []dashboard.Member
	for name, c := range map[string]struct {
		spoil   func(g group) group
		verdict Verdict
		text    string
	}{
		"none":             {func(g group) group { return g }, OK, "b has the same broadcast, settings and time"},
		"two members":      {func(g group) group { return g[:2] }, Warn, "stops if either does"},
		"another key":      {func(g group) group { g[1].Status, g[1].Problem = "", "it has another key"; return g }, Fail, "b does not answer: it has another key"},
		"no majority":      {func(g group) group { g[1].Status, g[2].Status = "", ""; return g }, Fail, "1 of 3, itself included, which is no majority"},
		"no leader":        {func(g group) group { g[0].Leader = false; return g }, Fail, "none leads"},
		"other settings":   {func(g group) group { g[2].Settings["delay_ms"] = "6000"; return g }, Fail, `c has delay_ms "6000", and this member "8000"`},
		"a wrong clock":    {func(g group) group { g[1].Skew = -time.Minute; return g }, Fail, "the clock of b differs"},
		"a far member":     {func(g group) group { g[1].RoundTrip = 150 * time.Millisecond; return g }, Warn, "150ms"},
		"one too far":      {func(g group) group { g[1].RoundTrip = time.Second; return g }, Fail, "too far"},
		"a shared machine": {func(g group) group { g[2].Machine = g[0].Machine; return g }, Warn, "share a machine, and would fail together: a, c"},
		"a failing disk":   {func(g group) group { g[1].Status, g[1].Problem = dashboard.Failing, "the disk is full"; return g }, Fail, "b is failing: the disk is full"},
		"four members": {func(g group) group {
			g = append(g, g[2])
			g[3].Address, g[3].Machine = "d", "d"
			return g
		}, Warn, "can lose only 1, as one of 3 could"},
	} {
		var members group
		for _, address := range []string{"a", "b", "c"} {
			members = append(members, dashboard.Member{
				Address: address, Leader: address == "a", Status: dashboard.OnAir, Machine: address, Settings: map[string]string{"delay_ms": "8000"},
			})
		}
		found := judgeGroup("a", c.spoil(members))
		if !slices.ContainsFunc(found, func(f Finding) bool { return f.Verdict == c.verdict && strings.Contains(f.Text, c.text) }) ||
			slices.ContainsFunc(found, func(f Finding) bool { return f.Verdict != OK && (f.Verdict != c.verdict || f.Remedy == "") }) {
			t.Errorf("%s: %+v", name, found)
		}
	}
}

// awaitFinding runs the checks of an origin's machine until one on the topic comes out as wanted.
func awaitFinding(t *testing.T, cfg settings.Config, topic string, verdict Verdict, text string) {
	t.Helper()
	var found []Finding
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		found = answers(t, ForOrigin(t.Context(), cfg, "ffmpeg", func(streamlink.Link) []Check { return nil }), topic)
		if slices.ContainsFunc(found, func(f Finding) bool { return f.Verdict == verdict && strings.Contains(f.Text, text) }) {
			return
		}
	}
	t.Fatalf("got %+v, want %s with %q", found, verdict, text)
}

func TestARealGroupBeforeAndAfterItStarts(t *testing.T) {
	base := someSettings(t)
	base.Members = []string{ports.Loopback(), ports.Loopback(), ports.Loopback()}
	var members []settings.Config
	var secrets bytes.Buffer
	for i, address := range base.Members {
		cfg := base
		if cfg.Member, cfg.Data, cfg.Admin = address, t.TempDir(), ports.Loopback(); i == 0 {
			must(folder.NewGroup(cfg, lineup.Main))
			folder.Export(cfg, &secrets)
		} else {
			must(folder.Import(cfg, bytes.NewReader(secrets.Bytes())))
		}
		members = append(members, cfg)
	}
	a, b, c := members[0], members[1], members[2]
	awaitFinding(t, a, "group", Fail, b.Member+" cannot be reached")

	start := func(cfg settings.Config) context.CancelFunc {
		ctx, stop := context.WithCancel(t.Context())
		o, stopped := must(origin.Start(ctx, cfg, origin.Options{Log: quiet})), make(chan error)
		go func() { stopped <- o.Wait() }()
		t.Cleanup(func() { <-stopped })
		return stop
	}
	c.Page = "https://elsewhere.example.org"
	os.WriteFile(filepath.Join(c.Data, "ingest.token"), []byte("not-the-others-token"), 0o600)
	start(a)
	start(b)
	stopC := start(c)
	awaitFinding(t, a, "group", OK, "3 of 3 members answer")
	awaitFinding(t, a, "group", OK, b.Member+" has the same broadcast")
	awaitFinding(t, a, "group", Fail, c.Member+` has page "https://elsewhere.example.org"`)
	awaitFinding(t, a, "group", Fail, c.Member+" has a digest of ingest.token")
	if runtime.GOOS == "linux" {
		awaitFinding(t, a, "group", Warn, "share a machine")
	}
	stopC()
	awaitFinding(t, b, "group", Fail, c.Member+" does not answer: ")
	awaitFinding(t, b, "group", OK, "2 of 3 members answer")
}

func TestAnEnvironmentFileThatSystemdWouldMisreadIsFailed(t *testing.T) {
	for text, bad := range map[string]bool{
		"LINK=é\r\n": false, "\ufeff# mine\r\nLINK=a\r\n": false, "": false,
		"\ufeffLINK=a\n": true, "\xff\xfeL\x00": true, "LINK=caf\xe9\n": true,
	} {
		dir := t.TempDir()
		os.WriteFile(filepath.Join(dir, "relay.env"), []byte(text), 0o600)
		if found := answers(t, ForServices(dir), "files"); (len(found) > 0) != bad {
			t.Errorf("%q: %+v", text, found)
		}
	}
}
