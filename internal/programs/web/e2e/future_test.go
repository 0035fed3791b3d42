//go:build browser && future

package e2e

import (
	"path/filepath"
	"testing"

	"layermesh/internal/lab/future"
)

// The page's own JavaScript reads a relay's manifests and its time, and is ushered by a tracker. It must be run by itself.
func TestTodaysPageStartsAmongServersAndViewersOfTheNextVersion(t *testing.T) {
	layermesh = must(future.Build(must(filepath.Abs("../../../..")), t.TempDir()))
	t.Run("from a relay", TestThePeerCarriesOnFromThePreludeWithNothingRepeatedOrLost)
	t.Run("ushered", TestAConnectionThatOpensDuringTheDownloadBringsTheVideo)
}
