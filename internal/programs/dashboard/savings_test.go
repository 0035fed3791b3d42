package dashboard

import (
	"math/rand/v2"
	"strings"
	"testing"

	"layermesh/internal/ledger/store"
)

func TestAPowerCutDoesNotLowerTheTotalThatWasStored(t *testing.T) {
	for seed := range uint64(50) {
		disk := new(store.Mem)
		for _, most := range []float64{1, 2} {
			if err := (savings{Most: most}).store(disk, "saved"); err != nil {
				t.Fatal(err)
			}
		}
		disk.PowerLoss(rand.New(rand.NewPCG(seed, 0)))
		if got, _ := disk.Read("saved"); !strings.Contains(string(got), `"most":2`) {
			t.Fatalf("seed %d: the file has %q", seed, got)
		}
	}
}
