package timed_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"

	"github.com/abema/go-mp4"

	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

// The player makes its splice of the box's value, ID and duration.
func TestADateRangeOfABreakHasItsSplice(t *testing.T) {
	for attributes, want := range map[string]string{
		fmt.Sprintf("SCTE35-OUT=0x%X", mediatest.Splice(7, true, 0)):                  `"out" 7 300000`,
		fmt.Sprintf("DURATION=28,SCTE35-IN=0x%x", mediatest.Splice(7, false, 0)):      `"in" 7 4294967295`,
		fmt.Sprintf("PLANNED-DURATION=12.5,SCTE35-OUT=0X%X", mediatest.Signal(0, 19)): `"out" 19 125000`,
		fmt.Sprintf("SCTE35-CMD=0x%X", mediatest.Splice(8, true, 0)):                  `"out" 8 300000`,
		"SCTE35-OUT=0xFC": `"out" 0 4294967295`,
		"DURATION=3":      `"" 0 4294967295`,
	} {
		event := timed.Event{Kind: timed.DateRange, Data: []byte(`ID="a",` + attributes)}
		body := timed.Append(nil, []timed.Event{event}, slog.Default())[8:]
		var box mp4.Emsg
		_, err := mp4.Unmarshal(bytes.NewReader(body), uint64(len(body)), &box, mp4.Context{})
		if got := fmt.Sprintf("%q %d %d", box.Value, box.Id, box.EventDuration); err != nil || got != want {
			t.Errorf("%s gives %s (%v), want %s", attributes, got, err, want)
		}
	}
}
