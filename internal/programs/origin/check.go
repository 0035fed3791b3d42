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
)

// Check says why [Start] would refuse these settings, with the data folder as it is. It changes
// nothing, and may be called beside a running origin. It leaves out the ports and the certificate.
func Check(cfg Config) (saved Saved, err error) {
	if err := cfg.Validate(); err != nil {
		return saved, err
	}
	s, f := &Server{cfg: cfg.Resolved()}, folder{store.Peek(cfg.Data), cfg.Data}
	if f.needsKey(cfg) && len(cfg.Members) < 2 {
		s.broadcast = ledger.Config{Name: "new", New: true, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))} // any will do
	} else if s.broadcast, err = f.choose(cfg, false); err != nil {
		return saved, err
	}
	name := filepath.Join(broadcastsDir, s.broadcast.Name)
	s.saved.path = filepath.Join(cfg.Data, name)
	s.saved.Dir = store.Peek(s.saved.path)
	if _, err := newRoster(cfg, s.broadcast, cmp.Or(s.cfg.URL, "http://localhost"), s.saved); err != nil {
		return saved, err
	}
	history, unread := ledger.PeekHistory(s.saved, s.broadcast.Identity(), nil)
	if members := history.Members(); len(members) > 1 && cfg.Member == "" {
		return saved, notAMember(s.saved.path, members)
	} else if len(members) > 1 {
		s.broadcast.Format.Ladder = nil // the group may have changed it since
	}
	saved.Lost = !s.broadcast.New && len(cfg.Members) < 2 && errors.Is(unread, os.ErrNotExist)
	if !s.broadcast.New && f.has(name) {
		format, last, err := upgrade.Peek(s.saved, s.broadcast)
		if err != nil {
			return saved, s.unusable(err)
		} else if err := cfg.carries(format); err != nil {
			return saved, err
		}
		saved = Saved{Folder: s.saved.path, Ladder: format.Ladder, Lost: saved.Lost && last.Seq == 0}
	}
	for _, name := range []string{ingestTokenFile, adminTokenFile} {
		if _, err := ingest.ReadToken(filepath.Join(cfg.Data, name)); err != nil && f.has(name) {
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

// Archive returns where the origin keeps video, or "" if it keeps none, and the bytes that it leaves free there.
func (c Config) Archive() (root string, spare float64) {
	if c.Synthetic || c.ArchiveGB == 0 {
		return "", 0
	}
	return c.archiveRoot(), spareDisk
}
