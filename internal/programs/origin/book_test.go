package origin

import (
	"slices"
	"testing"

	"layermesh/internal/core/servers"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/roster"
)

func TestTheBookKeepsACommandWhoseDateAnEarlierReleaseHasDropped(t *testing.T) {
	home := folder.Peek(t.TempDir())
	retired := servers.Server{Role: servers.Relay, Address: "https://a.example/channels/north/"}
	undated := []roster.Decision{{Role: servers.Relay, Address: "https://a.example"}, {Role: servers.Relay, Address: "https://b.example"}}
	must(0, openBook(home).learn(withDates(undated, []servers.Server{retired}, 5)))
	want := []roster.Decision{{Role: servers.Relay, Address: "https://a.example", At: 5, Whole: true}}
	if got := openBook(home).all(); !slices.Equal(got, want) {
		t.Errorf("it has %+v", got)
	}
}
