package ingest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"layermesh/internal/ledger/store"
)

// The encoder dies with a segment signed that its disk knows nothing of. The origin's is lost, and the tracker never had that manifest.
func TestAListThatIsBehindVouchesForNothing(t *testing.T) {
	for _, reboot := range []bool{false, true} {
		t.Run(fmt.Sprint("reboot: ", reboot), func(t *testing.T) {
			s, dir := newStation(t), t.TempDir()
			s.encode(dir, 2, nil)
			feed, known := s.feed(), s.tracker
			path := filepath.Join(dir, fmt.Sprintf("feed-%016x-0", digest(feed.client.base)))
			never := make(chan struct{})
			feed.inherit([]store.FS{folder{hung{store.Peek(path), never}, path}})
			for len(s.saved) < 3 {
				feed.closed = false
				film(t.Context(), feed, 1)
			}
			if reboot {
				os.Remove(feed.memory.tally.file.Name())
			}

			s.tracker = known
			s.boot("final", false)
			for len(s.saved) < 3 { // the station fails at a reuse
				s.encode(dir, 1, nil)
			}
		})
	}
}
