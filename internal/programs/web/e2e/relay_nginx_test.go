//go:build browser && relay

package e2e

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"layermesh/internal/core/mesh"
	sources "layermesh/internal/core/peer/cdn"
	"layermesh/internal/network/objects"
)

// staticSite is nginx at its quickest: it has files, and keeps no log.
const staticSite = `server {
	listen %s ssl; ssl_certificate %[2]s; ssl_certificate_key %[2]s; ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
	root .; access_log off; open_file_cache max=100;
}`

func fetched(address string) []byte {
	reply := must(http.Get(address))
	defer reply.Body.Close()
	return must(io.ReadAll(reply.Body))
}

// BenchmarkRelayBesideNginx gives a relay and nginx, in turn, the same clients and the same bytes, with TLS and
// packets of 1,500 bytes. Each has one thread. The relay must serve two thirds of nginx's Mbps for each core.
func BenchmarkRelayBesideNginx(b *testing.B) {
	if err := exec.Command("ip", "link", "set", "lo", "mtu", "1500").Run(); err != nil {
		b.Fatal(err)
	}
	for _, kind := range []string{"objects", "hls"} {
		b.Run(kind, func(b *testing.B) {
			o, clients := startOrigin(b, full, 15, usualDelay), 170
			if kind == "hls" { // which leaves out the clip's padding
				clients = 250
				o.encode("test", "--preset", "ultrafast")
			} else {
				o.playClip()
			}
			b.Setenv("GOMAXPROCS", "1")
			r := o.startRelay(newAddress(), "--upload-mbps", "1000")
			// newest returns what a client fetches from the relay each second.
			newest := func() []string {
				if folder := r.url + o.link.HLSPath(); kind == "hls" {
					lines := strings.Fields(string(fetched(folder + "3.m3u8")))
					return []string{folder + "3.m3u8", folder + lines[len(lines)-1]}
				}
				folder := r.url + objects.Names{Tag: o.link.Stream.Tag()}.Folder(objects.Manifest)
				seq := must(sources.DecodeReading(fetched(folder+"now?viewer=bench"))).Newest.Seq - 4
				var all []string
				for _, name := range []string{"%d.manifest", "1/%d.layer", "2/%d.layer", "3/%d.layer"} {
					all = append(all, folder+fmt.Sprintf(name, seq)+"?viewer=NAME")
				}
				return all
			}
			time.Sleep(12 * time.Second) // for a playlist

			dir, address := b.TempDir(), newAddress()
			var files []string
			for i, name := range newest() {
				files = append(files, fmt.Sprintf("https://%s/%d", address, i))
				os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), fetched(name), 0o600)
			}
			os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, nginxConfig, fmt.Sprintf(staticSite, address, r.Args[slices.Index(r.Args, "--tls-cert")+1])), 0o600)
			nginx := exec.Command("nginx", "-e", "stderr", "-p", dir, "-c", "nginx.conf")
			start(b, nginx)

			var ours, theirs []float64
			for range 3 {
				ours = append(ours, perCore(b, r.Process.Pid, clients, newest))
				theirs = append(theirs, perCore(b, nginx.Process.Pid, clients, func() []string { return files }))
			}
			b.Logf("Mbps a core: the relay %.0f, and nginx %.0f", ours, theirs)
			slices.Sort(ours)
			slices.Sort(theirs)
			b.ReportMetric(ours[1], "Mbps/core")
			b.ReportMetric(theirs[1], "nginx-Mbps/core")
			if ours[1] < theirs[1]*2/3 {
				b.Error("the relay is under two thirds of nginx")
			}
		})
	}
}

// perCore has each client fetch some addresses once a second, and returns the Mbps for each core that a process then uses.
func perCore(b *testing.B, pid, clients int, addresses func() []string) float64 {
	var bytes, failed atomic.Int64
	var current atomic.Pointer[[]string]
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(b.Context())
	defer running.Wait()
	defer stop()
	current.Store(new(addresses()))
	for name := range clients {
		running.Go(func() {
			client := &http.Client{Transport: http.DefaultTransport.(*http.Transport).Clone()}
			defer client.CloseIdleConnections()
			time.Sleep(rand.N(time.Second))
			for second := time.Tick(time.Second); ctx.Err() == nil; <-second {
				for _, address := range *current.Load() {
					reply := must(client.Get(strings.Replace(address, "NAME", fmt.Sprint(name), 1)))
					n, err := io.Copy(io.Discard, reply.Body)
					if reply.Body.Close(); err != nil || reply.StatusCode != http.StatusOK {
						failed.Add(1)
					}
					bytes.Add(n)
				}
			}
		})
	}
	second := time.Tick(time.Second)
	after := func(seconds int) (mbit, cpu float64, failures int64) {
		for range seconds {
			<-second
			current.Store(new(addresses()))
		}
		return float64(bytes.Swap(0)) / mesh.Mbps, must(must(procfs.NewProc(pid)).Stat()).CPUTime(), failed.Swap(0)
	}
	_, before, _ := after(3)
	mbit, cpu, failures := after(10)
	if failures > 0 {
		b.Error(failures, "requests failed")
	}
	return mbit / (cpu - before)
}
