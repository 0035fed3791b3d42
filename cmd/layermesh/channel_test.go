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
