package summary

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/diary"
	"layermesh/internal/network/programme"
)

const s = time.Second

var (
	format  = stream.Format{Segment: s, Delay: 8 * s, Ladder: []int{400, 1200, 2400}}
	kickOff = mesh.Time(time.Date(2027, 3, 6, 15, 0, 0, 0, time.UTC).UnixNano()) // on the screens
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// match returns one that was on the screens between two times from the kick-off.
func match(id uint32, from, to time.Duration) programme.Match {
	return programme.Match{ID: id, Title: "Rovers v United", State: programme.Ended, Start: kickOff + from - format.Delay, End: kickOff + to, Stop: kickOff + to - format.Delay, First: uint32(from/s) + 1, Last: uint32(to / s)}
}

const final = "final~0a"

// overwrite replaces the file of a match's first minute.
func overwrite(folder string, m programme.Match, text string) {
	first := sheet{book{final, m.First}, int64(kickOff / time.Minute)}
	path := newShelf(folder).of(first.book)
	must(0, os.MkdirAll(path, 0o700))
	must(0, write(store.Peek(path), []sheet{first}, map[sheet][]byte{first: []byte(text)}))
}

func clerkOf(folder string, matches ...programme.Match) *Clerk {
	return NewClerk(folder, final, func() Air {
		return Air{Now: matches[len(matches)-1].End, Format: format, Programme: programme.Programme{Matches: matches, Count: 9}}
	})
}

// watched returns the testimony of a phone that had every layer for so long, between two times from the kick-off.
func watched(length, from, to time.Duration) tracker.Testimony {
	e := wire.Experience{Number: 1, Kind: diary.Kind("phone", "wifi", "mesh"), Span: to - from}
	e.Watched[2] = length
	return tracker.Testimony{Experience: e, Until: kickOff + to, Viewers: 1}
}

func near(t testing.TB, what string, got, want, share float64) {
	t.Helper()
	if t.Logf("%s: %.4g of %.4g (%+.1f%%)", what, got, want, 100*(got/want-1)); math.Abs(got-want) > share*want {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

// answers is a tracker's network.
type answers struct{ last wire.Introduction }

func (a *answers) Send(_ mesh.Addr, f mesh.Frame) { a.last.Decode(f) }
func (*answers) Dial(_, _ mesh.Addr)              {}
func (*answers) Hangup(mesh.Addr)                 {}

// Each viewer has a real diary, and talks to a real tracker, which hears from a sample. A tenth of its answers are lost, and nobody says goodbye.
func TestACrowdsSummaryAgreesWithWhatItsViewersSaw(t *testing.T) {
	t.Parallel()
	const crowd, length = 20_000, 300 * s
	type viewer struct {
		*diary.Diary
		joins, sees, leaves, calls time.Duration
		stats                      peer.Stats
		floor                      int
	}
	m, rng, net, id := match(1, 0, length), script.Rand(1, 0), new(answers), script.Final().Identity
	clerk, census := clerkOf(t.TempDir(), m), tracker.New(kickOff, tracker.Config{Stream: id, PanelKey: [wire.PanelKeyLen]byte{byte(rng.Uint32())}}, net, script.Rand(2, 0))
	census.Listen(clerk.Hear)
	viewers := make([]viewer, crowd)
	var waits []float64
	for i := range viewers {
		joins, wait := time.Duration(rng.IntN(150))*s, s/2+time.Duration(rng.Float64()*rng.Float64()*5e9)
		viewers[i] = viewer{Diary: diary.New(kickOff + joins), joins: joins, sees: joins + wait, leaves: joins + time.Duration(30+rng.IntN(120))*s, calls: joins}
		viewers[i].Describe([]string{"phone", "computer"}[i%2], []string{"cellular", "", "wifi", ""}[i%4])
		waits = append(waits, wait.Seconds())
	}

	var seconds [4]float64 // by layers
	var fromPeers, peak float64
	for at := time.Duration(0); at < length+30*s; at += s {
		present := 0.0
		for i := range viewers {
			v := &viewers[i]
			if at < v.joins || at >= v.leaves {
				continue
			}
			if at >= v.sees {
				layers := 3 - rng.IntN(2+i%2)
				if i%4 == 0 && rng.IntN(10) == 0 && at >= v.sees+s {
					layers = 0
				}
				v.Shown(kickOff+at-(at-v.sees)%s, layers, s)
				seconds[layers], present, fromPeers = seconds[layers]+1, present+1, fromPeers+0.9*format.Rate(layers)
				v.stats.FromPeers, v.stats.FromCDN = v.stats.FromPeers+int64(0.9*format.Rate(layers)), v.stats.FromCDN+int64(0.1*format.Rate(layers))
			}
			if now := kickOff + at; at >= v.calls {
				hello := wire.Hello{Stream: id.Tag(), State: mesh.Playing, Layers: 1, Floor: v.floor, Experience: v.Report(now, v.stats)}
				if census.Receive(now, mesh.FirstViewer+mesh.Addr(i), mesh.Frame{Head: hello.Append(nil)}); rng.IntN(10) > 0 {
					v.Answered(now, now)
					v.calls, v.floor = at+net.last.ComeBack, net.last.Floor
				}
			}
		}
		census.Census(kickOff + at)
		peak = max(peak, present)
		must(0, clerk.save(time.Minute))
	}

	got := must(clerk.Sum(m))
	slices.Sort(waits)
	near(t, "the peak", float64(got.Peak), peak, 0.05)
	near(t, "minutes watched", got.Minutes, sum(seconds[1:])/60, 0.05)
	near(t, "minutes at the best quality", got.MinutesByLayers[2], seconds[3]/60, 0.05)
	near(t, "the median wait", got.FirstPicture.MedianS, waits[crowd/2], 0.05)
	near(t, "the 95th percentile", got.FirstPicture.P95S, waits[crowd*95/100], 0.05)
	near(t, "bytes from viewers", got.Bytes.Viewers, fromPeers, 0.05)
	near(t, "minutes without a picture", got.MinutesDark, seconds[0]/60, 0.1) // which only a quarter of the sample had
	if story := strings.Join(got.Sentences(), "\n"); !strings.Contains(story, "Those on mobile data fared worst, at 90") {
		t.Error(story)
	}
	if dir := os.Getenv("SCREENSHOTS"); dir != "" {
		must(0, got.WritePage(must(os.Create(filepath.Join(dir, "summary.html"))), nil))
	}
}

func TestAReportIsDividedBetweenTheMatchesThatItSpans(t *testing.T) {
	first, second := match(1, 0, 62*s), match(2, 66*s, 120*s)
	c := clerkOf(t.TempDir(), first, second)
	c.Hear(watched(60*s, -30*s, 60*s)) // it waited for the kick-off
	c.Hear(watched(6*s, 60*s, 70*s))
	c.Hear(watched(50*s, 70*s, 125*s))
	replay := watched(0, 125*s, 135*s)
	replay.Replayed, replay.Dark = 6*s, 4*s
	c.Hear(replay)
	for m, want := range map[programme.Match]float64{first: 62, second: 54 + 6} {
		got := must(c.Sum(m))
		if near(t, "seconds", 60*got.Minutes, want, 1e-9); got.Peak != 1 || got.MinutesDark != 0 || got.Live || got.FeedPausedS != 0 {
			t.Errorf("match %d: %+v", m.ID, got)
		}
	}
}

func TestALiarCountsForNoMoreThanFourViewers(t *testing.T) {
	m := match(1, 0, 100*s)
	c, id := clerkOf(t.TempDir(), m), script.Final().Identity
	census := tracker.New(kickOff, tracker.Config{Stream: id}, new(answers), script.Rand(1, 0))
	census.Listen(c.Hear)
	for i := range 1000 {
		hello := wire.Hello{Stream: id.Tag(), Experience: wire.Experience{Number: byte(1 + i%255), Span: time.Duration(i) * time.Hour, Dark: time.Hour}}
		census.Receive(kickOff+time.Duration(i)*s/10, mesh.FirstViewer, mesh.Frame{Head: hello.Append(nil)})
	}
	if got := must(c.Sum(m)); got.MinutesDark == 0 || 60*got.MinutesDark > 4*100 {
		t.Errorf("in 100 s, one viewer was without a picture for %v minutes", got.MinutesDark)
	}
}

func TestTelevisionsAndRelaysAreCounted(t *testing.T) {
	m := match(1, 0, 60*s)
	c := clerkOf(t.TempDir(), m)
	phone := watched(60*s, 0, 60*s)
	phone.Bytes[wire.ByViewers] = 30e6
	c.Hear(phone)
	c.HearRelay(Relayed{Span: 60 * s, Segments: [9]int64{6, 0, 54, 120}, HLS: 50e6, Mesh: 10e6})
	got := must(c.Sum(m))
	if near(t, "from relays", got.Bytes.Relays, 60e6, 1e-6); got.Peak != 4 || got.Devices[0].Kind != "television" || got.Devices[0].Peak != 3 {
		t.Errorf("%+v", got)
	}
	near(t, "televisions' blanks", 60*got.Devices[0].MinutesDark, 6, 1e-6)
}

func TestTheCountOutlivesARestartAndAMembersAbsence(t *testing.T) {
	m, folders := match(1, 0, 240*s), []string{t.TempDir(), t.TempDir()}
	a, b := clerkOf(folders[0], m), clerkOf(folders[1], m)
	for at := time.Duration(0); at < 240*s; at += 10 * s {
		if at == 30*s || at == 150*s {
			must(0, a.save(time.Minute))
			a = clerkOf(folders[0], m)
		}
		if at < 80*s || at > 100*s {
			a.Hear(watched(10*s, at, at+10*s))
		}
		if at > 20*s && at < 130*s {
			b.Hear(watched(10*s, at, at+10*s))
		}
	}
	near(t, "its own count", 60*must(a.Sum(m)).Minutes, 210, 1e-9)
	must(0, b.save(time.Minute))
	for _, pair := range [][2]*Clerk{{a, b}, {b, a}, {a, b}, {clerkOf(t.TempDir(), m), b}} {
		other := httptest.NewServer(pair[1].Shares())
		defer other.Close()
		pair[0].Gather(t.Context(), other.Client(), []string{other.URL}, m.First)
		near(t, "with another's", 60*must(pair[0].Sum(m)).Minutes, 240, 1e-9)
	}
}

func TestATitleStaysText(t *testing.T) {
	m := match(1, 0, 60*s)
	m.Title = `</title><script>alert(1)</script> & "{{.}}"`
	var page bytes.Buffer
	must(0, must(clerkOf(t.TempDir(), m).Sum(m)).WritePage(&page, []programme.Match{m}))
	if text := page.String(); strings.Contains(text, "<script") || strings.Count(text, "&lt;script&gt;") != 3 || !strings.Contains(text, Signature) {
		t.Error(text)
	}
}

func TestAShareIsNeverRoundedToNoneOrAll(t *testing.T) {
	for share, want := range map[float64]string{0: "0%", 1e-7: "0.01%", 0.0042: "0.4%", 0.5: "50%", 0.987: "98.7%", 0.9999999: "99.99%", 1: "100%"} {
		if got := Percent(share); got != want {
			t.Errorf("%v is %s, want %s", share, got, want)
		}
	}
}

func FuzzMinute(f *testing.F) {
	f.Add(`{"ladder":[1,2],"groups":{"phone":{"watched":[1,2],"starts":{"3":1},"audience":[1,2,2],"bytes":[1]}},"relayed":7}`)
	f.Add(`{"groups":{"phone":null}}`)
	f.Add(`{"groups":{"wifi":{"dark":1e308,"starts":{"99999":1}}}}`)
	f.Fuzz(func(t *testing.T, text string) {
		m, folder := match(1, 0, 60*s), t.TempDir()
		overwrite(folder, m, text)
		got := must(clerkOf(folder, m).Sum(m))
		must(json.Marshal(got))
		must(0, got.WritePage(io.Discard, nil))
	})
}

// BenchmarkSummary reads a match from the disk and writes its page. Every minute has every kind of viewer, and a hundred lengths of wait.
func BenchmarkSummary(b *testing.B) {
	for _, hours := range []time.Duration{2, 20} {
		b.Run(fmt.Sprint(int(hours), "h"), func(b *testing.B) {
			m := match(1, 0, hours*time.Hour)
			c := clerkOf(b.TempDir(), m)
			for at := time.Duration(0); at < hours*time.Hour; at += time.Minute {
				for i := range 400 {
					one := watched(time.Minute, at, at+time.Minute)
					one.Kind, one.FirstPicture, one.Viewers = byte(i%80), time.Duration(i+5)*s/20, 500.0/3
					c.Hear(one)
				}
				must(0, c.save(time.Minute))
			}
			for b.Loop() {
				got := must(c.Sum(m))
				if must(0, got.WritePage(io.Discard, nil)); math.Abs(got.Minutes/float64(hours*60)-400*500.0/3) > 1 {
					b.Fatal(got.Minutes)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/1000/float64(b.N)/float64(hours), "ms/hour")
		})
	}
}

func TestTimeThatWasLostWithADiskIsDoubtedAndNotBlamedOnTheFeed(t *testing.T) {
	m := match(1, 0, 60*s)
	m.Last = m.First + 34
	near(t, "the pause", must(Saved(t.TempDir(), final, Air{Now: m.End, Format: format}, m)).FeedPausedS, 25, 1e-9)
	m.Restored = true
	if got := must(Saved(t.TempDir(), final, Air{Now: m.End, Format: format}, m)); got.FeedPausedS != 0 || len(got.Doubts) != 1 {
		t.Errorf("the feed stopped for %v s, and it says %q", got.FeedPausedS, got.Doubts)
	}
}

func TestCountsThatAreRefiledJoinThoseThatAreThere(t *testing.T) {
	root, one, two := t.TempDir(), match(1, 0, 60*s), match(2, 60*s, 120*s)
	counted(root, one)
	must(0, Refile(root, final, "final"))
	counted(root, two)
	must(0, Refile(root, "final", final))
	for _, m := range []programme.Match{one, two} {
		near(t, "seconds", 60*must(Saved(root, final, Air{}, m)).Minutes, 30, 1e-9)
	}
}

func TestAFeedThatStoppedBeforeTheEndIsAPause(t *testing.T) {
	m := match(1, 0, 60*s)
	m.Short = 12 * s
	m.Stop += m.Short
	near(t, "the pause", must(Saved(t.TempDir(), final, Air{Now: m.End + time.Minute, Format: format}, m)).FeedPausedS, 12, 1e-9)
}
