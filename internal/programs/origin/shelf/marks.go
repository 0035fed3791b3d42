package shelf

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/programs/chore"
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

// markEvery is how soon a new leader signs them.
const markEvery = 250 * time.Millisecond

// Ledger is where they are signed.
type Ledger interface {
	Status() ledger.Status
	Bulletin(stream.Topic) ledger.Bulletin
	Amend(ledger.Amendment) error
}

// KeepMarks keeps that bulletin up to date until the context ends.
func (s *Shelf) KeepMarks(ctx context.Context, l Ledger, log *slog.Logger) {
	chore.Every(ctx, markEvery, func() {
		signed, st := l.Bulletin(stream.Marks), l.Status()
		body := s.marker.wanted(signed.Body)
		if body == nil || !st.Leads || st.Problem != nil {
			return
		}
		err := l.Amend(ledger.Amendment{Topic: stream.Marks, Body: body, Replaces: signed.Version})
		if err != nil {
			log.Debug("the dates of breaks stay as they were for now", "error", err)
		}
	})
}
