package record_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/record/recordtest"
	"layermesh/internal/lab/scenario"
)

const ms = time.Millisecond

func made(t *testing.T, viewers int) *record.Record {
	s, err := scenario.Load("rough", scenario.Overrides{Viewers: &viewers})
	if err != nil {
		t.Fatal(err)
	}
	s.RampS, s.ScoreFromS, s.DurationS = 2, 0, 12
	return recordtest.Make(s, func(v *scenario.Viewer, seq uint32) int { return (v.ID+int(seq))%7 - 1 })
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantRead(t *testing.T, dir string, want *record.Record) {
	t.Helper()
	got, err := record.Read(dir)
	if must(t, err); !reflect.DeepEqual(got, want) {
		t.Errorf("%d viewers were written, and what was read differs", len(want.Viewers))
	}
}

func TestARecordReplacesTheOneBefore(t *testing.T) {
	dir := t.TempDir()
	for _, c := range []struct {
		viewers int
		file    string
	}{{5000, "viewers.jsonl.gz"}, {300, "viewers.jsonl"}} {
		r := made(t, c.viewers)
		must(t, r.Write(dir))
		wantRead(t, dir, r)
		_, err := os.Stat(filepath.Join(dir, c.file))
		must(t, err)
	}
}

func TestHostsWriteTheirOwnParts(t *testing.T) {
	dir, whole := t.TempDir(), made(t, 20)
	must(t, whole.WriteOrigin(dir))
	must(t, (&record.Record{Viewers: whole.Viewers[:5], Spread: whole.Spread}).WriteViewers(dir, "-0"))
	must(t, (&record.Record{Viewers: whole.Viewers[5:], Spread: whole.Spread}).WriteViewers(dir, "-1"))
	whole.Spread.Merge(&whole.Spread)
	wantRead(t, dir, whole)
}

func TestDamageIsNamed(t *testing.T) {
	for want, line := range map[string]string{
		"viewers-9.jsonl: line 2": `{"id":`,
		`unknown state "asleep"`:  `{"states":[[0,"asleep"]]}`,
		"plays must be":           `{"plays":[[1,2,3]]}`,
	} {
		dir := t.TempDir()
		must(t, made(t, 2).Write(dir))
		must(t, os.WriteFile(filepath.Join(dir, "viewers-9.jsonl"), []byte("{}\n"+line), 0o644))
		if _, err := record.Read(dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	if _, err := record.Read(t.TempDir()); err == nil || !strings.Contains(err.Error(), "holds no record") {
		t.Errorf("an empty folder got %v", err)
	}
}

func TestRecorderWritesTheDocumentedLine(t *testing.T) {
	r := record.NewRecorder(&scenario.Viewer{
		ID: 7, Class: &scenario.Class{Name: "cable", Behaviour: scenario.Honest}, Join: 1000 * ms,
		Rates:  []scenario.Rate{{From: 1000 * ms, Upload: 125_000, Download: 250_000}, {From: 20_000 * ms}},
		Pauses: []scenario.Span{{From: 10_000 * ms, To: 30_000 * ms}},
	})
	r.State(1000*ms, mesh.Joining)
	r.State(2000*ms, mesh.Playing)
	r.Play(2000*ms, 17, 2, 456)
	r.Play(3000*ms, 18, 0, 0)
	r.Neighbours(6000*ms, 31)
	r.Sent(record.Sent{Blocks: 2000, Control: 20, Headers: 96}, 2096)
	got, err := json.Marshal(r.Finish(11_000*ms, record.Received{Played: 5}))
	want := `{"id":7,"class":"cable","behaviour":"honest","joined_ms":1000,"left_ms":11000,"sent_bytes":2116,"peak_bytes":2096,"neighbours":15.5,` +
		`"sent":{"blocks":2000,"control":20,"headers":96},"received":{"played":5,"duplicate":0,"unfinished":0},"rates":[[1000,1000,2000]],` +
		`"cut_off":[[10000,11000]],"states":[[1000,"joining"],[2000,"playing"]],"plays":[[17,2000,2,456],[18,3000,0,0]]}`
	if must(t, err); string(got) != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

// The packed reader must agree with the obvious one on whatever it accepts.
func FuzzPlays(f *testing.F) {
	f.Add("[[17,25001,2,456],[18,26000,0,0]]")
	f.Add("[ [4294967295, 9.6e3, 8, 4294967295] ,\n [0, 0.4, 0, 0] ]")
	f.Add("[[1,2,3,[4]]]")
	f.Fuzz(func(t *testing.T, text string) {
		var plays record.Plays
		if json.Unmarshal([]byte(text), &plays) != nil {
			return
		}
		var plain [][4]float64
		must(t, json.Unmarshal([]byte(text), &plain))
		if !slices.EqualFunc(slices.Collect(plays.All()), plain, func(p record.Play, n [4]float64) bool {
			off := float64(p.AtMs) - n[1]
			return p.Seq == uint32(n[0]) && off*off <= 0.25 && p.Layers == uint8(n[2]) && p.CRC == uint32(n[3])
		}) {
			t.Errorf("read %v, want %v", slices.Collect(plays.All()), plain)
		}
	})
}
