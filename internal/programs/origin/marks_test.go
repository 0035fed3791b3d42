package origin

import (
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

func TestTheDateOfABreakOutlastsARestartOfTheOriginAndOfItsEncoder(t *testing.T) {
	memnet.Test(t, testTheDateOfABreakOutlastsARestartOfTheOriginAndOfItsEncoder)
}

func testTheDateOfABreakOutlastsARestartOfTheOriginAndOfItsEncoder(t *testing.T) {
	cfg := testConfig(t)
	s, out := start(t, cfg, false), segment(0, 2)
	out.Layers[0] = timed.Append(nil, []timed.Event{{Kind: timed.SCTE35, Data: mediatest.Splice(1, true, 0)}}, quiet)
	must(s.encoder().Put(t.Context(), out, ""))
	s.stop()
	time.Sleep(cfg.Format().Segment) // or the next would show the same moment, and be refused as a standby's

	s = start(t, cfg, false)
	patiently(func() (ingest.Ack, error) {
		next := segment(0, 2)
		next.Feed = "another"
		return s.encoder().Put(t.Context(), next, "")
	})
	await(t, "the break is signed", func() bool { return strings.Contains(string(s.seat.Bulletin(stream.Marks).Body), `"Seq":1,`) })
}
