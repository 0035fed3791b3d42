package ingest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/ledger/store"
)

// These tests make their own requests, as an encoder that is written from docs/developers/ingest.md would.

const token = "a token of some length"

// origin is the Handler of an origin that is alone, on a disk in memory. Unless it is new, it has lost its disk.
func origin(t testing.TB, name string, f stream.Format, isNew bool) *Handler {
	cfg := ledger.Config{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Name: name, Format: f, New: isNew}
	cfg.Boot, cfg.Wall = keeper.Machine()
	k, err := keeper.Start(cfg, &store.Mem{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(k.Close)
	for errors.Is(k.Status().Problem, ledger.ErrCatchingUp) {
		time.Sleep(time.Millisecond)
	}
	return &Handler{Stream: cfg.Identity(), Token: token, Ledger: k}
}

// slowly has segments so long that a test's own running time counts for nothing.
var slowly = stream.Format{Segment: time.Minute, Delay: 8 * time.Minute, Ladder: []int{1, 1}}

// call makes a request, with headers in pairs of name and value. With no id it is a GET.
func call(h *Handler, id, base string, headers ...string) (ack Ack, status int) {
	r := httptest.NewRequest(http.MethodGet, Path, nil)
	if id != "" {
		r = httptest.NewRequest(http.MethodPut, Path+id, strings.NewReader(base))
		r.Header.Set(layersHeader, fmt.Sprint(len(base), ",0"))
	}
	r.Header.Set("Authorization", "Bearer "+token)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	w := httptest.NewRecorder()
	h.ServeHTTP(w, r)
	json.Unmarshal(w.Body.Bytes(), &ack)
	return ack, w.Code
}

func minutes(n int) string { return fmt.Sprint(n * 60_000) }

func TestEachAnswer(t *testing.T) {
	t.Parallel()
	h := origin(t, "final", slowly, true)
	first, _ := call(h, "main/0", "base", ageHeader, minutes(1))
	for _, c := range []struct {
		why, id, base string
		headers       []string
		status        int
		seq           uint32
	}{
		{"a repeat", "main/0", "base", nil, 200, 1},
		{"other bytes", "main/0", "other", nil, 409, 0},
		{"a wrong token", "main/1", "base", []string{"Authorization", "Bearer guess"}, 401, 0},
		{"one layer", "main/1", "base", []string{layersHeader, "4"}, 400, 0},
		{"another ladder", "main/1", "base", []string{ladderHeader, "1,2"}, 400, 0},
		{"another length", "main/1", "base", []string{lengthHeader, "1000"}, 400, 0},
		{"a garbled receipt", "main/1", "base", []string{receiptHeader, first.Receipt[:20]}, 400, 0},
		{"a garbled count", "main/1", "base", []string{skippedHeader, "-1"}, 400, 0},
		{"a moment that has been shown", "standby/0", "base", []string{ageHeader, minutes(1)}, 410, 0},
		{"video that is left over", "earlier/7", "base", []string{leftoverHeader, "yes", receiptHeader, first.Receipt}, 410, 0},
		{"headers that release 0.2 needed", "main/1", "base", []string{"Layermesh-Standby", "yes", "Layermesh-Resumes", "yes", receiptHeader, first.Receipt}, 200, 2},
		{"one segment ahead", "main/2", "base", nil, 200, 3},
		{"two segments ahead", "main/3", "base", nil, 429, 0},
		{"no index", "main", "base", nil, 404, 0},
	} {
		if ack, status := call(h, c.id, c.base, c.headers...); status != c.status || ack.Seq != c.seq {
			t.Errorf("%s got %d, with number %d", c.why, status, ack.Seq)
		}
	}
	// A receipt from one broadcast says nothing of where another had got to.
	if _, status := call(origin(t, "replay", slowly, false), "main/1", "base", receiptHeader, first.Receipt); status != 503 {
		t.Errorf("with another broadcast's receipt, a lost disk answered %d", status)
	}
	if _, status := call(origin(t, "final", slowly, true), "main/0", "base", ageHeader, minutes(9)); status != 410 {
		t.Errorf("an overdue segment got %d", status)
	}
}

func TestALostDiskTakesBackWhatAnEncoderKeeps(t *testing.T) {
	t.Parallel()
	for release, rewrite := range map[string]func(receipt) string{
		"this": receipt.String,
		"0.2": func(r receipt) string {
			return fmt.Sprintf("%x.%d.%d.%d.60000.480000.%x.27d0b94c61f8e3a5.0.1,1", r.tag, r.place.Seq, r.place.Due.Milliseconds(), r.format.Began.Milliseconds(), r.own)
		},
	} {
		h := origin(t, "final", slowly, true)
		var acks []Ack
		for i := range 3 {
			ack, _ := call(h, fmt.Sprint("main/", i), fmt.Sprint("base", i), ageHeader, minutes(3-i))
			r, _ := parseReceipt(ack.Receipt)
			ack.Receipt = rewrite(r)
			acks = append(acks, ack)
		}
		h = origin(t, "final", slowly, false)
		if _, status := call(h, "", "", receiptHeader, acks[2].Receipt, keepsHeader, "yes"); status != 412 {
			t.Errorf("with a receipt of %s release, an idle encoder got %d", release, status)
		}
		for i, was := range acks {
			if ack, status := call(h, fmt.Sprint("main/", i), fmt.Sprint("base", i), receiptHeader, was.Receipt, leftoverHeader, "yes"); ack.Seq != was.Seq || ack.DueMs != was.DueMs {
				t.Errorf("with a receipt of %s release, %+v came back as %d %+v", release, was, status, ack)
			}
		}
		if _, status := call(h, "", "", receiptHeader, acks[2].Receipt, keepsHeader, "yes"); status != 200 {
			t.Errorf("with all handed over again, an idle encoder got %d", status)
		}
	}
}

func TestAFormerReceiptShowsHowFarABroadcastHadGot(t *testing.T) {
	t.Parallel()
	final, _ := call(origin(t, "final", slowly, true), "a/0", "base")
	replay, _ := call(origin(t, "replay", slowly, true), "a/1", "base")
	h := origin(t, "final", slowly, false)
	if _, status := call(h, "", "", receiptHeader, replay.Receipt, formerHeader, final.Receipt, keepsHeader, "yes"); status != 200 || h.Ledger.Status().Last.Seq != 1 {
		t.Errorf("it answered %d, and knows of %+v", status, h.Ledger.Status().Last)
	}
}

// stub is a ledger that takes everything.
type stub struct {
	status ledger.Status
	take   func(ledger.Handover) ledger.Receipt
}

func (s *stub) Status() ledger.Status                            { return s.status }
func (s *stub) Submit(h ledger.Handover) (ledger.Receipt, error) { return s.take(h), nil }

// Whichever encoder's request comes first out of a frozen origin's buffers, its age is out of date.
func TestARequestThatMayHaveBeenHeldUpIsAskedForAgain(t *testing.T) {
	t.Parallel()
	for silence, want := range map[time.Duration]int{2 * time.Minute: 200, 4 * time.Minute: 503} {
		var shown ledger.Handover
		l := &stub{ledger.Status{Format: slowly, Fed: time.Hour, Time: time.Hour + silence}, func(h ledger.Handover) ledger.Receipt { shown = h; return ledger.Receipt{} }}
		h := &Handler{Token: token, Ledger: l}
		if _, status := call(h, "main/1", "base"); status != want {
			t.Errorf("after %v with no segment at any member, the first got %d", silence, status)
		}
		time.Sleep(2 * staleFor)
		if _, status := call(h, "main/1", "base", ageHeader, minutes(3), skippedHeader, "2"); status != 200 || shown.Age < 3*time.Minute || shown.Skipped != 2 {
			t.Errorf("after %v, the second got %d, and was passed on as %+v", silence, status, shown)
		}
	}
}

func TestAReceiptCarriesAllThatSigningAgainNeeds(t *testing.T) {
	f := slowly
	f.Began, f.Clock = time.Hour, 0xfedcba98
	for long, filing := range map[bool]stream.Filing{false: {}, true: {Match: 3, Omitted: time.Second}} {
		want := receipt{1 << 63, stream.Mark{Seq: 9, Due: 3 * time.Hour}, f, 4, stream.Run{Count: 2, Vacant: 3, Due: 2 * time.Hour, Long: long}, 77, filing, long}
		coded := want
		coded.run.Joined, coded.run.Group = 1, stream.Group{Length: 1}
		for _, want := range []receipt{want, coded} {
			if got, ok := parseReceipt(want.String()); !ok || !reflect.DeepEqual(got, want) {
				t.Errorf("%s was read as %+v", want, got)
			}
		}
	}
}

func TestSyntheticCarriesOnTheTimetable(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	f := stream.Format{Segment: time.Second, Delay: time.Minute, Ladder: []int{8}}
	l := &stub{status: ledger.Status{Leads: true, Format: f, Time: time.Hour, Last: stream.Mark{Seq: 7, Due: time.Hour + f.Delay - 3*time.Second}}}
	l.take = func(h ledger.Handover) ledger.Receipt {
		last := &l.status.Last
		if last.Seq, last.Due = last.Seq+1, last.Due+f.Segment; l.status.Time-h.Age+f.Delay != last.Due || !bytes.Equal(h.Layers[0], Synthetic(f, last.Seq)[0]) {
			t.Errorf("segment %d is not the one that was next", last.Seq)
		}
		if last.Seq == 9 {
			stop()
		}
		return ledger.Receipt{}
	}
	Synthesize(ctx, l)
}

func FuzzHandler(f *testing.F) {
	f.Add("main/1", "2,3", "40", "1f.7.9000", "hello")
	f.Add("main/1", "2,3", "", "1f.7.9000.1000.100.1000.ab.cd.0.1.0.9000.false.8,16", "hello")
	f.Add("", "4294967295,1", "-1", "..", "")
	f.Fuzz(func(t *testing.T, id, layers, age, shown, body string) {
		h := origin(t, "final", slowly, true)
		r := httptest.NewRequest(http.MethodPut, Path, strings.NewReader(body))
		r.URL.Path += id
		shown = strings.Replace(shown, "1f.", fmt.Sprintf("%x.", h.Stream.Tag()), 1)
		r.Header = http.Header{"Authorization": {"Bearer " + token}, layersHeader: {layers}, ageHeader: {cmp.Or(age, "0")}, receiptHeader: {shown}}
		w := httptest.NewRecorder()
		if h.ServeHTTP(w, r); w.Code != http.StatusOK && strings.Count(w.Body.String(), "\n") != 1 {
			t.Fatalf("the refusal is not one line: %q", w.Body)
		}
	})
}
