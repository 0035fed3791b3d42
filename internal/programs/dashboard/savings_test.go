package dashboard

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

func TestATotalThatCouldNotBeStoredIsNotShown(t *testing.T) {
	d := &Dashboard{}
	d.Log = slog.New(slog.DiscardHandler)
	keep := d.Keep(filepath.Join(t.TempDir(), "missing", "saved"))
	d.savings.add(1000, time.Second)
	ended, end := context.WithCancel(t.Context())
	end()
	if keep(ended); d.savedTotal() != 0 {
		t.Errorf("it shows %v, which a restart would lower", d.savedTotal())
	}
}
