package asis

import (
	"strings"
	"testing"
	"time"
)

func TestAPatternHasNoMoreOfThePathThanItNeeds(t *testing.T) {
	for _, c := range []struct{ own, others, want, later string }{
		{"/TOKEN/chunk-stream1-00009.m4s /TOKEN/chunk-stream1-00010.m4s", "/TOKEN/chunk-stream0-00010.m4s", "chunk-stream1-*.m4s", "/OTHER/chunk-stream1-10000.m4s"},
		{"/TOKEN/v1/seg1998.ts /TOKEN/v1/seg1999.ts", "/TOKEN/audio/seg1899.ts", "v1/seg*.ts", "/v1/seg2000.ts"},
		{"/stream15.ts /stream16.ts", "/stream06.ts", "stream1*.ts", "/stream1100.ts"},
		{"/s_180000_720.mp4 /s_360000_720.mp4", "/s_360000_1720.mp4", "s_*_720.mp4", "/s_540001_720.mp4"},
		{"/a/index_1_5.ts /a/index_1_6.ts", "/a/index_10_6.ts", "index_1_*.ts", "/a/index_1_10.ts"},
		{"/Köln1.ts /Kärnten2.ts", "", "K*.ts", "/Kiel3.ts"},
		{"/film_0.mp4 /film_0.mp4", "/film_1.mp4", "film_0*.mp4", "/film_0.mp4"},
		{"/5.ts /6.ts", "/6.ts", "*", ""},
	} {
		p, found := learn(strings.Fields(c.own), strings.Fields(c.others))
		if got := p.Begins + "*" + p.Ends; got != c.want || found != (c.later != "") || found && !fits(p, c.later) {
			t.Errorf("%s: got %s, %v", c.own, got, found)
		}
	}
}

func FuzzPattern(f *testing.F) {
	f.Add("v1/seg5.ts", "v1/seg6.ts", "v2/seg6.ts")
	f.Add("a.b/c", "a.b/c/", "")
	f.Fuzz(func(t *testing.T, a, b, other string) {
		if p, found := learn([]string{"/" + a, "/" + b}, []string{"/" + other}); found && (!fits(p, "/"+a) || !fits(p, "/"+b) || fits(p, "/"+other)) {
			t.Errorf("got %+v", p)
		}
	})
}

func TestATracksLengthChangesOnlyWhenItsFilesHave(t *testing.T) {
	for name, c := range map[string]struct {
		lengths   []time.Duration
		has, want time.Duration
	}{
		"with a cut":                 {[]time.Duration{2000, 2000, 700, 1300, 2000, 2000}, 0, 2000},
		"as another encoder found":   {[]time.Duration{1500, 2600, 1800, 2900, 1400, 2400}, 2300, 2300},
		"uneven":                     {[]time.Duration{1500, 2600, 1800, 2900, 1400, 2400}, 0, 2100},
		"steadily a little shorter":  {[]time.Duration{2000, 2000, 1920, 1920, 1920, 1920, 1920}, 2000, 1920},
		"unevenly, but much shorter": {[]time.Duration{900, 1100, 800, 1200, 700, 1300, 850, 1150, 950, 1050}, 2000, 1000},
	} {
		var m measure
		for _, ms := range c.lengths {
			m.listed(ms * time.Millisecond)
		}
		if got := m.length(c.has * time.Millisecond); got != c.want*time.Millisecond {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
