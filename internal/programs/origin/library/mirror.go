package library

import (
	"context"
	"errors"
	"slices"
	"time"

	"layermesh/internal/ledger/archive"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

// noLimit deletes nothing that a channel has while it is not running. Its own limit may have gone with its table.
const noLimit = 1e18

// Mirror gives the archive of a channel that is not running whatever another member has of it.
// It reports whether waiting, or making room on a new disk, would mend its error.
func Mirror(ctx context.Context, cfg settings.Config, from archive.Source) (lacks bool, err error) {
	isBlank, isListed := !folder.Peek(cfg.Data).Has(folder.BroadcastsDir), slices.Contains(cfg.Origin().Listed(), cfg.ChannelName())
	limits := archive.Config{Root: cfg.ArchiveRoot(), Limit: noLimit, Spare: spareDisk}
	if isListed && cfg.ArchiveGB == 0 {
		return false, nil
	} else if isListed && isBlank {
		limits.Limit = int64(cfg.ArchiveGB * 1e9)
	}
	err = mirror(ctx, archive.New(limits), from, isBlank, catchUpShare*cfg.Upload())
	return errors.Is(err, archive.ErrAway) || isBlank && errors.Is(err, archive.ErrNoRoom), err
}

func mirror(ctx context.Context, own *archive.Archive, from archive.Source, isBlank bool, rate float64) error {
	offered, partial := from.List(ctx)
	if err := own.Learn(offered); err != nil {
		return err
	}
	held, _ := own.List(ctx) // it has just read its disk
	for label, stock := range offered {
		wanted := stock.Held.Without(held[label].Held)
		if !isBlank { // its own limit may have taken the rest
			wanted = laterThan(held, label, stock)
		}
		for seq := range wanted.Numbers {
			seg, err := from.Read(ctx, label, seq)
			if errors.Is(err, archive.ErrAway) {
				return err
			} else if err != nil { // another member may have a sound copy
				continue
			} else if err := own.Put(label, seg); err != nil {
				return err
			}
			time.Sleep(time.Duration(float64(sum(seg.Sizes)) / rate * float64(time.Second)))
		}
	}
	return partial
}

// laterThan returns those of a broadcast's segments that came after all which an archive holds.
func laterThan(held archive.Inventory, label archive.Label, offered archive.Stock) archive.Spans {
	for other, stock := range held {
		if other != label && len(stock.Held) > 0 && len(held[label].Held) == 0 && stock.Last.Due > offered.Last.Due {
			return nil
		}
	}
	return offered.Held.Within(archive.Span{First: held[label].Held.Last() + 1, Last: archive.All.Last})
}

func sum(sizes []int) (bytes int) {
	for _, size := range sizes {
		bytes += size
	}
	return bytes
}
