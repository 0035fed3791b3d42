package plan

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"layermesh/internal/network/textfile"
	"layermesh/internal/programs/summary"
)

const (
	// longestSummary is many times a real one.
	longestSummary = 4 << 20
	// usualEfficiency is the part of their upload that a large audience plays, when that is what limits it.
	usualEfficiency = 0.8
	// tellingPeak is the least audience whose video came from each other because it had to, and not from the origin.
	tellingPeak = 200
)

func readSummary(path string) (s summary.Summary, err error) {
	const advice = "give a file with all that `layermesh summary --json` prints"
	if info, err := os.Stat(path); err == nil && info.Size() > longestSummary {
		return s, fmt.Errorf("%s is too large to be a summary; %s", path, advice)
	}
	text, err := textfile.Read(path)
	if err != nil {
		return s, fmt.Errorf("%w; %s", err, advice)
	} else if err := json.Unmarshal(text, &s); err != nil {
		return s, fmt.Errorf("%s is not a summary (%w); %s", path, err, advice)
	} else if s.Start.IsZero() {
		return s, fmt.Errorf("%s is not a summary; %s", path, advice)
	} else if s.Peak < 1 || s.Minutes <= 0 {
		return s, fmt.Errorf("nobody watched the match in %s; give another, or leave out --summary", path)
	}
	sound := s.Peak <= mostViewers && s.Minutes/float64(s.Peak) <= mostMinutes && s.Bytes.Viewers >= 0 && s.Bytes.Viewers <= s.Minutes*60*125*20*mostKbps
	for _, kind := range slices.Concat(s.Routes, s.Devices) {
		sound = sound && kind.Minutes >= 0 && kind.Minutes <= s.Minutes*1.001
	}
	if !sound {
		return s, fmt.Errorf("the figures in %s do not add up; %s", path, advice)
	}
	return s, nil
}

func minutesOf(kinds []summary.Viewers, kind string) (minutes float64) {
	for _, v := range kinds {
		if v.Kind == kind {
			minutes += v.Minutes
		}
	}
	return minutes
}

// learn takes what a past match shows of its audience, and says what it does not.
func (a *Audience) learn(path string) (notes []string, err error) {
	s, err := readSummary(path)
	if err != nil {
		return nil, err
	}
	a.Viewers, a.Minutes = s.Peak, s.Minutes/float64(s.Peak)
	a.ArriveS = cmp.Or(steepest(s), a.ArriveS)
	notes = append(notes, "A summary does not show the rush before a match. Set --arrive-s if that was faster.")
	if len(s.Doubts) > 0 {
		notes = append(notes, "The summary may not be whole, so its audience may have been larger.")
	}
	sharing, server := minutesOf(s.Routes, "sharing"), minutesOf(s.Routes, "server")
	inMesh := sharing + minutesOf(s.Routes, "mesh")
	if s.AsIs != nil || inMesh == 0 {
		return append(notes, "This summary gives only the audience's size and stay. Its lines and its sharing are those of "+a.Name+"."), nil
	}
	televisions := minutesOf(s.Routes, "hls")
	a.Televisions, a.NoUDP = min(televisions/(inMesh+server+televisions), 0.99), min(server/(inMesh+server), 0.9)
	a.classes = a.classes.weighted(isMobile, min(minutesOf(s.Devices, "phone")/(inMesh+server), 1))
	if s.Peak < tellingPeak {
		return append(notes, "That match was too small to show who uploads, or how much, so that is as in "+a.Name+"."), nil
	}
	givenKbps := s.Bytes.Viewers / 125 / (inMesh * 60)
	a.classes = a.classes.sharing(sharing / inMesh).uploading(givenKbps / usualEfficiency)
	return append(notes, "The upload is what those viewers were seen to give. If the ladder asked no more of them, they have more; set --upload-mbps."), nil
}

// steepest returns the seconds in which the peak audience would have come at the fastest pace that a match saw, or 0 if that is no rush.
func steepest(s summary.Summary) (seconds float64) {
	const span, slowest = 30 * time.Second, 180 // the census is too rough for a shorter span
	for i, from := range s.Audience {
		j := slices.IndexFunc(s.Audience[i:], func(p summary.Point) bool { return p.At.Sub(from.At) >= span })
		if j < 0 {
			break
		}
		to := s.Audience[i+j]
		if came := min(to.Viewers-from.Viewers, s.Peak); came > 0 {
			if all := to.At.Sub(from.At).Seconds() * float64(s.Peak) / float64(came); all < cmp.Or(seconds, slowest) {
				seconds = all
			}
		}
	}
	return seconds
}
