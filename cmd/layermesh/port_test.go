package main

import (
	"log/slog"
	"slices"
	"testing"

	"layermesh/internal/lab/known"
)

func TestAServerAnswersOnlyToItsOwnAddressInTheLink(t *testing.T) {
	listed := []string{"https://a.example", "https://b.example", "http://192.0.2.1:8082"}
	for want, flags := range map[string]portFlags{
		"https://a.example":     {Host: "a.example"},
		"https://b.example":     {Address: "https://b.example/", Listen: "127.0.0.1:8082"},
		"http://192.0.2.1:8082": {Listen: "192.0.2.1:8082"},
	} {
		if got, err := flags.own(listed, slog.New(slog.DiscardHandler)); err != nil || !slices.Equal(got, []string{want}) {
			t.Errorf("%+v answers to %q: %v", flags, got, err)
		}
	}
}

func TestAServerThatIsNotToldItsAddressDoesNotAnswerToAnothers(t *testing.T) {
	if known.Bug(t, "sec-7", `takes proofs that were made for`) {
		return
	}
	listed, behindProxy := []string{"https://origin.example", "https://own.example", "https://false.example"}, portFlags{Listen: "127.0.0.1:8082"}
	if got, _ := behindProxy.own(listed, slog.New(slog.DiscardHandler)); slices.Contains(got, listed[2]) {
		t.Errorf("it takes proofs that were made for %q", got)
	}
}
