package source

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
)

// anyServer stands in for the network. It redirects a request that says where to, and keeps the headers of any other.
type anyServer struct{ got http.Header }

func (a *anyServer) RoundTrip(r *http.Request) (*http.Response, error) {
	if to := r.URL.Query().Get("to"); to != "" {
		return &http.Response{StatusCode: http.StatusFound, Header: http.Header{"Location": {to}}, Body: http.NoBody, Request: r}, nil
	}
	a.got = r.Header
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Request: r}, nil
}

func TestCredentialsGoOnlyToTheServersThatTheyAreFor(t *testing.T) {
	s, err := New(Config{Input: "https://feed.example/a.m3u8", Options: []string{
		"-headers", "Authorization: bearer\r\nX-Key: key\r\nCookie: raw=1\r\n", "-user_agent", "agent",
		"-cookies", "own=1\ncdn=1; domain=.cdn.example:8443; path=/match;\n",
	}})
	if err != nil {
		t.Fatal(err)
	}
	network, h := new(anyServer), s.Web.HTTP.Transport.(headed)
	h.RoundTripper = network
	s.Web.HTTP.Transport = h
	for address, want := range map[string]string{
		"https://FEED.example:443/b/1.ts":                "agent bearer key raw=1; own=1",
		"http://feed.example/1.ts":                       "agent own=1",
		"https://other.example/match/1.ts":               "agent",
		"https://feed.example/?to=https://other.example": "agent",
		"https://a.cdn.example:8443/match/1.ts":          "agent cdn=1",
		"https://a.cdn.example:8443/advert/1.ts":         "agent",
	} {
		u, _ := url.Parse(address)
		if _, err := s.Web.Get(t.Context(), u, ""); err != nil {
			t.Fatal(err)
		}
		var got []string
		for _, name := range []string{"User-Agent", "Authorization", "X-Key", "Cookie", "Referer"} {
			got = append(got, network.got[name]...)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s was told %q, want %q", address, got, want)
		}
	}
}
