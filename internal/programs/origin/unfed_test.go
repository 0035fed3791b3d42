package origin

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/programs/origin/folder"
)

func TestALinkThatWasNeverFedOutlivesAMoveOfItsFolder(t *testing.T) {
	memnet.Test(t, testALinkThatWasNeverFedOutlivesAMoveOfItsFolder)
}

func testALinkThatWasNeverFedOutlivesAMoveOfItsFolder(t *testing.T) {
	cfg := testConfig(t)
	cfg.Name, cfg.URL, cfg.RecoverS = "cup-final", "https://live.example.org", 1
	first := start(t, cfg, true)
	first.stop()
	moved := filepath.Join(t.TempDir(), "moved")
	if err := os.CopyFS(moved, os.DirFS(cfg.Data)); err != nil {
		t.Fatal(err)
	}
	cfg.Data = moved
	// It might be a backup from before the match, so neither start may sign. Each must say what does work.
	advice := regexp.MustCompile(`never been fed.*delete its line from (\S+), and start once with --new --name cup-final`)
	_, refusal := Start(t.Context(), cfg, Options{New: true, Log: quiet})
	var path string
	for _, err := range []error{refusal, must(Start(t.Context(), cfg, Options{Log: quiet})).Wait()} {
		if err == nil || !advice.MatchString(err.Error()) {
			t.Fatalf("got %v", err)
		}
		path = advice.FindStringSubmatch(err.Error())[1]
	}
	os.WriteFile(path, []byte(strings.Replace(string(must(os.ReadFile(path))), folder.UsedLine(first.broadcast)+"\n", "", 1)), 0o600)
	s := start(t, cfg, true)
	if ack := must(s.put(t, 0)); ack.Seq != 1 || s.Link().String() != first.Link().String() {
		t.Errorf("it began with segment %d at %v", ack.Seq, s.Link())
	}
}

// The feed is off, as at half time, so there is a witness and no segment.
func TestABroadcastThatIsRecoveredInAPauseIsTheFoldersOwn(t *testing.T) {
	memnet.Test(t, testABroadcastThatIsRecoveredInAPauseIsTheFoldersOwn)
}

func testABroadcastThatIsRecoveredInAPauseIsTheFoldersOwn(t *testing.T) {
	cfg := testConfig(t)
	cfg.Key, cfg.Name, cfg.URL = filepath.Join(t.TempDir(), "key"), "cup-final", "https://live.example.org"
	must(folder.CreateSigningKey(cfg.Key))
	first := start(t, cfg, true)
	last := must(first.put(t, 0))
	first.stop()
	cfg.Data = t.TempDir()
	second := start(t, cfg, false)
	r := must(http.NewRequest("GET", second.admin.URL+ingest.Path, nil))
	r.Header = http.Header{"Authorization": {"Bearer " + must(second.folder.Token(folder.IngestTokenFile))}, "Layermesh-Receipt": {last.Receipt}}
	must(http.DefaultClient.Do(r)).Body.Close()
	await(t, "the folder has the name", func() bool { return second.folder.Has(folder.CurrentFile) })
	second.stop()
	cfg.Name = ""
	if got := start(t, cfg, false).Link(); got.String() != first.Link().String() {
		t.Errorf("the link is now %v", got)
	}
}
