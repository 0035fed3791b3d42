//go:build browser && relay

package e2e

import (
	"os"
	"testing"
)

func TestRelayFallbackPlaysInThePagesHLSJSWhereTheBrowserHasNoHLS(t *testing.T) {
	own, o := startBackup(t), startOrigin(t, small, 4, "DELAY_MS=3000")
	o.playClip()
	b := own.open(t, o, noOwnHLS, "window.spoils = () => true;")
	eval[bool](b, string(must(os.ReadFile("testdata/players/node_modules/hls.js/dist/hls.min.js")))+"\n;true")
	b.watchBackup()
	b.insist(`video.currentSrc.startsWith("blob:")`)
	eval[any](b, "spoils = null")
	b.watchMesh()
}
