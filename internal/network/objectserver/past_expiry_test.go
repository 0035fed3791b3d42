package objectserver_test

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/network/ticket"
)

func TestAnOlderSegmentsAddressEndsWithTheTicketThatGaveIt(t *testing.T) {
	if known.Bug(t, "new-14", `its address still gives 100 bytes`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		issuer, holder := ticket.Issuer{Key: newKey(), Audience: "test"}, newKey()
		rule := ticket.Rule{Issuer: issuer.Key.Public().(ed25519.PublicKey), Audience: "test"}
		s := newSite(objectserver.Config{Names: objects.Names{Secret: []byte("secret")}, Rule: rule})
		get := func(name string) *httptest.ResponseRecorder {
			w := httptest.NewRecorder()
			s.ServePast(&shelf{1000}).ServeHTTP(w, httptest.NewRequest(http.MethodGet, s.PastFolder()+name, nil))
			return w
		}
		paid := issuer.Ticket(holder.Public().(ed25519.PublicKey), time.Now().Add(time.Minute))
		passes := objects.Passes(get(objects.PassesName + "1/" + s.names.Prove(paid, holder, now())).Body.Bytes())
		address := passes.For(1).Name(objects.Object{Kind: objects.Layer, Seq: 1, Layer: 1})
		if w := get(address); w.Code != http.StatusOK {
			t.Fatalf("with a good ticket: %d", w.Code)
		}
		time.Sleep(time.Minute + time.Hour)
		if w := get(address); w.Code == http.StatusOK {
			t.Errorf("an hour after the ticket expired, its address still gives %d bytes, as %q", w.Body.Len(), w.Header().Get("Cache-Control"))
		}
	})
}
