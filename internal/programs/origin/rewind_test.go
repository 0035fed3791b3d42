package origin

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/shelf"
	"layermesh/internal/programs/origin/tally"
)

func TestAMemberWithNoArchiveServesTheOthersOlderVideo(t *testing.T) {
	memnet.Test(t, testAMemberWithNoArchiveServesTheOthersOlderVideo)
}

func testAMemberWithNoArchiveServesTheOthersOlderVideo(t *testing.T) {
	g := newTeam(t, 3)
	g.crash(2)
	g.cfgs[2].ArchiveGB = 0
	g.start(2)
	g.encoder().more(t, 2)
	m := g.members[2]
	await(t, "it serves the first segment", func() bool {
		status, _ := get(http.DefaultClient, m.public.URL+shelf.CDNPath(m.broadcast.Key)+m.shelf.PastFolder()+"1/1.layer")
		return status == http.StatusOK
	})
}

func TestOlderVideoTakesOnlyItsShareOfTheUpload(t *testing.T) {
	memnet.Test(t, testOlderVideoTakesOnlyItsShareOfTheUpload)
}

func testOlderVideoTakesOnlyItsShareOfTheUpload(t *testing.T) {
	cfg := testConfig(t)
	cfg.DelayMs, cfg.UploadMbps = 1000, 2.4 // whose share is 50 kB a second
	s := start(t, cfg, false)
	c, layers := must(ingest.NewClient(s.admin.URL, must(s.folder.Token(folder.IngestTokenFile)))), [][]byte{make([]byte, 1000), []byte(strings.Repeat("top", 4000))}
	must(c.Put(t.Context(), ingest.Segment{Feed: "test", Ready: time.Now(), Layers: layers}, ""))
	past := s.public.URL + shelf.CDNPath(s.broadcast.Key) + s.shelf.PastFolder()
	await(t, "it is within reach", func() bool {
		_, body := get(http.DefaultClient, past+objects.ReachName)
		return objects.DecodeReach([]byte(body)).Last == 1
	})
	for _, name := range []string{"2.manifest", "3/1.layer", "1/1.block", "01.manifest", "1.manifest?again", "passes/x/y", "passes/1/y"} {
		if status, _ := get(http.DefaultClient, past+name); status != http.StatusNotFound {
			t.Errorf("%s gave %d", name, status)
		}
	}
	for began, sent := time.Now(), 0; ; sent += len(layers[1]) {
		status, body := get(http.DefaultClient, past+"2/1.layer")
		if status == objectserver.StatusLater && sent > 0 {
			break
		} else if body != string(layers[1]) || float64(sent) > 50e3*(time.Since(began)+4*time.Second).Seconds() {
			t.Fatalf("after %d bytes it answers %d", sent, status)
		}
	}
	if status, _ := get(http.DefaultClient, past+"1/1.layer"); status != http.StatusOK {
		t.Errorf("nothing was left for the base: %d", status)
	}
}

func TestASummaryNeedsTheTokenAndAWellMadeRequest(t *testing.T) {
	memnet.Test(t, testASummaryNeedsTheTokenAndAWellMadeRequest)
}

func testASummaryNeedsTheTokenAndAWellMadeRequest(t *testing.T) {
	cfg := testConfig(t)
	s := start(t, cfg, false)
	operator := &http.Client{Transport: must(control.NewClient(cfg, s.admin.URL))}
	if status, body := get(operator, s.admin.URL+tally.Path); status != http.StatusNotFound || !strings.Contains(body, "no video yet") {
		t.Errorf("before any video, it answers %d %s", status, body)
	}
	s.insist(t, 0)
	if status, _ := get(http.DefaultClient, s.admin.URL+tally.Path); status != http.StatusUnauthorized {
		t.Errorf("a stranger is answered %d", status)
	}
	for query, want := range map[string]int{"": 200, "format=json": 200, "match=7": 404, "match=-1": 400, "match=99999999999": 400, "match=%3Cb%3E": 400, "format=xml": 400} {
		if status, body := get(operator, s.admin.URL+tally.Path+"?"+query); status != want {
			t.Errorf("%q is answered %d %.80s", query, status, body)
		}
	}
	running := must(tally.Summarise(t.Context(), cfg, "", s.admin.URL, 0))
	s.stop()
	if stopped := must(tally.Summarise(t.Context(), cfg, "", "", 0)); !stopped.Start.Equal(running.Start) {
		t.Errorf("its folder says %+v", stopped)
	}
}
