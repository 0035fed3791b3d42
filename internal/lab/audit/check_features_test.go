//go:build linux

package main

import (
	"fmt"
	"slices"
	"testing"
)

// wantCaught holds a record to some promises, and then each doctored copy, which must break its own.
func wantCaught(t *testing.T, events []event, forgeries ...forgery) {
	t.Helper()
	p := &plan{only: true}
	for _, f := range forgeries {
		p.tests = append(p.tests, f.promise)
	}
	slices.SortStableFunc(events, byTime)
	if broken := check(p, events).broken; len(broken) > 0 {
		t.Error(broken)
	}
	if err := catchForgeries(p, events, forgeries); err != nil {
		t.Error(err)
	}
}

func TestNoDoctoredRecordOfTheLoaderPasses(t *testing.T) {
	const tab, files = "tab0", 10
	events := []event{{Kind: started, Node: tab}, {At: 1, Kind: faltered, Node: control}, {At: files*1000 + 1, Kind: ended}}
	for n := int64(1); n <= files; n++ {
		file := event{At: 1000 * n, Kind: fetched, Node: tab, ID: fmt.Sprint(n, ".ts"), Text: fmt.Sprint("hash of ", n)}
		events = append(events, file, event{At: file.At, Kind: reached, Node: tab, Ms: file.At, Bytes: n})
		file.Kind = given
		events = append(events, file)
	}
	late := func(e *event) bool { return e.At > 5000 }
	wantCaught(t, events,
		forgery{"other bytes", ownBytes, given, 1, always, func(e *event) { e.Text = "hash of 2" }},
		forgery{"another viewer's file", ownBytes, fetched, 1, always, func(e *event) { e.Node = "tab1" }},
		forgery{"a stall", playsOn, faltered, 1, always, func(e *event) { e.Node = tab }},
		forgery{"a picture that stood still", playsOn, reached, files, late, func(e *event) { e.Ms = 5000 }},
		forgery{"a page that fell silent", playsOn, reached, files, late, func(e *event) { e.Node = control }})
}

func TestNoDoctoredRecordOfLanguagesPasses(t *testing.T) {
	line := func(sound string, second int) []byte {
		return fmt.Appendf(nil, `{"play": {"sound_track": %q, "subtitles": [{"text": "%s%d"}]}}`, sound, saying, second)
	}
	events := append(faultless(), event{At: 1, Kind: listens, Node: witness})
	for i, e := range events {
		if e.Kind == played {
			events[i].Said = line("Español", e.Seq)
			events = append(events, event{At: e.At - 1, Kind: fetched, Node: witness, ID: fmt.Sprint(e.Seq, ".sound")})
		}
	}
	wantCaught(t, events,
		forgery{"a corrupt commentary", languages, fetched, 1, always, func(e *event) { e.Text = "corrupt" }},
		forgery{"the main sound, for no reason", languages, played, 1, pictureSeen, func(e *event) { e.Said = line("English", e.Seq) }},
		forgery{"a late subtitle", languages, played, 1, pictureSeen, func(e *event) { e.Said = line("Español", e.Seq-1) }},
		forgery{"no subtitle", languages, played, 1, pictureSeen, func(e *event) { e.Said = []byte(`{"play": {"sound_track": "Español"}}`) }})
}

func TestNoDoctoredRecordOfARushPasses(t *testing.T) {
	wait := func(ms int) []byte { return fmt.Appendf(nil, `{"status": {"wait_ms": %d}}`, ms) }
	events := append(faultless(), event{At: 1, Kind: inRush, Node: witness}, event{At: 2, Kind: told, Node: witness, Text: "queued", Said: wait(delayMs)})
	wantCaught(t, events,
		forgery{"a turn that was not kept", doorHolds, told, 1, always, func(e *event) { e.Said = wait(delayMs - turnMs) }},
		forgery{"no picture at all", doorHolds, played, len(events), always, func(e *event) { e.Layers = 0 }})
}
