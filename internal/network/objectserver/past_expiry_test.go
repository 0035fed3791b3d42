package objectserver_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/network/ticket"
)

// paidPast is older video that needs a ticket, up to the last segment.
type paidPast struct {
	shelf
	*objectserver.Server
	last   uint32
	passes objects.Passes // from the first on, for a ticket that lasts a minute
}

func newPaidPast() *paidPast {
	issuer, holder := ticket.Issuer{Key: newKey(), Audience: "test"}, newKey()
	rule := ticket.Rule{Issuer: issuer.Key.Public().(ed25519.PublicKey), Audience: "test"}
	s := newSite(objectserver.Config{Names: objects.Names{Secret: []byte("secret")}, Rule: rule})
	p := &paidPast{shelf: shelf{1e6}, Server: s.Server, last: 3}
	paid := issuer.Ticket(holder.Public().(ed25519.PublicKey), time.Now().Add(time.Minute))
	p.passes = p.get(objects.PassesName + "1/" + s.names.Prove(paid, holder, now())).Body.Bytes()
	return p
}

func (p *paidPast) Reach(context.Context) objects.Reach {
	return objects.Reach{First: 1, Last: p.last, Segment: time.Second}
}

func (p *paidPast) get(name string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	p.ServePast(p).ServeHTTP(w, httptest.NewRequest(http.MethodGet, p.PastFolder()+name, nil))
	return w
}

func TestAnOlderSegmentsAddressEndsWithTheTicketThatGaveIt(t *testing.T) {
	for _, late := range []time.Duration{0, objects.PastTerm - time.Second} {
		bubble.Test(t, func(t *testing.T) {
			time.Sleep(late)
			p, given := newPaidPast(), time.Now()
			address := p.passes.ForPast(1).Name(objects.Object{Kind: objects.Layer, Seq: 1, Layer: 1})
			for ; time.Since(given) < time.Hour; time.Sleep(10 * time.Second) {
				w, kept := p.get(address), time.Duration(0)
				fmt.Sscanf(w.Header().Get("Cache-Control"), "public, max-age=%d", &kept)
				if age := time.Since(given); age < objects.PastTerm && (w.Code != http.StatusOK || kept == 0) {
					t.Fatalf("after %v it gives %d, to be kept for %d s", age, w.Code, kept)
				} else if w.Code == http.StatusOK && age+kept*time.Second > ticket.UsualLife {
					t.Fatalf("after %v it still gives video, to be kept for %d s", age, kept)
				}
			}
		})
	}
}

func TestPassesForOlderVideoOpenNoneOfTheNextMatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newPaidPast()
		time.Sleep(2 * time.Minute)
		p.last = 20
		var opened []uint32
		for seq := uint32(3); seq <= p.last; seq++ {
			for pass := range slices.Chunk(objects.Pass(p.passes[4:]), 16) {
				if p.get(pass.Name(objects.Object{Kind: objects.Layer, Seq: seq, Layer: 1})).Code == http.StatusOK {
					opened = append(opened, seq)
				}
			}
		}
		if !slices.Equal(opened, []uint32{3}) {
			t.Errorf("a ticket that expired after segment 3 opens %v", opened)
		}
	})
}
