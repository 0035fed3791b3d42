package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestABareAddressMayEndASentence(t *testing.T) {
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "#key=", strings.Repeat("A", 43), "&name=final")
	}))
	defer origin.Close()
	for _, end := range []string{"", "/.", ".", "/),"} {
		if link, err := findLink(t.Context(), origin.URL+end); err != nil || link.Stream.Name != "final" {
			t.Errorf("with %q after it, got %v, %v", end, link.Stream, err)
		}
	}
}

func TestAChannelsAddressLeadsToItsLink(t *testing.T) {
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/channels/second/link" {
			fmt.Fprint(w, "#key=", strings.Repeat("A", 43), "&name=second._x")
		}
	}))
	defer origin.Close()
	for _, end := range []string{"", "/"} {
		if link, err := findLink(t.Context(), origin.URL+"/channels/second"+end); err != nil || link.Trackers[0] != origin.URL+"/channels/second/" {
			t.Errorf("with %q after it, got %v, %v", end, link.Trackers, err)
		}
	}
}
