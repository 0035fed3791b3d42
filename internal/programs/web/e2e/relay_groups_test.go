//go:build browser && relay

package e2e

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/video/media/mediatest"
)

// The feed's ladder changes every twelve seconds.
func TestRelayPlaysGroupsInOrdinaryPlayersThatChangeVariant(t *testing.T) {
	feed, o := changing(t), startOrigin(t, nil, 0, usualDelay)
	o.playGroups(feed)
	o.startRelay(newAddress())
	eventually(t, "a playlist", func() bool {
		reply := must(http.Get(o.link.HLS()))
		defer reply.Body.Close()
		return strings.Contains(string(must(io.ReadAll(reply.Body))), "4.m3u8")
	})
	own, scripted := newTelevision(t, o.link.HLS(), true), newTelevision(t, o.link.HLS(), false)
	for turn := range 8 {
		scripted.playsOn(t, 3, fmt.Sprint("in turn ", turn))
		eval[any](scripted.tab, fmt.Sprintf("hls.%s = %d %% hls.levels.length", []string{"nextLevel", "loadLevel"}[turn/4], turn))
	}
	own.playsOn(t, 3, "after two changes of ladder")
	startLate(t, o.link.HLS())

	var encoded []string
	for _, g := range feed {
		encoded = slices.Concat(encoded, slices.Concat(g.Shows...))
	}
	for _, variant := range []string{"2.m3u8", "4.m3u8"} {
		address := strings.Replace(o.link.HLS(), "live.m3u8", variant, 1)
		for _, picture := range mediatest.Digests(t, mediatest.FFmpeg(t, nil, "-live_start_index", "0", "-i", address, "-c", "copy", "-t", "14", "-f", "mpegts", "-")) {
			if !slices.Contains(encoded, picture) {
				t.Fatal("ffmpeg found a picture in", variant, "that was never encoded")
			}
		}
	}
}
