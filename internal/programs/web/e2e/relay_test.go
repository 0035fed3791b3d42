//go:build browser && relay

package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/security"
	"github.com/chromedp/chromedp"

	"layermesh/internal/core/peer"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/viewer"
	"layermesh/internal/programs/relay"
)

// These tests change the namespace's firewall, so they run one at a time, by `make test-relay`.

// relayProcess is a `layermesh relay`, with TLS.
type relayProcess struct {
	*exec.Cmd
	url string
}

// startRelay adds a relay to the origin's link, and waits until it has every layer.
func (o *origin) startRelay(address string, flags ...string) relayProcess {
	borrowed := httptest.NewTLSServer(nil)
	borrowed.Close()
	pair, file := borrowed.TLS.Certificates[0], filepath.Join(o.t.TempDir(), "relay.pem")
	if err := os.WriteFile(file, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))})), 0o600); err != nil {
		o.t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(borrowed.Certificate())
	http.DefaultTransport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: roots}

	args := []string{"relay", o.link.String(), "--listen", address, "--udp", newAddress(), "--tls-cert", file, "--tls-key", file}
	r := relayProcess{exec.Command(layermesh, append(args, flags...)...), "https://" + strings.TrimSuffix(address, ":443")}
	start(o.t, r.Cmd)
	o.link.Relays = append(o.link.Relays, r.url)
	eventually(o.t, "a relay to have every layer", func() bool { return r.health().Layers == len(o.ladder) })
	return r
}

func (r relayProcess) health() (h relay.Health) {
	if resp, err := http.Get(r.url + "/healthz"); err == nil {
		defer resp.Body.Close()
		json.NewDecoder(resp.Body).Decode(&h)
	}
	return h
}

// openTrusting opens the origin's link in a tab that accepts the relays' certificate.
func (o *origin) openTrusting() tab {
	b := newTab(o.t)
	must(chromedp.Call(b.ctx, security.SetIgnoreCertificateErrors, security.SetIgnoreCertificateErrorsParams{Ignore: true}))
	b.do(chromedp.Navigate(o.link.String()))
	return b
}

func (b tab) relay() string { return eval[string](b, `window.seen?.Stats.relay ?? ""`) }

// carriesOn fails if the tab skips a segment in more than the delay, or ever has.
func (b tab) carriesOn(after string) {
	b.Helper()
	v := b.watch(12)
	if b.Logf("after %s: at %q, %d stalls, layers %v", after, b.relay(), v.Stalls, v.Layers); slices.Contains(v.Layers, 0) {
		b.Fatal("a segment was skipped")
	}
}

func TestRelayGivesAPictureInFiveSecondsWithUDPBlocked(t *testing.T) {
	o := startOrigin(t, full, 15, usualDelay)
	o.playClip()
	o.startRelay("127.0.0.1:443")
	blockUDP(t)
	var seconds []float64
	for range 11 {
		b := o.openTrusting()
		seconds = append(seconds, b.await("a picture", func(v view) bool { return v.FirstPictureMs > 0 }).FirstPictureMs/1000)
		b.close()
	}
	if t.Logf("first pictures, with an empty cache: %.1f s", seconds); slices.Max(seconds) > 5 {
		t.Error("one took over 5 s")
	}
}

func TestRelayFailsAndABrowserMissesNoBase(t *testing.T) {
	o := startOrigin(t, full, 15, usualDelay)
	o.playClip()
	relays := []relayProcess{o.startRelay("127.0.0.1:443"), o.startRelay(newAddress()), o.startRelay(newAddress())}
	unblock := blockUDP(t)
	b := o.openTrusting()
	b.await("every layer", func(v view) bool { return v.lately(2, 3, 3) })
	// One dies with a reset, and the next in silence.
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		at := b.relay()
		relays[slices.Index(o.link.Relays, at)].Process.Signal(signal)
		b.carriesOn(fmt.Sprint("its relay was ", signal))
		if b.relay() == at || b.relay() == "" {
			t.Fatal("it is at no other relay")
		}
	}

	o.addNativeViewers(4)
	unblock()
	began := time.Now()
	eventually(t, "a return to the mesh", func() bool { return b.relay() == "" })
	b.carriesOn(fmt.Sprintf("going back to the mesh, which took %.0f s", time.Since(began).Seconds()))
	blockUDP(t)
	b.carriesOn("losing UDP again")
}

func TestRelayViewersCostTheOriginNothingOnceTheyHaveJoined(t *testing.T) {
	o := startOrigin(t, small, 15, usualDelay)
	o.playClip()
	r := o.startRelay(newAddress(), "--upload-mbps", "200")
	blockUDP(t)
	const rule = "add rule inet office out ip saddr 127.0.0.1 meta l4proto { tcp, udp } th sport %s counter"
	exec.Command("nft", strings.Replace(fmt.Sprintf(rule, must(url.Parse(o.link.Trackers[0])).Port()), "add", "insert", 1)).Run()
	kbps := func() float64 {
		read := func() (bytes float64) {
			_, count, _ := strings.Cut(string(must(exec.Command("nft", "list table inet office").Output())), " bytes ")
			must(fmt.Sscan(count, &bytes))
			return bytes
		}
		before := read()
		time.Sleep(30 * time.Second)
		return (read() - before) / 30 / 125
	}
	alone := kbps()
	crowd := o.joinWithoutWebRTC(100)
	eventually(t, "100 children", func() bool { return r.health().Children == 100 })
	time.Sleep(15 * time.Second) // for the handshakes that they began on the way to fail
	with := kbps()
	t.Logf("the origin sent %.0f kbps with no viewer at the relay, and %.0f with 100; %s", alone, with, crowd)
	if with > 1.05*alone || crowd.skipped.Load() > 0 {
		t.Error("its upload grew, or they skipped")
	}
}

// Thirty viewers who share nothing need 6 Mbps for the base, and the origin has 2.
func TestRelayGivesItsUploadToTheMeshBaseFirst(t *testing.T) {
	for _, mbps := range []string{"none", "10", "60"} {
		t.Run(mbps, func(t *testing.T) {
			o := startOrigin(t, small, 2, usualDelay)
			o.playClip()
			link, a := o.link, &audience{} // which names no relay, so that none is reached but by WebRTC
			if mbps != "none" {
				o.startRelay(newAddress(), "--upload-mbps", mbps)
			}
			const viewers, seconds = 30, 30
			for range viewers {
				stack := must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))
				v := viewer.Join(stack, link, peer.Config{Upload: -1, Meter: stack.Sent}, a)
				t.Cleanup(func() { v.Leave(); stack.Close() })
				time.Sleep(200 * time.Millisecond)
			}
			time.Sleep(40 * time.Second)
			whole, part := a.whole.Load(), a.part.Load()
			time.Sleep(seconds * time.Second)
			whole, part = a.whole.Load()-whole, a.part.Load()-part
			t.Logf("of %d segments, %d had the base, and %d every layer", viewers*seconds, whole+part, whole)
			if mbps != "none" && whole+part < viewers*seconds*99/100 {
				t.Error("that is under 99%")
			}
		})
	}
}
