package origin

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/ports"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/folder"
)

var anIssuer = dashboard.KeyText(bytes.Repeat([]byte{1}, 32))

func TestNoAnswerToACDNHoldsItsSecretPath(t *testing.T) {
	memnet.Test(t, testNoAnswerToACDNHoldsItsSecretPath)
}

func testNoAnswerToACDNHoldsItsSecretPath(t *testing.T) {
	r := start(t, testConfig(t), true)
	for _, asked := range []string{"", "//", "/objects//now", "/objects/./now", "/objects/x/../now", "/objects/.."} {
		reply := must(http.DefaultTransport.RoundTrip(must(http.NewRequest(http.MethodGet, r.pullURL()+asked, nil))))
		if reply.Body.Close(); reply.Header.Get("Location") != "" {
			t.Errorf("%q is sent to %s", asked, reply.Header.Get("Location"))
		}
	}
}

func TestAPaidBroadcastIsNotOpenedByARestartWithoutItsIssuer(t *testing.T) {
	memnet.Test(t, testAPaidBroadcastIsNotOpenedByARestartWithoutItsIssuer)
}

func testAPaidBroadcastIsNotOpenedByARestartWithoutItsIssuer(t *testing.T) {
	cfg := paidConfig(t)
	start(t, cfg, true).stop()
	cfg.TicketIssuer = ""
	if s, err := Start(t.Context(), cfg, Options{Log: quiet}); err == nil {
		t.Cleanup(func() { s.Wait() })
		t.Fatal("it has started for anyone")
	}
	must(0, os.Remove(filepath.Join(cfg.Data, folder.LinkFile)))
	start(t, cfg, false)
}

func TestAMemberWithoutTheIssuerIsGivenNoPaidVideo(t *testing.T) {
	memnet.Test(t, testAMemberWithoutTheIssuerIsGivenNoPaidVideo)
}

func testAMemberWithoutTheIssuerIsGivenNoPaidVideo(t *testing.T) {
	paid := testConfig(t)
	paid.Member, paid.TicketIssuer = ports.Loopback(), anIssuer
	first := start(t, paid, true)
	var secrets bytes.Buffer
	must(0, folder.Export(paid, &secrets))
	open := paid
	open.Data, open.Member, open.TicketIssuer = t.TempDir(), ports.Loopback(), ""
	open.Members = []string{paid.Member, open.Member, ports.Loopback()}
	must(folder.Import(open, &secrets))
	start(t, open, false)
	await(t, "it has answered", func() bool {
		err := first.seat.Reach(t.Context(), open.Member)
		if err == nil {
			t.Fatal("it was taken for a member")
		}
		return strings.Contains(err.Error(), "ticket_issuer")
	})
}

func TestSecretsCarryALongHistoryAndKeepTheLinkUnlisted(t *testing.T) {
	memnet.Test(t, testSecretsCarryALongHistoryAndKeepTheLinkUnlisted)
}

func testSecretsCarryALongHistoryAndKeepTheLinkUnlisted(t *testing.T) {
	from := testConfig(t)
	to := from
	from.Unlisted, to.Data = true, t.TempDir()
	start(t, from, true).stop()
	used := must(os.ReadFile(filepath.Join(from.Data, folder.UsedFile)))
	for i := range 1000 {
		used = fmt.Appendf(used, "%016x match-%[1]d\n", i)
	}
	must(0, os.WriteFile(filepath.Join(from.Data, folder.UsedFile), used, 0o600))
	var secrets bytes.Buffer
	must(0, folder.Export(from, &secrets))
	if _, err := folder.Import(to, &secrets); err != nil {
		t.Fatal(err)
	} else if !start(t, to, false).cfg.Unlisted {
		t.Error("the new machine gives the link to anyone")
	}
}

func TestAnEncoderKnocksInItsHello(t *testing.T) {
	var knocked atomic.Bool
	port := httptest.NewUnstartedServer(nil)
	port.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		knocked.Store(slices.Contains(hello.SupportedProtos, httpd.Knock("the token")))
		return nil, errors.New("that is enough")
	}}
	port.StartTLS()
	defer port.Close()
	encoder := must(ingest.NewClient(port.URL, "the token"))
	await(t, "it has knocked", func() bool {
		_, err := encoder.HTTP.Get(port.URL)
		return err != nil && knocked.Load()
	})
}

func TestTicketsAreTurnedOnOneMemberAtATime(t *testing.T) {
	memnet.Test(t, testTicketsAreTurnedOnOneMemberAtATime)
}

func testTicketsAreTurnedOnOneMemberAtATime(t *testing.T) {
	g := newTeam(t, 3)
	for _, i := range []int{0, 1, 2, 0} {
		<-g.members[i].Linked()
		g.crash(i)
		g.cfgs[i].TicketIssuer = anIssuer
		g.start(i)
		await(t, "it serves again", func() bool { return g.members[i].seeding.Unfit() == nil })
	}
}
