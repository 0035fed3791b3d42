//go:build browser

package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"layermesh/internal/ledger/ingest"
)

func TestTwoMatchesPlayFromOneOriginTrackerAndRelay(t *testing.T) {
	t.Parallel()
	file, public, tracker, cache := filepath.Join(t.TempDir(), "origin.toml"), newAddress(), newAddress(), newAddress()
	must(0, os.WriteFile(file, []byte("[[channel]]\nname = 'north'\n[[channel]]\nname = 'south'\n"), 0o600))
	data, admin := t.TempDir(), newAddress()
	north := &origin{t: t, dues: map[int]float64{}, ladder: small, admin: "http://" + admin + "/channels/north", token: filepath.Join(data, "ingest.token")}
	north.args = []string{"origin", "-c", file, "--data", data, "--admin", admin, "--listen", public}
	north.env = append(os.Environ(), "LAYERMESH_ORIGIN_LAYERS_KBPS=200,300,500", "LAYERMESH_ORIGIN_DELAY_MS=5000", "LAYERMESH_ORIGIN_TRACKERS=http://"+tracker, "LAYERMESH_ORIGIN_RELAYS=http://"+cache)
	north.start()
	south := &origin{t: t, dues: map[int]float64{}, ladder: small, admin: "http://" + admin + "/channels/south", token: north.token}
	stopped := north.playClip()
	south.playClip()
	start(t, exec.Command(layermesh, "tracker", north.link.String(), "--listen", tracker))
	start(t, exec.Command(layermesh, "relay", north.link.String(), "--listen", cache))
	for _, server := range []string{tracker, cache} {
		eventually(t, server+" to take up the second channel", func() bool {
			reply, err := http.Get("http://" + server + "/channels/south/healthz")
			return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
		})
	}

	first, second, board := open(t, north.link), newTab(t), newTab(t)
	second.do(chromedp.Navigate("http://" + public + "/channels/south"))
	first.watch(2)
	second.watch(2)
	board.do(chromedp.Navigate("http://me:" + must(ingest.ReadToken(filepath.Join(data, "admin.token"))) + "@" + admin))
	board.until(`document.querySelector("#lineup [aria-current]")?.dataset.name === "north" && !document.querySelector("#monitor video").hidden`)

	stopped.Store(true)
	board.until(`document.querySelector("#lineup [data-name=north]").className === "bad"`)
	second.watch(3)
	board.insist(`document.querySelector("#lineup [data-name=south] em").textContent.startsWith("On air")`)
	board.do(chromedp.Click("#lineup [data-name=south]"))
	board.until(`document.querySelector("#name")?.textContent.startsWith("south.")`)
}
