package httpd

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestAnOutboxKeepsToTheUploadWithoutMakingItsWriterWait(t *testing.T) {
	for _, upload := range []float64{100e3, 1e9} { // at the second, it is the socket that fills
		t.Run(fmt.Sprint(upload), func(t *testing.T) {
			t.Parallel()
			p, written := &port{t: t, Gate: NewGate(must(net.Listen("tcp", "127.0.0.1:0")), Limits{Upload: upload}, quiet)}, make(chan []byte)
			go Serve(t.Context(), p.Gate, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				outbox := NewOutbox(r)
				c, _, _ := http.NewResponseController(w).Hijack()
				outbox.Release()
				var all []byte
				for i, err := 0, error(nil); err == nil; i++ { // until it is full
					line, n := fmt.Appendf(nil, "%999d\n", i), 0
					outbox.Busy(i % 2)
					n, err = c.Write(line)
					outbox.Busy(-(i % 2))
					if all = append(all, line[:n]...); i%50 == 0 {
						time.Sleep(time.Millisecond)
					}
				}
				written <- all
			}), quiet)
			c, began := p.dial(1, ""), time.Now()
			c.ask(0)
			want := <-written
			got := make([]byte, len(want))
			if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(got, want) || len(want) < 100e3 {
				t.Fatalf("%d bytes were written, and did not all come in order: %v", len(want), err)
			}
			if rate := float64(len(want)) / time.Since(began).Seconds(); rate > 1.1*upload {
				t.Errorf("they came at %.0f a second", rate)
			}
		})
	}
}
