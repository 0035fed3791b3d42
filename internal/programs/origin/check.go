package origin

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"path/filepath"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/node"
)

// Check says why [Start] would refuse these settings, with the data folder as it is. It changes
// nothing, and may be called beside a running origin. It leaves out the ports and the certificate.
func Check(cfg Config) (saved Saved, err error) {
	if err := cfg.Validate(); err != nil {
		return saved, err
	}
	s, f := &Server{cfg: cfg.Resolved()}, folder{store.Peek(cfg.Data), cfg.Data}
	if f.needsKey(cfg) {
		s.broadcast = publish.Config{Name: "new", Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))} // any will do
	} else if s.broadcast, err = f.choose(cfg, false); err != nil {
		return saved, err
	}
	if err := s.makeLink(cmp.Or(s.cfg.URL, "http://localhost")); err != nil {
		return saved, err
	}
	if name := filepath.Join(broadcastsDir, s.broadcast.Name); !s.broadcast.New && !f.needsKey(cfg) && f.has(name) {
		path := filepath.Join(cfg.Data, name)
		p, err := publish.Open(node.Now(), s.broadcast, store.Peek(path))
		if err != nil {
			return saved, fmt.Errorf("%s: %w; put that right, or %s", path, err, beginAnew)
		} else if err := cfg.carries(p.Format()); err != nil {
			return saved, err
		}
		saved = Saved{Folder: path, Ladder: p.Format().Ladder}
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
}
