//go:build browser && tickets

package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// ticketLife is so short that a test sees several renewals.
const ticketLife = 10 * time.Second

// paywall is an origin that needs tickets, its relay, and the example site.
type paywall struct {
	*origin
	url, key string
	site     *exec.Cmd
}

func startPaywall(t *testing.T) paywall {
	t.Parallel()
	dir, relay, address := t.TempDir(), newAddress(), newAddress()
	p := paywall{url: "http://" + address, key: filepath.Join(dir, "tickets.key")}
	_, issuer, _ := strings.Cut(string(must(exec.Command(layermesh, "keygen", "--tickets", p.key).Output())), "--ticket-issuer=")
	must(exec.Command(layermesh, "player", filepath.Join(dir, "player")).Output())
	p.origin = startOrigin(t, small, 6, "TICKET_ISSUER="+strings.TrimSpace(issuer), "RELAYS=http://"+relay)
	p.playClip()
	start(t, exec.Command(layermesh, "relay", p.link.String(), "--listen", relay, "--ticket-key", p.key))

	p.site = exec.Command("node", "../../../../examples/paywall/site.mjs", p.link.String(), p.key, filepath.Join(dir, "player"), strings.Split(address, ":")[1])
	p.site.Env = append(os.Environ(), "TICKET_LIFE="+ticketLife.String())
	stdout := must(p.site.StdoutPipe())
	start(t, p.site)
	must(bufio.NewReader(stdout).ReadString('\n'))
	return p
}

// visit logs in, and runs a script before the page's own.
func (p paywall) visit(script string) tab {
	b := newTab(p.t)
	b.before(script)
	b.do(chromedp.Navigate(strings.Replace(p.url, "//", "//ann:paid@", 1) + "/"))
	b.do(chromedp.Navigate(p.url + "/")) // fetch refuses addresses that are relative to one with a password
	return b
}

func (b tab) received() int { return eval[int](b, "player.stats.received") }

func (b tab) awaitWords(id, words string) {
	b.Helper()
	b.await(words, func(view) bool {
		return strings.Contains(eval[string](b, fmt.Sprintf("player?.shadowRoot?.getElementById(%q).textContent ?? ''", id)), words)
	})
}

const wrongClock = `{ const Real = Date, off = %d; Date = class extends Real { constructor() { super(Real.now() + off); } static now() { return Real.now() + off; } }; }`

func TestTicketsAreRenewedWithNoBreakUntilTheSiteFails(t *testing.T) {
	const year = 365 * 24 * 3600 * 1000
	p := startPaywall(t)
	tabs := []tab{p.visit(fmt.Sprintf(wrongClock, year)), p.visit(fmt.Sprintf(wrongClock, -year)), p.visit(blockedUDP)}
	for _, b := range tabs {
		v := b.await("three tickets' lives of video", func(v view) bool { return v.Time > 3*ticketLife.Seconds() })
		asked := eval[int](b, `performance.getEntriesByName(origin + "/ticket").length`)
		if t.Log(asked, "tickets:", v.Layers); asked < 4 || slices.Contains(v.Layers, 0) {
			t.Error("a segment was skipped, or too few tickets were asked for")
		}
	}
	if tabs[0].look().Stats.Served+tabs[1].look().Stats.Served == 0 || eval[string](tabs[2], "player.stats.relay") == "" {
		t.Error("no browser served another node, or the last is not at the relay")
	}

	p.site.Process.Kill()
	tabs[0].awaitWords("warning", "could not be renewed, so the broadcast will stop soon")
	tabs[0].photograph("ticket-expiring")
	for _, b := range tabs {
		b.awaitWords("words", "Your ticket has expired, and could not be renewed. The broadcaster's site could not be reached.")
	}
	tabs[0].photograph("ticket-expired")
	time.Sleep(2 * time.Second) // for the figures to be of after the hanging up
	for _, b := range tabs {
		before := b.received()
		if time.Sleep(3 * time.Second); b.received() != before {
			t.Errorf("blocks still come: %+v", b.look().Stats)
		}
	}

	// With a ticket again, from the hook this time, it comes back by itself.
	sign := serveTickets(p)
	eval[any](tabs[0], fmt.Sprintf(`player.getTicket = ({ key }) => fetch(%q + key).then((r) => r.text()), 0`, sign+"?valid=10m&key="))
	tabs[0].await("a picture", func(v view) bool { return v.State == "playing" && v.lately(3, 1, 3) })
}

// serveTickets answers with what `layermesh ticket` prints, and returns its address.
func serveTickets(p paywall) string {
	server := &http.Server{Addr: newAddress(), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		link := p.link
		link.Stream.Name += r.FormValue("other")
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Write(must(exec.Command(layermesh, "ticket", link.String(), "--key", p.key, "--valid", r.FormValue("valid"), "--for="+r.FormValue("key")).Output()))
	})}
	go server.ListenAndServe()
	p.t.Cleanup(func() { server.Close() })
	return "http://" + server.Addr + "/"
}

func TestAPageWithoutAGoodTicketGetsNothingAndSaysWhy(t *testing.T) {
	p := startPaywall(t)
	sign, stripped := serveTickets(p), p.link
	stripped.Issuer = nil
	p.visit("").watch(1) // so there is a neighbour to be had, and the relay has the stream
	for words, c := range map[string]struct {
		link fmt.Stringer
		ask  string
	}{
		"does not say where to get one": {p.link, ""},
		"this link cannot get one":      {stripped, ""},
		"has expired":                   {p.link, `"?valid=1ms&key=" + key`},
		"for another broadcast":         {p.link, `"?valid=1h&other=2&key=" + key`},
		"made out to another viewer":    {p.link, `"?valid=1h&key=" + "A".repeat(43)`},
	} {
		b := newTab(t)
		if c.ask != "" {
			b.before(fmt.Sprintf(`HTMLElement.prototype.getTicket = ({ key }) => fetch(%q + %s).then((r) => r.text())`, sign, c.ask))
		}
		b.do(chromedp.Navigate(c.link.String()))
		if b.awaitWords("words", words); b.received() > 0 {
			t.Errorf("it was told %q, but has %+v", words, b.look().Stats)
		}
		b.close()
	}
}

func TestABrowserWithNoMediaSourceIsToldOfItsTicket(t *testing.T) {
	b := startPaywall(t).visit(`delete window.MediaSource; window.expected = () => true;
		HTMLElement.prototype.getTicket = () => Promise.reject(new Error("Please pay."));`)
	b.awaitWords("heading", "version for televisions")
	b.click("start")
	b.awaitWords("words", "Please pay.")
	eval[any](b, "delete HTMLElement.prototype.getTicket")
	b.click("start")
	b.until("video.src")
}

func TestTheFallbackPlaysOnceASiteThatFailedHasGivenATicket(t *testing.T) {
	p := startPaywall(t)
	own, sign := startBackup(t), serveTickets(p)
	b := own.open(t, p.origin, fmt.Sprintf(`HTMLElement.prototype.getTicket = ({ key }) => window.mended
		? fetch(%q + "?valid=1h&key=" + key).then((r) => r.text()) : Promise.reject(new Error("The site is down."));`, sign))
	b.awaitWords("words", "The site is down.")
	eval[any](b, `window.pretence = { state: "queued", label: "No signal", heading: "No signal" }, window.mended = true`)
	b.watchBackup()
}

func TestATelevisionPlaysOnAfterItsTicketHasExpired(t *testing.T) {
	p := startPaywall(t)
	b := p.visit("")
	b.watch(6)
	eval[any](b, "television.click(), 0")
	b.await("an address", func(view) bool { return eval[string](b, "address.value") != "" })
	master := eval[string](b, "address.value")
	b.close()
	get := func(address string) (status int, caching, body string) {
		resp := must(http.Get(address))
		defer resp.Body.Close()
		return resp.StatusCode, resp.Header.Get("Cache-Control"), strings.TrimSpace(string(must(io.ReadAll(resp.Body))))
	}
	lastLine := func(s string) string { return s[strings.LastIndex(s, "\n")+1:] }
	folder := master[:strings.LastIndex(master, "/")+1]
	_, _, variants := get(master)

	const seconds = 25
	out, err := exec.Command("ffmpeg", "-nostdin", "-v", "error", "-i", master, "-map", "0:v:0", "-t", fmt.Sprint(seconds), "-f", "framecrc", "-").Output()
	if frames := strings.Count(string(out), "\n0,"); err != nil || frames < 24*seconds {
		t.Errorf("ffmpeg decoded %d frames: %v", frames, err)
	}
	for address, want := range map[string]string{master: "has expired", folder + "live.m3u8": "no ticket", folder + "1.m3u8": "no ticket"} {
		if status, _, body := get(address); status != http.StatusForbidden || !strings.Contains(body, want) {
			t.Errorf("%s: %d, %s", address, status, body)
		}
	}
	_, private, playlist := get(folder + lastLine(variants))
	segment := lastLine(playlist)
	if status, public, _ := get(folder + segment); status != http.StatusOK || !strings.Contains(public, "immutable") || strings.Contains(segment, "?") || !strings.Contains(private, "no-store") {
		t.Errorf("%s: %d, %q, from a playlist that is %q", segment, status, public, private)
	}
	if status, _, _ := get(folder + strings.Split(segment, "-")[0] + "-0.ts"); status != http.StatusNotFound {
		t.Errorf("a guess at %s got %d", segment, status)
	}
}
