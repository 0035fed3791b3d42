package version

import (
	"os"
	"regexp"
	"testing"
)

func TestTheReleaseHeadsTheChangelog(t *testing.T) {
	text, err := os.ReadFile("../../../CHANGELOG.md")
	if heading := regexp.MustCompile(`(?m)^## (\S+)`).FindSubmatch(text); err != nil || heading == nil || string(heading[1]) != release {
		t.Errorf("the program says %s, and the changelog %q (%v)", release, heading, err)
	}
}
