package summary

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// kindNames has each kind of viewer as a table names it, and as a sentence does.
var kindNames = map[string][2]string{
	"program": {"The layermesh program", "with the layermesh program"}, "computer": {"Computers", "on computers"}, "phone": {"Phones", "on phones"},
	"tablet": {"Tablets", "on tablets"}, "television": {"Televisions", "on televisions"},
	"unknown": {"Not known", ""}, "ethernet": {"Cable", "on a cable"}, "wifi": {"Wi-Fi", "on Wi-Fi"}, "cellular": {"Mobile data", "on mobile data"},
	"sharing": {"In the mesh, sharing", "who shared"}, "mesh": {"In the mesh, only receiving", "who only received"},
	"server": {"From a relay or the CDN", "who depended on a relay or the CDN"}, "hls": {"HLS", "who used HLS"},
}

// A kind of viewer is singled out if it was without a picture for over noticed of its time, and worse times as much as everyone.
const noticed, worse = 0.01, 2

// Heading returns the match's title, or something in its place.
func (s Summary) Heading() string { return cmp.Or(s.Title, "The broadcast") }

// When says when it was, in this machine's time zone.
func (s Summary) When() string {
	if s.Live {
		return s.Start.Format("Live since 15:04 MST on Monday 2 January 2006") + ". The last few seconds are still being counted."
	}
	return s.Start.Format("Monday 2 January 2006, from 15:04 MST") + ", for " + length(s.End.Sub(s.Start).Seconds()) + "."
}

// Sentences says how it went.
func (s Summary) Sentences() []string { return slices.Concat(s.Doubts, s.findings()) }

func (s Summary) findings() []string {
	if s.AsIs != nil {
		return s.AsIs.findings()
	} else if s.Minutes+s.MinutesDark == 0 {
		return []string{"No viewer has been counted."}
	}
	said := []string{fmt.Sprintf("Viewers watched %s minutes in all.", amount(s.Minutes))}
	if s.Peak > 0 {
		said[0] = fmt.Sprintf("The audience peaked at %s, at %s. %s", whole(s.Peak), s.clock(s.PeakAt), said[0])
	}
	if s.MinutesReplayed > 0 {
		said[0] += fmt.Sprintf(" They chose to be behind live for %s of that.", Percent(s.MinutesReplayed/s.Minutes))
	}
	said = append(said, fmt.Sprintf("They had a picture for %s of the time.%s", Percent(1-s.dark()), s.trouble()))
	if w := s.FirstPicture; w.Viewers > 0 {
		said = append(said, fmt.Sprintf("Of those who joined during play, half had a picture within %.1f seconds, and 95%% within %.1f seconds.", max(w.MedianS, 0.1), max(w.P95S, 0.1)))
	}
	if shares := s.quality(); len(shares) > 1 {
		said = append(said, fmt.Sprintf("They had the best quality for %s of the time, and the lowest for %s.", Percent(shares[len(shares)-1]), Percent(shares[0])))
	}
	if s.ShownKbps > 0 && s.CarriedKbps > 0 {
		said = append(said, fmt.Sprintf("The picture that they saw averaged %s, and %s was carried to each of them.", mbps(s.ShownKbps), mbps(s.CarriedKbps)))
	}
	if carriers := s.carriers(); len(carriers) > 0 {
		var parts []string
		for _, c := range carriers {
			if c.Share > 0 {
				parts = append(parts, fmt.Sprintf("%s from %s", Percent(c.Share), strings.ToLower(c.Name[:1])+c.Name[1:]))
			}
		}
		said = append(said, fmt.Sprintf("They received %s of video: %s.", size(s.Bytes.all()), listed(parts)), s.saving()+s.kept())
	}
	return said
}

// saving returns a sentence on what the servers were spared, or on what more they sent.
func (v Viewers) saving() string {
	if v.BytesSaved < 0 {
		return fmt.Sprintf("No bandwidth was saved: the servers sent %s more than the pictures that were watched.", size(-v.BytesSaved))
	}
	return fmt.Sprintf("That saved the servers %s, which is %s of the pictures that were watched.", size(v.BytesSaved), v.savedShare())
}

// kept returns a sentence on the video that stayed near, after a space, if any did.
func (v Viewers) kept() string {
	switch site, provider := v.BytesInSite/v.Bytes.all(), v.BytesInProvider/v.Bytes.all(); {
	case v.BytesInProvider == 0:
		return ""
	case v.BytesInProvider == v.BytesInSite:
		return fmt.Sprintf(" %s of the video never left its viewers' own offices or homes.", Percent(site))
	default:
		return fmt.Sprintf(" %s of the video never left its viewers' providers, and %s never left their own offices or homes.", Percent(provider), Percent(site))
	}
}

// savedShare writes the share of what was watched that the servers did not send, which is negative for a loss.
func (v Viewers) savedShare() string {
	switch watched := v.BytesSaved + v.Bytes.served(); {
	case watched < 1 || v.Bytes.all() == 0:
		return "–"
	case v.BytesSaved < 0:
		return fmt.Sprintf("−%.0f%%", math.Ceil(-100*v.BytesSaved/watched))
	default:
		return Percent(v.BytesSaved / watched)
	}
}

// trouble returns sentences on what went wrong, if anything did.
func (s Summary) trouble() (said string) {
	if s.MinutesDark > 0 {
		said = fmt.Sprintf(" That leaves %s without one in each hour.", length(3600*s.dark()))
	}
	kinds := slices.DeleteFunc(slices.Concat(s.Devices, s.Networks, s.Routes), func(v Viewers) bool { return kindNames[v.Kind][1] == "" })
	if worst := slices.MaxFunc(append(kinds, Viewers{}), func(a, b Viewers) int { return cmp.Compare(a.dark(), b.dark()) }); worst.dark() > max(noticed, worse*s.dark()) {
		said += fmt.Sprintf(" Those %s fared worst, at %s.", kindNames[worst.Kind][1], Percent(1-worst.dark()))
	}
	if s.FeedPausedS > 0 {
		said += fmt.Sprintf(" The feed itself stopped for %s in all.", length(s.FeedPausedS))
	}
	return said
}

func (s Summary) clock(t time.Time) string {
	switch lasts := s.End.Sub(s.Start); {
	case lasts > 20*time.Hour:
		return t.Format("15:04 on 2 January")
	case lasts < 10*time.Minute:
		return t.Format(time.TimeOnly)
	}
	return t.Format("15:04")
}

func (v Viewers) dark() float64 { return v.MinutesDark / max(v.Minutes+v.MinutesDark, 1e-9) }

// quality returns the share of live viewing at each number of layers, or nil if there was none.
func (v Viewers) quality() (shares []float64) {
	for _, minutes := range v.MinutesByLayers {
		if all := sum(v.MinutesByLayers); all > 0 {
			shares = append(shares, minutes/all)
		}
	}
	return shares
}

func (c Carried) served() float64 { return c.Origin + c.Relays + c.CDN }
func (c Carried) all() float64    { return c.Viewers + c.served() }

// part is a share of a whole.
type part struct {
	Name, Amount string
	Share        float64
}

// carriers returns nil if nothing was carried.
func (v Viewers) carriers() (parts []part) {
	for i, bytes := range []float64{v.Bytes.Viewers, v.Bytes.Relays, v.Bytes.CDN, v.Bytes.Origin} {
		if v.Bytes.all() > 0 {
			parts = append(parts, part{[]string{"Other viewers", "Relays", "The CDN", "The origin"}[i], size(bytes), bytes / v.Bytes.all()})
		}
	}
	return parts
}

func listed(items []string) string {
	if n := len(items); n > 1 {
		return strings.Join(items[:n-1], ", ") + " and " + items[n-1]
	}
	return strings.Join(items, "")
}

// Percent writes a share. It never rounds some to none, or most to all.
func Percent(share float64) string {
	switch edge := min(share, 1-share); {
	case edge < 1e-9 || edge >= 0.1:
		return fmt.Sprintf("%.0f%%", 100*max(share, 0))
	case edge >= 0.001:
		return fmt.Sprintf("%.1f%%", 100*share)
	}
	return fmt.Sprintf("%.2f%%", min(max(100*share, 0.01), 99.99))
}

func whole(n int) string { return message.NewPrinter(language.English).Sprint(n) }

func amount(x float64) string {
	if x < 10 {
		return fmt.Sprintf("%.1f", x)
	}
	return whole(int(x + 0.5))
}

func length(seconds float64) string {
	switch {
	case seconds < 120:
		return amount(seconds) + " seconds"
	case seconds < 3*3600:
		return amount(seconds/60) + " minutes"
	}
	return amount(seconds/3600) + " hours"
}

func mbps(kbps float64) string { return fmt.Sprintf("%.2f Mbps", kbps/1000) }

func size(bytes float64) string {
	units := []string{"MB", "GB", "TB", "PB"}
	for bytes /= 1e6; bytes >= 1000 && len(units) > 1; units = units[1:] {
		bytes /= 1000
	}
	return amount(bytes) + " " + units[0]
}
