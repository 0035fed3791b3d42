package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

func TestAStreamWithATokenIsReadAsTwoViewers(t *testing.T) {
	var seen []string
	cdn := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		seen = append(seen, r.URL.RawQuery+r.Header.Get("X-Key")+r.Header.Get("Cookie"))
	}))
	defer cdn.Close()
	list := cdn.URL + "/live/a.m3u8"
	for _, c := range []struct {
		input   string
		options []string
		second  asIsFlags
		want    []string // or nil if it is refused
	}{
		{input: list, want: []string{"", ""}},
		{input: list + "?t=1"},
		{input: cdn.URL + "/exp=9~hmac=ab/a.m3u8"},
		{input: cdn.URL + "/" + strings.Repeat("eyJh", 12) + "/a.m3u8"},
		{input: list, options: []string{"-headers", "X-Key: 1"}},
		{input: list + "?t=1", second: asIsFlags{Second: list + "?t=2"}, want: []string{"t=1", "t=2"}},
		{input: list, options: []string{"-headers", "X-Key: 1"}, second: asIsFlags{SecondHeaders: "Cookie: t=2"}, want: []string{"1", "t=2"}},
	} {
		both, err := (&encodeCmd{Input: c.input, FFArgs: c.options, asIsFlags: c.second}).sessions()
		if seen = nil; err == nil {
			for _, s := range both {
				s.Listings(context.Background())
			}
		}
		if !slices.Equal(seen, c.want) || err != nil && !strings.Contains(err.Error(), "--second") {
			t.Errorf("%s %v: the CDN saw %q; %v", c.input, c.options, seen, err)
		}
	}
}
