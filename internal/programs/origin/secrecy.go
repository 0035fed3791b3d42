package origin

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/ledger/upgrade"
)

// The texts of the unlistedFile.
const (
	toPublish    = " Delete this file and restart the origin to let its bare address play."
	unlistedText = "The link was secret before this folder was upgraded, and stays so." + toPublish
	unknownText  = "The disk was lost, and nothing has shown that the link was public." + toPublish
)

// secrecy is whether the data folder keeps the link from those who know only the server's name.
// A folder that has lost its past does so until an encoder's receipt shows that the link was public.
type secrecy struct {
	folder  folder
	log     *slog.Logger
	kept    atomic.Bool
	unknown atomic.Bool // it is kept only for want of that receipt
}

// open reads the folder, before any conversion. Releases 0.1 and 0.2 gave the link to nobody.
func (s *secrecy) open(f, saved folder, b ledger.Config, log *slog.Logger) (err error) {
	s.folder, s.log = f, log
	switch {
	case f.awaitsUpgrade():
		err = f.note(unlistedFile, unlistedText)
	case !f.has(unlistedFile) && !saved.has(ledger.HeadFile) && !b.New && len(b.Members) < 2: // a member is told with the group's secrets
		err = f.note(unlistedFile, unknownText)
	}
	text, _ := f.Read(unlistedFile) // one that cannot be read is no less there
	s.kept.Store(f.has(unlistedFile))
	s.unknown.Store(string(text) == unknownText+"\n")
	if s.unknown.Load() {
		log.Warn("the bare address will not play until an encoder's receipt shows that it did; to allow it anyway, delete this file and restart", "file", filepath.Join(f.path, unlistedFile))
	}
	return err
}

// wasPublic takes the proof that the link was.
func (s *secrecy) wasPublic() {
	if !s.unknown.Load() || s.folder.Remove(unlistedFile) != nil { // the next receipt tries again
		return
	}
	s.unknown.Store(false)
	s.kept.Store(false)
	s.log.Info("an encoder has shown that the link was public")
}

// awaitsUpgrade reports whether any of the folder's broadcasts is still of release 0.1 or 0.2.
func (f folder) awaitsUpgrade() bool {
	broadcasts, _ := os.ReadDir(filepath.Join(f.path, broadcastsDir)) // a new folder has none
	var names []string
	for _, b := range broadcasts {
		its, _ := store.Peek(filepath.Join(f.path, broadcastsDir, b.Name())).List()
		names = append(names, its...)
	}
	return upgrade.IsDue(names)
}
