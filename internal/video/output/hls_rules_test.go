package output

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
)

// RFC 8216, 6.2.2: a playlist keeps three target durations, and a segment outlasts its removal by its own length and the playlist's.
func TestTheHLSAddressListsAndKeepsEnoughOfSegmentsOfAnyLength(t *testing.T) {
	for length := 200 * time.Millisecond; length <= 4*time.Second; length += 100 * time.Millisecond {
		h := NewHLS()
		for range 100 {
			h.Add(media.Fragment{Data: []byte("video"), Length: length}, stream.Group{})
		}
		body, _ := h.find(PlaylistPath)
		var target, first int
		_, head, _ := strings.Cut(string(body), "TARGETDURATION:")
		fmt.Sscanf(head, "%d\n#EXT-X-MEDIA-SEQUENCE:%d", &target, &first)
		listed := strings.Count(head, "EXTINF")
		oldest, _ := h.find(fmt.Sprintf("/"+fragmentName, first-listed-1))
		if target == 0 || time.Duration(listed)*length < time.Duration(3*target)*time.Second || oldest == nil {
			t.Errorf("of %v, it lists %d with a target of %d, and has kept %q", length, listed, target, oldest)
		}
	}
}

func TestTheHLSAddressAnswersOnlyANamedPagesPreflight(t *testing.T) {
	for page, status := range map[string]int{"https://mine.example": 204, "https://other.example": 403} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodOptions, "http://127.0.0.1"+PlaylistPath, nil)
		r.Header.Set("Origin", page)
		NewHLS("https://mine.example").ServeHTTP(w, r)
		if w.Code != status || (w.Header().Get("Access-Control-Allow-Origin") == page) != (status == 204) {
			t.Errorf("%s: %d, with %v", page, w.Code, w.Header())
		}
	}
}
