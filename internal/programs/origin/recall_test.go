package origin

import (
	"os"
	"path/filepath"
	"testing"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/programs/watch"
)

// Each process has its tracker on another port, so the viewer's old connection is its only way back.
func TestAViewerKeepsItsConnectionThroughRestarts(t *testing.T) {
	memnet.Test(t, testAViewerKeepsItsConnectionThroughRestarts)
}

func testAViewerKeepsItsConnectionThroughRestarts(t *testing.T) {
	cfg := testConfig(t)
	cfg.UDP, cfg.Synthetic = ports.Loopback(), true
	origin := start(t, cfg, true)
	link, played, left := origin.Link(), make(pictures, 1000), make(chan error)
	go func() {
		left <- watch.Run(t.Context(), watch.Config{Link: link, Network: rtc.Config{Listen: "127.0.0.1:0"}, Outputs: []watch.Output{played}})
	}()
	t.Cleanup(func() { <-left })
	played.after(t, 0)
	for range 2 {
		origin.stop()
		newest := origin.judge.Now().Seq
		if mode := must(os.Stat(filepath.Join(cfg.Data, "connections"))).Mode(); mode.Perm()&0o077 != 0 {
			t.Errorf("the connections' keys are in a file of mode %v", mode)
		}
		origin = start(t, cfg, false)
		played.after(t, newest)
	}
}
