package wire

import (
	"math"

	"layermesh/internal/core/mesh"
)

// Means is what a viewer tells the census of the video that can reach it, so that the ladder can follow the audience.
// Each is in bytes a second, and is 0 if the viewer does not know.
type Means struct {
	Supply float64 // that the mesh can send for each viewer
	Tide   float64 // that viewers agree to aim for
	Most   float64 // that its own download, or its own choice, allows
}

// Each travels as one byte, in steps of about 2% from leastRough to 24 Mbps. Viewers differ by more than that.
const (
	leastRough       = 100 * mesh.Kbps
	stepsPerDoubling = 32
	// MeansStep is how far apart they are, as a part of either.
	MeansStep = math.Ln2 / stepsPerDoubling
)

func roughByte(rate float64) byte {
	if !(rate > 0) {
		return 0
	}
	return byte(1 + min(max(math.Round(stepsPerDoubling*math.Log2(rate/leastRough)), 0), math.MaxUint8-1))
}

func (r *reader) rough() float64 {
	code := r.u8()
	if code == 0 {
		return 0
	}
	return leastRough * math.Exp2(float64(code-1)/stepsPerDoubling)
}

func (m Means) append(b []byte) []byte {
	return append(b, roughByte(m.Supply), roughByte(m.Tide), roughByte(m.Most))
}

func (r *reader) means() Means { return Means{r.rough(), r.rough(), r.rough()} }
