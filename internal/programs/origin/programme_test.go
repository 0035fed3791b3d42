package origin

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/programme"
	"layermesh/internal/video/clip"
)

func TestTheProgrammeTakesOnlyWellFormedOrdersFromTheOperator(t *testing.T) {
	memnet.Test(t, testTheProgrammeTakesOnlyWellFormedOrdersFromTheOperator)
}

func testTheProgrammeTakesOnlyWellFormedOrdersFromTheOperator(t *testing.T) {
	s := start(t, testConfig(t), false)
	ingestToken, token, _ := s.folder.tokens()
	admin := s.adminHandler(ingestToken, token)
	const good = `{"action": "start", "title": "Final"}`
	for _, c := range []struct {
		method, path, body, header, value string
		want                              int
		words                             string
	}{
		{"GET", programmePath, "", "Authorization", "", 401, "admin.token"},
		{"GET", previewPath, "", "Authorization", "", 401, "admin.token"},
		{"PATCH", programmePath, good, "Authorization", "Bearer " + ingestToken, 401, "admin.token"},
		{"PATCH", programmePath, good, "Sec-Fetch-Site", "cross-site", 403, "cross-origin"},
		{"PATCH", programmePath, good, "Sec-Fetch-Site", "same-site", 403, "cross-origin"},
		{"PATCH", programmePath, good, "Origin", "http://elsewhere.test", 403, "cross-origin"},
		{"POST", programmePath, good, "", "", 405, ""},
		{"PATCH", programmePath, "", "", "", 400, "such as"},
		{"PATCH", programmePath, "null", "", "", 400, "not an action"},
		{"PATCH", programmePath, good + good, "", "", 400, "such as"},
		{"PATCH", programmePath, `{"action": "start", "titel": "Final"}`, "", "", 400, "titel"},
		{"PATCH", programmePath, `{"action": "end", "match": -1}`, "", "", 400, "match"},
		{"PATCH", programmePath, "{\"action\": \"start\", \"title\": \"K\xf6ln\"}", "", "", 400, "UTF-8"},
		{"PATCH", programmePath, `{"action": "schedule", "title": "Final", "planned": "tomorrow"}`, "", "", 400, "tomorrow"},
		{"PATCH", programmePath, `{"action": "schedule", "title": "Final", "planned": "9999-01-01T00:00:00Z"}`, "", "", 400, "two years"},
		{"PATCH", programmePath, good + strings.Repeat(" ", longestChange), "", "", 413, "too large"},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(c.method, c.path, strings.NewReader(c.body))
		r.SetBasicAuth("anyone", token)
		r.Header.Set(c.header, c.value)
		if admin.ServeHTTP(w, r); w.Code != c.want || !strings.Contains(w.Body.String(), c.words) || s.keeper.Status().Programme.Count > 0 {
			t.Errorf("%.200v: got %d %s", c, w.Code, w.Body)
		}
		if c.want != 401 && w.Header().Get("X-Frame-Options") != "DENY" {
			t.Errorf("%.200v: another site may frame the answer", c)
		}
	}
}

func TestAnOriginIsHealthyBetweenMatchesAndStaysOffAirThroughARestart(t *testing.T) {
	memnet.Test(t, testAnOriginIsHealthyBetweenMatchesAndStaysOffAirThroughARestart)
}

func testAnOriginIsHealthyBetweenMatchesAndStaysOffAirThroughARestart(t *testing.T) {
	cfg := testConfig(t)
	cfg.Synthetic = true
	s := start(t, cfg, false)
	order := func(o Order) { must(must(NewClient(cfg, s.admin.url)).Order(t.Context(), o)) }
	await(t, "it is on air", func() bool { return s.condition().seq > 2 })
	order(Order{Action: programme.End})
	last := s.condition().seq
	s.stop()

	s = start(t, cfg, false)
	await(t, "it has signed a pause", func() bool { return s.keeper.Status().Paused })
	if status, body := s.healthz(); status != http.StatusOK || !strings.Contains(body, `"off_air"`) || s.condition().seq != last {
		t.Errorf("the match ended with segment %d, and /healthz answers %d %s", last, status, body)
	}
	order(Order{Action: programme.Start, Title: "Replay"})
	await(t, "it is on air again", func() bool { return s.condition().seq > last })
}

func TestThePreviewKeepsToOneEncoderAndGivesEachSegmentOnce(t *testing.T) {
	var p preview
	cursor := ""
	want := func(headers, fragments int) {
		t.Helper()
		var video []byte
		if video, cursor = p.since(cursor); bytes.Count(video, []byte("moov")) != headers || bytes.Count(video, []byte("moof")) != fragments {
			t.Fatalf("%d bytes up to %q do not have %d headers and %d fragments", len(video), cursor, headers, fragments)
		}
	}
	add := func(feeds ...string) {
		for n, feed := range feeds {
			p.add(feed, clip.Segment(n, clip.Ladder())[0], time.Second)
		}
	}
	want(0, 0)
	add("main", "standby", "main")
	want(1, 1)
	want(0, 0)
	add("standby", "main", "standby", onAir)
	want(0, 2)
	add(make([]string, 20)...) // while nobody looks
	want(1, 1)
	p.add(onAir, []byte("noise"), time.Second)
	want(0, 0)
}
