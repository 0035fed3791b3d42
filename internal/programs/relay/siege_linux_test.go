//go:build relay

package relay

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/viewer"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/video/clip"
)

// siege is a relay of 10 Mbps, which has 36 places, on loopback.
type siege struct {
	running
	link     streamlink.Link
	ctx      context.Context
	requests *rate.Limiter // of all the strangers together
}

// BenchmarkSiege reports what 200 strangers cost two viewers who were there before them,
// two who come after, and a television. Each of those has an address of its own, or each pair shares one.
// No viewer may skip. From one address, the latecomers and the television must be served too.
// "slow-from-100" fails when the latecomers are let in late, which is the known issue K42.
func BenchmarkSiege(b *testing.B) {
	for name, attack := range map[string]func(*siege, *http.Client){
		"none":    func(s *siege, _ *http.Client) { <-s.ctx.Done() },
		"idle":    func(s *siege, c *http.Client) { s.holdPlace(c, false) },
		"slow":    func(s *siege, c *http.Client) { s.holdPlace(c, true) },
		"hls":     func(s *siege, c *http.Client) { s.get(c, s.newestSegment(c, 3)) },
		"healthz": func(s *siege, c *http.Client) { s.get(c, s.address+"/healthz") },
	} {
		for _, c := range []struct{ sources, apart int }{{1, 1}, {100, 1}, {1, 0}, {100, 0}} {
			sources := c.sources
			b.Run(fmt.Sprint(name, "-from-", sources, []string{"-in-pairs", ""}[c.apart]), func(b *testing.B) {
				s := newSiege(b)
				viewers := []*firewalled{s.viewerAt(b, 1), s.viewerAt(b, 1+c.apart)}
				await(b, "a picture", func() bool { return len(viewers[0].played()) > 0 && len(viewers[1].played()) > 0 })
				var strangers sync.WaitGroup
				var stop func()
				s.ctx, stop = context.WithTimeout(b.Context(), 40*time.Second)
				for i := range 200 {
					strangers.Go(func() {
						for c := (&http.Client{Transport: from(1, i%sources)}); s.requests.Wait(s.ctx) == nil; {
							attack(s, c)
						}
					})
				}
				time.Sleep(8 * time.Second)
				viewers = append(viewers, s.viewerAt(b, 3), s.viewerAt(b, 3+c.apart))
				television, got := &http.Client{Transport: from(0, 5)}, 0
				for second, i := time.Tick(time.Second), 0; i < 30; i++ {
					if s.get(television, s.newestSegment(television, 1)) != "" {
						got++
					}
					<-second
				}
				h := s.Health()
				fmt.Printf("%s: the television got %d of 30; %+v\n", b.Name(), got, h)
				if (name == "idle" || name == "slow") && h.Children+h.Queued < 20 {
					b.Error("the strangers did not get in, so this shows nothing")
				}
				if !h.OK || got < 29 && (sources == 1 || name != "hls" && name != "slow") {
					b.Error("the relay failed the television")
				}
				for i, v := range viewers {
					played, state := v.played(), v.viewer.Stats().State
					fmt.Println("\t", strings.ReplaceAll(fmt.Sprint(played), " ", ""), state)
					crowdedOut := i >= 2 && name == "slow" && sources > 1 && state == mesh.Queued // as by any audience
					if slices.Contains(played, 0) || len(played) < 15 && !crowdedOut {
						b.Errorf("the relay failed viewer %d", i)
					}
				}
				stop()
				strangers.Wait()
			})
		}
	}
}

func newSiege(b *testing.B) *siege {
	c := settings.Default()
	c.Data, c.Listen, c.Admin, c.LayersKbps = b.TempDir(), "127.0.0.1:0", ports.Loopback(), []int{200, 300, 500}
	o := must(origin.Start(b.Context(), c, origin.Options{Log: quiet}))
	b.Cleanup(func() { o.Wait() })
	feed := ingest.NewFeed(must(ingest.NewClient("http://"+c.Admin, must(ingest.ReadToken(filepath.Join(c.Data, "ingest.token"))))), quiet)
	ctx := b.Context()
	go feed.Run(ctx)
	go func() {
		for n, second := 0, time.Tick(time.Second); ctx.Err() == nil; n++ {
			feed.Add(clip.Segment(n, c.LayersKbps))
			<-second
		}
	}()
	s := &siege{link: o.Link(), requests: rate.NewLimiter(1000, 1)}
	s.running = start(b, &s.link, 10)
	time.Sleep(12 * time.Second) // until there is a playlist
	return s
}

func from(network, host int) *http.Transport {
	return &http.Transport{MaxIdleConnsPerHost: 8, DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 9, byte(network), byte(host+1))}}).DialContext}
}

// elsewhere is a stack that fetches from an address of its own.
type elsewhere struct {
	*firewalled
	client *http.Client
}

func (e elsewhere) Fetch(url, byteRange string, _ int, done func(transport.Reply)) func() {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		var r transport.Reply
		if reply, err := e.client.Do(must(http.NewRequestWithContext(ctx, "GET", url, nil))); err == nil {
			defer reply.Body.Close()
			if r.Body, err = io.ReadAll(reply.Body); err == nil {
				r.Status = reply.StatusCode
			}
		}
		done(r)
	}()
	return cancel
}

func (s *siege) viewerAt(b testing.TB, host int) *firewalled {
	f := &firewalled{Stack: must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))}
	f.blocked.Store(true)
	f.viewer = viewer.Join(elsewhere{f, &http.Client{Transport: from(0, host)}}, s.link, peer.Config{}, f)
	b.Cleanup(func() { f.viewer.Leave(); f.Close() })
	return f
}

// get returns a body, or nothing if it was refused.
func (s *siege) get(c *http.Client, address string) string {
	reply, err := c.Do(must(http.NewRequestWithContext(s.ctx, "GET", address, nil)))
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	if body, err := io.ReadAll(reply.Body); err == nil && reply.StatusCode == http.StatusOK {
		return string(body)
	}
	return ""
}

func (s *siege) newestSegment(c *http.Client, variant int) string {
	folder := s.address + s.link.HLSPath()
	lines := strings.Fields("none " + s.get(c, fmt.Sprint(folder, variant, ".m3u8")))
	return folder + lines[len(lines)-1]
}

// holdPlace asks for one each second, with a request that draws no video. It may ask for each base instead, and read none.
func (s *siege) holdPlace(c *http.Client, asks bool) {
	conn, err := c.Transport.(*http.Transport).DialContext(s.ctx, "tcp", strings.TrimPrefix(s.address, "http://"))
	if err != nil {
		return
	}
	defer conn.Close()
	for id := rand.Text(); s.ctx.Err() == nil && err == nil; time.Sleep(time.Second) {
		seq := uint32(stream.MaxSeq)
		if asks {
			s.viewer.Do(func(mesh.Time) { seq = s.source.newest.Seq - 1 })
		}
		_, err = fmt.Fprintf(conn, "GET %s1/%d.layer?viewer=%s HTTP/1.1\r\nHost: relay\r\n\r\n", s.source.objects.Folder(), seq, id)
	}
}
