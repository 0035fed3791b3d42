package objectserver_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"testing"
	"time"

	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
)

// shelf has the first segment, cannot get the second just now, and has so many bytes to spare.
type shelf struct{ spare int }

func (*shelf) Reach(context.Context) objects.Reach {
	return objects.Reach{First: 1, Last: 2, Segment: time.Second}
}

func (*shelf) Find(_ context.Context, o objects.Object) ([]byte, error) {
	if o.Seq == 2 {
		return nil, os.ErrDeadlineExceeded
	}
	return make([]byte, 100), nil
}

func (s *shelf) Allow(_ *http.Request, _, bytes int) bool {
	s.spare -= bytes
	return s.spare >= 0
}

// nginx takes a server for dead, to live viewers too, after any status that it is told to try elsewhere.
func TestNoAnswerToAReplayIsAFailureToTheGuidesNginx(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/operators/cdn.md")
	failures := regexp.MustCompile(`proxy_next_upstream .*`).Find(guide)
	if failures == nil {
		t.Fatal("the guide has no such settings", err)
	}
	s := newSite(objectserver.Config{})
	past := s.ServePast(&shelf{150})
	for i, c := range []struct {
		method, name string
		served       bool
	}{{"HEAD", "1/1.layer", true}, {"GET", "1/2.layer", false}, {"GET", "1/1.layer", true}, {"GET", "1/1.layer", false}, {"GET", "1.manifest", false}} {
		w := httptest.NewRecorder()
		past.ServeHTTP(w, httptest.NewRequest(c.method, s.PastFolder()+c.name, nil))
		if (w.Code == http.StatusOK) != c.served || w.Code == http.StatusNotFound || bytes.Contains(failures, fmt.Append(nil, "http_", w.Code)) {
			t.Errorf("request %d is answered %d", i, w.Code)
		}
	}
}

// Members that are restarted in turn have all failed within the 10 s for which nginx remembers that.
func TestTheGuidesNginxNeverLeavesEveryMemberOut(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/operators/cdn.md")
	if !regexp.MustCompile(`server live\S+ backup max_fails=0;`).Match(guide) {
		t.Error("it has no server of last resort", err)
	}
}
