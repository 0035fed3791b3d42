//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// saying begins each subtitle of the plan's source, which has one in each second, and ends it with that second's number.
const saying = "second "

// spoken is what a viewer's line says of a segment's languages.
type spoken struct {
	SoundTrack string `json:"sound_track"`
	Subtitles  []struct{ Text string }
}

func spokenIn(picture event) spoken {
	var line struct{ Play spoken }
	json.Unmarshal(picture.Said, &line)
	return line.Play
}

// checkLanguages holds everyone's subtitles to their seconds, if anyone has chosen the commentary.
func (c *checker) checkLanguages(events []event) {
	if !slices.ContainsFunc(events, func(e event) bool { return e.Kind == listens }) {
		return
	}
	offsets := map[int]bool{}
	for _, e := range events {
		if e.Kind == listens {
			c.checkCommentary(e.Node, events)
		}
		if e.Kind == played && e.Layers > 0 {
			cues := spokenIn(e).Subtitles
			if len(cues) == 1 {
				offsets[e.Seq-number(strings.TrimPrefix(cues[0].Text, saying))] = true
			}
			c.expect(languages, len(cues) == 1 && len(offsets) == 1, e.At, "%s had the subtitles %v with segment %d", e.Node, cues, e.Seq)
		}
	}
}

// checkCommentary holds a listener's to the CDN's answers.
func (c *checker) checkCommentary(name string, events []event) {
	var troubled spans
	sound, heard := map[string]bool{}, false
	for _, e := range events {
		switch {
		case e.Node != name:
		case e.Kind == fetched && e.Text == "":
			sound[e.ID] = true
		case e.Kind == fetched:
			troubled = append(troubled, span{e.At, e.At + 1})
		case e.Kind == played && e.Layers > 0:
			track := spokenIn(e).SoundTrack
			hears, calm := track == "Español", troubled.within(e.Due-delayMs, e.Due)+c.origin.absent.within(e.Due-delayMs, e.Due) == 0
			c.expect(languages, !hears || sound[fmt.Sprint(e.Seq, ".sound")], e.At, "%s played a commentary with %d, and the CDN had given it none that was true", name, e.Seq)
			c.expect(languages, hears || !heard || !calm, e.At, "%s played %d with %q, though the CDN was well", name, e.Seq, track)
			heard = heard || hears
		}
	}
	c.expect(languages, heard, c.began, "%s never heard its commentary", name)
}
