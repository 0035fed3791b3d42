package origin

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

// longConfig has segments so long that no delay in the test matters.
func longConfig(t *testing.T) settings.Config {
	cfg := testConfig(t)
	cfg.SegmentMs, cfg.DelayMs = 60_000, 60_000
	return cfg
}

func TestTheStatusIsOnAirOnceASegmentIsAcknowledged(t *testing.T) {
	memnet.Test(t, testTheStatusIsOnAirOnceASegmentIsAcknowledged)
}

func testTheStatusIsOnAirOnceASegmentIsAcknowledged(t *testing.T) {
	s := start(t, longConfig(t), false)
	s.insist(t, 0)
	metrics := strings.Replace(s.admin.URL, "//", "//any:"+must(s.folder.Token(folder.AdminTokenFile))+"@", 1) + "/metrics"
	if _, body := get(http.DefaultClient, metrics); !strings.Contains(body, `layermesh_status{status="on_air"} 1`) {
		t.Errorf("just after an acknowledgement, the status is %s", s.judge.Now().Status)
	}
}

func TestOverdueSegmentsAreNotOnAir(t *testing.T) {
	memnet.Test(t, testOverdueSegmentsAreNotOnAir)
}

func testOverdueSegmentsAreNotOnAir(t *testing.T) {
	s := start(t, longConfig(t), false)
	s.encoder().Put(t.Context(), ingest.Segment{Feed: "test", Ready: time.Now().Add(-10 * time.Minute), Layers: make([][]byte, 2)}, "")
	if code, body := s.healthz(); code != 503 || !strings.Contains(body, `"recovering"`) || !strings.Contains(body, `"overdue"`) {
		t.Errorf("after an overdue segment, /healthz answers %d %s", code, body)
	}
	if must(s.put(t, 1)); s.judge.Now().Status != dashboard.OnAir {
		t.Errorf("after one in time, the status is %s", s.judge.Now().Status)
	}
}

func TestAFailingDiskShowsInTheHealthCheckUntilItIsMended(t *testing.T) {
	memnet.Test(t, testAFailingDiskShowsInTheHealthCheckUntilItIsMended)
}

func testAFailingDiskShowsInTheHealthCheckUntilItIsMended(t *testing.T) {
	s := start(t, longConfig(t), false)
	// No file can be made in the place of a folder that is not empty.
	obstacle := filepath.Join(s.saved.Path, "ledger.draft")
	await(t, "the obstacle is in place", func() bool {
		return os.Mkdir(obstacle, 0o700) == nil && os.Mkdir(filepath.Join(obstacle, "x"), 0o700) == nil
	})
	if _, err := s.put(t, 0); !ingest.Passing(err) || !strings.Contains(err.Error(), "cannot save") {
		t.Errorf("the encoder was told %v", err)
	}
	if code, body := s.healthz(); code != 503 || body != `{"status":"failing","seq":0,"cause":"disk"}`+"\n" {
		t.Errorf("/healthz answers %d %s", code, body)
	}
	os.RemoveAll(obstacle)
	await(t, "it is healthy, with no encoder to try the disk", func() bool { code, _ := s.healthz(); return code == 200 })
	if ack := s.insist(t, 0); ack.Seq != 1 {
		t.Errorf("it went on with %d", ack.Seq)
	}
}

// An encoder that was last told 429, and then stopped, leaves a sound origin with no feed.
func TestEncoderThatStopsWhileEarlyIsNoFeed(t *testing.T) {
	memnet.Test(t, testEncoderThatStopsWhileEarlyIsNoFeed)
}

func testEncoderThatStopsWhileEarlyIsNoFeed(t *testing.T) {
	s := start(t, testConfig(t), false)
	for index, err := 0, error(nil); err == nil; index++ {
		_, err = handIn(t, s, "a", index, "")
	}
	await(t, "there is no feed", func() bool {
		code, body := s.healthz()
		if code != 200 {
			t.Fatalf("/healthz answers %d %s", code, body)
		}
		return strings.Contains(body, "no_feed")
	})
}

func TestAnOriginIsNotOnAirForSegmentsThatItOnlyGotBack(t *testing.T) {
	memnet.Test(t, testAnOriginIsNotOnAirForSegmentsThatItOnlyGotBack)
}

func testAnOriginIsNotOnAirForSegmentsThatItOnlyGotBack(t *testing.T) {
	cfg := longConfig(t)
	cfg.Key, cfg.Name = filepath.Join(t.TempDir(), "key"), "final"
	must(folder.CreateSigningKey(cfg.Key))
	last := must(handIn(t, start(t, cfg, true), "a", 0, ""))
	cfg.Data = t.TempDir()
	s := start(t, cfg, false)
	must(handIn(t, s, "a", 0, last.Receipt))
	if code, body := s.healthz(); code != 503 || body != `{"status":"recovering","seq":1,"cause":"doubt"}`+"\n" {
		t.Errorf("/healthz answers %d %s", code, body)
	}
}

func TestWhatAMemberSendsTheOthersIsCounted(t *testing.T) {
	memnet.Test(t, testWhatAMemberSendsTheOthersIsCounted)
}

func testWhatAMemberSendsTheOthersIsCounted(t *testing.T) {
	g := newTeam(t, 3)
	g.encoder().more(t, 10)
	var all int64
	for _, m := range g.members {
		all += m.snapshot().SentBytes
	}
	f := g.cfgs[0].Format()
	if video := 10 * f.Rate(2) * f.Segment.Seconds(); float64(all) < video {
		t.Errorf("with no viewers, the members sent %d bytes for %v of video", all, video)
	}
}
