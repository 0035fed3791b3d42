// Readback feeds a group on other machines, whose power is being cut, and later reads each acknowledged segment back
// from every member. It shows no receipts and hands nothing over again, so what it reads can only have come from the disks.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/streamlink"
)

const retryEvery = 100 * time.Millisecond

type check struct {
	client *ingest.Client
	format stream.Format
	names  objects.Names
	pulls  []string

	acknowledged, misnumbered int
	outages, exposed, unread  atomic.Int64
}

func main() {
	origins := flag.String("origin", "", "each member's admin address, with commas between")
	pulls := flag.String("pull", "", "each member's pull.url, with commas between")
	tokenFile := flag.String("token-file", "", "the group's ingest.token")
	length := flag.Duration("for", 5*time.Minute, "how long to feed it")
	flag.Parse()

	link := must(streamlink.Parse(flag.Arg(0)))
	c := check{names: objects.Names{Tag: link.Stream.Tag()}, pulls: strings.Split(*pulls, ",")}
	c.client = must(ingest.NewClient(*origins, strings.TrimSpace(string(must(os.ReadFile(*tokenFile))))))
	c.format = ledger.WithLadder(must(c.client.AwaitFormat(context.Background(), slog.Default())))
	c.feed(*length)
	fmt.Printf("%d segments acknowledged, %d of them read back across one of %d outages; %d misnumbered, and %d copies missing or wrong\n",
		c.acknowledged, c.exposed.Load(), c.outages.Load(), c.misnumbered, c.unread.Load())
	if c.acknowledged == 0 || c.misnumbered > 0 || c.unread.Load() > 0 {
		os.Exit(1)
	}
}

func (c *check) feed(length time.Duration) {
	var readers sync.WaitGroup
	defer readers.Wait()
	var last uint32
	began := time.Now()
	for s := (ingest.Segment{Feed: rand.Text()}); time.Since(began) < length; s.Index++ {
		s.Ready, s.Layers = began.Add(time.Duration(s.Index)*c.format.Segment), c.noise()
		time.Sleep(time.Until(s.Ready))
		seq := c.handOver(s)
		if c.acknowledged++; last > 0 && seq != last+1 {
			c.misnumbered++
			log.Printf("segment %d follows %d", seq, last)
		}
		last = seq
		outages := c.outages.Load()
		readers.Go(func() {
			time.Sleep(time.Until(s.Ready.Add(c.format.Delay / 2)))
			for member := range c.pulls {
				readers.Go(func() { c.readBack(member, seq, s) })
			}
			if c.outages.Load() > outages {
				c.exposed.Add(1)
			}
		})
	}
}

func (c *check) noise() (layers [][]byte) {
	for _, kbps := range c.format.Ladder {
		layer := make([]byte, int64(kbps)*c.format.Segment.Milliseconds()/8)
		rand.Read(layer)
		layers = append(layers, layer)
	}
	return layers
}

// handOver repeats a segment until it has a number. An outage must be shorter than the delay.
func (c *check) handOver(s ingest.Segment) uint32 {
	ack, err := c.client.Put(context.Background(), s, "")
	if err != nil {
		c.outages.Add(1)
	}
	for ingest.Passing(err) && time.Since(s.Ready) < c.format.Delay {
		time.Sleep(retryEvery)
		ack, err = c.client.Put(context.Background(), s, "")
	}
	return must(ack, err).Seq
}

// readBack gives a member until a segment is due to serve every layer of it.
func (c *check) readBack(member int, seq uint32, s ingest.Segment) {
	for i, want := range s.Layers {
		address := strings.TrimSuffix(c.pulls[member], "/") + c.names.Folder(objects.Layer) + c.names.Name(objects.Object{Kind: objects.Layer, Seq: seq, Layer: i + 1})
		got, err := get(address)
		for ; err != nil && time.Since(s.Ready) < c.format.Delay; got, err = get(address) {
			time.Sleep(retryEvery)
		}
		if err != nil || !bytes.Equal(got, want) {
			c.unread.Add(1)
			log.Printf("member %d does not have layer %d of segment %d: %v", member+1, i+1, seq, err)
			return
		}
	}
}

func get(address string) ([]byte, error) {
	answer, err := (&http.Client{Timeout: 3 * time.Second}).Get(address)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("it answers %s", answer.Status)
	}
	return io.ReadAll(answer.Body)
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
