package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestCommentaryFlagsAreReadOrRefusedWithAnExample(t *testing.T) {
	for want, f := range map[string]commentaryFlags{
		`[2 spa] [{en English} {cy Cymraeg} {es-MX Radio, en vivo}] <nil>`: {[]string{"2,cy,Cymraeg", "spa, es-MX, Radio, en vivo"}, "en,English"},
		`[2] [{und Main} {cy Cymraeg}] <nil>`:                              {Commentary: []string{"2,cy,Cymraeg"}},
		"like 2,es,Español":                                                {Commentary: []string{"spa"}},
		"like es, cym or pt-BR":                                            {Commentary: []string{"2,Spanish,es"}},
		"like en,English":                                                  {[]string{"2,cy,Cymraeg"}, "English"},
		"add --commentary":                                                 {SoundLabel: "en,English"},
	} {
		if got := fmt.Sprintln(f.commentaries()); !strings.Contains(got, want) {
			t.Errorf("%+v: got %s", f, got)
		}
	}
}

func FuzzCommentaryFlags(f *testing.F) {
	f.Add("2,es,Español", "en,English")
	f.Fuzz(func(t *testing.T, commentary, label string) {
		tracks, labels, err := commentaryFlags{[]string{commentary}, label}.commentaries()
		if err == nil && (len(tracks) != 1 || tracks[0] == "" || len(labels) != 2 || strings.ContainsAny(fmt.Sprint(labels), "\x00\r\n")) {
			t.Errorf("it took %q and %q", tracks, labels)
		}
	})
}
