package dashboard

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/tracker"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/ledger"
	"layermesh/internal/network/programme"
)

// put has an encoder at an address hand over a segment, and get an answer. Headers are given as names and values.
func (o *origin) put(feed, from string, status int, text string, headers ...string) {
	r := httptest.NewRequest("PUT", "/ingest/"+feed+"/0", nil)
	r.RemoteAddr = from + ":5000"
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	o.WatchIngest(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, text, status) })).ServeHTTP(httptest.NewRecorder(), r)
}

func (o *origin) feeding(feed, from string) func() {
	return func() { o.put(feed, from, http.StatusOK, "") }
}

func (o *origin) standingBy(feed, from string) func() {
	return func() { o.put(feed, from, http.StatusGone, "") }
}

func TestItIsGreenOnlyWhileTheAudienceHasAPicture(t *testing.T) {
	for name, c := range map[string]struct {
		census tracker.Census
		level  Level
		causes []Cause
		words  string
	}{
		"all have":          {watching(10), Good, nil, ""},
		"all but 1 in 200":  {tracker.Census{Audience: 200, Reports: 200, BaseOnTime: 0.995, States: [5]int{mesh.Playing: 199, mesh.Queued: 1}, NoRoom: 1}, Good, nil, ""},
		"nobody watches":    {tracker.Census{}, Idle, []Cause{NoAudience}, "No viewer has reported"},
		"all are joining":   {tracker.Census{Audience: 5, States: [5]int{mesh.Joining: 5}}, Idle, []Cause{Starting}, "yet to report"},
		"reports have gone": {tracker.Census{Audience: 5, States: [5]int{mesh.Playing: 5}}, Warn, []Cause{AudienceUnknown}, "stopped reporting"},
		"9 of 10 are queued": {
			tracker.Census{Audience: 10, Reports: 10, BaseOnTime: 0.1, States: [5]int{mesh.Playing: 1, mesh.Queued: 9}, NoRoom: 9},
			Bad, []Cause{MeshFull}, "9 of 10 viewers are waiting for room"},
		"3 of 100 cannot connect": {
			tracker.Census{Audience: 100, Reports: 100, BaseOnTime: 0.97, States: [5]int{mesh.Playing: 97, mesh.Queued: 3}, Unreached: 3},
			Warn, []Cause{CannotConnect}, "3 of 100 viewers cannot connect"},
		"all are stuck joining": {
			tracker.Census{Audience: 4, States: [5]int{mesh.Joining: 4}, Unreached: 4},
			Bad, []Cause{CannotConnect}, "open its UDP port"},
		"4 of 6 cannot renew their tickets": {
			tracker.Census{Audience: 6, Reports: 6, BaseOnTime: 2.0 / 6, States: [5]int{mesh.Playing: 2, mesh.Queued: 4}, Lapsed: 4},
			Bad, []Cause{TicketsLapsed}, "4 of 6 viewers have no picture"},
		"the site shuts out a few": {
			tracker.Census{Audience: 6, Reports: 6, BaseOnTime: 1, States: [5]int{mesh.Playing: 6}, Declined: 2}, Good, nil, ""},
		"the site shuts out most": {
			tracker.Census{Audience: 2, Reports: 2, BaseOnTime: 1, States: [5]int{mesh.Playing: 2}, Declined: 6},
			Bad, []Cause{TicketsLapsed}, "6 of 8 viewers"},
		"a fifth skip": {
			tracker.Census{Audience: 10, Reports: 10, BaseOnTime: 0.8, States: [5]int{mesh.Playing: 10}},
			Bad, []Cause{Skipping}, "2 of 10 viewers did not play"},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				o := newOrigin()
				o.Census = c.census
				o.pass(30)
				wantWords(t, o.want(t, c.level, c.causes...), c.words)
			})
		})
	}
}

func TestViewersAreNotBlamedForAnOutageOfTheFeed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newOrigin()
		o.Status = NoFeed
		o.pass(1)
		o.want(t, Idle, FeedMissing)
		o.Status = OnAir
		o.pass(30)
		o.want(t, Good)
		o.Status, o.Census = NoFeed, tracker.Census{Audience: 10, Reports: 10, States: [5]int{mesh.Queued: 10}, Unreached: 10}
		o.pass(30)
		o.want(t, Bad, FeedMissing)
		o.Status = OnAir
		o.pass(15)
		o.want(t, Idle, Starting)
		wantWords(t, o.log.String(), `msg="that problem is over" cause=no_feed`)
	})
}

func TestItIsGreenOnlyWhileTheFeedIsWhole(t *testing.T) {
	for _, c := range []struct {
		key    string
		ms     int // each second
		level  Level
		causes []Cause
		words  string
	}{
		{"dropped_ms", 233, Bad, []Cause{FeedDropping}, "dropped 7.0 s of the last 30"},
		{"dropped_ms", 20, Warn, []Cause{FeedDropping}, "more cores"},
		{"repeated_ms", 1, Good, nil, ""}, // clocks that drift
		{"repeated_ms", 100, Warn, []Cause{FeedStalling}, "frozen for 3.0 s"},
		{"stalled_ms", 100, Warn, []Cause{FeedStalling}, "Check the sender"},
		{"silent_ms", 1000, Warn, []Cause{FeedSilent}, "no sound"},
	} {
		bubble.Test(t, func(t *testing.T) {
			o, total := newOrigin(), 50_000 // from before this origin started
			send := func() {
				o.put("a", "10.0.0.1", http.StatusOK, "", "Layermesh-Health", fmt.Sprintf("later=1, %s=%d", c.key, total))
			}
			o.pass(5, send)
			o.want(t, Good)
			o.pass(40, func() { total += c.ms }, send)
			wantWords(t, o.want(t, c.level, c.causes...), c.words)
			if c.key == "dropped_ms" {
				o.wantMetrics(t, fmt.Sprint("feed_dropped_seconds_total ", (time.Duration(40*c.ms)*time.Millisecond).Seconds()))
			}
			o.pass(31, send)
			o.want(t, Good)
		})
	}
}

func TestAnEncoderTooSlowToStayOnAirIsNamedAsTheCause(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newOrigin()
		for i := range 3 {
			o.put("a", "10.0.0.1", http.StatusOK, "", "Layermesh-Health", fmt.Sprint("dropped_ms=", 6000*i))
			o.Status = OnAir
			o.pass(3)
			o.Status = NoFeed
			o.pass(4)
		}
		o.want(t, Bad, FeedDropping, FeedMissing)
	})
}

func TestSegmentsThatWerePassedOverAreShown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newOrigin()
		o.put("a", "10.0.0.1", http.StatusOK, "", "Layermesh-Skipped", "4")
		o.pass(5, o.feeding("a", "10.0.0.1"))
		o.want(t, Warn, FeedLate)
		o.pass(30, o.feeding("a", "10.0.0.1"))
		o.want(t, Good)
	})
}

func TestWhatAnEncoderDroppedBeforeAMatchIsNotShownAsLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newOrigin()
		o.put("a", "10.0.0.1", http.StatusGone, ledger.ErrBeforeStart.Error())
		o.put("a", "10.0.0.1", http.StatusOK, "", "Layermesh-Skipped", "1")
		o.pass(5, o.feeding("a", "10.0.0.1"))
		o.want(t, Good)
	})
}

func TestTheDeathOfEitherEncoderIsShownUntilAnotherComes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newOrigin()
		o.pass(10, o.feeding("a", "10.0.0.1"), o.standingBy("b", "10.0.0.2"))
		o.want(t, Good)
		o.wantMetrics(t, "encoders 2")

		o.pass(10, o.feeding("b", "10.0.0.2"))
		wantWords(t, o.want(t, Warn, MainEncoderLost), "10.0.0.1")
		wantWords(t, o.log.String(), `"another encoder has taken over" from=10.0.0.2`)
		o.wantMetrics(t, "encoders 1")
		o.pass(10, o.feeding("b", "10.0.0.2"), o.standingBy("c", "10.0.0.1"))
		o.want(t, Good)

		o.pass(300, o.feeding("b", "10.0.0.2"))
		wantWords(t, o.want(t, Warn, StandbyLost), "10.0.0.1")
		o.pass(310, o.feeding("b", "10.0.0.2")) // it was retired on purpose
		o.want(t, Good)

		o.pass(10, o.feeding("d", "10.0.0.2")) // the only one is restarted
		o.want(t, Good)
	})
}

func TestBetweenMatchesARefusalIsNeverRed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newOrigin()
		o.Status = OffAir
		o.put("old", "10.0.0.9", http.StatusUnauthorized, "wrong or missing token")
		o.pass(5)
		o.want(t, Warn, EncoderRefused, NoMatch)
		o.pass(5, o.standingBy("good", "10.0.0.1"))
		o.want(t, Idle, NoMatch)
	})
}

func TestARefusedEncoderIsShownWithTheReason(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newOrigin()
		o.Status = NoFeed
		o.put("a", "10.0.0.1", http.StatusUnauthorized, "wrong or missing token; use the one in ingest.token")
		o.pass(300)
		wantWords(t, o.want(t, Bad, EncoderRefused, FeedMissing), "10.0.0.1: wrong or missing token. Use the one in ingest.token.")
		o.Status = OnAir
		o.pass(30, o.feeding("b", "10.0.0.1"))
		o.want(t, Good)

		o.put("x", "10.6.6.6", http.StatusUnauthorized, "wrong or missing token")
		o.pass(1, o.feeding("b", "10.0.0.1"))
		o.want(t, Good)
		o.put("c", "10.0.0.1", http.StatusBadRequest, "its ladder is not the broadcast's; leave out --layers-kbps")
		o.put("x", "10.6.6.6", http.StatusUnauthorized, "wrong or missing token")
		o.pass(5, o.feeding("b", "10.0.0.1"))
		wantWords(t, o.want(t, Warn, EncoderRefused), "its ladder")
		o.pass(60, o.feeding("b", "10.0.0.1"))
		o.want(t, Good)
	})
}

func TestTheOriginsOwnTroubleComesWithItsRemedy(t *testing.T) {
	for status, cause := range map[Status]Cause{Failing: OriginFailing, Recovering: OriginRecovering, OnAir: OriginWarning} {
		v := judge(facts{Status: status, Problem: "the disk is full; free some space", Audience: audience{Total: 1, Reports: 1, BaseOnTime: 1}})
		if f := v.Findings; len(f) != 1 || f[0].Cause != cause || f[0].Text != "The disk is full." || f[0].Remedy != "Free some space." {
			t.Errorf("%s: %+v", status, v)
		}
	}
}

func TestTheGuideExplainsEveryCauseAndMetric(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/operators/monitoring.md")
	if err != nil {
		t.Fatal(err)
	}
	o := newOrigin()
	o.Members, o.Self = []string{"a"}, "a"
	o.tick()
	var names []string
	for _, cause := range Causes {
		names = append(names, string(cause))
	}
	for line := range strings.Lines(request(o.Dashboard, "GET", "/metrics", "none").Body.String()) {
		if rest, ours := strings.CutPrefix(line, "# TYPE layermesh_"); ours {
			names = append(names, strings.Fields(rest)[0])
		}
	}
	for _, name := range names {
		if !strings.Contains(string(guide), "`"+name+"`") && !strings.Contains(string(guide), "`"+name+"{") {
			t.Errorf("docs/operators/monitoring.md lacks %s", name)
		}
	}
}

func FuzzParseHealth(f *testing.F) {
	f.Add("dropped_ms=1, repeated_ms=1099511627775,stalled_ms=1099511627775, silent_ms=-1")
	f.Fuzz(func(t *testing.T, header string) {
		if got := parseHealth(header); min(got.Dropped, got.Frozen, got.Silent) < 0 {
			t.Errorf("%q gives %+v", header, got)
		}
	})
}

func TestAMatchThatIsStillTakingVideoAsksForItsEncoder(t *testing.T) {
	for _, closing := range []bool{false, true} {
		s := Snapshot{Programme: &programme.Programme{Count: 1, Matches: []programme.Match{{ID: 1, State: programme.Ended, Closing: closing}}}}
		if got := fmt.Sprint(judgeProgramme(facts{Closing: s.closing()})); strings.Contains(got, "Leave the encoder running") != closing {
			t.Errorf("closing is %v, and it says %s", closing, got)
		}
	}
}
