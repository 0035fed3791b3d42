package keeper

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"sync"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/store"
)

// History returns what the ledger of a broadcast has on disk, even once it has stopped. Segments are read and signed off its loop.
func (k *Keeper) History(id stream.Identity) archive.Source {
	return history{archive.LabelOf(id), k.fs, func() (ledger.History, error) { return k.committed(), nil }}
}

// Catalogue returns what the ledger knows of the matches. It never waits for the disk.
func (k *Keeper) Catalogue() archive.Catalogue { return catalogueOf(k.committed()) }

func (k *Keeper) committed() (h ledger.History) {
	running := false
	if k.loop.Do(func(mesh.Time) { h, running = k.ledger.History(), true }); running {
		return h
	}
	<-k.stopped
	return k.ledger.History()
}

func catalogueOf(h ledger.History) archive.Catalogue {
	c := archive.NewCatalogue(h.Format, h.Last, h.At, h.Programme)
	if c.Shared = h.Shared; h.Doubt && h.Last.Seq > 0 {
		c.Witnessed.Add(h.Last.Seq)
	}
	if h.Jumped > 0 {
		c.Jumped.Add(h.Jumped)
	}
	return c
}

// Peek returns what a ledger's folder has when it is first asked. The arguments are those of [ledger.PeekHistory].
func Peek(fs store.FS, id stream.Identity, key ed25519.PrivateKey) archive.Source {
	h := history{archive.LabelOf(id), fs, sync.OnceValues(func() (ledger.History, error) { return ledger.PeekHistory(fs, id, key) })}
	return peeked{h, sync.OnceValues(func() (archive.Inventory, error) { return h.List(context.Background()) })}
}

type peeked struct {
	history
	list func() (archive.Inventory, error)
}

func (p peeked) List(context.Context) (archive.Inventory, error) { return p.list() }

type history struct {
	label   archive.Label
	fs      store.FS
	current func() (ledger.History, error)
}

func (s history) List(context.Context) (archive.Inventory, error) {
	h, err := s.current()
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	stock := archive.Stock{Catalogue: catalogueOf(h)}
	numbers, err := h.Held(s.fs)
	for _, seq := range numbers {
		stock.Held.Add(seq)
	}
	return archive.Inventory{s.label: stock}, err
}

func (s history) Read(_ context.Context, label archive.Label, seq uint32) (stream.Segment, error) {
	if label != s.label {
		return stream.Segment{}, os.ErrNotExist
	}
	h, _ := s.current() // one that cannot be read has nothing
	seg, err := h.Read(s.fs, seq)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w: %w", archive.ErrDamaged, err)
	}
	return seg, err
}
