package origin

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/streamlink"
)

func TestAnUpgradeThatBeginsAnotherBroadcastKeepsItsLinkSecret(t *testing.T) {
	cfg := testConfig(t)
	must(0, os.CopyFS(cfg.Data, os.DirFS("../../ledger/upgrade/testdata/0.2")))
	must(0, os.RemoveAll(filepath.Join(cfg.Data, currentFile)))
	if status, body := get(http.DefaultClient, start(t, cfg, false).public.url+streamlink.LinkPath); status != http.StatusNotFound {
		t.Errorf("a stranger got %d %s", status, body)
	}
}

func TestALinkThatAnUpgradeKeptSecretStaysSoAfterALostDisk(t *testing.T) {
	cfg := testConfig(t)
	cfg.Name = "final"
	marker := filepath.Join(cfg.Data, unlistedFile)
	must(0, os.WriteFile(marker, nil, 0o600))
	hand := func(s running, index int, receipt string) (ingest.Ack, error) {
		client := must(ingest.NewClient(s.admin.url, must(ingest.ReadToken(filepath.Join(cfg.Data, ingestTokenFile)))))
		return client.Put(t.Context(), ingest.Segment{Feed: "main", Index: index, Ready: time.Now(), Layers: [][]byte{{1}, {2}}}, receipt)
	}
	s := start(t, cfg, true)
	var ack ingest.Ack
	await(t, "a segment is taken", func() bool {
		ack, _ = hand(s, 0, "")
		return ack.Seq > 0
	})
	must(0, errors.Join(s.stop(), os.Remove(marker), os.RemoveAll(filepath.Join(cfg.Data, broadcastsDir))))
	s = start(t, cfg, false)
	await(t, "it knows that the link is secret", func() bool {
		status, body := get(http.DefaultClient, s.public.url+streamlink.LinkPath)
		if status == http.StatusOK {
			t.Fatalf("a stranger got %s", body)
		}
		hand(s, 1, ack.Receipt)
		return status == http.StatusNotFound
	})
	must(os.Stat(marker))
}
