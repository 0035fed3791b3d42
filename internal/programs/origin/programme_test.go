package origin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/intake"
)

func TestTheProgrammeTakesOnlyWellFormedOrdersFromTheOperator(t *testing.T) {
	memnet.Test(t, testTheProgrammeTakesOnlyWellFormedOrdersFromTheOperator)
}

func testTheProgrammeTakesOnlyWellFormedOrdersFromTheOperator(t *testing.T) {
	s := start(t, testConfig(t), false)
	ingestToken, token, _ := s.folder.Tokens()
	admin := s.forOperator
	const good = `{"action": "start", "title": "Final"}`
	for _, c := range []struct {
		method, path, body, header, value string
		want                              int
		words                             string
	}{
		{"GET", control.ProgrammePath, "", "Authorization", "", 401, "admin.token"},
		{"GET", intake.PreviewPath, "", "Authorization", "", 401, "admin.token"},
		{"PATCH", control.ProgrammePath, good, "Authorization", "Bearer " + ingestToken, 401, "admin.token"},
		{"PATCH", control.ProgrammePath, good, "Sec-Fetch-Site", "cross-site", 403, "cross-origin"},
		{"PATCH", control.ProgrammePath, good, "Sec-Fetch-Site", "same-site", 403, "cross-origin"},
		{"PATCH", control.ProgrammePath, good, "Origin", "http://elsewhere.test", 403, "cross-origin"},
		{"POST", control.ProgrammePath, good, "", "", 405, ""},
		{"PATCH", control.ProgrammePath, "", "", "", 400, "such as"},
		{"PATCH", control.ProgrammePath, "null", "", "", 400, "not an action"},
		{"PATCH", control.ProgrammePath, good + good, "", "", 400, "such as"},
		{"PATCH", control.ProgrammePath, `{"action": "start", "titel": "Final"}`, "", "", 400, "titel"},
		{"PATCH", control.ProgrammePath, `{"action": "end", "match": -1}`, "", "", 400, "match"},
		{"PATCH", control.ProgrammePath, "{\"action\": \"start\", \"title\": \"K\xf6ln\"}", "", "", 400, "UTF-8"},
		{"PATCH", control.ProgrammePath, `{"action": "schedule", "title": "Final", "planned": "tomorrow"}`, "", "", 400, "tomorrow"},
		{"PATCH", control.ProgrammePath, `{"action": "schedule", "title": "Final", "planned": "9999-01-01T00:00:00Z"}`, "", "", 400, "two years"},
		{"PATCH", control.ProgrammePath, good + strings.Repeat(" ", (4<<10)), "", "", 413, "too large"},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(c.method, c.path, strings.NewReader(c.body))
		r.SetBasicAuth("anyone", token)
		r.Header.Set(c.header, c.value)
		if admin.ServeHTTP(w, r); w.Code != c.want || !strings.Contains(w.Body.String(), c.words) || s.seat.Status().Programme.Count > 0 {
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
	order := func(o control.Order) { must(must(control.NewClient(cfg, s.admin.URL)).Order(t.Context(), o)) }
	await(t, "it is on air", func() bool { return s.judge.Now().Seq > 2 })
	order(control.Order{Action: programme.End})
	last := s.judge.Now().Seq
	s.stop()

	s = start(t, cfg, false)
	await(t, "it has signed a pause", func() bool { return s.seat.Status().Paused })
	if status, body := s.healthz(); status != http.StatusOK || !strings.Contains(body, `"off_air"`) || s.judge.Now().Seq != last {
		t.Errorf("the match ended with segment %d, and /healthz answers %d %s", last, status, body)
	}
	order(control.Order{Action: programme.Start, Title: "Replay"})
	await(t, "it is on air again", func() bool { return s.judge.Now().Seq > last })
}
