package swarm

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

func spans(seconds ...float64) (list []scenario.Span) {
	at := func(i int) time.Duration { return time.Duration(seconds[i] * float64(time.Second)) }
	for i := 0; i < len(seconds); i += 2 {
		list = append(list, scenario.Span{From: at(i), To: at(i + 1)})
	}
	return list
}

func TestEachSilenceIsGivenItsCause(t *testing.T) {
	viewer := func(joinedMs float64) []*record.Viewer {
		return []*record.Viewer{{JoinedMs: joinedMs, LeftMs: 100_000}}
	}
	s := &scenario.Scenario{Viewers: 4, Events: []scenario.Event{{Do: scenario.OriginCrash, AtS: 14, ForS: 5}}}
	origin := &part{Outages: spans(10, 15)}
	hosts := []*part{
		{Viewers: viewer(0), Silences: spans(9.6, 15.5)},
		{Viewers: viewer(0), Silences: spans(9.6, 15.5, 29.8, 40.3), Freezes: spans(30, 40)},
		{Viewers: viewer(0), Silences: spans(9.6, 15.5, 50, 60)},
		{Viewers: viewer(55_000), Silences: spans(50.5, 61)},
	}
	noteFaults(s, origin, hosts)

	want := []scenario.Event{
		{Do: scenario.OriginCrash, AtS: 10, ForS: 4}, // the rest of it was planned
		{Do: scenario.Pause, AtS: 30, ForS: 10, Share: 0.25},
		{Do: scenario.Partition, AtS: 50, ForS: 11, Share: 0.5},
	}
	if !reflect.DeepEqual(s.Events[1:], want) {
		t.Errorf("got %+v", s.Events[1:])
	}
	for i, want := range []string{"[]", "[[30000 40000]]", "[[50000 60000]]", "[[55000 61000]]"} {
		if got := fmt.Sprint(hosts[i].Viewers[0].CutOff); got != want {
			t.Errorf("host %d was cut off for %s, want %s", i, got, want)
		}
	}
}

func TestTheOriginLogSurvivesATornLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "origin-log")
	live := func(from time.Duration, entries ...entry) *originLog {
		l, err := openOriginLog(path, from)
		if err != nil {
			t.Fatal(err)
		}
		defer l.file.Close()
		for _, e := range entries {
			if err := l.write(e); err != nil {
				t.Fatal(err)
			}
		}
		return l
	}
	live(-time.Second, entry{At: 0, Segment: &record.Segment{Seq: 1}}, entry{At: time.Second, Sent: 50}, entry{At: 2 * time.Second, Sent: 99})
	info, _ := os.Stat(path)
	if err := os.Truncate(path, info.Size()-3); err != nil {
		t.Fatal(err)
	}
	live(5*time.Second, entry{At: 6 * time.Second, Sent: 60, Segment: &record.Segment{Seq: 2}, Place: 1})

	l := live(8 * time.Second)
	if len(l.segments) != 2 || l.sent != 60 || !reflect.DeepEqual(l.outages, spans(1, 5, 6, 8)) {
		t.Errorf("got %+v", l)
	}
}
