//go:build browser

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/programs/web"
)

const low, high = 0, 1

func TestTheLoaderCarriesCMAFWithClearKeyInThreePlayers(t *testing.T) { throughAMatch(t, cmaf) }
func TestTheLoaderCarriesMPEGTSWithAES128InThreePlayers(t *testing.T) { throughAMatch(t, mpegts) }

// throughAMatch takes each player through a change of rendition, an advert break and the origin's death.
func throughAMatch(t *testing.T, p packaging) {
	t.Parallel()
	// The origin can send each rendition only about once, so viewers must feed each other.
	a := startAsIs(t, p, "master.m3u8", "UPLOAD_MBPS=2.4")
	var tabs []ownTab
	for i, player := range ownPlayers {
		b := a.view(player, "", with{"manual": true})
		a.film(fmt.Sprint("own/", b.token, "/ads"), []string{"testsrc", "rgbtestsrc", "yuvtestsrc"}[i], advertSegments)
		tabs = append(tabs, b)
	}
	each(tabs, func(b ownTab) { b.choose(low) })
	each(tabs, func(b ownTab) { b.carried(low, 1) })
	each(tabs, func(b ownTab) { b.choose(high) })
	each(tabs, func(b ownTab) { b.carried(high, 1) })

	resumes := a.startBreak()
	each(tabs, func(b ownTab) {
		v := b.await("the programme after the break", func(v ownView) bool { return v.wasGiven(fmt.Sprint("live/high/", resumes+1, ".")) })
		if !v.wasGiven("ads/high/2.") || v.Keys != (p == cmaf) {
			t.Errorf("%s had no advert, or the wrong protection", b.token)
		}
	})
	each(tabs, func(b ownTab) { b.carried(high, 1) })
	eventually(t, "bytes from peers", func() bool {
		var fromPeers, served int
		each(tabs, func(b ownTab) { m := b.look().Mesh; fromPeers, served = fromPeers+m.FromPeers, served+m.Served })
		return min(fromPeers, served) > 5*ownRenditions[high].kbps*125
	})

	a.origin.kill()
	last := a.newest() + holdBack + 1 // by when all that they had in hand has been played
	each(tabs, func(b ownTab) { b.reaches(last) })
	each(tabs, func(b ownTab) {
		v, d := b.audit(), a.drawn(b.token, 1)
		if v.Height != ownRenditions[high].height || d.bytes > d.whole-2*ownRenditions[high].kbps*125 || d.requests >= 2*d.files {
			t.Errorf("%s ends with %d lines, and nginx has %+v", b.token, v.Height, d)
		}
	})
}

// threePlayers opens a tab with each, on one rendition, and waits for the mesh to carry it.
func (a *asIs) threePlayers() (tabs []ownTab) {
	for _, player := range ownPlayers {
		tabs = append(tabs, a.view(player, "", with{"manual": true}))
	}
	each(tabs, func(b ownTab) { b.choose(low) })
	each(tabs, func(b ownTab) { b.carried(low, 1) })
	return tabs
}

func TestTheLoaderCarriesDASHWithTickets(t *testing.T) {
	t.Parallel()
	key := filepath.Join(t.TempDir(), "tickets.key")
	_, issuer, _ := strings.Cut(string(must(exec.Command(layermesh, "keygen", "--tickets", key).Output())), "--ticket-issuer=")
	a := startAsIs(t, cmaf, "live.mpd", "TICKET_ISSUER="+strings.TrimSpace(issuer))
	paywall := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Write(must(exec.Command(layermesh, "ticket", a.origin.link.String(), "--key", key, "--for="+r.FormValue("key")).Output()))
	}))
	t.Cleanup(paywall.Close)
	paid, unpaid := a.view("shaka", "", with{"tickets": paywall.URL}), a.view("shaka", "", nil)
	paid.choose(high)
	paid.carried(high, 3)
	paid.audit()
	unpaid.awaitState("no_ticket")
	unpaid.plays(2)
	if m := unpaid.audit().Mesh; m.FromOrigin+m.FromPeers > 0 {
		t.Errorf("with no ticket, it has %+v", m)
	}
}

func TestTheLoaderGivesNobodyWhatTheirCDNWouldNot(t *testing.T) {
	t.Parallel()
	a := startAsIs(t, cmaf, "master.m3u8")
	a.watermark("hls.js-marked1")
	marked := a.view("hls.js", "marked", nil)
	marked.choose(low)
	tabs := a.threePlayers()

	if v := marked.awaitState("differs"); v.Mesh.FromMesh > 0 || !strings.Contains(fmt.Sprint(v.Warnings), "other bytes") {
		t.Errorf("a viewer with a watermark has %+v, and was told %q", v.Mesh, v.Warnings)
	}
	marked.audit()
	marked.close()

	// The mesh has every byte of the origin's copy, and these viewers have trusted it so far.
	from := 0
	each(tabs, func(b ownTab) { from = a.markAmid(b.token) })
	each(tabs, func(b ownTab) {
		b.awaitState("differs")
		b.reaches(from + 3)
		b.audit()
	})
}

func TestTheLoaderCarriesInTheLeastVersionOfEachPlayer(t *testing.T) {
	t.Parallel()
	a := startAsIs(t, mpegts, "master.m3u8")
	var tabs []ownTab
	for _, player := range ownPlayers {
		tabs = append(tabs, a.view(player, "", with{"least": true, "manual": true}))
	}
	each(tabs, func(b ownTab) { b.choose(low) })
	each(tabs, func(b ownTab) { b.carried(low, 2) })
	each(tabs, func(b ownTab) { b.audit() })
}

// A range beyond the end of a file is answered with 416, which nginx sends in a way that a page on another origin cannot read.
func TestTheLoaderDoesNotBlameRangesForAShorterFile(t *testing.T) {
	t.Parallel()
	a := startAsIs(t, mpegts, "master.m3u8")
	b := a.view("hls.js", "", nil)
	b.choose(high)
	b.carried(high, 1)
	a.shorten(b.token)
	v := b.await("it to leave", func(v ownView) bool { return v.Mesh.State == "differs" || v.Mesh.State == "no_ranges" })
	if b.audit(); v.Mesh.State != "differs" {
		t.Errorf("it is in the state %s, and was told %q", v.Mesh.State, v.Warnings)
	}
}

func TestTheLoaderGivesNothingOnceATokenIsRefused(t *testing.T) {
	t.Parallel()
	a := startAsIs(t, mpegts, "master.m3u8")
	tabs := a.threePlayers()
	first := map[string]int{}
	each(tabs, func(b ownTab) { first[b.token] = a.refuse(b.token) })
	each(tabs, func(b ownTab) {
		eventually(t, "a refusal", func() bool { return a.drawn(b.token, first[b.token]).requests >= 2 })
	})
	each(tabs, func(b ownTab) {
		if v, from := b.look(), first[b.token]; v.newest() >= from {
			t.Errorf("%s was given segment %d, and the CDN refuses it all from %d", b.token, v.newest(), from)
		}
	})
}

func TestTheLoaderStandsAsideForLowLatencyPartsAndACDNWithNoRanges(t *testing.T) {
	t.Parallel()
	a := startAsIs(t, cmaf, "master.m3u8")
	for _, c := range []struct{ word, state, warning string }{
		{"rangeless", "no_ranges", "range requests"}, {"untagged", "no_etag", "Expose-Headers"}, {"parts", "low_latency", "not shared"},
	} {
		var tabs []ownTab
		for _, player := range ownPlayers {
			tabs = append(tabs, a.view(player, c.word, with{"behind": map[string]int{"rangeless": holdBack, "untagged": holdBack}[c.word]}))
		}
		each(tabs, func(b ownTab) { b.awaitState(c.state) })
		last := a.newest() + 3
		each(tabs, func(b ownTab) {
			b.reaches(last)
			retried := c.state == "no_ranges" // so it is in the mesh now and then, which the others may never be
			v := b.await("it to be out", func(v ownView) bool { return !retried || v.Mesh.State == c.state && v.Mesh.Parents == 0 })
			out := v.Mesh.FromMesh == 0 && v.Mesh.Parents == 0
			if b.check(v); !out || len(v.Files) == 0 || !strings.Contains(fmt.Sprint(v.Warnings), c.warning) {
				t.Errorf("%s has %+v, and was told %q", b.token, v.Mesh, v.Warnings)
			}
			b.close()
		})
	}
}

// Known issue busy-loader (loader): On a computer so busy that a player with no loader only just keeps up, the loader's work can
// make it stall. Run five of `TheLoaderPlaysOnWith` at once on four cores. See journal/loader.md#a-busy-computer.

func TestTheLoaderPlaysOnWithAFrozenOriginAndWithNoUDP(t *testing.T) {
	if apart(t) {
		return
	}
	a := startAsIs(t, mpegts, "master.m3u8")
	tabs := a.threePlayers()
	outlast := func() {
		last := a.newest() + holdBack + 1
		each(tabs, func(b ownTab) { b.reaches(last) })
	}
	a.origin.cmd.Process.Signal(syscall.SIGSTOP)
	tabs = append(tabs, a.view("hls.js", "late", nil))
	outlast()
	a.origin.cmd.Process.Signal(syscall.SIGCONT)
	each(tabs[:3], func(b ownTab) { b.carried(low, 1) })

	blockUDP(t)
	tabs = append(tabs, a.view("hls.js", "blocked", nil))
	outlast()
	each(tabs, func(b ownTab) { b.audit() })
}

func TestTheLoaderTrustsNoListThatIsForged(t *testing.T) {
	t.Parallel()
	a := startAsIs(t, mpegts, "master.m3u8")
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		reply := must(http.Get(a.origin.link.Trackers[0] + r.URL.Path))
		defer reply.Body.Close()
		w.Write(bytes.Replace(must(io.ReadAll(reply.Body)), []byte("again_s="), []byte("again_s=0"), 1))
	}))
	t.Cleanup(liar.Close)
	link := a.origin.link
	link.CDN = liar.URL
	b := a.view("hls.js", "", with{"mesh": with{"link": link.String()}})
	b.await("a warning", func(v ownView) bool { return strings.Contains(fmt.Sprint(v.Warnings), "not this broadcaster's") })
	b.plays(2)
	if v := b.audit(); v.Mesh.Track != "" {
		t.Error("it has joined", v.Mesh.Track)
	}
}

func TestTheLoaderObeysTheRolloutAndSharesOnlyWithConsent(t *testing.T) {
	t.Parallel()
	a := startAsIs(t, mpegts, "master.m3u8", "ROLLOUT_PERCENT=0", "UPLOAD_MBPS=2")
	rollout := func(percent string) {
		a.run("", layermesh, "rollout", percent, "--origin", a.origin.admin, "--data", filepath.Dir(a.origin.token))
	}
	// The origin serves the loader to any site, and its bare address will do for a link.
	address := a.origin.link.Trackers[0]
	asked := a.view("hls.js", "asked", with{"loader": address + "/" + web.LoaderScript, "mesh": with{"link": address}})
	asked.choose(high)
	asked.awaitState("left_out")
	asked.insist(`fetchedAt("/link") > report().FirstPictureMs`, `!fetchedAt("\\.bin")`, `!bar("ask")`)

	rollout("100")
	asked.carried(high, 1)
	other := a.view("hls.js", "refusing", with{"mesh": with{"link": a.origin.link.String(), "sharing": "off", "bar": nil}})
	other.choose(high)
	other.awaitState("carrying")
	asked.insist(`bar("ask").checkVisibility()`, `mesh.uploadLimit === null`, `!mesh.stats().served`)
	other.insist(`fetchedAt("\\.bin") > report().FirstPictureMs`, `!bar("ask")`, `mesh.uploadLimit === 0`, `!mesh.stats().served`)

	asked.run(`bar("agree").click()`)
	asked.until(`mesh.stats().served > 100e3 && /You have sent [1-9.0]+ MB/.test(bar("notice").textContent) && localStorage["layermesh.sharing"] === "25"`)
	asked.run(`mesh.sharing = "off"`)
	served := asked.plays(1).Mesh.Served
	if v := asked.plays(3); v.Mesh.Served > served {
		t.Errorf("it had served %d bytes when it stopped, and came to %d", served, v.Mesh.Served)
	}

	rollout("0")
	each([]ownTab{asked, other}, func(b ownTab) {
		if v := b.awaitState("left_out"); v.Mesh.Track != "" {
			t.Errorf("%s is still in %s", b.token, v.Mesh.Track)
		}
		b.audit()
	})
}

func TestTheLoaderFollowsABareAddressToANewBroadcast(t *testing.T) {
	t.Parallel()
	a := startAsIs(t, mpegts, "master.m3u8")
	b := a.view("hls.js", "", with{"mesh": with{"link": a.origin.link.Trackers[0], "sharing": "on"}})
	b.choose(high)
	b.carried(high, 1)
	a.origin.kill()
	a.origin.args = append(a.origin.args, "--new")
	a.origin.start()
	b.reaches(a.newest() + 1)
	from := b.look().Mesh.FromMesh
	b.await("the new broadcast", func(v ownView) bool { return v.Mesh.FromMesh > from })
	b.audit()
}

func TestTheLoaderFollowsAPauseASeekAndAChangeOfSource(t *testing.T) {
	t.Parallel()
	a := startAsIs(t, mpegts, "master.m3u8")
	tabs := a.threePlayers()
	each(tabs, func(b ownTab) { b.run("picture.pause()") })
	time.Sleep(3 * time.Second)
	each(tabs, func(b ownTab) { b.run("picture.currentTime -= 5; picture.play()") })
	each(tabs, func(b ownTab) { b.plays(2) })
	each(tabs, func(b ownTab) { b.audit() })

	each(tabs, func(b ownTab) { b.run(fmt.Sprintf("own.load(%q)", b.source("high.m3u8"))) })
	each(tabs, func(b ownTab) { b.carried(high, 1) })

	// The player goes on without the mesh, and the mesh ends with the player.
	tabs[0].run("mesh.destroy()")
	before := tabs[0].plays(1).Mesh
	if v := tabs[0].plays(3); v.Mesh != before || before.State != "destroyed" || before.Parents > 0 {
		t.Errorf("it went from %+v to %+v", before, v.Mesh)
	}
	each(tabs[1:], func(b ownTab) {
		b.run("gone = true; own.destroy()")
		b.awaitState("destroyed")
		b.insist(`!bar("ask")`)
	})
}

// With -firefox, this runs in that.
func TestTheLoaderCarriesFromOneBrowserToAnother(t *testing.T) {
	t.Parallel()
	a := startAsIs(t, mpegts, "high.m3u8", "UPLOAD_MBPS=1.8")
	var latest atomic.Pointer[ownView]
	latest.Store(new(ownView))
	notes := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if v := new(ownView); json.NewDecoder(r.Body).Decode(v) == nil {
			latest.Store(v)
		}
	}))
	t.Cleanup(notes.Close)
	first, second := a.view("hls.js", "", nil), a.viewer(tab{TB: t}, "hls.js", "")
	browse(t, strings.Replace(a.address(second, "hls.js", with{"post": notes.URL}), serverIP, "127.0.0.1", 1))
	eventually(t, "bytes from one to the other", func() bool {
		v := latest.Load()
		return v.Mesh.FromMesh > 500e3 && v.Mesh.FromPeers+first.look().Mesh.FromPeers > 200e3 && v.Frames > 0
	})
	first.audit()
	second.check(*latest.Load())
}
