package main

import (
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"layermesh/internal/network/programme"
	"layermesh/internal/programs/dashboard"
)

var teatime = time.Date(2030, 5, 18, 16, 30, 20, 0, time.FixedZone("BST", 3600))

func TestAStartTimeIsReadAsPeopleWriteIt(t *testing.T) {
	for text, want := range map[string]string{
		"19:45": "05-18 18:45", "16:30": "05-18 15:30", "9:05": "05-19 08:05", "19:45 UTC": "05-18 19:45", "08:00+10:00": "05-18 22:00",
		"2030-05-20 15:00": "05-20 14:00", "2030-05-20 9:00": "05-20 08:00", "2030-05-20T15:00:00Z": "05-20 15:00", "2030-05-20 15:00 -0400": "05-20 19:00",
		"20/05/2030 15:00": "", "15:00 CET": "", "2030-05-20": "", "2030-06-1 15:00": "", "3pm": "", "25:00": "",
	} {
		got, err := startFlags{At: text}.planned(teatime)
		if (err != nil) != (want == "") || err == nil && got.UTC().Format("01-02 15:04") != want {
			t.Errorf("%q is read as %v, %v", text, got.UTC(), err)
		}
	}
}

func FuzzStartTime(f *testing.F) {
	f.Add("2030-05-20 15:00+01:00")
	f.Fuzz(func(t *testing.T, text string) {
		got, err := startFlags{At: text}.planned(teatime)
		if again, _ := (startFlags{At: got.Format(time.RFC3339Nano)}).planned(teatime); err == nil && !again.Equal(got) {
			t.Errorf("%q is read as %v, and that as %v", text, got, again)
		}
	})
}

func TestATimeThatTheClocksSkipOrRepeatIsRefused(t *testing.T) {
	london, err := time.LoadLocation("Europe/London")
	if err != nil {
		t.Fatal(err)
	}
	for text, refused := range map[string]bool{"2031-03-30 01:30": true, "2030-10-27 1:30": true, "2030-10-27 01:30+01:00": false, "2030-10-27 02:00": false, "2031-03-30 0:59": false} {
		if got, err := (startFlags{At: text}).planned(teatime.In(london)); (err != nil) != refused {
			t.Errorf("%q is read as %v, %v", text, got, err)
		}
	}
}

func TestMatchZeroIsNoMatch(t *testing.T) {
	end, start := matchEndCmd{Number: new(uint32)}, matchStartCmd{Which: "0"}
	for _, err := range []error{end.Run(t.Context(), &matchCmd{}, nil), start.Run(t.Context(), &matchCmd{}, nil)} {
		if err != errNoMatchZero {
			t.Errorf("it got %v", err)
		}
	}
}

func TestTheListSaysWhatAMatchStillNeedsOfTheOperator(t *testing.T) {
	closing := programme.Match{ID: 1, State: programme.Ended, First: 1, Last: 9, Closing: true}
	fixture := programme.Match{ID: 2, State: programme.Scheduled, Planned: time.Hour}
	restored := fixture
	restored.Restored = true
	for want, m := range map[string]programme.Match{"leave the encoder running": closing, "match change 2 --at": restored, "": fixture} {
		var out strings.Builder
		err := printProgramme(&out, dashboard.List(programme.Programme{Matches: []programme.Match{m}, Count: 2}, 0, 1))
		_, advice, _ := strings.Cut(out.String(), "`layermesh match start`.\n")
		if err != nil || !strings.Contains(advice, want) || (advice == "") != (want == "") {
			t.Errorf("of %+v, it says %q, %v", m, out.String(), err)
		}
	}
}
