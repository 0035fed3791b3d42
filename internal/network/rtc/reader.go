package rtc

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/node"
	"layermesh/internal/network/udp"
)

// After a batch of over crowdedBeat packets, the next beat is a short one: the socket's buffer may hold only twice as many.
const crowdedBeat = 80

// reader takes each batch of a mux's packets to the mesh, and then sends what they have caused.
type reader struct {
	*mux
	alone   bool // there is one writer, whose work it does itself
	rest    node.Alarm
	now     mesh.Time // of this batch, or 0 before its first packet
	packets int       // since the last long beat
}

// read returns once the socket is closed.
func (m *mux) read() {
	closed := make(chan struct{})
	defer close(closed)
	if m.reception != nil {
		defer close(m.reception.closed)
	}
	for _, w := range m.writers {
		go w.run(closed)
	}
	r := reader{mux: m, alone: len(m.writers) == 1, rest: node.NewAlarm()}
	defer r.rest.Close()
	for take := r.take; r.readSoon(take) == nil; {
		if beat := m.beat.Swap(nil); beat != nil && r.keepBeat(take, *beat) != nil {
			return
		}
	}
}

func (r *reader) take(data []byte, from udp.Path) {
	if r.packets++; r.now == 0 {
		r.now = steady()
		r.writers[0].hold(r.alone)
	}
	if r.isVisit(data, from) {
		return
	}
	r.scratch.from = arrival{Path: from}
	r.waited.Store(int64(r.socket.Waited()))
	for _, l := range r.route(packet{data, from.Far}, from.Near) {
		l.receive(r.now, data, &r.scratch)
	}
}

// readSoon takes a batch as soon as there is one.
func (r *reader) readSoon(take func([]byte, udp.Path)) error {
	last := r.now
	r.now = 0
	more, err := r.socket.Read(take)
	if err != nil {
		return err
	}
	if r.reception != nil {
		r.reception.hasRead()
	}
	if r.scratch.behind = more; r.alone {
		r.writers[0].release()
	}
	if !more && r.now-last < 3*node.Beat/2 { // let a batch gather
		r.rest.Set(0)
		r.rest.Wait()
	}
	return nil
}

// keepBeat wakes once on each long beat, to read, to call beat, and to send. Meanwhile the writer needs no timer.
func (r *reader) keepBeat(take func([]byte, udp.Path), beat func() time.Duration) (err error) {
	w := r.writers[0]
	defer w.drive(false)
	for w.drive(true); ; {
		began, more := steady(), true
		r.now, r.packets = began, 0
		for w.hold(true); more && err == nil && r.now < began+node.Beat; r.now = steady() { // a flood must not keep the beat from coming
			more, err = r.socket.ReadNow(take)
			r.scratch.behind = more
		}
		period := beat()
		if w.release(); period == 0 || err != nil {
			return err
		}
		switch {
		case more:
			continue
		case r.packets > crowdedBeat:
			r.rest.Set(0)
		default:
			r.rest.Set(began + period - node.Beat/2 - steady())
		}
		r.rest.Wait()
	}
}

// Batch implements [transport.Batcher]. A server is never asked.
func (s *Stack) Batch(beat func() time.Duration) {
	if m := s.mux; len(m.writers) == 1 && m.reception == nil && m.socket.Stamp() {
		m.beat.Store(&beat)
	}
}

// Waited implements [transport.Batcher].
func (s *Stack) Waited() time.Duration { return time.Duration(s.mux.waited.Load()) }
