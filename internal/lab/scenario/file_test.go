package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// small is the least that a scenario needs, with whole numbers and fractions mixed.
const small = `
viewers = 1000
ramp_s = 10
duration_s = 100.0
[stream]
segment_ms = 1000
delay_ms = 8000.0
layers_kbps = [400, 500.0]
[origin]
upload_mbps = 60
[network]
rtt_ms = [20, 120]
[[class]]
name = "slow"
share = 0.75
upload_mbps = [0.5, 1]
download_mbps = [4, 20]
[[class]]
name = "fast"
share = 0.25
upload_mbps = [5, 10]
download_mbps = [50, 50]
`

// with returns the small scenario with events, each given as keys parted by semicolons.
func with(events ...string) string {
	text := small
	for _, e := range events {
		text += "[[event]]\n" + strings.ReplaceAll(e, ";", "\n") + "\n"
	}
	return text
}

func TestDefaults(t *testing.T) {
	s, err := Parse([]byte(small))
	if err != nil {
		t.Fatal(err)
	}
	if !s.Network.RatesKnown || s.Seed != 1 || s.Classes[0].Behaviour != Honest || s.Format().Rate(2) != 900*125 {
		t.Errorf("got %+v", s)
	}
}

func TestBuiltinsSurviveBeingWrittenDown(t *testing.T) {
	for _, name := range Builtin() {
		s, err := Load(name, Overrides{})
		if err != nil || s.Name != name {
			t.Fatalf("%s: %+v, %v", name, s, err)
		}
		if again, err := Parse(s.Marshal()); err != nil || !reflect.DeepEqual(s, again) {
			t.Errorf("%s came back as %+v, %v", name, again, err)
		}
	}
}

func TestLoad(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mine.toml")
	if err := os.WriteFile(path, []byte(small), 0o644); err != nil {
		t.Fatal(err)
	}
	s, err := Load(path, Overrides{Viewers: new(7), Seed: new(int64(0))})
	if err != nil || s.Name != "mine" || s.Viewers != 7 || s.Seed != 0 {
		t.Errorf("got %+v, %v", s, err)
	}
	if _, err := Load(path, Overrides{Viewers: new(0)}); err == nil {
		t.Error("an audience of none was accepted")
	}
	if _, err := Load("cup-finl", Overrides{}); err == nil || !strings.Contains(err.Error(), "cup-final") {
		t.Errorf("a misspelt name got %v", err)
	}
}

func TestMistakesGetOneLineThatNamesThem(t *testing.T) {
	edit := func(old, new string) string { return strings.Replace(small, old, new, 1) }
	for want, text := range map[string]string{
		`line 3: unknown key "rampe_s"`:    edit("ramp_s", "rampe_s"),
		`unknown key "network.rtt"`:        edit("rtt_ms", "rtt"),
		"line 2:":                          edit("1000", `"many"`),
		"line 5:":                          edit("[stream]", "[stream"),
		"duration_s is NaN":                edit("100.0", "nan"),
		"ramp_s is 500":                    edit("ramp_s = 10", "ramp_s = 500"),
		"set segment_ms":                   edit("segment_ms = 1000", ""),
		"the ladder has 9 layers":          edit("[400, 500.0]", "[1,2,3,4,5,6,7,8,9]"),
		"[origin]: upload_mbps is 0":       edit("upload_mbps = 60", ""),
		"rtt_ms is [120 20]":               edit("[20, 120]", "[120, 20]"),
		"[[class]] 2: upload_mbps is [5]":  edit("[5, 10]", "[5]"),
		`name is "slow"`:                   edit(`"fast"`, `"slow"`),
		"add up to 0.9":                    edit("0.25", "0.15"),
		`behaviour is "rude"`:              small + `behaviour = "rude"`,
		`[cdn]: fill is "most"`:            small + "[cdn]\nfill = 'most'",
		"[cdn]: rtt_ms is 0":               small + "[cdn]\nfill = 'all'",
		"cdn_outage needs a CDN":           with(`do="cdn_outage"; for_s=5`),
		`do is "dance"`:                    with(`do="dance"`),
		"share is 0":                       with(`do="leave"`),
		`pick is "slowest"`:                with(`do="leave"; share=0.1; pick="slowest"`),
		`how is "walk"`:                    with(`do="leave"; share=0.1; how="walk"`),
		"leave does not take for_s":        with(`do="leave"; share=0.1; for_s=3`),
		`class is "phone"`:                 with(`do="join"; share=0.1; class="phone"`),
		"takes the audience past":          with(`do="join"; share=1e6`),
		"upload_factor is -1":              with(`do="throttle"; share=0.1; upload_factor=-1`),
		"[[event]] 2: for_s is 0":          with(`do="join"; share=1`, `do="pause"; share=0.1`),
		"members is 9":                     edit("upload_mbps = 60", "upload_mbps = 60\nmembers = 9"),
		"origin_loss needs a group":        with(`do="origin_loss"; pick="leader"`),
		`pick is "random"; use one of ["l`: with(`do="origin_loss"; pick="random"`),
		`how is "bye"`:                     with(`do="origin_loss"; pick="follower"; how="bye"`),
		"upload_factor is 2":               with(`do="origin_line"; upload_factor=2`),
		"origin_crash does not take share": with(`do="origin_crash"; share=0.1; for_s=1`),
	} {
		_, err := Parse([]byte(text))
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("want one line with %q, got %v", want, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(with(`do="throttle"; share=0.5; upload_factor=0.5; for_s=3`, `do="join"; share=1; over_s=9`, `do="leave"; share=2; pick="fastest"`))
	f.Fuzz(func(t *testing.T, text string) {
		s, err := Parse([]byte(text))
		if err != nil {
			return
		}
		if _, err := Parse(s.Marshal()); err != nil {
			t.Fatal(err)
		}
		audience := s.Viewers
		for _, e := range s.Events {
			audience += s.count(e)
		}
		if audience < 10_000 {
			s.Plan()
		}
	})
}
