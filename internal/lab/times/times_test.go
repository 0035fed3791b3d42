package times

import (
	"regexp"
	"strconv"
	"strings"
	"testing"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/sim"
)

// One viewer in ten has a download that only just carries the stream, which must make it last.
const audience = `
viewers = 40
ramp_s = 2
score_from_s = 22
duration_s = 36
stream = {segment_ms = 1000, delay_ms = 8000, layers_kbps = [200, 300]}
origin = {upload_mbps = 8}
network = {rtt_ms = [60, 60], wire = "webrtc"}
class = [
  {name = "wide", share = 0.9, upload_mbps = [5, 5], download_mbps = [50, 50]},
  {name = "narrow", share = 0.1, upload_mbps = [0.1, 0.1], download_mbps = [0.8, 0.8]},
]
`

// row returns the numbers on the line that begins with a name.
func row(t *testing.T, tables, name string) (numbers []float64) {
	t.Helper()
	line := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + `( \(\d+\))?  +(.*)$`).FindStringSubmatch(tables)
	if line == nil {
		t.Fatalf("no row %q in %s", name, tables)
	}
	for field := range strings.FieldsSeq(line[2]) {
		n, err := strconv.ParseFloat(field, 64)
		if err != nil {
			t.Fatal(err)
		}
		numbers = append(numbers, n)
	}
	return numbers
}

func TestTheTablesOfASavedRunAgreeWithItsPhysics(t *testing.T) {
	s, err := scenario.Parse([]byte(audience))
	if err != nil {
		t.Fatal(err)
	}
	result, err := sim.Run(t.Context(), s, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := result.Write(dir); err != nil {
		t.Fatal(err)
	}
	r, err := record.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	Print(&out, r)
	tables := out.String()

	base, played := row(t, tables, "its base is whole: the median segment"), row(t, tables, "all that is played is whole: the median segment")
	if base[0] < 0.03 || base[0] > played[0] || played[3] < 0.625 || played[3] > 8 {
		t.Errorf("a segment must cross the network, fit the narrow download, and come before it is due:%s", tables)
	}
	if request := row(t, tables, "a request is answered"); request[0] < 0.06 || request[0] > 1 {
		t.Errorf("a request takes a round trip and a little more:%s", tables)
	}
	if waits := row(t, tables, "the base"); waits[0] <= 0 || waits[2] <= 0 || waits[0]+waits[1]+waits[2] > base[3] {
		t.Errorf("a block's waits must add up to less than the age of the last whole base:%s", tables)
	}
	_, last, _ := strings.Cut(tables, "share who are")
	if narrow := row(t, last, "narrow"); narrow[0] > 0.2 || narrow[2] < 0.5 {
		t.Errorf("the few with narrow downloads should be most of the last:%s", tables)
	}
}

func TestARecordWithNoTimesHasNoPhasesMadeUp(t *testing.T) {
	s, err := scenario.Parse([]byte(audience))
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	Print(&out, &record.Record{Scenario: s, Segments: []record.Segment{{}}, Viewers: []*record.Viewer{{Behaviour: scenario.Honest}}})
	if strings.Contains(out.String(), "is whole") || strings.Contains(out.String(), "NaN") {
		t.Error(out.String())
	}
}
