package httpd

import (
	"net/http"
	"testing"
)

func TestACodingIsAcceptedOnlyWithAWeightAboveZero(t *testing.T) {
	for header, want := range map[string]bool{
		"br": true, "gzip, BR": true, "br;q=0.001": true, "gzip;q=0, br ; q=1": true, "*": true, "*;q=0, br": true,
		"": false, "gzip": false, "br;q=0": false, "br; Q=0.000, gzip": false, "*, br;q=0": false, "*;q=0": false, "brief": false, "br;q=x": false,
	} {
		if got := Accepts(&http.Request{Header: http.Header{"Accept-Encoding": {header}}}, "br"); got != want {
			t.Errorf("%q gives %v", header, got)
		}
	}
}
