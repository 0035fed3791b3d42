package ingest

import (
	"context"
	"errors"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/ledger"
	"layermesh/internal/network/node"
	"layermesh/internal/network/programme"
)

// headersSent returns a header of each of a new feed's three segments, which all get the same answer.
func headersSent(t *testing.T, name string, status int, answer string) (sent []string) {
	bubble.Test(t, func(t *testing.T) {
		feed := NewFeed(clientOn(func(w http.ResponseWriter, r *http.Request) {
			sent = append(sent, r.Header.Get(name))
			w.WriteHeader(status)
			io.WriteString(w, answer)
		}), unlogged)
		for range 3 {
			feed.Add(nil)
		}
		feed.Close()
		if err := feed.Run(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
	return sent
}

func TestAFeedDoesNotCountWhatAHeldMatchRefusedAsSkipped(t *testing.T) {
	if got := headersSent(t, skippedHeader, http.StatusGone, ledger.ErrHeld.Error()); !slices.Equal(got, []string{"", "", ""}) {
		t.Errorf("it said %q", got)
	}
}

// Released encoders read a receipt only as far as its first space.
func TestTheFirstWordOfAReceiptInAMatchIsAReceiptWithNoMatch(t *testing.T) {
	plain := receipt{tag: 1, place: stream.Mark{Seq: 9, Due: time.Hour}, format: slowly}
	whole := plain
	whole.filing = stream.Filing{Match: 3}
	if got, ok := parseReceipt(strings.Fields(whole.String())[0]); !ok || !reflect.DeepEqual(got, plain) {
		t.Errorf("the first word of %q was read as %q", whole, got)
	}
}

// Release 0.4 signed no match, so the segment of such a receipt must be signed again with none.
func TestAReceiptOfAnEarlierReleaseNamesNoMatch(t *testing.T) {
	plain := receipt{tag: 1, place: stream.Mark{Seq: 9, Due: time.Hour}, format: slowly}
	if got, ok := parseReceipt(plain.String() + " 3-5"); !ok || !reflect.DeepEqual(got, plain) {
		t.Errorf("it was read as %q", got)
	}
}

func TestASegmentWhoseSenderHasHungUpBeginsNoMatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := &stub{ledger.Status{Format: slowly, Programme: programme.Programme{Count: 1}}, func(ledger.Handover) ledger.Receipt {
			t.Error("it was passed on")
			return ledger.Receipt{}
		}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		client := clientOn((&Handler{Token: "secret", Ledger: l}).ServeHTTP)
		if _, err := client.Put(ctx, Segment{Feed: "main", Ready: time.Now(), Layers: [][]byte{{1}}}, ""); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it got %v", err)
		}
		time.Sleep(time.Second)
	})
}

func TestAMemberThatTheEncoderHasLeftDoubtsItsNextRequestToo(t *testing.T) {
	l := &stub{ledger.Status{Format: slowly, Fed: time.Hour, Time: time.Hour + 10*time.Minute}, nil}
	h := &Handler{Ledger: l, heard: node.Now() - time.Hour, owed: true}
	if !h.heldUp(node.Now()) {
		t.Error("it is believed")
	}
}
