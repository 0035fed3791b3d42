package main

import (
	"errors"
	"fmt"
	"strings"

	"layermesh/internal/video/media"
)

// commentaryFlags are the encoder's, for sound tracks besides the main one.
type commentaryFlags struct {
	Commentary []string `sep:"none" placeholder:"TRACK,LANGUAGE,NAME" help:"Another sound track for viewers to choose, such as 2,es,Español. Give up to four. Viewers get them from a relay or the CDN."`
	SoundLabel string   `placeholder:"LANGUAGE,NAME" help:"What to call the main sound beside those, such as en,English (default: und,Main)."`
}

// commentaries returns the feed's further tracks, and the labels of the main sound and of those.
func (f commentaryFlags) commentaries() (tracks []string, labels []media.Label, err error) {
	switch labels = []media.Label{media.MainLabel}; {
	case len(f.Commentary) == 0 && f.SoundLabel != "":
		return nil, nil, errors.New("--sound-label names the main sound beside a commentary; add --commentary, or leave it out")
	case f.SoundLabel != "" && !strings.Contains(f.SoundLabel, ","):
		return nil, nil, fmt.Errorf("--sound-label %q needs a language and a name; write one like en,English", f.SoundLabel)
	case f.SoundLabel != "":
		labels[0] = parseLabel(f.SoundLabel)
	}
	for _, text := range f.Commentary {
		track, label, _ := strings.Cut(text, ",")
		if track = strings.TrimSpace(track); track == "" || !strings.Contains(label, ",") {
			return nil, nil, fmt.Errorf("--commentary %q needs the feed's track, a language and a name; write one like 2,es,Español", text)
		}
		tracks, labels = append(tracks, track), append(labels, parseLabel(label))
	}
	return tracks, labels, media.CheckLabels(labels)
}

func parseLabel(text string) media.Label {
	language, name, _ := strings.Cut(text, ",")
	return media.Label{Language: strings.TrimSpace(language), Name: strings.TrimSpace(name)}
}
