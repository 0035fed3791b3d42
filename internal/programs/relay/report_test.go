package relay

import (
	"crypto/ed25519"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin"
)

// The listed relay has one place, and no setting but the link. Of two that are not listed, the operator has named one's key.
func TestTheOriginCountsEachViewerAtItsRelaysOnce(t *testing.T) {
	t.Parallel()
	port := must(net.Listen("tcp", "127.0.0.1:0"))
	public, key, _ := ed25519.GenerateKey(nil)
	c := origin.DefaultConfig()
	c.Data, c.Listen, c.Admin, c.Synthetic, c.LayersKbps = t.TempDir(), "127.0.0.1:0", ports.Loopback(), true, []int{100, 200}
	c.Relays, c.RelayKeys = []string{"http://" + port.Addr().String()}, []string{dashboard.KeyText(public)}
	o := must(origin.Start(t.Context(), c, origin.Options{Log: quiet}))
	t.Cleanup(func() { o.Wait() })
	run := func(key ed25519.PrivateKey) *Relay {
		r := must(Start(Config{Link: o.Link(), Key: key, Upload: 0.25 * mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
		t.Cleanup(r.Close)
		return r
	}
	listed := run(nil)
	go httpd.Serve(t.Context(), httpd.NewGate(port, listed.Limits(), quiet), listed, quiet)
	run(key)
	run(nil) // a stranger, who counts as one viewer

	get := func(address string) string {
		reply := must(http.Get(address))
		defer reply.Body.Close()
		return string(must(io.ReadAll(reply.Body)))
	}
	awaitMetrics := func(lines ...string) {
		t.Helper()
		await(t, strings.Join(lines, ", "), func() bool {
			metrics := get("http://:" + origin.ReadAdminToken(c.Data) + "@" + c.Admin + "/metrics")
			for _, line := range lines {
				if !strings.Contains(metrics, "\nlayermesh_"+line+"\n") {
					return false
				}
			}
			return true
		})
	}
	awaitMetrics("relays 2", "audience 1", `verdict{level="good"} 1`)
	for range 3 {
		join(t, o.Link())
	}
	awaitMetrics("audience 4", "relay_children 1", "relay_queued 2", "base_on_time_ratio 0.5", `problem{cause="relays_full"} 1`)

	var h Health
	if json.Unmarshal([]byte(get(c.Relays[0]+"/healthz")), &h); h.Key == "" || h.Addr != 0 {
		t.Errorf("/healthz must give the key, and no address in the mesh: %+v", h)
	}
}
