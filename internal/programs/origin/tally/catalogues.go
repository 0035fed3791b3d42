package tally

// Summaries outlive their video, so each broadcast's counts are kept with a copy of its catalogue.

import (
	"context"
	"slices"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/store"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/summary"
)

// catalogueEvery is how often the current broadcast's is saved, if it has changed.
const catalogueEvery = 10 * time.Second

// keepCatalogues does that until the context ends. First it gives one to each earlier broadcast that lacks its last.
func (t *Tally) keepCatalogues(ctx context.Context) {
	root, own := summariesIn(t.cfg), archive.LabelOf(t.stream)
	labels, _ := archive.Labels(root) // there is none before the first match
	for _, label := range labels {
		if label == own || ctx.Err() != nil {
			continue
		}
		id, stock, err := library.ReadCatalogue(t.cfg, label.Identity().Name)
		if kept, _ := summary.KeptCatalogue(root, string(label)); err == nil && archive.LabelOf(id) == label && stock.At > kept.At {
			_ = summary.KeepCatalogue(root, string(label), stock.Catalogue) // the clerk warns of a disk that fails
		}
	}
	var kept archive.Catalogue
	store.Regularly(ctx, catalogueEvery, func() {
		c := t.catalogue().Catalogue
		if (c.Last != kept.Last || !slices.Equal(c.Matches, kept.Matches)) && summary.KeepCatalogue(root, string(own), c) == nil {
			kept = c
		}
	})
}

// readCatalogue is [library.ReadCatalogue], for a broadcast whose video may have been deleted, or that never had any.
func readCatalogue(cfg settings.Config, name string) (stream.Identity, archive.Stock, error) {
	id, stock, err := library.ReadCatalogue(cfg, name)
	if err == nil && stock.At != 0 {
		return id, stock, nil
	}
	labels, _ := archive.Labels(summariesIn(cfg))
	for _, label := range labels {
		c, _ := summary.KeptCatalogue(summariesIn(cfg), string(label))
		if label.Identity().Name == name && (err != nil || c.At > stock.At) {
			id, stock, err = label.Identity(), archive.Stock{Catalogue: c}, nil
		}
	}
	return id, stock, err
}
