package origin

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/rtc"
	"layermesh/internal/programs/watch"
)

// Such a member still hears the others, but applies nothing, so it has nothing new to seed.
func TestAnOnlyViewerSkipsNothingWhenItsMembersDiskFails(t *testing.T) {
	memnet.Test(t, testAnOnlyViewerSkipsNothingWhenItsMembersDiskFails)
}

func testAnOnlyViewerSkipsNothingWhenItsMembersDiskFails(t *testing.T) {
	g := newTeam(t, 3)
	e := g.encoder()
	e.more(t, 3)
	viewer, done := newAudience(1), make(chan struct{})
	go func() {
		defer close(done)
		watch.Run(t.Context(), watch.Config{Link: g.members[0].Link(), Network: rtc.Config{Listen: "127.0.0.1:0"}, Outputs: []watch.Output{armchair{viewer, 0}}})
	}()
	t.Cleanup(func() { <-done })
	viewer.reach(t, 1)
	i := slices.IndexFunc(g.members, func(m running) (has bool) {
		has = m.seeding.Measure().Children > 0
		return has
	})
	// No file can be made in the place of a folder that is not empty.
	obstacle := filepath.Join(g.members[i].saved.Path, "ledger.draft")
	await(t, "the obstacle is in place", func() bool {
		return os.Mkdir(obstacle, 0o700) == nil && os.Mkdir(filepath.Join(obstacle, "x"), 0o700) == nil
	})
	e.more(t, 40)
	viewer.wantNoSkip(t, e)
}
