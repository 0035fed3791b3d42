package origin

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/store"
	"layermesh/internal/ledger/upgrade"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/settings"
)

// Check says why [Start] would refuse these settings, with the data folder as it is. It changes
// nothing, and may be called beside a running origin. It leaves out the ports and the certificate.
func Check(cfg settings.Config) (saved Saved, err error) {
	if err := cfg.Validate(); err != nil {
		return saved, err
	}
	c, f := &Channel{cfg: cfg.Resolved()}, folder.Peek(cfg.Data)
	if f.NeedsKey(cfg) && len(cfg.Members) < 2 {
		c.broadcast = ledger.Config{Name: "new", New: true, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))} // any will do
	} else if c.broadcast, err = f.Choose(cfg, false); err != nil {
		return saved, err
	}
	name := filepath.Join(folder.BroadcastsDir, c.broadcast.Name)
	c.saved.Path = filepath.Join(cfg.Data, name)
	c.saved.Dir = store.Peek(c.saved.Path)
	if _, err := roster.New(cfg, c.broadcast, cmp.Or(c.cfg.URL, "http://localhost"), c.saved); err != nil {
		return saved, err
	}
	history, unread := ledger.PeekHistory(c.saved, c.broadcast.Identity(), nil)
	if members := history.Members(); len(members) > 1 && cfg.Member == "" {
		return saved, notAMember(c.saved.Path, members)
	} else if len(members) > 1 {
		c.broadcast.Format.Ladder = nil // the group may have changed it since
	}
	saved.Lost = !c.broadcast.New && len(cfg.Members) < 2 && errors.Is(unread, os.ErrNotExist)
	if !c.broadcast.New && f.Has(name) {
		format, last, err := upgrade.Peek(c.saved, c.broadcast)
		if err != nil {
			return saved, c.unusable(err)
		} else if err := cfg.Carries(format); err != nil {
			return saved, err
		}
		saved = Saved{Folder: c.saved.Path, Ladder: format.Ladder, Lost: saved.Lost && last.Seq == 0}
	}
	for _, name := range []string{folder.IngestTokenFile, folder.AdminTokenFile} {
		if _, err := ingest.ReadToken(filepath.Join(cfg.Data, name)); err != nil && f.Has(name) {
			return saved, err
		}
	}
	return saved, nil
}

// Saved is the broadcast that an origin would resume, if any.
type Saved struct {
	Folder string
	Ladder []int // which the encoder may have chosen
	Lost   bool  // the folder has no trace of it, and there is no other member to ask
}

func notAMember(path string, members []string) error {
	return fmt.Errorf("%s belongs to a member of the group %v; set member to this one's address", path, members)
}
