package origin

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/programme"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/tracks"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/tally"
	"layermesh/internal/programs/watch"
)

// ordinary returns the settings of an origin that has been told nothing of streams.
func ordinary(t *testing.T) settings.Config {
	cfg := settings.Default()
	cfg.Data, cfg.Listen, cfg.Admin, cfg.RecoverS = t.TempDir(), ports.Loopback(), ports.Loopback(), 4
	return cfg
}

func carrying(t *testing.T, how packaging) (running, *packager) {
	r, p := start(t, ordinary(t), false), newPackager(t, how)
	p.follow(t, lineup.Main, []string{r.cfg.Admin}, r.cfg)
	return r, p
}

func (r running) causes() (all []dashboard.Cause) {
	var state struct{ Verdict dashboard.Verdict }
	_, text := r.ask("/state")
	must(0, json.Unmarshal([]byte(text), &state))
	for _, f := range state.Verdict.Findings {
		all = append(all, f.Cause)
	}
	return all
}

func between(from, to int) func(int) bool { return func(n int) bool { return n >= from && n < to } }

func at(tags map[int]string) func(int) string { return func(n int) string { return tags[n] } }

func tagged(etag string) func([]byte, int) string { return func([]byte, int) string { return etag } }

func TestEveryKindOfStreamIsCarriedAsItIs(t *testing.T) {
	lasting := func(d time.Duration) func(int) time.Duration { return func(int) time.Duration { return d } }
	for name, c := range map[string]struct {
		packaging
		pattern string
		delay   time.Duration
	}{
		"CMAF behind tokens": {packaging{token: "secret"}, "v720/seg*.m4s", 3 * time.Second},
		"with DRM":           {packaging{head: `#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://k",KEYFORMAT="com.apple.streamingkeydelivery"`}, "v720/seg*.m4s", 3 * time.Second},
		"MPEG-TS in AES-128": {packaging{
			head: `#EXT-X-KEY:METHOD=AES-128,URI="nobody-may-have-this"`, opaque: true, length: lasting(3840 * time.Millisecond),
			name: func(height, n, _ int) string { return fmt.Sprintf("s%d%d.ts", height/360, n) },
		}, "s2*.ts", 5760 * time.Millisecond},
		"byte ranges":      {packaging{ranged: true, etag: tagged(`"whole"`), sameForAll: true}, "all7*.mp4", 3 * time.Second},
		"numbered folders": {packaging{name: func(height, n, _ int) string { return fmt.Sprintf("%dp/%d/part.ts", height, n) }}, "720p/*/part.ts", 3 * time.Second},
		"discontinuities":  {packaging{tags: func(int) string { return "#EXT-X-DISCONTINUITY" }, length: lasting(1920 * time.Millisecond)}, "v720/seg*.m4s", 3 * time.Second},
		"a signature in each file's path": {packaging{name: func(height, n, session int) string {
			return fmt.Sprintf("%.8x/v%d/seg%d.m4s", sha256.Sum256(fmt.Append(nil, n, session)), height, n)
		}}, "v720/seg*.m4s", 3 * time.Second},
		"a DASH timeline": {packaging{dash: "timeline", token: "secret"}, "v720/seg*.m4s", 3 * time.Second},
		"a DASH template": {packaging{dash: "template"}, "v720/seg*.m4s", 3 * time.Second},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			r, p := carrying(t, c.packaging)
			l := awaitList(t, r.Link(), hasTracks(2))
			top := l.Tracks[slices.IndexFunc(l.Tracks, func(t tracks.Track) bool { return t.Name == "720p" })]
			if got := top.Begins + "*" + top.Ends; got != c.pattern || top.Delay != c.delay || top.Segment != p.length(0) || l.Rollout != 100 || l.Note != "" {
				t.Errorf("the list has %s in %+v", got, l)
			}
			if _, _, found := l.Find("https://cdn.example/live/"+p.name(0, 7, 0), tracks.Whole); found {
				t.Error("the sound is taken for a rendition")
			}
			joinSwarm(t, top).wantAll(t, p, 720)
			if got := r.causes(); len(got) > 0 {
				t.Errorf("the dashboard has %v", got)
			}
		})
	}
}

func TestMarkedBreaksAreLeftOutAndSharingGoesOn(t *testing.T) {
	const event = `<EventStream schemeIdUri="urn:scte:scte35:2014:xml+bin" timescale="10"><Event presentationTime="320" duration="200"/></EventStream>`
	for name, how := range map[string]packaging{
		"a cue that slides out of the list": {tags: at(map[int]string{16: "#EXT-X-CUE-OUT:20"})},
		"a cue with no length":              {tags: at(map[int]string{16: "#EXT-X-CUE-OUT", 26: "#EXT-X-CUE-IN"})},
		"an event of DASH":                  {dash: "timeline", head: event},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			how.personal = between(16, 26)
			r, p := carrying(t, how)
			s := joinSwarm(t, awaitList(t, r.Link(), hasTracks(2)).Tracks[0])
			if s.missed(t, p, 360, 20, 21); r.condition().Status != dashboard.OnAir || len(r.causes()) > 0 {
				t.Errorf("in the break, it is %v with %v", r.condition().Status, r.causes())
			}
			if missed := s.missed(t, p, 360, 13, 30); !slices.Equal(missed, []int{16, 17, 18, 19, 20, 21, 22, 23, 24, 25}) {
				t.Errorf("%v did not come", missed)
			}
		})
	}
}

func TestEachViewersOwnAdvertsAreLeftOut(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, p := carrying(t, packaging{personal: between(15, 20), name: func(height, n, session int) string {
			if between(15, 20)(n) {
				return fmt.Sprintf("ads/%d-%d-%d.m4s", session, height, n)
			}
			return fmt.Sprintf("v%d/seg%d.m4s", height, n)
		}})
		l := awaitList(t, r.Link(), hasTracks(2))
		if missed := joinSwarm(t, l.Tracks[0]).missed(t, p, 360, 13, 24); !slices.Equal(missed, []int{15, 16, 17, 18, 19}) || listOf(r.Link()).Edition != l.Edition {
			t.Errorf("%v did not come, and the list became %+v", missed, listOf(r.Link()))
		}
	})
}

func TestAStreamThatDiffersBetweenViewersIsNeverShared(t *testing.T) {
	some := func(n int) bool { return n%4 == 2 } // as a watermark that has two versions often agrees
	for name, how := range map[string]packaging{"by the session": {personal: some}, "by the token, in one byte": {marked: some, etag: tagged(`"same"`)}} {
		memnet.Run(t, name, func(t *testing.T) {
			r, _ := carrying(t, how)
			awaitList(t, r.Link(), func(l tracks.List) bool { return strings.Contains(l.Note, "different bytes") })
			time.Sleep(time.Minute)
			if l := listOf(r.Link()); l.Rollout != 0 || len(l.Tracks) > 0 || len(r.lodgers.all()) > 0 || !slices.Equal(r.causes(), []dashboard.Cause{dashboard.StreamDiffers}) {
				t.Errorf("the list is %+v, and the dashboard has %v", l, r.causes())
			}
		})
	}
}

func TestAnUnmarkedDifferenceStopsAllSharing(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, p := carrying(t, packaging{heights: []int{360}, personal: between(15, 16)})
		s := joinSwarm(t, awaitList(t, r.Link(), hasTracks(1)).Tracks[0])
		if missed := s.missed(t, p, 360, 13, 24); !slices.Equal(missed, []int{15, 16, 17, 18, 19, 20, 21, 22, 23}) || s.rollout() != 0 || listOf(r.Link()).Rollout != 0 {
			t.Errorf("%v did not come, and the rollout is %d", missed, s.rollout())
		}
	})
}

func TestWhatCannotBeSharedIsNamed(t *testing.T) {
	for words, how := range map[string]packaging{
		"low-latency parts":           {head: "#EXT-X-PART-INF:PART-TARGET=0.5"},
		"no strong ETag":              {etag: tagged("")},
		"strong ETag":                 {etag: tagged(`W/"weak"`)},
		"two ETags":                   {etag: func(_ []byte, session int) string { return fmt.Sprintf(`"%d"`, session) }},
		"as it grows":                 {ranged: true, sameForAll: true},
		"not fragmented MP4":          {opaque: true},
		"too little coded picture":    {padded: func(int) int { return 100 }},
		"ignores requests":            {noRanges: true},
		"not a hash":                  {etag: tagged(`"5f3a-7580"`)},
		"403 Forbidden to a range":    {edge: forRanges(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusForbidden) })},
		"another ETag than the whole": {edge: forRanges(retagged)},
		"a segment lasts 1m10s":       {length: func(int) time.Duration { return 70 * time.Second }},
		"SegmentTimeline":             {dash: "template", edge: (&cache{ignoresQuery: true, tellsAge: true}).before},
		"other names":                 {name: func(height, n, session int) string { return fmt.Sprintf("w%d_%d_%d.ts", session, height, n) }},
		"tell them apart":             {name: func(height, _, _ int) string { return fmt.Sprintf("v%d/next", height) }},
	} {
		memnet.Run(t, words, func(t *testing.T) {
			r, p := carrying(t, how)
			if how.length != nil {
				time.Sleep(2 * how.length(0))
			}
			l := awaitList(t, r.Link(), func(l tracks.List) bool { return strings.Contains(l.Note, words) })
			if how.head != "" {
				joinSwarm(t, awaitList(t, r.Link(), hasTracks(2)).Tracks[0]).wantAll(t, p, 360)
			} else if l.Rollout != 0 || len(l.Tracks) > 0 {
				t.Errorf("the list is %+v", l)
			}
			if time.Sleep(2 * time.Second); !slices.Contains(r.causes(), dashboard.PartlyUnshared) {
				t.Errorf("the dashboard has %v", r.causes())
			}
		})
	}
}

func TestAFaultOfTheCDNIsNamedWhileItLasts(t *testing.T) {
	cors := func(exposed, cookies string) http.Header {
		return http.Header{"Access-Control-Allow-Origin": {"https://site.example"}, "Access-Control-Expose-Headers": {exposed}, "Access-Control-Allow-Credentials": {cookies}}
	}
	for name, c := range map[string]struct {
		spoil func(*packaging)
		words string
	}{
		"a hidden ETag":       {func(p *packaging) { p.cors = cors("Date", "") }, "Expose-Headers: ETag"},
		"a star with cookies": {func(p *packaging) { p.cors = cors("*", "true") }, "Expose-Headers: ETag"},
		"a weak ETag":         {func(p *packaging) { p.etag = tagged(`W/"weak"`) }, "no strong ETag"},
		"refused ranges":      {func(p *packaging) { p.noRanges = true }, "range of bytes"},
		"a lapsed token":      {func(p *packaging) { p.refused = "1" }, "as a second viewer: its server answered 403"},
		"a second server for some files": {func(p *packaging) {
			p.etag = func(body []byte, session int) string {
				return fmt.Sprintf(`"%x-%d"`, sha256.Sum256(body), session*int(body[100]%2))
			}
		}, "two ETags"},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			r, p := carrying(t, packaging{heights: []int{360}, cors: cors("Date, etag", "true")})
			if l := awaitList(t, r.Link(), hasTracks(1)); l.Note != "" {
				t.Fatalf("with no fault, the note is %q", l.Note)
			}
			var sound packaging
			p.change(func(p *packaging) { sound = *p; c.spoil(p) })
			for range 3 {
				if time.Sleep(40 * time.Second); !strings.Contains(listOf(r.Link()).Note, c.words) || !slices.Contains(r.causes(), dashboard.PartlyUnshared) {
					t.Fatalf("the note is %q, and the dashboard has %v", listOf(r.Link()).Note, r.causes())
				}
			}
			p.change(func(p *packaging) { *p = sound; p.cors = cors("*", "") })
			if time.Sleep(70 * time.Second); listOf(r.Link()).Note != "" {
				t.Errorf("once it is mended, the note is %q", listOf(r.Link()).Note)
			}
		})
	}
}

func TestAFileThatIsMostlyPaddingIsLeftToTheCDN(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, p := carrying(t, packaging{padded: func(n int) int { return map[int]int{14: 30, 15: 70, 16: 150}[n] }})
		if missed := joinSwarm(t, awaitList(t, r.Link(), hasTracks(2)).Tracks[0]).missed(t, p, 360, 13, 20); !slices.Equal(missed, []int{15, 16}) {
			t.Errorf("%v did not come", missed)
		}
	})
}

func TestExtraCutsDoNotAddToTheDelay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, p := carrying(t, packaging{heights: []int{360}, length: func(n int) time.Duration {
			return map[int]time.Duration{1: 700, 2: 1300}[n%7]*time.Millisecond + map[bool]time.Duration{false: 2 * time.Second}[between(1, 3)(n%7)]
		}})
		l := awaitList(t, r.Link(), hasTracks(1))
		s, swarm := joinSwarm(t, l.Tracks[0]), r.lodgers.all()[0].channel.Load()
		for p.next() < 60 {
			time.Sleep(100 * time.Millisecond)
			if st := swarm.seat.Status(); st.Last.Due-st.Fed > st.Format.Delay+st.Format.Segment/2 {
				t.Fatalf("a file is due %v after it came", st.Last.Due-st.Fed)
			}
		}
		if missed := s.missed(t, p, 360, 15, 57); len(missed) > 6 || listOf(r.Link()).Edition != l.Edition {
			t.Errorf("with six extra cuts, %v did not come, and the list became %+v", missed, listOf(r.Link()))
		}
	})
}

func TestRenditionsComeAndGoAndChange(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, p := carrying(t, packaging{})
		gone := joinSwarm(t, awaitList(t, r.Link(), hasTracks(2)).Tracks[0])
		p.change(func(p *packaging) { p.heights = []int{720, 1080, 2160} })
		l := awaitList(t, r.Link(), func(l tracks.List) bool { return len(l.Tracks) == 3 && !strings.Contains(fmt.Sprint(l), "v360") })
		track, _, _ := l.Find("/"+p.name(1080, 0, 0), tracks.Whole)
		s := joinSwarm(t, track)
		if s.wantAll(t, p, 1080); gone.rollout() != 0 || len(r.lodgers.all()) != 3 {
			t.Errorf("the swarm that was given up has a rollout of %d, and %d are running", gone.rollout(), len(r.lodgers.all()))
		}

		p.change(func(p *packaging) {
			p.name = func(height, n, _ int) string { return fmt.Sprintf("again/%d_%d.m4s", height, n) }
		})
		awaitList(t, r.Link(), func(l tracks.List) (found bool) {
			s.track, _, found = l.Find("/"+p.name(1080, 0, 0), tracks.Whole)
			return found
		})
		s.wantAll(t, p, 1080)

		from := p.next() + 1
		p.change(func(p *packaging) {
			p.length = func(n int) time.Duration { return map[bool]time.Duration{true: 2, false: 4}[n < from] * time.Second }
		})
		awaitList(t, r.Link(), func(l tracks.List) bool {
			track, _, _ = l.Find("/"+p.name(1080, 0, 0), tracks.Whole)
			return track.Segment == 4*time.Second && track.Delay == 6*time.Second
		})
		joinSwarm(t, track).wantAll(t, p, 1080)
	})
}

func TestARenditionsPartOfTheUploadFollowsItsRate(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := start(t, ordinary(t), false)
		for _, kbps := range []int{100, 900} { // after a slate
			offer := ingest.Offer{Tracks: []ingest.Track{{Name: "360p", SegmentMs: 2000, Kbps: 100}, {Name: "720p", SegmentMs: 2000, Kbps: kbps}}}
			await(t, fmt.Sprint("the parts are as 100 to ", kbps), func() bool {
				r.takeOffer(offer) // which a ledger that is starting may refuse
				var parts []float64
				for _, sl := range r.lodgers.all() {
					parts = append(parts, sl.house.share.Part())
				}
				return len(parts) == 2 && math.Round(100*slices.Max(parts)/slices.Min(parts)) == float64(kbps)
			})
		}
	})
}

func TestTheRolloutReachesViewersAndOutlastsARestart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg, p := ordinary(t), newPackager(t, packaging{})
		cfg.RolloutPercent = 10
		r := start(t, cfg, false)
		p.follow(t, lineup.Main, []string{cfg.Admin}, r.cfg)
		s := joinSwarm(t, awaitList(t, r.Link(), hasTracks(2)).Tracks[1])
		await(t, "the viewer has the settings' rollout", func() bool { return s.rollout() == 10 })
		for _, percent := range []int{0, 100, 30} {
			must(must(control.NewClient(r.cfg, "")).Rollout(t.Context(), &percent))
			listed := listOf(r.Link()).Rollout
			if time.Sleep(time.Second); s.rollout() != percent || listed != percent {
				t.Errorf("a second after %d%%, the viewer has %d, and the list had %d", percent, s.rollout(), listed)
			}
		}
		for _, c := range [][2]int{{10, 30}, {50, 50}} { // only a change in the settings overrules a command
			r.stop()
			cfg.RolloutPercent = c[0]
			r = start(t, cfg, false)
			if time.Sleep(5 * time.Second); listOf(r.Link()).Rollout != c[1] || s.rollout() != c[1] {
				t.Errorf("with %d%% in the settings, the list has %d and the viewer %d", c[0], listOf(r.Link()).Rollout, s.rollout())
			}
		}
	})
}

func TestAnUnlistedStreamsTracksAreOnlyForThoseWithItsLink(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := ordinary(t)
		cfg.Unlisted = true
		r := start(t, cfg, false)
		newPackager(t, packaging{}).follow(t, lineup.Main, []string{cfg.Admin}, r.cfg)
		track := awaitList(t, r.Link(), hasTracks(2)).Tracks[0]
		for _, address := range []string{r.public.URL + tracks.BarePath, track.Link.Trackers[0] + "link"} {
			if code, text := get(http.DefaultClient, address); code != http.StatusNotFound {
				t.Errorf("%s gives %d %q", address, code, text)
			}
		}
	})
}

func TestAChannelCarriesFilesOrLayersAndSaysSo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, p := start(t, ordinary(t), false), newPackager(t, packaging{})
		stop := p.follow(t, lineup.Main, []string{r.cfg.Admin}, r.cfg)
		joinSwarm(t, awaitList(t, r.Link(), hasTracks(2)).Tracks[0]).wantAll(t, p, 360)
		_, layered := r.encoder().Put(t.Context(), segment(0, 5), "")
		_, match := must(control.NewClient(r.cfg, "")).Order(t.Context(), control.Order{Action: programme.Start})
		watched := watch.Run(t.Context(), watch.Config{Link: r.Link(), Network: rtc.Config{Listen: "127.0.0.1:0"}})
		_, page := get(http.DefaultClient, r.public.URL)
		if got := fmt.Sprint(layered, match, watched, page); !strings.Contains(got, "with --as-is") || !strings.Contains(got, "no matches") || strings.Count(got, "broadcaster's own player") != 2 {
			t.Errorf("got %s", got)
		}
		sum, err := tally.Summarise(t.Context(), r.cfg, "", "", 0)
		if err != nil || sum.AsIs == nil || len(sum.AsIs.Renditions) != 2 || sum.Peak != 0 || sum.BytesSaved > -2*2*5*fileLen {
			t.Errorf("with a viewer who plays nothing, the encoder's reading is not a loss in %+v, %v", sum, err)
		}

		stop()
		time.Sleep(time.Minute)
		patiently(func() (ingest.Ack, error) { return r.encoder().Put(t.Context(), segment(0, 5), "") })
		if time.Sleep(5 * time.Second); listOf(r.Link()).InUse || len(r.lodgers.all()) > 0 {
			t.Errorf("with layers, the list is %+v", listOf(r.Link()))
		}
		stop = p.follow(t, lineup.Main, []string{r.cfg.Admin}, r.cfg)
		if time.Sleep(time.Second); !strings.Contains(stop().Error(), "in layers") {
			t.Errorf("the encoder ended with %v", stop())
		}
	})
}

func TestASlowStartDoesNotAddToTheDelay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r, p := carrying(t, packaging{heights: []int{360}, slow: 700 * time.Millisecond})
		joinSwarm(t, awaitList(t, r.Link(), hasTracks(1)).Tracks[0]).wantAll(t, p, 360)
		st := r.lodgers.all()[0].channel.Load().seat.Status()
		if late := (st.Last.Due - st.Format.Delay - time.Duration(p.began.UnixNano()) + time.Second/10) % st.Format.Segment; late > time.Second/4 {
			t.Errorf("files are due %v later than they need be", late-time.Second/10)
		}
	})
}

func TestASwarmWantsTheTicketsThatItsChannelDoes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg, p := ordinary(t), newPackager(t, packaging{heights: []int{360}})
		issuer, _, _ := ed25519.GenerateKey(nil)
		cfg.TicketIssuer = ticket.KeyText(issuer)
		r := start(t, cfg, false)
		p.follow(t, lineup.Main, []string{cfg.Admin}, r.cfg)
		track := awaitList(t, r.Link(), hasTracks(1)).Tracks[0]
		if rule := ticket.RuleOf(track.Link); !rule.Issuer.Equal(issuer) || rule.Audience != ticket.RuleOf(r.Link()).Audience {
			t.Errorf("the swarm's rule is %+v", rule)
		}
		track.Link.Issuer = nil
		if missed := joinSwarm(t, track).missed(t, p, 360, 13, 16); len(missed) != 3 || r.condition().Status != dashboard.OnAir {
			t.Errorf("with no ticket, only %v did not come", missed)
		}
	})
}
