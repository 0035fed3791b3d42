package plan

import (
	"fmt"
	"io"
	"math"
	"strings"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// say is Sprintf, with commas in large numbers.
var say = message.NewPrinter(language.English).Sprintf

func plural(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return say("%d %s", n, noun)
}

// figure writes a number to three significant digits, since a plan knows no more.
func figure(x float64) string { return figureLike(x, x) }

// figureLike writes a number to the same place as another.
func figureLike(x, other float64) string {
	if x == 0 {
		return "0"
	}
	places := min(2-int(math.Floor(math.Log10(max(math.Abs(other), 1)))), 2)
	unit := math.Pow10(-places)
	return say("%.*f", max(places, 0), math.Round(x/unit)*unit)
}

func (e Estimate) String() string {
	larger := max(math.Abs(e.Value), e.Margin)
	return figureLike(e.Value, larger) + " ± " + figureLike(e.Margin, larger)
}

// Print writes the answer for a person.
func (p *Answer) Print(w io.Writer) error {
	var text strings.Builder
	section := func(heading string, lines ...string) {
		for _, line := range lines {
			fmt.Fprintf(&text, "%-10s%s\n", heading, line)
			heading = ""
		}
	}
	section("Audience", p.audienceLines()...)
	section("Quality", p.qualityLines()...)
	section("Arrivals", p.arrivalLines()...)
	section("Servers", p.serverLines()...)
	section("Saving", p.savingLines()...)
	section("Notes", p.Notes...)
	who := say("samples of %d viewers, scaled to the whole audience", p.Sample.Viewers)
	if p.Sample.Whole {
		who = "runs of the whole mesh"
	}
	section("Method", say("Simulated: %d %s. The margins do not cover a wrong guess about the audience.", p.Sample.Runs, who))
	_, err := io.WriteString(w, text.String())
	return err
}

func (p *Answer) audienceLines() []string {
	a, b := p.Audience, p.Broadcast
	lines := []string{say("%s (%s) for %s. %.0f%% upload, at %.1f Mbps on average.", plural(a.Viewers, "viewer"), a.Name, plural(int(math.Ceil(a.Minutes)), "minute"), 100*a.Sharing, a.UploadMbps)}
	if a.NoUDP+a.Televisions > 0 {
		lines = append(lines, say("%.0f%% use televisions or apps, and %.0f%% of the rest have no UDP.", 100*a.Televisions, 100*a.NoUDP))
	}
	player, rates := "Our player", say("a ladder that follows them, up to %d kbit/s", b.MostKbps)
	if b.AsIs {
		player = "Your player and CDN"
	}
	if b.MostKbps == 0 {
		rates = "renditions of " + strings.ReplaceAll(strings.Trim(fmt.Sprint(b.RenditionsKbps), "[]"), " ", ", ") + " kbit/s"
	}
	return append(lines, say("%s, with %s, and a delay of %.3g s.", player, rates, float64(b.DelayMs)/1000))
}

func (p *Answer) qualityLines() (lines []string) {
	q := p.Quality
	if p.Broadcast.AsIs {
		return []string{say("As without the mesh. By their downloads, the mean picture is %s kbit/s, and %.0f%% have the top.", figure(q.PictureKbps.Value), 100*q.AtTop)}
	}
	if !p.CarriesBase {
		lines = []string{say("THIS AUDIENCE CANNOT CARRY THE BASE: roughly %.0f%% have no picture.", math.Ceil(100*q.NoPicture-1e-9)), p.Cause, "To mend that, do one of these:"}
		for _, mend := range p.Mends {
			if len(mend.Flags) > 0 {
				mend.Say += " (" + strings.Join(mend.Flags, " ") + ")"
			}
			lines = append(lines, "- "+mend.Say)
		}
	}
	return append(lines, say("The mean picture is %v kbit/s.", q.PictureKbps),
		say("%.0f%% have the top rendition, of %s kbit/s, %.0f%% only the base, and %.1f%% nothing.", 100*q.AtTop, figure(q.TopKbps), 100*q.AtBase, 100*q.NoPicture))
}

func (p *Answer) arrivalLines() []string {
	in := p.Arrivals
	lines := []string{say("%s a second are expected. The servers below admit %.0f, and the origin alone at most %.0f.", figure(in.PerSecond), in.AdmitsPerSecond, in.OriginPerSecond)}
	if p.Broadcast.AsIs {
		return append(lines, "Nobody waits for a picture: they play from your CDN until they are in.")
	} else if in.FirstPictureS > 0 {
		return append(lines, say("Outside a rush, a newcomer's first picture takes about %.1f s, once the page has loaded.", in.FirstPictureS))
	}
	return lines
}

func (p *Answer) serverLines() []string {
	s := p.Servers
	lines := []string{say("1 origin with %g Mbps and %d cores, or a group of 3 to outlive a machine. A STUN server.", p.Broadcast.OriginMbps, s.OriginCores)}
	if !p.Broadcast.AsIs {
		lines = append(lines, "1 encoder with 4 cores.")
	}
	if s.Trackers > 0 {
		lines = append(lines, say("%d standalone trackers, one of them spare, each with %d Mbps and 4 cores.", s.Trackers, trackerMbps))
	}
	if s.Relays > 0 {
		lines = append(lines, plural(s.Relays, "relay")+" of 1 Gbps, for viewers outside the mesh.")
	}
	if p.Broadcast.hasCDN() {
		lines = append(lines, say("A CDN, which sends %s Gbps.", figure(s.CDNGbps)))
	}
	return lines
}

func (p *Answer) savingLines() []string {
	s := p.Saving
	lines := []string{
		say("%v GB, which is %.0f%% ± %.0f, and worth %v at %g a GB.", s.GB, 100*s.Share.Value, math.Ceil(100*s.Share.Margin), s.Money, p.Broadcast.CDNPrice),
		say("A CDN alone would send %s GB for that picture. With the mesh, it sends %s and your servers %s.", figure(s.WithoutGB), figure(s.CDNGB), figure(s.ServersGB)),
	}
	if !p.CarriesBase {
		lines = append(lines, "That counts only those who have a picture, so mend the base first.")
	}
	return lines
}
