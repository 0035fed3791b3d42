package script

import (
	"cmp"
	"math/rand/v2"
	"os"
	"strconv"
)

// seed is the LAYERMESH_SEED of the environment, or 0. The core's tests must pass on any.
var seed = func() uint64 {
	n, err := strconv.ParseUint(cmp.Or(os.Getenv("LAYERMESH_SEED"), "0"), 10, 32)
	if err != nil {
		panic("LAYERMESH_SEED: " + err.Error())
	}
	return n
}()

// Rand returns one of a test's random sequences, named by two small numbers. Every
// sequence changes with LAYERMESH_SEED, which `make test-seeds` sets.
func Rand(a, b uint64) *rand.Rand { return rand.New(rand.NewPCG(a, b+seed<<32)) }
