package ingest

import (
	"context"
	"slices"
	"time"

	"layermesh/internal/ledger"
)

// batch is the segments of a backlog that have been sent ahead of the first one's answer.
type batch []sentAhead

type sentAhead struct {
	Segment
	ack chan Ack // closed with none if it was not taken
}

// sendAhead sends those that follow the oldest, to the member that is in use, if the last were taken quickly.
func (f *Feed) sendAhead(ctx context.Context, more extras) (b batch) {
	f.mu.Lock()
	next := slices.Clone(f.queue[1:min(1+f.ahead, len(f.queue))])
	f.mu.Unlock()
	more.ahead, more.keeps, more.skipped = true, false, 0
	member := int(f.client.current.Load())
	for _, s := range next {
		sent, request := sentAhead{s, make(chan Ack, 1)}, f.client.putting(s, f.receipt, more)
		b = append(b, sent)
		go func() {
			defer close(sent.ack)
			var ack Ack
			if f.client.ask(ctx, member, request, &ack) == nil {
				sent.ack <- ack
			}
		}()
	}
	return b
}

// collect passes on the acknowledgements in order, up to the first that fails or is slow. The rest are sent again in their turn.
func (b batch) collect(acked func(Segment, Ack)) {
	for _, sent := range b {
		select {
		case ack, ok := <-sent.ack:
			if !ok {
				return
			}
			acked(sent.Segment, ack)
		case <-time.After(ledger.BatchTime):
			return
		}
	}
}
