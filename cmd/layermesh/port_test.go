package main

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
)

func TestAServerAnswersOnlyToItsOwnAddressInTheLink(t *testing.T) {
	listed := []string{"https://a.example", "https://b.example", "http://192.0.2.1:8082"}
	for want, flags := range map[string]portFlags{
		"https://a.example":     {Host: "a.example"},
		"https://b.example":     {Address: "https://b.example/", Listen: "127.0.0.1:8082"},
		"http://192.0.2.1:8082": {Listen: "192.0.2.1:8082"},
	} {
		if got, err := flags.own(listed, trackerPort); err != nil || !slices.Equal(got, []string{want}) {
			t.Errorf("%+v answers to %q: %v", flags, got, err)
		}
	}
}

func TestAServerThatIsNotToldItsAddressDoesNotAnswerToAnothers(t *testing.T) {
	listed, behindProxy := []string{"https://origin.example", "https://own.example", "https://false.example"}, portFlags{Listen: "127.0.0.1:8082"}
	if got, _ := behindProxy.own(listed, trackerPort); slices.Contains(got, listed[2]) {
		t.Errorf("it takes proofs that were made for %q", got)
	}
}

func TestAServerFindsItsAddressByItsInterfacesOrRefusesToStart(t *testing.T) {
	listed := []string{"https://origin.example", "http://127.0.0.1:8082", "http://127.0.0.1:9000", "http://192.0.2.1:8082"}
	if got, err := (&portFlags{}).own(listed, trackerPort); !slices.Equal(got, listed[1:2]) {
		t.Errorf("it answers to %q: %v", got, err)
	}
	if got, err := (&portFlags{Listen: ":1"}).own(listed, trackerPort); err == nil || !strings.Contains(err.Error(), "--address") {
		t.Errorf("it answers to %q: %v", got, err)
	}
}

// As the package starts it: with the link alone, in which it has a name that is not looked up.
func TestTheOnlyLoneTrackerNeedsNoAddress(t *testing.T) {
	const trackers = "/#name=final&tracker=https://live.example.org&tracker=http://lone.example.org:8082&key="
	for _, page := range []string{"https://live.example.org", "https://cdn.example.org"} {
		ctx, stop := context.WithCancel(t.Context())
		stop()
		tracker := trackerCmd{Link: page + trackers + strings.Repeat("A", 43), UploadMbps: 60, Port: portFlags{Listen: "127.0.0.1:0"}}
		if err := tracker.Run(ctx); err != nil {
			t.Errorf("with the page at %s: %v", page, err)
		}
	}
}

func TestOneOfTwoLoneTrackersDoesNotTakeTheOtherForItself(t *testing.T) {
	cfg := settings.Default()
	cfg.Data, cfg.Listen, cfg.Admin = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0"
	cfg.OwnTracker, cfg.Trackers = false, []string{"http://localhost:1", "http://localhost:2"}
	ctx, stop := context.WithCancel(t.Context())
	stop()
	s, err := origin.Start(ctx, cfg, origin.Options{New: true, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	s.Wait()
	tracker := trackerCmd{Link: s.Link().String(), UploadMbps: 60, Port: portFlags{Listen: "127.0.0.1:0"}}
	if err := tracker.Run(ctx); err == nil || !strings.Contains(err.Error(), "--address") {
		t.Errorf("it was not told its address, and got %v", err)
	}
}
