package score

import (
	"slices"
	"testing"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

func TestBytesFromTheCDNMustAddUp(t *testing.T) {
	for name, spoil := range map[string]func(*run){
		"there is none":            func(r *run) { r.Scenario.CDN = scenario.CDN{} },
		"it gives only the base":   func(r *run) { r.Scenario.CDN.Fill = scenario.FillBase },
		"it was down":              func(r *run) { r.Scenario.Events = []scenario.Event{{Do: scenario.CDNOutage, AtS: 40, ForS: 10}} },
		"no UDP, but neighbours":   func(r *run) { r.Viewers[0].Neighbours = 1 },
		"no UDP, but mesh video":   misplay(func(p *record.Play) { p.CDNBytes-- }),
		"the total is too small":   func(r *run) { r.Viewers[0].CDNBytes-- },
		"the plays leave out much": func(r *run) { r.Viewers[0].CDNBytes += 5e6 },
		"more than the download": func(r *run) {
			misplay(func(p *record.Play) { p.CDNBytes += 12e6 })(r)
			r.Viewers[0].CDNBytes += 12e6
		},
	} {
		r := made(t, halfBlocked, steady)
		i := slices.IndexFunc(r.Viewers, func(v *record.Viewer) bool { return v.Class == "office" })
		r.Viewers[0], r.Viewers[i] = r.Viewers[i], r.Viewers[0]
		spoil(r)
		if found := Of(r).Violations; len(found) != 1 || found[0].Kind != WrongCDN {
			t.Errorf("%s: found %v", name, found)
		}
	}
}
