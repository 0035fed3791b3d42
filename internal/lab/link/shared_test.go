package link

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// oneLine is a topology with a line that leads to one node, and what has got through it.
type oneLine struct {
	line    *Line
	passed  []Packet
	dropped int
}

const behindLine = mesh.FirstViewer

func (o *oneLine) Route(mesh.Time, mesh.Addr, mesh.Addr) (time.Duration, bool) {
	return 10 * time.Millisecond, true
}
func (o *oneLine) Crossed(mesh.Time, mesh.Addr, mesh.Addr, int, int) {}

func (o *oneLine) Lines(list []*Line, _, to mesh.Addr) []*Line {
	if to == behindLine {
		return append(list, o.line)
	}
	return list
}

func (o *oneLine) Carry(p Packet) {
	if p.Signal == overflow {
		o.dropped++
	} else {
		o.passed = append(o.passed, p)
	}
}

func TestASharedLineKeepsToItsRateAndRepairsInOrder(t *testing.T) {
	const rate, messages, size = 100_000, 60, 1000
	o := &oneLine{line: NewLine(rate, 0)}
	hub := NewHub(o, o)
	for i := range messages {
		p := Packet{At: time.Second + mesh.Time(i), From: behindLine + 1, To: behindLine}
		p.SetFrame(mesh.Frame{Head: []byte{byte(wire.KindAdvert), byte(i)}, Body: nil})
		p.long = new(append(p.Frame().Head, make([]byte, size-2)...))
		hub.Cross(p.At, &p)
	}
	hub.Advance(time.Minute)
	if len(o.passed) != messages || o.dropped == 0 {
		t.Fatalf("%d of %d got through, and their sender heard of %d losses", len(o.passed), messages, o.dropped)
	}
	for i, p := range o.passed {
		least := time.Second + time.Duration((i+1)*(size+chunkHeaders))*time.Second/rate - burst
		if int(p.Frame().Head[1]) != i || p.At < least {
			t.Fatalf("message %d came in place %d at %v, and the line allows %v", p.Frame().Head[1], i, p.At, least)
		}
	}
}
