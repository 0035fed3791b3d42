//go:build browser && season

package e2e

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

const (
	// matchSeconds is how much of each match the embedded player watches after the television has begun.
	matchSeconds = 20

	// seasonRecord keeps a tab's events: what was on, and each segment that it showed or skipped.
	seasonRecord = `window.record = { programme: [], shown: [], endings: 0 };
		addEventListener("layermesh:programme", ({ detail: on }) => record.programme.push(on?.state + " " + on?.id));
		addEventListener("layermesh:shown", ({ detail }) => record.shown.push({ ...detail, at_ms: Date.now() }));
		addEventListener("ended", (e) => e.target == player && record.endings++, true);`

	// televisionPage plays one match in hls.js.
	televisionPage = `{
		const video = document.body.appendChild(Object.assign(document.createElement("video"), { muted: true, autoplay: true }));
		Object.assign(window, { hls: new Hls(), faults: [], numbers: [] });
		hls.on(Hls.Events.ERROR, (_, e) => e.fatal && faults.push(e.details));
		hls.on(Hls.Events.FRAG_BUFFERED, (_, { frag }) => numbers.push(Number(frag.url.match(/(\d+)-\w+\.ts/)[1])));
		hls.loadSource(%q);
		hls.attachMedia(video);
	}`
)

// Run it with `make test-season`.
func TestSeasonOfTwoMatchesOnOneLink(t *testing.T) {
	const first, second = unruly, "The replay"
	s := newSeason(t)
	s.members[0].match("schedule", first, "--in", "20s")
	s.members[1].match("schedule", second, "--in", "2m")
	stopFeed := s.feed(small)

	embedded := overhear(t, article(t, fmt.Sprintf(`<layermesh-player src="%s" autoplay>`, s.link)), seasonRecord)
	s.tabs["embedded"] = embedded
	s.tabs["at the relay"] = overhear(t, s.link.Trackers[1], seasonRecord, absentWebRTC)
	s.addWatcher(s.link.String())
	s.addWatcher(s.link.Trackers[2])
	s.awaitAll("scheduled", first)
	embedded.until("player.stats.parents >= 3") // which cannot all be servers

	// Only one member has the encoder's picture, and no viewer has.
	for _, o := range s.members {
		desk := openDashboard(t, o)
		desk.awaitPreview("From the encoder, not going out")
		desk.close()
	}
	embedded.insist("player.stats.received == 0 && !record.shown.length")

	s.members[2].match("start")
	s.awaitAll("live", first)
	television := s.switchOn()
	fallen := s.leader()
	fallen.kill()
	embedded.watch(matchSeconds)
	s.leader().match("end") // while the first is still down
	s.awaitAll("ended", first)
	fallen.start()
	s.wantEnded(television, 0)

	// Between the matches the whole group is restarted, and the encoder is given another ladder.
	before := s.matches()
	stopFeed()
	for _, o := range s.members {
		o.kill()
	}
	s.startMembers()
	if after := s.matches(); !slices.Equal(after, before) || s.members[0].link.String() != s.link.String() {
		t.Fatalf("after a restart the link is %s, and the programme has gone from %+v to %+v", s.members[0].link, before, after)
	}
	s.feed([]int{220, 320})
	desk := openDashboard(t, fallen)
	desk.awaitPreview("From the encoder, not going out")
	desk.order("Start", second)
	s.awaitAll("live", second)
	television = s.switchOn()
	embedded.watch(matchSeconds)
	desk.order("End", second)
	s.awaitAll("ended", second)
	s.wantEnded(television, 1)
	desk.close()

	s.wantAllPlayed(first, second)
	for _, name := range slices.Sorted(maps.Keys(afterSeason)) {
		t.Run(name, func(t *testing.T) { afterSeason[name](t, s) })
	}
}

// An older iPhone plays the relay's HLS. The other tab is paused at full time, long enough to have left the mesh.
func TestSeasonReachesTabsThatHaveLeftTheMesh(t *testing.T) {
	relay := newAddress()
	o := startOrigin(t, small, 6, "DELAY_MS=3000", "RELAYS=http://"+relay)
	o.match("schedule", "Final", "--in", "1m")
	o.playClip()
	start(t, exec.Command(layermesh, "relay", o.link.String(), "--listen", relay))
	iPhone, away := overhear(t, o.link.String(), "delete window.MediaSource;"), newVisitor(t)
	away.do(chromedp.Navigate(o.link.String()))
	iPhone.until(`heading?.textContent == "Final" && player.stats?.parents`)

	o.match("start")
	away.watch(2)
	away.press("stage", "k")
	iPhone.until(`start.checkVisibility()`)
	iPhone.click("start")
	iPhone.until(`player.state == "hls" && video.getVideoPlaybackQuality().totalVideoFrames > 30`)
	away.until(`document.body.dataset.reason == "resting"`)
	iPhone.until(fmt.Sprint("video.currentTime > ", eval[float64](iPhone, "video.currentTime")+6))
	o.match("end")
	last := must(o.client().Programme(t.Context())).Matches[0].Last
	iPhone.until(`player.ended && heading.textContent == "Final has ended"`)

	eval[any](away, `window.replayed = []; addEventListener("layermesh:replayed", (e) => replayed.push(e.detail.seq))`)
	away.press("stage", "k")
	away.until(`player.ended && heading.textContent == "Final has ended"`)
	if got := eval[[]uint32](away, "replayed"); len(got) < 10 || !slices.Equal(got, numbers(got[0], last)) {
		t.Errorf("the match ended with segment %d, and after its pause the tab played %v", last, got)
	}
	o.match("start", "Replay")
	iPhone.until(`start.checkVisibility()`)
	away.until(`player.state == "playing" && player.programme.title == "Replay"`)
}

// switchOn plays the channel's one HLS address in hls.js, as soon as that has the match.
func (s *season) switchOn() tab {
	eventually(s, "a master playlist", func() bool { return fetchText(s.link.HLS()) != "" })
	b := newVisitor(s)
	b.do(chromedp.Navigate(site + "/built/")) // any page of another site
	eval[bool](b, string(must(os.ReadFile("testdata/players/node_modules/hls.js/dist/hls.min.js")))+"\n"+fmt.Sprintf(televisionPage, s.link.HLS())+"true")
	b.until("hls.media.getVideoPlaybackQuality().totalVideoFrames > 25")
	return b
}

// wantEnded checks that HLS has ended with the i'th match's last segment, and had none of another.
func (s *season) wantEnded(television tab, i int) {
	s.Helper()
	m := s.matches()[i]
	television.until("hls.media.ended")
	got := slices.Compact(slices.Sorted(slices.Values(eval[[]uint32](television, "numbers"))))
	if s.Logf("match %d has segments %d to %d, and hls.js played from %d", m.ID, m.First, m.Last, got[0]); got[0] < m.First || !slices.Equal(got, numbers(got[0], m.Last)) {
		s.Errorf("hls.js played %v", got)
	}
	s.televised = append(s.televised, len(got))
	television.insist("!faults.length")
	television.close()
	for _, w := range s.watchers {
		eventually(s, "the end of watch's playlist", func() bool { return strings.HasSuffix(fetchText(w.hls), "#EXT-X-ENDLIST\n") })
	}
	if text := fetchText(s.link.HLS()); text != "" {
		s.Errorf("a television that is switched on after the match is given\n%s", text)
	}
}

// wantAllPlayed checks that the two matches have all that was signed, that every viewer played all of that, and what the tabs said meanwhile.
func (s *season) wantAllPlayed(first, second string) {
	matches := s.matches()
	all := numbers(1, matches[1].Last)
	s.mu.Lock()
	fed := slices.Sorted(maps.Keys(s.fed))
	s.mu.Unlock()
	if matches[0].First != 1 || matches[1].First != matches[0].Last+1 || !slices.Equal(fed, all) {
		s.Errorf("the encoders were given the numbers %v, and the matches are %+v", fed, matches)
	}
	for i, w := range s.watchers {
		var played []uint32
		for _, line := range w.lines() {
			if line.Play != nil && line.Play.Layers > 0 {
				played = append(played, line.Play.Seq)
			}
		}
		if !slices.Equal(played, all) {
			s.Errorf("watcher %d played %v", i, played)
		}
	}
	for name, b := range s.tabs {
		if shown := eval[[]uint32](b, "record.shown.filter((s) => s.layers).map((s) => s.seq)"); !slices.Equal(shown, all) {
			s.Errorf("the tab %s showed %v", name, shown)
		}
		want := []string{first, first + " is starting", first + " has ended", second + " is starting", second + " has ended"}
		if told := eval[[]string](b, `told.map((text) => text.split(". ")[0]).filter((text) => !/^(Joining|Live)/.test(text))`); !slices.Equal(told, want) {
			s.Errorf("the tab %s was told %q", name, told)
		}
		if events := eval[string](b, "record.programme.join()"); events != "scheduled 1,live 1,ended 1,live 2,ended 2" {
			s.Errorf("the tab %s had the events %s", name, events)
		}
		b.insist("record.endings == 2 && errors == 0 && player.stats.ladder == 2")
	}
}

func numbers(first, last uint32) (all []uint32) {
	for seq := first; seq <= last; seq++ {
		all = append(all, seq)
	}
	return all
}
