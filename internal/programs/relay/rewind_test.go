package relay

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/video/hls"
)

var (
	archiveKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	archiveID  = stream.Identity{Key: archiveKey.Public().(ed25519.PublicKey), Name: "final"}
	reach      = objects.Reach{First: 1, Last: 99, Segment: time.Second}
)

// archived serves every segment within reach but the thirteenth, after a function has had the chance to change it.
func archived(t *testing.T, change func(name string, body []byte)) *httptest.Server {
	s := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, body, seq := path.Base(r.URL.Path), make([]byte, 10_000), uint32(0)
		if fmt.Sscanf(name, "%d", &seq); name == objects.ReachName {
			body = reach.Encode()
		} else if seq == 13 {
			w.WriteHeader(http.StatusNotFound)
		} else if path.Ext(name) == string(objects.Manifest) {
			f := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{80}}
			h := stream.Heading{Seq: seq, Due: time.Duration(seq) * time.Second, Format: f, Run: stream.Run{Count: seq, Due: time.Second}}
			body = must(h.Sign(archiveKey, archiveID.Name, [][]byte{body})).Raw
		}
		change(name, body)
		w.Write(body)
	}))
	t.Cleanup(s.Close)
	return s
}

func memoryOf(origins ...string) *memory {
	m := &memory{id: archiveID, limit: 50_000, allow: func(*http.Request, int, int) bool { return true }}
	m.pullFrom(origins, objects.Names{Tag: 7})
	return m
}

func askPast(m *memory, name string) *httptest.ResponseRecorder {
	s, w := objectserver.New(objectserver.Config{}), httptest.NewRecorder()
	s.ServePast(m).ServeHTTP(w, httptest.NewRequest(http.MethodGet, s.PastFolder()+name, nil))
	return w
}

func TestARelayThatHasNotHeardFromTheOriginDeniesNothing(t *testing.T) {
	memnet.Test(t, testARelayThatHasNotHeardFromTheOriginDeniesNothing)
}

func testARelayThatHasNotHeardFromTheOriginDeniesNothing(t *testing.T) {
	origin := archived(t, func(string, []byte) {})
	cutOff := memoryOf(origin.URL)
	if hole, ahead := askPast(cutOff, "13.manifest").Code, askPast(cutOff, "120.manifest").Code; hole != 404 || ahead != 404 {
		t.Errorf("in touch, it answers %d for a hole, and %d beyond the reach", hole, ahead)
	}
	origin.Close()
	cutOff.reached = time.Time{}
	for what, w := range map[string]*httptest.ResponseRecorder{
		"just started, the reach": askPast(memoryOf(), objects.ReachName), "just started, a segment": askPast(memoryOf(), "20.manifest"),
		"cut off, a later segment": askPast(cutOff, "120.manifest"),
	} {
		if w.Code != objectserver.StatusLater || w.Header().Get("Cache-Control") != "no-store" {
			t.Errorf("%s: %d, %v", what, w.Code, w.Header())
		}
	}
}

func TestARelayPassesOnNothingThatAMemberHasDamaged(t *testing.T) {
	memnet.Test(t, testARelayPassesOnNothingThatAMemberHasDamaged)
}

func testARelayPassesOnNothingThatAMemberHasDamaged(t *testing.T) {
	good := archived(t, func(string, []byte) {})
	for _, name := range []string{"5.manifest", "1/5.layer"} {
		bad := archived(t, func(asked string, body []byte) {
			if asked == path.Base(name) {
				body[len(body)-1]++
			}
		})
		if w := askPast(memoryOf(bad.URL), name); w.Code != objectserver.StatusLater {
			t.Errorf("with only a bad copy of %s, it answers %d", name, w.Code)
		}
		if w := askPast(memoryOf(bad.URL, good.URL), name); w.Code != 200 || w.Body.String() != askPast(memoryOf(good.URL), name).Body.String() {
			t.Errorf("it did not give the good copy of %s", name)
		}
	}
}

func TestARelayFetchesTheLastSegmentsThatItMissedBeforeAPause(t *testing.T) {
	memnet.Test(t, testARelayFetchesTheLastSegmentsThatItMissedBeforeAPause)
}

func testARelayFetchesTheLastSegmentsThatItMissedBeforeAPause(t *testing.T) {
	tv := hls.NewServer(objects.Names{})
	tv.Hear(stream.Mark{Seq: 99, Due: 99 * time.Second})
	if tv.SetTime(2*time.Minute, true); len(tv.Lacks()) == 0 {
		t.Fatal("it lacks nothing")
	}
	go catchUp(t.Context(), tv, memoryOf(archived(t, func(string, []byte) {}).URL))
	await(t, "the segments", func() bool { return len(tv.Lacks()) == 0 })
}

func TestACrowdThatRewindsCostsTheOriginOneCopy(t *testing.T) {
	memnet.Test(t, testACrowdThatRewindsCostsTheOriginOneCopy)
}

func testACrowdThatRewindsCostsTheOriginOneCopy(t *testing.T) {
	var asked atomic.Int32
	blank := memnet.NewServer(t, http.NotFoundHandler()) // a member that has yet to fill its archive
	defer blank.Close()
	origin := archived(t, func(string, []byte) { asked.Add(1) })
	m := memoryOf(blank.URL, origin.URL)
	find := func(seq uint32) error {
		_, err := m.Find(t.Context(), objects.Object{Kind: objects.Layer, Seq: seq, Layer: 1})
		return err
	}
	var crowd sync.WaitGroup
	for range 100 {
		crowd.Go(func() {
			if got, err := m.Reach(t.Context()), find(1); got != reach || err != nil {
				t.Error(got, err)
			}
		})
	}
	if crowd.Wait(); asked.Load() != 3 { // for the reach, the manifest and the layer
		t.Errorf("the origin was asked %d times", asked.Load())
	}
	for seq := range uint32(20) {
		if err := errors.Join(find(seq+2), find(1)); errors.Is(err, os.ErrNotExist) != (seq+2 == 13) || m.size > m.limit {
			t.Errorf("at segment %d it holds %d bytes (%v)", seq+2, m.size, err)
		}
	}
	origin.Close()
	doubted := reach
	doubted.Doubtful = true
	if m.reached = (time.Time{}); find(1) != nil || find(2) == nil || m.Reach(t.Context()) != doubted {
		t.Error("with the origin away, it does not serve just what is in use")
	}
}
