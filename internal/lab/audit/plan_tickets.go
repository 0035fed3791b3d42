//go:build linux

package main

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const ticketKey = "/run/tickets.key"

// guest is a viewer who is owed no picture, or not always.
type guest struct {
	paid                atomic.Bool
	expiry, lastPicture atomic.Int64
	toldWhy             atomic.Bool
}

// tickets has a site give out tickets of 40 s, and fail. Some guests have not paid, or have edited the link, and one stops paying for a while.
var tickets = &plan{name: "tickets", cores: 2, originKbps: 8000, settings: []string{twoRelays}, tests: append(slices.Clip(usual), ticketsHold), write: func(s *script) {
	const unpaid, unpaidAtRelay, editor, editorAtRelay, lapsing = 6, 7, 8, 9, 10
	said, err := exec.Command(s.router.Program, "keygen", "--tickets", ticketKey).CombinedOutput()
	must(err)
	keys := regexp.MustCompile(`[\w-]{43}`).FindAll(said, -1)
	site := network(originHost) + ".1:8000"
	s.settings = append(s.settings, "LAYERMESH_ORIGIN_TICKET_ISSUER="+string(keys[len(keys)-1]), "LAYERMESH_ORIGIN_TICKET_URL=http://"+site+"/ticket")
	sign := func(flags ...string) string {
		return string(bytes.TrimSpace(machine.Output(exec.Command(s.router.Program, append([]string{"ticket", s.link, "--key", ticketKey}, flags...)...))))
	}

	var down atomic.Bool
	guests := map[int]*guest{unpaid: {}, unpaidAtRelay: {}, editor: {}, editorAtRelay: {}, lapsing: {}}
	guests[lapsing].paid.Store(true)
	l, err := net.Listen("tcp", site)
	must(err)
	go http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var host int
		fmt.Sscanf(r.RemoteAddr, "10.9.%d.", &host)
		switch g := guests[host]; {
		case down.Load():
			http.Error(w, "down", http.StatusServiceUnavailable)
		case g != nil && !g.paid.Load():
			http.Error(w, "You have not paid", http.StatusPaymentRequired)
		default:
			token := sign("--for="+r.FormValue("key"), "--valid=40s")
			if g != nil {
				g.expiry.Store(expiry(token))
			}
			fmt.Fprint(w, token)
		}
	}))

	enlist("alone", true, 5, unpaidAtRelay, editorAtRelay)
	relay := func() { s.startRelay(relayHost, "--ticket-key", ticketKey) }
	s.begin(5, s.startEncoder)
	s.at(0, relay, func() { s.startRelay(otherRelayHost, "--ticket-key", ticketKey) })
	s.join(8, 5, middling)
	for host, g := range guests {
		s.at(8, func() {
			link := s.link
			if host == editor || host == editorAtRelay {
				link = strings.Replace(regexp.MustCompile(`&?(issuer|tickets)=[^&]*`).ReplaceAllString(link, ""), "#&", "#", 1)
			}
			s.start(host, fmt.Sprint("guest", host), 0, g.hear, "watch", link, "--json", "--quiet")
		})
	}
	s.at(22, func() { down.Store(true) })
	s.at(29, func() { down.Store(false) })

	g := guests[lapsing]
	s.at(40, func() { g.paid.Store(false) })
	s.crash(55.5, 56.5)
	s.send(70, killed, relayHost)
	s.at(71, relay)
	s.at(100, func() {
		over := g.lastPicture.Load() - g.expiry.Load()
		s.observe(ticketsHold, -2*segmentMs < over && over < delayMs+reportMs, "a guest's last picture came %d ms after its ticket expired", over)
		s.observe(ticketsHold, g.toldWhy.Load() && guests[unpaid].toldWhy.Load(), "those who had not paid were to be told so")
		g.paid.Store(true)
		for what, query := range map[string]string{"no token": "", "a viewer's ticket": "?token=" + sign("--for="+strings.Repeat("A", 43)), "a made-up session": "?session=" + strings.Repeat("A", 43)} {
			for _, name := range []string{"live.m3u8", "1.m3u8"} {
				status, _ := askRelay(relayHost, s.hlsPath()+name+query)
				s.observe(ticketsHold, status == http.StatusForbidden, "%s with %s got %d", name, what, status)
			}
		}
	})
	s.at(140, func() {
		s.observe(ticketsHold, time.Now().UnixMilli()-g.lastPicture.Load() < 2*segmentMs, "a guest who paid again was to be playing 40 s later")
		for host := unpaid; host < lapsing; host++ {
			s.observe(ticketsHold, guests[host].lastPicture.Load() == 0, "guest %d was to have no picture", host)
		}
	}, s.stopOrigin)
}}

func (g *guest) hear(line string) {
	if strings.Contains(line, `"sha256"`) {
		g.lastPicture.Store(time.Now().UnixMilli())
	}
	if strings.Contains(line, "You have not paid") {
		g.toldWhy.Store(true)
	}
}

// expiry returns when a ticket ends.
func expiry(token string) int64 {
	text, err := base64.RawURLEncoding.DecodeString(strings.Split(token, ".")[1])
	must(err)
	var claims struct{ Exp int64 }
	must(json.Unmarshal(text, &claims))
	return claims.Exp * 1000
}
