//go:build browser

package e2e

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
)

// startTicketSite starts one that hosts the player page and gives tickets to a viewer with its cookie, and the origin that needs them.
func startTicketSite(t *testing.T, hold func(*http.Request), settings ...string) (o *origin, address string) {
	const life = 10 * time.Minute
	public, private, _ := ed25519.GenerateKey(nil)
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(siteFolder)))
	mux.HandleFunc("/login", func(w http.ResponseWriter, _ *http.Request) {
		http.SetCookie(w, &http.Cookie{Name: "paid", Value: "yes", HttpOnly: true, SameSite: http.SameSiteStrictMode})
		fmt.Fprint(w, "welcome")
	})
	mux.HandleFunc("POST /ticket", func(w http.ResponseWriter, r *http.Request) {
		issuer := ticket.Issuer{Key: private, Audience: r.FormValue("broadcast")}
		hold(r)
		if _, err := r.Cookie("paid"); err != nil {
			http.Error(w, "Log in.", http.StatusForbidden)
		} else if key, ok := streamlink.ParseKey(r.FormValue("key")); ok {
			fmt.Fprint(w, issuer.Ticket(key, time.Now().Add(life)))
		} else {
			fmt.Fprint(w, issuer.Bearer(time.Now().Add(life), time.Time{}))
		}
	})
	mux.HandleFunc("/support/tickets", func(w http.ResponseWriter, r *http.Request) {
		if _, err := r.Cookie("paid"); err == nil {
			fmt.Fprint(w, "ann@example.org wrote: my card ends in 4242")
		}
	})
	mux.HandleFunc("/hang", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	server := httptest.NewServer(mux)
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	o = startOrigin(t, small, 4, append(settings, "TICKET_ISSUER="+ticket.KeyText(public), "TICKET_URL="+server.URL+"/ticket", "PAGE="+server.URL)...)
	o.playClip()
	return o, server.URL
}

// Anyone can write a link. What the site tells a viewer who is logged in must not go to a host of the link's choosing.
func TestADoctoredLinkIsSentNothingFromTheSite(t *testing.T) {
	t.Parallel()
	const genuine, stranger = "http://127.0.0.1:9", "http://127.0.0.1:19"
	o, address := startTicketSite(t, func(*http.Request) {}, "CDN="+genuine+"/", "RELAYS=http://127.0.0.1:29") // only a relay makes HLS
	public, private, _ := ed25519.GenerateKey(nil)
	for name, doctor := range map[string]func(*streamlink.Link){
		"nothing":                 nil,
		"its CDN":                 func(l *streamlink.Link) { l.CDN = stranger },
		"its relay":               func(l *streamlink.Link) { l.CDN, l.Relays = "", []string{stranger} },
		"no signature":            func(l *streamlink.Link) { l.CDN, l.HLSSignature = stranger, nil },
		"its CDN and other pages": func(l *streamlink.Link) { l.CDN, l.TicketURL = stranger, address+"/support/tickets" },
		"its own key and other pages": func(l *streamlink.Link) {
			l.Stream.Key, l.CDN, l.TicketURL = public, stranger, address+"/support/tickets"
			l.VouchForHLS(private)
		},
	} {
		t.Run(name, func(t *testing.T) {
			link := o.link
			if doctor != nil {
				doctor(&link)
			}
			b := newTab(t)
			b.do(chromedp.Navigate(address+"/login"), chromedp.Navigate(link.String()))
			b.until("window.television && !television.hidden")
			eval[any](b, "television.click(), 0")
			b.until(`address.value || player.shadowRoot.getElementById("outcome").textContent`)
			got := eval[string](b, `address.value || player.shadowRoot.getElementById("remote").src`)
			if doctor != nil && got != "" || doctor == nil && !(strings.HasPrefix(got, genuine) && strings.Contains(got, "?token=ey")) {
				t.Errorf("a television is offered %q", got)
			}
		})
	}
}

// The site takes a request and never answers it, and then is well again.
func TestAPageGetsATicketOnceAHungSiteIsBack(t *testing.T) {
	t.Parallel()
	var asked atomic.Bool
	o, address := startTicketSite(t, func(r *http.Request) {
		if !asked.Swap(true) {
			<-r.Context().Done()
		}
	})
	b := newTab(t)
	// These leave it one connection of its six, as five earlier requests would.
	b.before(`if (location.hash) for (let i = 0; i < 5; i++) fetch("/hang?" + i, { credentials: "include" })`)
	b.do(chromedp.Navigate(address+"/login"), chromedp.Navigate(o.link.String()))
	b.until(`player?.state == "no_ticket"`)
	b.until(`player.stats.ticket.state == "valid"`)
}
