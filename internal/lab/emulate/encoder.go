package emulate

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"strconv"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/record"
	"layermesh/internal/ledger/publish"
)

// encoder makes random segments on a timetable, and outlives the origin. Each is
// a function of the secret and its place, so it keeps any number that are not
// yet acknowledged without holding them.
type encoder struct {
	format stream.Format
	jitter float64
	secret []byte
	period int
	feed   func(n int) [][]byte
	start  mesh.Time
	next   int // the first that has no receipt
	acked  publish.Receipt
}

// ready returns when the next segment is, or was, ready.
func (e *encoder) ready() mesh.Time { return e.start + mesh.Time(e.next)*e.format.Segment }

// encode returns the next segment, and the harness's own note of it.
func (e *encoder) encode(epoch mesh.Time) (publish.Handover, record.Segment) {
	h := publish.Handover{ID: strconv.Itoa(e.next), Handed: epoch + e.ready(), Acked: e.acked}
	line := record.Segment{HandedMs: record.Millis(e.ready())}
	if e.feed != nil {
		h.Layers = e.feed(e.next)
	} else {
		h.Layers = e.noise()
	}
	var sum uint32
	for _, layer := range h.Layers {
		sum = crc32.Update(sum, castagnoli, layer)
		line.Bytes, line.CRC = append(line.Bytes, len(layer)), append(line.CRC, sum)
	}
	return h, line
}

func (e *encoder) noise() (layers [][]byte) {
	noise := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, e.secret, e.next)))
	for _, kbps := range e.format.Ladder {
		scale := 1 + e.jitter*(2*rand.New(noise).Float64()-1)
		layer := make([]byte, max(1, int(math.Round(float64(kbps)*mesh.Kbps*e.format.Segment.Seconds()*scale))))
		if noise.Read(layer); e.period > 0 {
			for i := e.period; i < len(layer); i++ {
				layer[i] = layer[i-e.period]
			}
		}
		layers = append(layers, layer)
	}
	return layers
}
