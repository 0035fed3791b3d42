package origin

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/network/programme"
)

func TestViewersCanRewindOnlyWithinTheLatestMatch(t *testing.T) {
	const s = time.Second
	st := ledger.Status{Format: stream.Format{Segment: s, Delay: 8 * s}, Last: stream.Mark{Seq: 100, Due: 1000 * s}, Time: 992*s + s/2}
	ended, live := programme.Match{ID: 1, State: programme.Ended, First: 20, Last: 49}, programme.Match{ID: 2, State: programme.Live, First: 50}
	for _, c := range []struct {
		matches  []programme.Match
		furthest time.Duration
		want     archive.Span
	}{
		{nil, time.Hour, archive.Span{First: 1, Last: 92}},
		{nil, 30 * s, archive.Span{First: 63, Last: 92}},
		{nil, 0, archive.Span{}},
		{[]programme.Match{ended, live}, time.Hour, archive.Span{First: 50, Last: 92}},
	} {
		if st.Programme = (programme.Programme{Matches: c.matches, Count: uint32(len(c.matches))}); reachable(st, c.furthest) != c.want {
			t.Errorf("%+v gives %v", c, reachable(st, c.furthest))
		}
	}
	if st.Time += 2 * time.Hour; reachable(st, time.Hour).First <= 100 {
		t.Error("a match can be rewound for ever")
	}
}

func TestAPauseBringsNoOlderVideoWithinReach(t *testing.T) {
	const s = time.Second
	due := func(seq uint32) time.Duration { return time.Duration(seq)*s + time.Duration(min(seq/10, 1))*time.Hour } // a rehearsal, and an hour later the match
	st := ledger.Status{Format: stream.Format{Segment: s, Delay: 8 * s, Began: s}, Last: stream.Mark{Seq: 15, Due: due(15)}}
	c := archive.NewCatalogue(st.Format, st.Last, s, programme.Programme{})
	held := archive.Spans{{First: 1, Last: 15}}
	p := &rewinder{
		inFlight: objectserver.New(objectserver.Config{}).Held,
		silent:   func(context.Context) bool { return true },
		furthest: 20 * s, status: func() ledger.Status { return st }, catalogue: func() archive.Catalogue { return c },
		known: func() (archive.Stock, error) { return archive.Stock{Held: held}, nil },
		read: func(_ context.Context, seq uint32) (stream.Segment, error) {
			return stream.Segment{Manifest: &stream.Manifest{Heading: stream.Heading{Seq: seq, Due: due(seq)}}}, nil
		},
	}
	for _, c := range []struct{ now, first uint32 }{{15, 10}, {29, 10}, {30, 11}, {33, 14}, {35, 0}} {
		if st.Time, p.expires = due(c.now), (time.Time{}); p.Reach(t.Context()).First != c.first || p.Reach(t.Context()).Doubtful {
			t.Errorf("%+v gives %+v", c, p.Reach(t.Context()))
		}
	}
	if st.Time, p.expires, p.tooOld, held[0].First = due(15), (time.Time{}), 0, 12; !p.Reach(t.Context()).Doubtful {
		t.Error("it is sure that a silent member does not have the start")
	}
}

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
		status, _ := get(http.DefaultClient, m.public.url+cdnPath(m.broadcast.Key)+m.objects.PastFolder()+"1/1.layer")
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
	c, layers := must(ingest.NewClient(s.admin.url, must(s.folder.token(ingestTokenFile)))), [][]byte{make([]byte, 1000), []byte(strings.Repeat("top", 4000))}
	must(c.Put(t.Context(), ingest.Segment{Feed: "test", Ready: time.Now(), Layers: layers}, ""))
	past := s.public.url + cdnPath(s.broadcast.Key) + s.objects.PastFolder()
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
		} else if body != string(layers[1]) || float64(sent) > 50e3*(time.Since(began)+rewindBurst).Seconds() {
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
	operator := &http.Client{Transport: must(NewClient(cfg, s.admin.url))}
	if status, body := get(operator, s.admin.url+summaryPath); status != http.StatusNotFound || !strings.Contains(body, "no video yet") {
		t.Errorf("before any video, it answers %d %s", status, body)
	}
	s.insist(t, 0)
	if status, _ := get(http.DefaultClient, s.admin.url+summaryPath); status != http.StatusUnauthorized {
		t.Errorf("a stranger is answered %d", status)
	}
	for query, want := range map[string]int{"": 200, "format=json": 200, "match=7": 404, "match=-1": 400, "match=99999999999": 400, "match=%3Cb%3E": 400, "format=xml": 400} {
		if status, body := get(operator, s.admin.url+summaryPath+"?"+query); status != want {
			t.Errorf("%q is answered %d %.80s", query, status, body)
		}
	}
	running := must(Summarise(t.Context(), cfg, "", s.admin.url, 0))
	s.stop()
	if stopped := must(Summarise(t.Context(), cfg, "", "", 0)); !stopped.Start.Equal(running.Start) {
		t.Errorf("its folder says %+v", stopped)
	}
}

func TestNeitherAReturningFeedNorAStaleInventoryDeniesOlderVideo(t *testing.T) {
	const s = time.Second
	st := ledger.Status{Format: stream.Format{Segment: s, Delay: 8 * s, Began: 100 * s}, Last: stream.Mark{Seq: 21, Due: 208 * s}, Time: 200 * s}
	held := archive.Spans{{First: 1, Last: 21}}
	p := &rewinder{
		furthest: time.Hour, status: func() ledger.Status { return st }, known: func() (archive.Stock, error) { return archive.Stock{Held: held}, nil },
		catalogue: func() archive.Catalogue { return archive.NewCatalogue(st.Format, st.Last, s, programme.Programme{}) },
		inFlight: func(yield func(*stream.Manifest, int) bool) {
			yield(&stream.Manifest{Heading: stream.Heading{Seq: st.Last.Seq, Due: st.Last.Due}}, 1)
		},
	}
	if reach := p.Reach(t.Context()); reach.Last != 20 || reach.Doubtful {
		t.Errorf("just after a pause that followed segment 20, the reach is %+v", reach)
	}
	if held[0].Last, p.expires = 10, (time.Time{}); !p.Reach(t.Context()).Doubtful {
		t.Error("it is sure that nobody has what was made while it was away")
	}
}
