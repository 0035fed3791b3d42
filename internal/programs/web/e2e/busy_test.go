//go:build browser

package e2e

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"layermesh/internal/network/httpd"
	"layermesh/internal/programs/web"
)

func TestAVisitorWhoIsAskedToWaitIsLetInWithTheWholeLink(t *testing.T) {
	t.Parallel()
	address, log := newAddress(), slog.New(slog.DiscardHandler)
	gate := httpd.NewGate(must(net.Listen("tcp", address)), httpd.Limits{Upload: 2e4}, log)
	page := web.Handler()
	loaded, note := context.WithTimeout(t.Context(), patience)
	defer note()
	go httpd.Serve(t.Context(), gate, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ".js") {
			note()
		}
		page.ServeHTTP(w, r)
	}), log)
	b := newTab(t)
	b.do(chromedp.Navigate("http://" + address + "/#key=k&name=n"))
	b.until(`document.body.innerText.includes("try again by itself")`)
	gate.SetUpload(1e8)
	<-loaded.Done() // a script that is run while the page is replaced would fail
	b.until(`document.querySelector("layermesh-player") && location.hash == "#key=k&name=n"`)
}
