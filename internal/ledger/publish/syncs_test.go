package publish

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// slowDisk takes a while over each sync, of a file or of the folder.
type slowDisk struct{ store.FS }

type slowFile struct{ store.File }

const slowSync = 300 * time.Millisecond

func (d slowDisk) Sync() error { time.Sleep(slowSync); return d.FS.Sync() }
func (f slowFile) Sync() error { time.Sleep(slowSync); return f.File.Sync() }

func (d slowDisk) Create(name string) (store.File, error) {
	f, err := d.FS.Create(name)
	return slowFile{f}, err
}

func TestASaveWaitsForTwoSyncsInARow(t *testing.T) {
	dir, err := store.OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	synctest.Test(t, func(t *testing.T) {
		format := stream.Format{Segment: second, Delay: 8 * second, Ladder: []int{8}}
		p, err := Open(0, Config{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Format: format, New: true}, slowDisk{dir})
		if err != nil {
			t.Fatal(err)
		}
		for i := range 3 {
			began, now := time.Now(), time.Duration(i)*second
			_, err := p.Publish(now, Handover{ID: fmt.Sprint(i), Handed: now, Layers: [][]byte{{1}}})
			if took := time.Since(began); err != nil || i > 0 && took != 2*slowSync { // the first notes when the broadcast began, too
				t.Fatalf("segment %d took %v: %v", i+1, took, err)
			}
		}
	})
}
