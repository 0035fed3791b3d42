package folder

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/ledger/upgrade"
)

// The texts of the UnlistedFile.
const (
	toPublish    = " Delete this file and restart the origin to let its bare address play."
	unlistedText = "The link was secret before this folder was upgraded, and stays so." + toPublish
	unknownText  = "The disk was lost, and nothing has shown that the link was public." + toPublish
)

// Secrecy is whether the data folder keeps the link from those who know only the server's name.
// A folder that has lost its past does so until an encoder's receipt shows that the link was public.
type Secrecy struct {
	folder  Folder
	log     *slog.Logger
	kept    atomic.Bool
	unknown atomic.Bool // it is kept only for want of that receipt
}

// Open reads the folder, before any conversion. Releases 0.1 and 0.2 gave the link to nobody.
func (s *Secrecy) Open(f, saved Folder, b ledger.Config, log *slog.Logger) (err error) {
	s.folder, s.log = f, log
	switch {
	case f.awaitsUpgrade():
		err = f.Note(UnlistedFile, unlistedText)
	case !f.Has(UnlistedFile) && !saved.Has(ledger.HeadFile) && !b.New && len(b.Members) < 2: // a member is told with the group's secrets
		err = f.Note(UnlistedFile, unknownText)
	}
	text, _ := f.Read(UnlistedFile) // one that cannot be read is no less there
	s.kept.Store(f.Has(UnlistedFile))
	s.unknown.Store(string(text) == unknownText+"\n")
	if s.unknown.Load() {
		log.Warn("the bare address will not play until an encoder's receipt shows that it did; to allow it anyway, delete this file and restart", "file", filepath.Join(f.Path, UnlistedFile))
	}
	return err
}

// IsKept reports whether it does.
func (s *Secrecy) IsKept() bool { return s.kept.Load() }

// IsUnknown reports whether it does so only for want of that receipt.
func (s *Secrecy) IsUnknown() bool { return s.unknown.Load() }

// WasPublic takes the proof that the link was.
func (s *Secrecy) WasPublic() {
	if !s.unknown.Load() || s.folder.Remove(UnlistedFile) != nil { // the next receipt tries again
		return
	}
	s.unknown.Store(false)
	s.kept.Store(false)
	s.log.Info("an encoder has shown that the link was public")
}

// awaitsUpgrade reports whether any of the folder's broadcasts is still of release 0.1 or 0.2.
func (f Folder) awaitsUpgrade() bool {
	broadcasts, _ := os.ReadDir(filepath.Join(f.Path, BroadcastsDir)) // a new folder has none
	var names []string
	for _, b := range broadcasts {
		its, _ := store.Peek(filepath.Join(f.Path, BroadcastsDir, b.Name())).List()
		names = append(names, its...)
	}
	return upgrade.IsDue(names)
}
