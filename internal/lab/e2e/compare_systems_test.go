//go:build netns

package e2e

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// camera is the feed of both systems, as a graph of ffmpeg's filters. The picture
// is small, so that one machine can decode forty, and grainy, so that it needs
// every bit of its rate. Along its top is the time, which probe.js reads.
const camera = `color=s=12x2:r=30,format=gray,realtime,geq='255*mod(floor(time(0)*50/2^X),2)',scale=384:24:flags=neighbor,setsar=1,format=yuv420p[clock];
	testsrc2=s=384x192:r=30,noise=c0s=40:c0f=t[picture]; [clock][picture]vstack[out0]; sine=r=48000[out1]`

const soundKbps = 48

// builtProgram has the page built in.
const builtProgram = "../../../bin/layermesh"

// startLayermesh runs it as a broadcaster would, with every setting but the addresses at its default.
func startLayermesh(t *testing.T, origin []string) func(int) string {
	data, page := t.TempDir(), t.TempDir()
	shell(t, nil, "%s player %s", builtProgram, page)
	b := broadcast{t: t, env: []string{"LAYERMESH_ORIGIN_ICE=" + stunServer, "LAYERMESH_ORIGIN_PAGE=" + startSite(t, page)},
		command: slices.Concat(origin, []string{builtProgram, "origin", "--data", data, "--listen", originIP + ":8080"})}
	b.start()
	start(t, nil, slices.Concat(origin, []string{builtProgram, "encode", "--token-file", filepath.Join(data, "ingest.token"),
		"--receipts", t.TempDir(), "--size", "384x216", "--layers-kbps", "400,1200,2400", "--sound-kbps", fmt.Sprint(soundKbps), "--allow-any-sender", camera, "--", "-f", "lavfi"})...)
	return func(int) string { return b.link }
}

const rivalFolder = "testdata/compare"

// rivalSettings are entries of settings.json, such as single+urgent-5, laid in
// turn over the one named common.
type rivalSettings struct {
	Kbps            []int          `json:"kbps"`            // of each rendition, with its sound
	AnnounceSeconds int            `json:"announceSeconds"` // how often the tracker gives a viewer more peers
	ShareFromKbps   int            `json:"shareFromKbps"`   // a viewer with less upload keeps it, which no real page could know to do
	HLS             map[string]any `json:"hls"`
	Core            map[string]any `json:"core"`
}

func readRivalSettings(t *testing.T, name string) (s rivalSettings) {
	var entries map[string]json.RawMessage
	text, err := os.ReadFile(filepath.Join(rivalFolder, "settings.json"))
	if err == nil {
		err = json.Unmarshal(text, &entries)
	}
	for _, entry := range strings.Split("common+"+name, "+") {
		if err == nil {
			err = json.Unmarshal(entries[entry], &s)
		}
	}
	if err != nil {
		t.Fatalf("reading the settings named %s: %v", name, err)
	}
	return s
}

// rival is p2p-media-loader with some settings, playing H.264 by HLS.
func rival(name string) system {
	return func(t *testing.T, origin []string) func(int) string {
		settings, folder := readRivalSettings(t, name), t.TempDir()
		var renditions, pairs []string
		for i, kbps := range settings.Kbps {
			renditions = append(renditions, strings.Fields(fmt.Sprintf(
				"-map 0:v -map 0:a -b:v:%[1]d %[2]dk -maxrate:v:%[1]d %[2]dk -bufsize:v:%[1]d %[2]dk", i, kbps-soundKbps))...)
			pairs = append(pairs, fmt.Sprintf("v:%[1]d,a:%[1]d", i))
		}
		start(t, nil, slices.Concat([]string{"ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", camera}, renditions, strings.Fields(fmt.Sprintf(
			`-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 30 -c:a aac -b:a %dk -f hls -hls_time 1 -hls_list_size 30
			-hls_segment_type fmp4 -hls_flags delete_segments+independent_segments+temp_file -master_pl_name live.m3u8`, soundKbps)),
			[]string{"-var_stream_map", strings.Join(pairs, " "), filepath.Join(folder, "r%v-.m3u8")})...)
		start(t, nil, slices.Concat(origin, []string{"node", filepath.Join(rivalFolder, "origin.js"), folder, fmt.Sprint(settings.AnnounceSeconds)})...)
		site := startSite(t, rivalFolder)
		return func(kbps int) string {
			text, _ := json.Marshal(map[string]any{"origin": originIP, "stun": stunServer, "kbps": kbps, "settings": settings})
			return site + "/#" + url.PathEscape(string(text))
		}
	}
}
