//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"
)

func TestAnAnswerThatWaitsForTheRecorderKeepsTheTimeOfItsQuestion(t *testing.T) {
	var out bytes.Buffer
	r, asked := recorder{out: json.NewEncoder(&out)}, time.Now().Add(-time.Second)
	r.note(event{Kind: health, asked: asked})
	var e event
	if err := json.Unmarshal(out.Bytes(), &e); err != nil || e.At-e.Ms != asked.UnixMilli() {
		t.Errorf("it was asked at %d, and the record has %s", asked.UnixMilli(), &out)
	}
}
