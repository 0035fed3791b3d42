package main

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const deadLink = "http://127.0.0.1:1/#name=final&key=AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8"

// runFor runs a command line for at most a time, and returns its status and all that it said.
func runFor(t *testing.T, limit time.Duration, args ...string) (int, string) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	var out bytes.Buffer
	return run(ctx, args, &out, &out), out.String()
}

// keepFile writes a file, and returns a check that it is still as written.
func keepFile(t *testing.T, path string, data []byte) (check func(after string)) {
	t.Helper()
	if err := os.WriteFile(path, data, 0o644); err != nil {
		t.Fatal(err)
	}
	return func(after string) {
		t.Helper()
		if now, err := os.ReadFile(path); !bytes.Equal(now, data) {
			t.Errorf("%s: %s had %d bytes, and now has %d others (%v)", after, filepath.Base(path), len(data), len(now), err)
		}
	}
}

func TestWatchKeepsAnEarlierRecording(t *testing.T) {
	for name, more := range map[string][]string{"a bad flag": {"--udp", "nonsense"}, "a broadcast that is over": nil} {
		file := filepath.Join(t.TempDir(), "match.mp4")
		kept := keepFile(t, file, []byte("the first half"))
		runFor(t, time.Second, append([]string{"watch", deadLink, "--quiet", "-o", file}, more...)...)
		kept("watch -o, with " + name)
	}
}

func TestPreviewKeepsItsOwnInput(t *testing.T) {
	clip, err := os.ReadFile(twoSeconds(t))
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	input := filepath.Join(dir, "1.mp4")
	kept := keepFile(t, input, clip)
	runFor(t, time.Minute, "encode", input, "--preview", dir, "--size", "128x128")
	kept("encode 1.mp4 --preview .")

	kept = keepFile(t, filepath.Join(dir, "2.mp4"), clip)
	runFor(t, time.Minute, "encode", filepath.Join(dir, "misspelt.mp4"), "--preview", dir, "--size", "128x128")
	kept("a preview of a file that is not there")
}

const notedScenario = `# A week's notes on why each figure is what it is.
viewers = 5
ramp_s = 2
score_from_s = 5
duration_s = 12
stream = {segment_ms = 1000, delay_ms = 4000, layers_kbps = [400]}
origin = {upload_mbps = 10}
network = {rtt_ms = [20, 80]}
class = [{name = "a", share = 1, upload_mbps = [1, 2], download_mbps = [10, 20]}]
`

func TestOutKeepsFilesThatNoRunWrote(t *testing.T) {
	dir := t.TempDir()
	scenario := filepath.Join(dir, "scenario.toml")
	keptScenario := keepFile(t, scenario, []byte(notedScenario))
	keptLog := keepFile(t, filepath.Join(dir, "viewers-of-last-season.jsonl.gz"), []byte("the only copy"))
	runFor(t, time.Minute, "sim", scenario, "--quiet", "--viewers", "3", "--out", dir)
	keptScenario("sim --out")
	keptLog("sim --out")
}

func TestARunThatFailsKeepsTheLastRecord(t *testing.T) {
	scenario, out := filepath.Join(t.TempDir(), "small.toml"), t.TempDir()
	keepFile(t, scenario, []byte(notedScenario))
	if status, said := runFor(t, time.Minute, "sim", scenario, "--quiet", "--out", out); status != 0 {
		t.Fatal(said)
	}
	if status, _ := runFor(t, time.Minute, "sim", scenario, "--quiet", "--out", out, "--cpuprofile", filepath.Join(out, "no", "such")); status == 0 {
		t.Fatal("a bad flag was taken")
	}
	if status, said := runFor(t, time.Minute, "report", out); status != 0 {
		t.Errorf("a command that never ran has destroyed the record: %s", said)
	}
}

func TestNoLabCommandWritesOverAFileThatItDidNotMake(t *testing.T) {
	t.Chdir(t.TempDir())
	kept := keepFile(t, "small.toml", []byte(notedScenario))
	for range 2 { // each may replace its own
		for _, line := range []string{"sim small.toml --quiet --out a", "report a --svg charts"} {
			if status, said := runFor(t, time.Minute, strings.Fields(line)...); status != 0 {
				t.Fatal(said)
			}
		}
	}
	drawn, err := os.ReadFile(filepath.Join("charts", "layers.svg"))
	if err != nil {
		t.Fatal(err)
	}
	keptArticle := keepFile(t, "article.html", append([]byte("<!doctype html><title>Mine</title><p>As this shows:"), drawn...))
	keptChart := keepFile(t, filepath.Join("charts", "layers.svg"), []byte("<svg>drawn by hand</svg>"))
	keptLog := keepFile(t, "origin.jsonl", []byte(`{"level":"INFO"}`))
	for _, line := range []string{"report a --out small.toml", "report a --out article.html", "report a --svg charts", "sim small.toml --quiet --cpuprofile small.toml", "explore --seed 1 --out ."} {
		if status, said := runFor(t, time.Minute, strings.Fields(line)...); status == 0 {
			t.Errorf("%s was not refused: %s", line, said)
		}
		kept(line)
		keptChart(line)
		keptLog(line)
		keptArticle(line)
	}
}

func TestAnOriginKeepsWhatItFindsInANewDataFolder(t *testing.T) {
	for _, name := range []string{"link", "current"} {
		dir := t.TempDir()
		kept := keepFile(t, filepath.Join(dir, name), []byte("notes of my own"))
		runFor(t, time.Second, "keygen", filepath.Join(dir, "origin.key"))
		runFor(t, time.Second, "origin", "--data", dir, "--new", "--listen", "127.0.0.1:0", "--admin", "127.0.0.1:0")
		kept("origin --data")
	}
}

func TestOutKeepsARecordsScenarioThatWasEdited(t *testing.T) {
	t.Chdir(t.TempDir())
	keepFile(t, "small.toml", []byte(notedScenario))
	scenario := filepath.Join("a", "scenario.toml")
	for _, from := range []string{"small.toml", scenario} {
		if status, said := runFor(t, time.Minute, "sim", from, "--quiet", "--out", "a"); status != 0 {
			t.Fatal(said)
		}
	}
	text, _ := os.ReadFile(scenario)
	kept := keepFile(t, scenario, bytes.Replace(text, []byte("viewers = 5"), []byte("viewers = 6"), 1))
	runFor(t, time.Minute, "sim", "small.toml", "--quiet", "--out", "a")
	kept("sim --out")
}
