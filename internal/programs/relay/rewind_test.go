package relay

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/network/objects"
)

func TestACrowdThatRewindsCostsTheOriginOneCopy(t *testing.T) {
	var asked atomic.Int32
	reach := objects.Reach{First: 1, Last: 99, Segment: time.Second}
	blank := httptest.NewServer(http.NotFoundHandler()) // a member that has yet to fill its archive
	defer blank.Close()
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch asked.Add(1); path.Base(r.URL.Path) {
		case objects.ReachName:
			w.Write(reach.Encode())
		case "13.layer":
			http.NotFound(w, r)
		default:
			w.Write(make([]byte, 10_000))
		}
	}))
	defer origin.Close()
	m := &memory{limit: 50_000}
	m.pullFrom([]string{blank.URL, origin.URL}, objects.Names{Tag: 7})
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
	if crowd.Wait(); asked.Load() != 2 {
		t.Errorf("the origin was asked %d times", asked.Load())
	}
	for seq := range uint32(20) {
		if err := errors.Join(find(seq+2), find(1)); errors.Is(err, os.ErrNotExist) != (seq+2 == 13) || m.size > m.limit {
			t.Errorf("at segment %d it holds %d bytes (%v)", seq+2, m.size, err)
		}
	}
	origin.Close()
	if m.reached = (time.Time{}); find(1) != nil || find(2) == nil || m.Reach(t.Context()) != reach {
		t.Error("with the origin away, it does not serve just what is in use")
	}
}
