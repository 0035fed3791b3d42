package httpd

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/node"
)

func TestNeitherTransportStarvesTheOther(t *testing.T) {
	const upload, visit, lasts = 250_000, 1000, 20 * time.Second
	for name, reserved := range map[string]bool{"strangers' connections": false, "reserved ones": true} {
		memnet.Run(t, name, func(t *testing.T) {
			g := NewGate(memnet.Listen(t), Limits{Upload: upload, Patience: door.UsualPatience}, quiet)
			var byUDP, byTCP atomic.Int64
			go Serve(t.Context(), g, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if reserved {
					Prefer(r, 1e9)
				}
				for n, err := 0, error(nil); err == nil; n, err = w.Write(make([]byte, quantum)) {
					byTCP.Add(int64(n))
				}
			}), quiet)
			go func() {
				for t.Context().Err() == nil {
					g.Begin(node.Now(), visit)
					byUDP.Add(visit)
				}
			}()
			time.Sleep(time.Second)
			reply, err := http.Get("http://" + g.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer reply.Body.Close()
			go io.Copy(io.Discard, reply.Body)
			byUDP.Store(0)
			time.Sleep(lasts)
			udp, tcp := float64(byUDP.Load())/upload/lasts.Seconds(), float64(byTCP.Load())/upload/lasts.Seconds()
			least := map[bool][2]float64{false: {0.7, 0.2}, true: {0.07, 0.8}}[reserved]
			if udp < least[0] || tcp < least[1] || udp+tcp > 1.02 {
				t.Errorf("UDP had %.2f of the upload, and TCP %.2f", udp, tcp)
			}
		})
	}
}
