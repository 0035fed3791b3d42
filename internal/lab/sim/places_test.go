package sim

import (
	"context"
	"reflect"
	"testing"

	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

func TestARunWithSharedLinesIsSoundAndTheSameOnAnyCores(t *testing.T) {
	const lineMbps = 0.6 // under one copy, so its buffer overflows whatever the viewers do
	s := load(t)
	s.Network.Wire, s.DurationS = scenario.WebRTC, 30
	s.Sites = []scenario.Places{
		{Share: 0.25, RTTMs: scenario.Range{8, 10}, UploadMbps: lineMbps, DownloadMbps: lineMbps},
		{Share: 0.2, Count: 3, RTTMs: scenario.Range{8, 40}, Split: true},
	}
	s.Providers = []scenario.Places{{Share: 0.8, Count: 3, Falloff: 1, RTTMs: scenario.Range{10, 40}, UploadMbps: 1, DownloadMbps: 1, PerViewer: true}}
	s.Events = append(s.Events, scenario.Event{AtS: 22, Do: scenario.Leave, Pick: scenario.PickImporters, Share: 0.45})
	if err := s.Validate(); err != nil {
		t.Fatal(err)
	}
	var runs [2]*Result
	for i, cores := range []int{1, 3} {
		var err error
		if runs[i], err = Run(context.Background(), s, Options{Cores: cores}); err != nil {
			t.Fatal(err)
		}
	}
	if !reflect.DeepEqual(runs[0].Viewers, runs[1].Viewers) {
		t.Error("the record depends on the number of cores")
	}
	if found := score.Of(runs[0].Record).Violations; found.Count() > 0 {
		t.Error(found)
	}
	var in float64
	var picked int
	for _, v := range runs[0].Viewers {
		if v.Site == 1 {
			in += float64(v.Imported.SiteIn)
		}
		if v.LeftMs == 22_000 {
			if picked++; v.Site == 0 {
				t.Errorf("viewer %d is in no site, but left as an importer", v.ID)
			}
		}
	}
	if mbps := in * 8 / 1e6 / (s.DurationS - s.ScoreFromS); mbps > 1.05*lineMbps || mbps < lineMbps/4 || picked == 0 {
		t.Errorf("a line of %v Mbps brought %.2f, and %d importers left", lineMbps, mbps, picked)
	}
}
