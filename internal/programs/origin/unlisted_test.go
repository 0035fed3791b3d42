package origin

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/programme"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
)

func TestAnUpgradeThatBeginsAnotherBroadcastKeepsItsLinkSecret(t *testing.T) {
	memnet.Test(t, testAnUpgradeThatBeginsAnotherBroadcastKeepsItsLinkSecret)
}

func testAnUpgradeThatBeginsAnotherBroadcastKeepsItsLinkSecret(t *testing.T) {
	cfg := testConfig(t)
	must(0, os.CopyFS(cfg.Data, os.DirFS("../../ledger/upgrade/testdata/0.2")))
	must(0, os.RemoveAll(filepath.Join(cfg.Data, folder.CurrentFile)))
	if status, body := get(http.DefaultClient, start(t, cfg, false).public.URL+streamlink.LinkPath); status != http.StatusNotFound {
		t.Errorf("a stranger got %d %s", status, body)
	}
}

// The operator has kept only the key and the tokens.
func TestAfterALostDiskTheLinkIsPublicOnlyIfAReceiptShowsThatItWas(t *testing.T) {
	for name, c := range map[string]struct {
		secret, receipt bool
		want            int
	}{
		"secret":                  {true, true, http.StatusNotFound},
		"secret, with no receipt": {true, false, http.StatusNotFound},
		"public":                  {false, true, http.StatusOK},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			cfg := testConfig(t)
			cfg.Name = "final"
			marker := filepath.Join(cfg.Data, folder.UnlistedFile)
			if c.secret {
				must(0, os.WriteFile(marker, nil, 0o600))
			}
			s := start(t, cfg, true)
			hand := func(index int, receipt string) ingest.Ack {
				client := must(ingest.NewClient(s.admin.URL, must(ingest.ReadToken(filepath.Join(cfg.Data, folder.IngestTokenFile)))))
				ack, _ := client.Put(t.Context(), ingest.Segment{Feed: "main", Index: index, Ready: time.Now(), Layers: [][]byte{{1}, {2}}}, receipt)
				return ack
			}
			var ack ingest.Ack
			await(t, "a segment is taken", func() bool {
				ack = hand(0, "")
				return ack.Seq > 0
			})
			st := s.seat.Status()
			last := must(stream.Heading{Seq: st.Last.Seq, Due: st.Last.Due, Format: st.Format}.Sign(s.broadcast.Key, cfg.Name, [][]byte{{1}, {2}}))
			must(0, errors.Join(s.stop(), os.RemoveAll(marker), os.RemoveAll(filepath.Join(cfg.Data, folder.BroadcastsDir))))

			s = start(t, cfg, false)
			if status, body := get(http.DefaultClient, s.public.URL+streamlink.LinkPath); status == http.StatusOK {
				t.Fatalf("before any witness, a stranger got %s", body)
			}
			if !c.receipt {
				ack.Receipt = ""
				s.seat.Witness(last.Manifest)
			}
			for range 2 {
				await(t, "it is serving", func() bool {
					hand(1, ack.Receipt)
					_ = s.desk.Obey(t.Context(), control.Order{Action: programme.Start, Title: "Final"}) // it is refused until there has been a witness, and once it is on air
					return s.seat.Status().Serving
				})
				if status, body := get(http.DefaultClient, s.public.URL+streamlink.LinkPath); status != c.want {
					t.Fatalf("a stranger got %d %s, want %d", status, body, c.want)
				}
				must(0, s.stop())
				s = start(t, cfg, false)
			}
		})
	}
}
