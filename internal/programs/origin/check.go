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
	"layermesh/internal/ledger/upgrade"
	"layermesh/internal/network/places"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/settings"
)

// Check says why [Start] would refuse a channel with these settings, with its folder as it is. It changes
// nothing, and may be called beside a running origin. It leaves out the ports and the certificate.
func Check(cfg settings.Config) (saved Saved, err error) {
	if err := cmp.Or(cfg.Validate(), cfg.Origin().CheckMain(), folder.CheckKept(cfg), checkSecret(cfg, false)); err != nil {
		return saved, err
	}
	if _, err := places.Load(cfg.Sites, cfg.Providers); err != nil {
		return saved, err
	}
	c := &Channel{cfg: cfg.Resolved(), folder: folder.Peek(cfg.Data)}
	if len(cfg.Members) < 2 && folder.AwaitsKey(cfg) {
		c.broadcast = ledger.Config{Name: "new", New: true, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))} // any will do
	} else if c.broadcast, err = c.folder.Choose(cfg, false); err != nil {
		return saved, err
	}
	if err := folder.CheckSole(cfg, c.broadcast); err != nil {
		return saved, err
	}
	c.saved = folder.Peek(filepath.Join(cfg.Data, folder.BroadcastsDir, c.broadcast.Name))
	if _, err := roster.New(cfg, c.broadcast, cmp.Or(c.cfg.URL, "http://localhost"), c.saved); err != nil {
		return saved, err
	}
	saved, err = c.peek()
	if err != nil {
		return saved, err
	}
	for _, name := range []string{folder.IngestTokenFile, folder.AdminTokenFile} {
		if _, err := ingest.ReadToken(filepath.Join(cfg.Home(), name)); err != nil && folder.Peek(cfg.Home()).Has(name) {
			return saved, err
		}
	}
	return saved, nil
}

var errGuessable = errors.New("the main channel is unlisted, but you named its broadcast, so another channel's viewers could guess its link; " +
	"give it tickets, or take out any name and begin it again with --new --channel main")

// checkSecret refuses to give away the link of a main channel that is unlisted.
func checkSecret(cfg settings.Config, begin bool) error {
	redrawn := begin && cfg.Name == ""
	if cfg.IsMain() && cfg.HasOthers() && cfg.Unlisted && !redrawn && folder.IsGuessable(cfg.Origin()) {
		return errGuessable
	}
	return nil
}

// peek reads the broadcast's folder.
func (c *Channel) peek() (saved Saved, _ error) {
	history, unread := ledger.PeekHistory(c.saved, c.broadcast.Identity(), nil)
	if members := history.Members(); len(members) > 1 && c.cfg.Member == "" {
		return saved, notAMember(c.saved.Path, members)
	} else if len(members) > 1 {
		c.broadcast.Format.Ladder = nil // the group may have changed it since
	}
	saved.Lost = !c.broadcast.New && len(c.cfg.Members) < 2 && errors.Is(unread, os.ErrNotExist)
	if c.broadcast.New || !c.saved.Has(".") {
		return saved, nil
	}
	format, last, err := upgrade.Peek(c.saved, c.broadcast)
	if err != nil {
		return saved, c.unusable(err)
	} else if err := c.cfg.Takes(format); err != nil {
		return saved, err
	}
	return Saved{Folder: c.saved.Path, Ladder: format.Ladder, Lost: saved.Lost && last.Seq == 0}, nil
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
