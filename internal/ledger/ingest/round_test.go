package ingest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
)

// memberAfter returns the handler of a member whose group has had no segment for a time.
func memberAfter(silence time.Duration) *Handler {
	st := ledger.Status{Format: stream.Format{Segment: time.Millisecond, Delay: 8 * time.Millisecond}, Fed: time.Hour, Time: time.Hour + silence, Members: make([]ledger.Member, 3)}
	return &Handler{Token: token, Ledger: &stub{st, func(ledger.Handover) ledger.Receipt { return ledger.Receipt{} }}}
}

func TestAnEncoderThatComesBackByWayOfAHungMemberIsBelieved(t *testing.T) {
	t.Parallel()
	h := memberAfter(time.Minute)
	for i, want := range []int{503, 200, 503} {
		if _, status := call(h, "main/1", "base"); status != want {
			t.Errorf("request %d got %d", i, status)
		}
		time.Sleep(2 * staleFor)
	}
}

// trickle gives a byte in the time of two segments.
type trickle struct{}

func (trickle) Read([]byte) (int, error) {
	time.Sleep(2 * time.Millisecond)
	return 1, io.EOF
}

func TestAnEncoderIsSentOnFromAMemberThatSegmentsReachTooSlowly(t *testing.T) {
	t.Parallel()
	h := memberAfter(0)
	var got []int
	for range 5 {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, Path+"main/1", trickle{})
		r.ContentLength, r.Header = 1, http.Header{"Authorization": {"Bearer " + token}, layersHeader: {"1"}}
		h.ServeHTTP(w, r)
		got = append(got, w.Code)
	}
	if !slices.Equal(got, []int{200, 503, 200, 200, 200}) {
		t.Errorf("it answered %v", got)
	}
}
