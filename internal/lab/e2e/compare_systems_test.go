//go:build netns

package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/programs/web"
)

const (
	racePage       = "testdata/compare"
	soundKbps      = 48
	segmentSeconds = 2
)

// ownCDN is the broadcaster's, in the middle of the internet, with the live stream that every system is given.
type ownCDN struct {
	master          string
	kbps            []int        // of each rendition, with its sound
	bytes, requests atomic.Int64 // of viewers
	followed        atomic.Int64 // the bytes that layermesh's encoder has fetched
}

func startOwnCDN(t *testing.T, kbps []int) *ownCDN {
	folder := t.TempDir()
	var renditions, pairs []string
	for i, rate := range kbps {
		renditions = append(renditions, strings.Fields(fmt.Sprintf("-map 0:v -map 0:a -b:v:%[1]d %[2]dk -maxrate:v:%[1]d %[2]dk -bufsize:v:%[1]d %[2]dk", i, rate-soundKbps))...)
		pairs = append(pairs, fmt.Sprintf("v:%[1]d,a:%[1]d", i))
	}
	start(t, nil, slices.Concat([]string{"ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", camera}, renditions, strings.Fields(fmt.Sprintf(
		`-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g %d -c:a aac -b:a %dk -f hls -hls_time %d -hls_list_size 30
		-hls_segment_type fmp4 -hls_flags delete_segments+independent_segments+temp_file -master_pl_name live.m3u8`, 30*segmentSeconds, soundKbps, segmentSeconds)),
		[]string{"-var_stream_map", strings.Join(pairs, " "), filepath.Join(folder, "r%v-.m3u8")})...)
	c, files := &ownCDN{kbps: kbps}, http.FileServer(http.Dir(folder))
	c.master = serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for name, value := range map[string]string{"Access-Control-Allow-Origin": "*", "Access-Control-Allow-Headers": "*", "Access-Control-Expose-Headers": "*", "Cache-Control": "no-store"} {
			w.Header().Set(name, value)
		}
		if r.Method == http.MethodOptions {
			return
		} else if segment := strings.HasSuffix(r.URL.Path, ".m4s"); segment && strings.HasPrefix(r.RemoteAddr, originIP+":") {
			w = counted{w, &c.followed}
		} else if segment {
			c.requests.Add(1)
			w = counted{w, &c.bytes}
		}
		if strings.HasSuffix(r.URL.Path, ".m4s") {
			file, _ := os.ReadFile(filepath.Join(folder, r.URL.Path)) // or the answer is an error
			w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(file)))
		}
		files.ServeHTTP(w, r)
	})) + "/live.m3u8"
	time.Sleep(3 * segmentSeconds * time.Second) // for a playlist
	return c
}

type counted struct {
	http.ResponseWriter
	bytes *atomic.Int64
}

func (c counted) Write(b []byte) (int, error) {
	n, err := c.ResponseWriter.Write(b)
	c.bytes.Add(int64(n))
	return n, err
}

// system starts what it needs on the origin's machine. It returns what the page is to be told, for a viewer with so much upload.
type system func(t *testing.T, origin []string, cdn *ownCDN) (settings func(kbps int) map[string]any)

func systemNamed(name string) system {
	switch name {
	case "layermesh":
		return startLayermesh
	case "none":
		return func(*testing.T, []string, *ownCDN) func(int) map[string]any {
			return func(int) map[string]any { return map[string]any{} }
		}
	}
	return rival(name)
}

// startLayermesh runs it as a broadcaster would. But for its addresses and its upload, every setting is the default.
func startLayermesh(t *testing.T, origin []string, cdn *ownCDN) func(int) map[string]any {
	kbps := 0
	for _, rate := range cdn.kbps {
		kbps += rate
	}
	b := broadcast{t: t, env: []string{"LAYERMESH_ORIGIN_ICE=" + stunServer}, command: slices.Concat(origin,
		[]string{program, "origin", "--data", t.TempDir(), "--listen", originIP + ":8080", "--upload-mbps", fmt.Sprint(*copies * float64(kbps) / 1000)})}
	b.start()
	b.encode(origin, cdn.master, "--as-is")
	settings := map[string]any{"link": b.link, "script": hostPage(t) + "/" + web.LoaderScript}
	return func(int) map[string]any { return map[string]any{"layermesh": settings} }
}

// rivalSettings are entries of settings.json, such as more-peers+urgent-2, laid in turn over the one named common.
type rivalSettings struct {
	AnnounceSeconds int            `json:"announceSeconds"` // how often the tracker gives a viewer more peers
	ShareFromKbps   int            `json:"shareFromKbps"`   // a viewer with less upload keeps it, which no real page could know to do
	HLS             map[string]any `json:"hls"`
	Core            map[string]any `json:"core"`
}

func readRivalSettings(t *testing.T, name string) (s rivalSettings) {
	var entries map[string]json.RawMessage
	text, err := os.ReadFile(filepath.Join(racePage, "settings.json"))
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

// rival is p2p-media-loader with some settings.
func rival(name string) system {
	return func(t *testing.T, origin []string, _ *ownCDN) func(int) map[string]any {
		s := readRivalSettings(t, name)
		start(t, nil, slices.Concat(origin, []string{"node", filepath.Join(racePage, "tracker.js"), fmt.Sprint(s.AnnounceSeconds)})...)
		s.Core["announceTrackers"], s.Core["rtcConfig"] = []string{"ws://" + originIP + ":8000"}, map[string]any{"iceServers": []any{map[string]any{"urls": stunServer}}}
		return func(kbps int) map[string]any {
			s.Core["isP2PUploadDisabled"] = kbps < s.ShareFromKbps
			return map[string]any{"rival": s}
		}
	}
}
