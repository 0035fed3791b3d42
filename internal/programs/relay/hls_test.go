package relay

import (
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/video/clip"
)

// broadcastClip starts an origin that has real video.
func broadcastClip(t *testing.T) streamlink.Link {
	c := settings.Default()
	c.Data, c.Listen, c.Admin, c.LayersKbps = t.TempDir(), "127.0.0.1:0", ports.Loopback(), clip.Ladder()
	o := must(origin.Start(t.Context(), c, origin.Options{Log: quiet}))
	t.Cleanup(func() { o.Wait() })
	feed := ingest.NewFeed(must(ingest.NewClient("http://"+c.Admin, must(ingest.ReadToken(filepath.Join(c.Data, "ingest.token"))))), quiet)
	go feed.Run(t.Context())
	go func() {
		for n, second := 0, time.Tick(time.Second); t.Context().Err() == nil; n++ {
			feed.Add(clip.Segment(n, clip.Ladder()))
			<-second
		}
	}()
	return o.Link()
}

// Package hls has a test of each rule. This one shows that a relay gives it the manifests and the time.
func TestRealRelaysServeTheSameHLSFromTheirFirstAnswer(t *testing.T) {
	memnet.Test(t, testRealRelaysServeTheSameHLSFromTheirFirstAnswer)
}

func testRealRelaysServeTheSameHLSFromTheirFirstAnswer(t *testing.T) {
	link := broadcastClip(t)
	get := func(r running, name string) (*http.Response, string) {
		answer := must(http.Get(r.address + link.HLSPath() + name))
		defer answer.Body.Close()
		return answer, string(must(io.ReadAll(answer.Body)))
	}
	first := start(t, &link, 100)
	await(t, "a master playlist", func() bool { answer, _ := get(first, "live.m3u8"); return answer.StatusCode == 200 })
	answer, playlist := get(first, "1.m3u8")
	if strings.Count(playlist, "#EXT-X-PROGRAM-DATE-TIME:") < 6 || !strings.Contains(playlist, "#EXT-X-DISCONTINUITY-SEQUENCE:") || !answer.Uncompressed {
		t.Errorf("the first playlist, with %v, is\n%s", answer.Header, playlist)
	}

	late := start(t, &link, 100)
	if answer, playlist = get(late, "1.m3u8"); answer.StatusCode != 200 || strings.Count(playlist, "#EXTINF") < 6 {
		t.Errorf("a relay that has just started answers %s\n%s", answer.Status, playlist)
	}
	await(t, "both to give the same playlist, and the same newest segment with no redirection", func() bool {
		_, playlist = get(first, "2.m3u8")
		_, other := get(late, "2.m3u8")
		lines := strings.Fields(playlist)
		name := lines[len(lines)-1]
		a, ours := get(first, name)
		b, theirs := get(late, name)
		return playlist == other && ours == theirs && !slices.ContainsFunc([]*http.Response{a, b}, func(r *http.Response) bool {
			return r.StatusCode != 200 || r.Request.Response != nil
		})
	})
}
