package doctor

import (
	"path/filepath"
	"testing"
	"time"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/origin/folder"
)

func TestAStreamThatIsCarriedAsItIsNeedsNoFFmpegAndNoRelay(t *testing.T) {
	cfg := someSettings(t)
	broadcast(t, cfg)
	encoder := must(ingest.NewClient("http://"+cfg.Admin, must(ingest.ReadToken(filepath.Join(cfg.Data, folder.IngestTokenFile)))))
	topic := func(topic string) []Finding {
		return answers(t, ForOrigin(t.Context(), cfg, "no-such-ffmpeg", func(l streamlink.Link) []Check { return ForAny(t.Context(), l, nil) }), topic)
	}
	must(encoder.Offer(t.Context(), ingest.Offer{Tracks: []ingest.Track{{Name: "720p", Ends: ".ts", SegmentMs: 2000, Kbps: 3000}}}))
	for limit := time.Now().Add(time.Minute); len(topic("ffmpeg"))+len(topic("relay")) > 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("it is still checked as a stream of layers")
		}
	}
	want(t, topic("stream")[0], OK, "in 720p, with 100%")
	want(t, topic("stream")[1], Warn, "set cdn")
	want(t, topic("tracker")[0], OK, "720p: ")

	must(encoder.Offer(t.Context(), ingest.Offer{Differs: "it has a watermark"}))
	want(t, topic("stream")[0], Fail, "it has a watermark")
}
