package emulate

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

// encoder makes random segments on a timetable. Each is
// a function of the secret and its place and ladder, so it keeps any number that are not
// yet acknowledged without holding them.
type encoder struct {
	format stream.Format
	stream scenario.Stream
	secret []byte
	period int
	feed   func(n int) [][]byte
	start  mesh.Time

	changes []change // of the ladder, if it follows the audience
}

// ready returns when the n'th segment is, or was, ready.
func (e *encoder) ready(n int) mesh.Time { return e.start + mesh.Time(n)*e.format.Segment }

// encode returns the layers of the n'th segment.
func (e *encoder) encode(n int) [][]byte {
	if e.feed != nil {
		return e.feed(n)
	}
	return e.noise(n)
}

// describe returns the harness's own note of them.
func (e *encoder) describe(n int, layers [][]byte) record.Segment {
	line := record.Segment{HandedMs: record.Millis(e.ready(n))}
	if e.stream.Follows() {
		line.LayersKbps = e.ladderOf(n)
	}
	var sum uint32
	for _, layer := range layers {
		sum = crc32.Update(sum, castagnoli, layer)
		line.Bytes, line.CRC = append(line.Bytes, len(layer)), append(line.CRC, sum)
	}
	return line
}

func (e *encoder) noise(n int) (layers [][]byte) {
	noise := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, e.secret, n)))
	f := stream.Format{Ladder: e.ladderOf(n)}
	var scale float64
	for j, kbps := range f.Ladder {
		if f.Omits(j) {
			layers = append(layers, nil)
			continue
		}
		if j == 0 || !e.stream.Sliced { // a file varies as a whole
			scale = 1 + e.stream.SizeJitter*(2*rand.New(noise).Float64()-1)
		}
		if j > 0 {
			scale *= e.swell(n)
		}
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
