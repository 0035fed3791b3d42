package dashboard

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func (v Verdict) has(cause Cause) bool {
	return slices.ContainsFunc(v.Findings, func(f Finding) bool { return f.Cause == cause })
}

func TestAListedTrackerThatDiesIsReported(t *testing.T) {
	tracker, d := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})), New()
	s := Snapshot{Status: OnAir, Trackers: []string{tracker.URL}}
	d.Record(s)
	for _, down := range []bool{false, true} {
		for range missedVisits {
			d.visitTrackers(t.Context())
		}
		if d.Record(s); judge(d.facts).has(TrackerDown) != down {
			t.Errorf("down: %v, and the verdict is %+v", down, judge(d.facts))
		}
		tracker.Close()
	}
}

func TestAMemberThatFailsOrDiffersIsReportedBetweenMatchesToo(t *testing.T) {
	v := judge(facts{Status: OffAir, Members: []Member{
		{Address: "a", Status: OffAir, Settings: map[string]string{"page": "one"}},
		{Address: "b", Status: Failing, Settings: map[string]string{"page": "another"}},
	}})
	if v.Level != Warn || !v.has(MemberUnwell) || !v.has(MembersDiffer) {
		t.Errorf("the verdict is %+v", v)
	}
}
