package origin

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/programs/origin/folder"
)

// encoder is a live feed of noise, which runs until the test ends.
type encoder struct {
	stop func()
	mu   sync.Mutex
	acks []ingest.Ack
}

func startEncoder(t *testing.T, f stream.Format, token string, admins ...string) *encoder {
	e, feed := &encoder{}, ingest.NewFeed(must(ingest.NewClient("http://"+strings.Join(admins, ",http://"), token)), quiet)
	feed.Acked = func(_ ingest.Segment, ack ingest.Ack) {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.acks = append(e.acks, ack)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() {
		if err := feed.Run(ctx); ctx.Err() == nil {
			t.Errorf("the encoder ended: %v", err)
		}
	})
	tasks.Go(func() {
		for ticks := time.Tick(f.Segment); ctx.Err() == nil; <-ticks {
			feed.Add(ingest.Synthetic(f, rand.Uint32()))
		}
	})
	e.stop = func() { cancel(); tasks.Wait() }
	t.Cleanup(e.stop)
	return e
}

func (e *encoder) acked() []ingest.Ack {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(e.acks)
}

// more waits for so many more segments to be acknowledged.
func (e *encoder) more(t *testing.T, n int) {
	t.Helper()
	want := len(e.acked()) + n
	await(t, fmt.Sprint(want, " segments are acknowledged"), func() bool { return len(e.acked()) >= want })
}

// sender is an encoder that a test works by hand.
type sender struct{ *ingest.Client }

func (r running) encoder(ladder ...int) sender {
	c := must(ingest.NewClient(r.admin.URL, must(r.folder.Token(folder.IngestTokenFile))))
	c.Ladder = ladder
	return sender{c}
}

// Put repeats a request once if the origin asks for that, as it does whenever the test has been slow between two segments.
func (s sender) Put(ctx context.Context, segment ingest.Segment, receipt string) (ingest.Ack, error) {
	ack, err := s.Client.Put(ctx, segment, receipt)
	if err != nil && strings.HasSuffix(err.Error(), "send it again") {
		time.Sleep(100 * time.Millisecond)
		return s.Client.Put(ctx, segment, receipt)
	}
	return ack, err
}
