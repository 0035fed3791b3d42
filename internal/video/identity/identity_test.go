package identity

import (
	"fmt"
	"strings"
	"testing"
)

// Each track is written as its ID, its language, its role and its name, with colons between.
func TestATrackIsKnownAgainOnlyIfItCanBeNoOther(t *testing.T) {
	for name, c := range map[string]struct{ listings, want string }{
		"another order":                         {"1:eng 2:spa / 2:spa 1:eng", "[1 0]"},
		"swapped IDs":                           {"1:eng 2:spa / 1:spa 2:eng", "[1 0]"},
		"another spelling":                      {"1:eng 2:spa / 3:es 4:en", "[1 0]"},
		"a new one first":                       {"1:eng / 2:eng 1:eng", "[1 0]"},
		"a new one with the main's ID":          {"1:eng / 1: 2:eng", "[1 0]"},
		"only talkback is left":                 {"1:eng 2: / 2:", "[1]"},
		"talkback takes the main's ID":          {"1:eng 2: / 1:", "[1]"},
		"talkback in the same language":         {"1:eng 2:eng / 2:eng", "[1]"},
		"either of two":                         {"1:eng 2:eng / 3:eng", "[2]"},
		"either of two with no language":        {"1: 2: / 3:", "[2]"},
		"by role":                               {"1:eng:main 2:eng:commentary / 1:eng:commentary 2:eng:main", "[1 0]"},
		"by name":                               {"1:eng::Home 2:eng::Away / 1:eng::Away 2:eng::Home", "[1 0]"},
		"not by a made-up name":                 {":eng::audio_0 :spa::audio_1 / :spa::audio_0 :eng::audio_1", "[1 0]"},
		"an advert with no language":            {"1:eng 2:spa / 7:", "[0]"},
		"an advert with no role":                {"1:eng:main 2:spa:dub / 7:spa 8:eng", "[1 0]"},
		"back from an advert":                   {"1:eng 2:eng / 7: / 2:eng 1:eng", "[1 0]"},
		"an advert in another language":         {"1:eng 2:spa / 1:fra", "[2]"},
		"the only track changes":                {"1:eng / 1:fra", "[0]"},
		"after a slate":                         {"1: / 1:eng 2:", "[0 1]"},
		"after one with another ID":             {"1: / 7:eng 8:", "[0 1]"},
		"after an advert":                       {"1:eng / 7:spa 8:cym", "[0 1]"},
		"the only one goes, and talkback comes": {"1:eng / 7: 8:cym", "[1 2]"},
		"a new one first, with no languages":    {"1: / 2: 1:", "[1 0]"},
		"a spare sender":                        {"1: 2: / 7: 8:", "[0 1]"},
		"an advert in a playlist":               {"1:eng 2: / 1:", "[0]"},
		"talkback in a playlist":                {"1:eng 2: / 2:", "[1]"},
		"the only track is replaced":            {"1:eng / 2:fra", "[0]"},
		"the tags go":                           {"1:eng 2:spa / 2: 1:", "[1 0]"},
		"the tags come":                         {"1: / 1:eng / 1: 2:eng", "[1 0]"},
	} {
		r := Roster{Spliced: strings.HasSuffix(name, "playlist")}
		var got []int
		for listing := range strings.SplitSeq(c.listings, "/") {
			var tracks []Track
			for _, text := range strings.Fields(listing) {
				f := strings.Split(text+"::", ":")
				tracks = append(tracks, Track{ID: f[0], Language: f[1], Role: f[2], Name: f[3]})
			}
			got = r.Number(tracks, 0)
		}
		if fmt.Sprint(got) != c.want {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}
