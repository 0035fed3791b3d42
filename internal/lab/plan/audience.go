package plan

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"layermesh/internal/lab/scenario"
	"layermesh/scenarios"
)

// Audience is who is expected.
type Audience struct {
	Name    string  `json:"name"`
	Viewers int     `json:"viewers"`
	Minutes float64 `json:"minutes"`
	ArriveS float64 `json:"arrive_s"`
	// Televisions is a share of all, NoUDP of the rest, and Sharing of those who then remain.
	Televisions float64 `json:"televisions"`
	NoUDP       float64 `json:"no_udp"`
	Sharing     float64 `json:"sharing"`
	UploadMbps  float64 `json:"upload_mbps"` // the mean of those who share

	classes classes // of those who have UDP
	network scenario.Network
}

// named has the audiences that need no file. Each is a scenario's, with one kind of line made more common.
var named = map[string]struct {
	scenario string
	kind     func(scenario.Class) bool
	share    float64
}{
	"match-day":  {scenario: "rtc-match-day"},
	"phones":     {"rtc-match-day", isMobile, 0.7},
	"fibre":      {"rtc-match-day", isFibre, 0.4},
	"restricted": {scenario: "rtc-hybrid"},
	"ideal":      {scenario: "rtc-cup-final"},
}

func isMobile(c scenario.Class) bool  { return c.UploadMbps[1] <= 1 }
func isFibre(c scenario.Class) bool   { return c.UploadMbps[0] >= 6 }
func isBlocked(c scenario.Class) bool { return c.NAT == scenario.Blocked }
func shares(c scenario.Class) bool {
	return !c.KeepsUpload && !isBlocked(c) && c.Behaviour == scenario.Honest
}

// audienceOf returns a named one, or that of a scenario file.
func audienceOf(name string) (*Audience, error) {
	known, isNamed := named[name]
	var s *scenario.Scenario
	var err error
	if isNamed {
		text, _ := scenarios.Files.ReadFile(known.scenario + ".toml") // if it is missing, it does not parse
		s, err = scenario.Parse(text)
	} else if _, err = os.Stat(name); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no audience %q; give match-day, phones, fibre, restricted, ideal or a scenario file", name)
	} else {
		s, err = scenario.Load(name, scenario.Overrides{})
	}
	if err != nil {
		return nil, err
	}
	all := slices.DeleteFunc(classes(s.Classes), func(c scenario.Class) bool { return c.Share == 0 })
	if known.kind != nil {
		all = all.weighted(known.kind, known.share)
	}
	a := &Audience{Name: name, Viewers: 200_000, Minutes: 120, ArriveS: 180, NoUDP: all.share(isBlocked), network: s.Network}
	a.network.Wire, a.network.RatesKnown = scenario.WebRTC, false // as it is for real viewers
	if a.classes = slices.DeleteFunc(all, isBlocked).whole(); len(a.classes) == 0 {
		return nil, fmt.Errorf("nobody in %s has UDP, so there would be no mesh; give some class another nat", name)
	}
	return a, nil
}

// audience returns the named audience, as a past match and then the flags change it, with any remarks on that.
func (q Question) audience() (a *Audience, notes []string, err error) {
	if a, err = audienceOf(q.Audience); err != nil {
		return nil, nil, err
	}
	if q.Summary != "" {
		if notes, err = a.learn(q.Summary); err != nil {
			return nil, nil, err
		}
	}
	a.Viewers, a.Minutes, a.ArriveS = *cmp.Or(q.Viewers, &a.Viewers), *cmp.Or(q.Minutes, &a.Minutes), *cmp.Or(q.ArriveS, &a.ArriveS)
	if q.Televisions != nil {
		a.Televisions = *q.Televisions / 100
	}
	if q.NoUDP != nil {
		a.NoUDP = *q.NoUDP / 100
	}
	if q.Sharing != nil {
		a.classes = a.classes.sharing(*q.Sharing / 100)
	}
	if q.UploadMbps != nil {
		a.classes = a.classes.uploading(*q.UploadMbps * 1000 * a.classes.share(shares))
	}
	if a.Sharing = a.classes.share(shares); a.Sharing > 0 {
		a.UploadMbps = a.classes.uploadKbps() / a.Sharing / 1000
	}
	return a, notes, nil
}

// classes are kinds of viewer whose shares come to 1. Each method returns new ones.
type classes []scenario.Class

func (all classes) share(is func(scenario.Class) bool) (share float64) {
	for _, c := range all {
		if is(c) {
			share += c.Share
		}
	}
	return share
}

func (all classes) total() float64 { return all.share(func(scenario.Class) bool { return true }) }

// times multiplies every share.
func (all classes) times(factor float64) classes {
	all = slices.Clone(all)
	for i := range all {
		all[i].Share *= factor
	}
	return all
}

// whole makes the shares come to 1 again.
func (all classes) whole() classes { return all.times(1 / all.total()) }

// uploadKbps returns the upload that they give, for each of them.
func (all classes) uploadKbps() (kbps float64) {
	for _, c := range all {
		if shares(c) {
			kbps += c.Share * (c.UploadMbps[0] + c.UploadMbps[1]) * 500
		}
	}
	return kbps
}

// uploading scales the uploads of those who share, until they give so much for each viewer.
func (all classes) uploading(kbps float64) classes {
	const leastMbps = 0.05 // under which a viewer could not even ask for video
	factor := kbps / all.uploadKbps()
	all = slices.Clone(all)
	for i, c := range all {
		if shares(c) {
			all[i].UploadMbps = scenario.Range{max(c.UploadMbps[0]*factor, leastMbps), max(c.UploadMbps[1]*factor, leastMbps)}
		}
	}
	return all
}

// weighted makes one kind a given share, if there are some of it and some others.
func (all classes) weighted(is func(scenario.Class) bool, share float64) classes {
	was := all.share(is)
	if was <= 0 || was >= all.total() {
		return all
	}
	all = slices.Clone(all)
	for i, c := range all {
		if is(c) {
			all[i].Share *= share / was
		} else {
			all[i].Share *= (1 - share) / (1 - was)
		}
	}
	return all
}

// sharing has the same part of each class change its mind, until a given share upload.
func (all classes) sharing(share float64) (changed classes) {
	was := all.share(shares)
	for _, c := range all {
		part := 0.0
		if shares(c) && share < was {
			part = 1 - share/was
		} else if c.KeepsUpload && share > was {
			part = min((share-was)/(1-was), 1)
		}
		other := c
		other.Share, other.KeepsUpload = c.Share*part, !c.KeepsUpload
		c.Share -= other.Share
		changed = append(changed, c, other)
	}
	return slices.DeleteFunc(changed, func(c scenario.Class) bool { return c.Share < 1e-9 })
}

// downloading returns the part of each class whose download is from low to high kbit/s. Those do not come to 1.
func (all classes) downloading(low, high float64) (part classes) {
	for _, c := range all {
		from, to := max(c.DownloadMbps[0], low/1000), min(c.DownloadMbps[1], high/1000)
		if width := c.DownloadMbps[1] - c.DownloadMbps[0]; width > 0 && from < to {
			c.Share, c.DownloadMbps = c.Share*(to-from)/width, scenario.Range{from, to}
			part = append(part, c)
		} else if width == 0 && from == to && to < high/1000 {
			part = append(part, c)
		}
	}
	return part
}

// blocking takes UDP from a share of each class.
func (all classes) blocking(share float64) classes {
	if share == 0 {
		return all
	}
	blocked := all.times(share)
	for i := range blocked {
		blocked[i].NAT, blocked[i].Behaviour = scenario.Blocked, scenario.Honest
	}
	return append(all.times(1-share), blocked...)
}
