package origin

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/video/hls"
)

// marker signs the dates of the breaks that outlast a pause, an outage or a take-over, so that every relay lists them alike.
type marker struct {
	mu    sync.Mutex
	marks hls.Marks
}

// read takes each segment that is signed. Every member does, since any may come to lead.
func (m *marker) read(h stream.Heading, base []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.marks.Read(h, base)
}

func (m *marker) wanted(signed []byte) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.marks.Bulletin(signed)
}

// run keeps the bulletin up to date until the context ends.
func (m *marker) run(ctx context.Context, k *keeper.Keeper, log *slog.Logger) {
	for ticks := time.Tick(postEvery); ; {
		signed, st := k.Bulletin(stream.Marks), k.Status()
		body := m.wanted(signed.Body)
		if body != nil && st.Leads && st.Problem == nil {
			err := k.Amend(ledger.Amendment{Topic: stream.Marks, Body: body, Replaces: signed.Version})
			if err != nil {
				log.Debug("the dates of breaks stay as they were for now", "error", err)
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
