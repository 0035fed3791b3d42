package plan

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"layermesh/internal/lab/scenario"
	"layermesh/internal/programs/summary"
)

func question(t *testing.T, flags string) (q Question) {
	t.Helper()
	if _, err := kong.Must(&q).Parse(strings.Fields(flags)); err != nil {
		t.Fatal(err)
	}
	return q
}

func ask(t *testing.T, q Question) *Answer {
	t.Helper()
	p, err := Ask(t.Context(), q)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func near(a, b float64) bool { return math.Abs(a-b) <= 1e-6*max(math.Abs(b), 1) }

func begun(t *testing.T, flags string) *Answer {
	t.Helper()
	p, err := begin(question(t, flags))
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestBadQuestionsAreRefusedInALine(t *testing.T) {
	for flags, want := range map[string]string{
		"--viewers 0":                             "--viewers is 0",
		"--viewers 20000001":                      "20000000",
		"--minutes NaN":                           "--minutes",
		"--sharing 0.4":                           "write 40",
		"--sharing 101":                           "--sharing",
		"--sample 3":                              "--sample",
		"--cdn-price=-1":                          "--cdn-price",
		"--audience cup":                          "match-day, phones",
		"--audience .":                            "directory",
		"--summary none.json":                     "summary --json",
		"--as-is":                                 "--renditions-kbps",
		"--renditions-kbps 400,2,400":             "commas only between",
		"--renditions-kbps 2400,400":              "lowest first",
		"--renditions-kbps 400 --most-kbps 3000":  "--most-kbps",
		"--segment-ms 4000 --delay-ms 2000":       "delay",
		"--sharing 0 --upload-mbps 5 --viewers 0": "--viewers",
	} {
		if _, err := begin(question(t, flags)); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("%s gives %v", flags, err)
		}
	}
}

func TestFlagsShapeEveryNamedAudience(t *testing.T) {
	for name := range named {
		for _, percent := range []float64{1, 40, 90, 100} {
			a := begun(t, fmt.Sprint("--upload-mbps 5 --audience ", name, " --sharing ", percent)).Audience
			if !near(a.Sharing, percent/100) || !near(a.UploadMbps, 5) || !near(a.classes.total(), 1) {
				t.Errorf("with %v%% sharing, %s is %+v", percent, name, a)
			}
		}
	}
}

func TestASampleHasTheUploadOfTheWholeLessWhatSizeCosts(t *testing.T) {
	p := begun(t, "--viewers 300000")
	s := swarms(p.Audience, p.Broadcast)[0]
	want := (p.Audience.Sharing*p.Audience.UploadMbps*1000 + 60_000.0/300_000) * (1 - 3*depthCost)
	for seed := range int64(5) {
		run := s.scenario(p.Audience, p.Broadcast, 300, seed)
		kbps := run.Origin.UploadMbps * 1000
		for _, v := range run.Plan().Audience[:300] {
			if shares(*v.Class) {
				kbps += v.Rates[0].Upload / 125
			}
		}
		if math.Abs(kbps/300-want) > 1 {
			t.Errorf("seed %d has %.0f kbit/s for each viewer, and not %.0f", seed, kbps/300, want)
		}
	}
}

// These were worked out by hand, from the same measurements.
func TestServers(t *testing.T) {
	for flags, want := range map[string]Servers{
		"--viewers 10000 --arrive-s 60":                   {OriginCores: 2, Relays: 1},
		"--viewers 200000 --arrive-s 70":                  {OriginCores: 8, Relays: 10},
		"--viewers 300000 --arrive-s 90":                  {OriginCores: 2, Trackers: 5, Relays: 15},
		"--viewers 1000000 --arrive-s 90":                 {OriginCores: 2, Trackers: 15, Relays: 50},
		"--viewers 200000 --arrive-s 300 --origin-mbps 6": {OriginCores: 2, Trackers: 2, Relays: 10},
	} {
		p := begun(t, flags+" --no-udp 1")
		p.conclude(swarms(p.Audience, p.Broadcast), [][]measured{{{shown: 3000, top: 3600, total: 4000}}})
		if p.Servers != want || p.Arrivals.AdmitsPerSecond < p.Arrivals.PerSecond {
			t.Errorf("%s gives %+v and %+v", flags, p.Servers, p.Arrivals)
		}
	}
}

func TestTheSavingIsWhatACDNAloneWouldSendLessWhatServersDo(t *testing.T) {
	p := begun(t, "--viewers 10000 --minutes 100 --televisions 20 --cdn-fill all --cdn-price 0.05 --origin-mbps 40")
	run := []measured{{shown: 2000, carried: 2400, cdn: 500, top: 3000, total: 3400, originUse: 0.5}}
	p.conclude(swarms(p.Audience, p.Broadcast), [][]measured{run, run})
	const gb = 6000 * 1000 / 8 / 1e9
	want := gb * (8000*(2000-500) - 20_000 - 3400)
	if s := p.Saving; !near(s.GB.Value, want) || !near(s.Money.Value, want/20) || !near(s.WithoutGB, gb*(8000*2000+2000*3000)) || p.Servers.Relays != 1 {
		t.Errorf("it saves %+v with %+v, and not %v GB", s, p.Servers, want)
	}
}

func TestEachMendGivesAPoorAudienceTheBase(t *testing.T) {
	const poor = "--sample 100 --sharing 5 --renditions-kbps 400 "
	p := ask(t, question(t, poor))
	var text strings.Builder
	if p.Print(&text); p.CarriesBase || len(p.Mends) != 3 || !strings.Contains(text.String(), "CANNOT CARRY THE BASE") || !strings.Contains(text.String(), "samples of 100") {
		t.Fatal(&text)
	}
	for _, mend := range p.Mends {
		if mend.Flags != nil {
			if mended := ask(t, question(t, poor+strings.Join(mend.Flags, " "))); !mended.CarriesBase {
				t.Errorf("with %v, %.2f have no picture", mend.Flags, mended.Quality.NoPicture)
			}
		}
	}
}

func TestTheLoaderSavesNoMoreThanViewersUpload(t *testing.T) {
	p := ask(t, question(t, "--as-is --renditions-kbps 1000 --sample 100 --sharing 25 --upload-mbps 2"))
	if share := p.Saving.Share.Value; share < 0.15 || share > 0.5 || !near(p.Quality.PictureKbps.Value, 1000) {
		t.Errorf("it saves %.2f, with a picture of %v", share, p.Quality.PictureKbps)
	}
}

func TestOddAudiencesHaveAnswersThatCanBeWritten(t *testing.T) {
	for _, flags := range []string{
		"--viewers 1", "--viewers 1 --televisions 99 --no-udp 90", "--viewers 3 --as-is --renditions-kbps 500,900",
		"--viewers 5 --sharing 0 --upload-mbps 3", "--viewers 5 --audience phones --renditions-kbps 50000",
		"--viewers 5 --as-is --renditions-kbps 50000 --audience phones",
	} {
		p := ask(t, question(t, flags))
		if _, err := json.Marshal(p); err != nil || p.Saving.GB.Value > p.Saving.WithoutGB || p.Print(io.Discard) != nil {
			t.Errorf("%s gives %+v, and %v", flags, p, err)
		}
	}
}

func saved(t *testing.T, text []byte) string {
	path := filepath.Join(t.TempDir(), "summary.json")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func pastMatch() []byte {
	start := time.Date(2026, 5, 16, 15, 0, 0, 0, time.UTC)
	s := summary.Summary{Start: start, Viewers: summary.Viewers{Peak: 10_000, Minutes: 1e6, Bytes: summary.Carried{Viewers: 720_000 * 60 * 125 * 1600}}}
	s.Routes = []summary.Viewers{{Kind: "sharing", Minutes: 288_000}, {Kind: "mesh", Minutes: 432_000}, {Kind: "server", Minutes: 80_000}, {Kind: "hls", Minutes: 200_000}}
	s.Devices = []summary.Viewers{{Kind: "phone", Minutes: 400_000}}
	for i, viewers := range []int{2000, 2500, 7500, 10_000, 9000} {
		s.Audience = append(s.Audience, summary.Point{At: start.Add(time.Duration(i) * 30 * time.Second), Viewers: viewers})
	}
	text, _ := json.Marshal(s)
	return text
}

func TestAPastMatchGivesTheAudienceAndFlagsOverrideIt(t *testing.T) {
	path := saved(t, append([]byte("\ufeff"), pastMatch()...))
	a := begun(t, "--summary "+path).Audience
	got := []float64{float64(a.Viewers), a.Minutes, a.ArriveS, a.Televisions, a.NoUDP, a.Sharing, a.UploadMbps, a.classes.share(isMobileByDownload)}
	if want := []float64{10_000, 100, 60, 0.2, 0.1, 0.4, 5, 0.5}; !slices.EqualFunc(got, want, near) {
		t.Errorf("got %v, want %v", got, want)
	}
	if a := begun(t, "--viewers 50000 --sharing 80 --summary "+path).Audience; a.Viewers != 50_000 || !near(a.Sharing, 0.8) || a.Minutes != 100 {
		t.Errorf("with flags it is %+v", a)
	}
}

func isMobileByDownload(c scenario.Class) bool { return c.DownloadMbps[0] < 2 }

func FuzzSummary(f *testing.F) {
	for _, text := range []string{string(pastMatch()), "", "null", "[]", "<html>", `{"start": "2026-05-16T15:00:00Z", "peak_audience": 5, "minutes_watched": 1e300}`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		p, err := begin(question(t, "--summary "+saved(t, text)))
		if err != nil {
			if !strings.Contains(err.Error(), "summary.json") || strings.Contains(err.Error(), "\n") {
				t.Error(err)
			}
		} else if _, err := json.Marshal(p); err != nil || !near(p.Audience.classes.total(), 1) || p.Audience.Minutes > mostMinutes {
			t.Errorf("%+v, %v", p.Audience, err)
		}
	})
}

func TestASampleOfARichAudienceHasTheMiddleThatItWouldComeTo(t *testing.T) {
	for audience, want := range map[string]bool{"fibre": true, "match-day": false} {
		p, err := begin(question(t, "--audience "+audience))
		if err != nil {
			t.Fatal(err)
		}
		layers := swarms(p.Audience, p.Broadcast)[0].scenario(p.Audience, p.Broadcast, leastSample, 1).Stream.LayersKbps
		if has := layers[1] > 100; has != want {
			t.Errorf("for %s, it begins with %v", audience, layers)
		}
	}
}
