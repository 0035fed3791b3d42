package summary

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
)

// reaching returns a client that finds a clerk at http://other, and nobody anywhere else.
func reaching(other *Clerk) *http.Client {
	var mux http.ServeMux
	mux.Handle(SharePath, other.Shares())
	mux.Handle(LatePath, other.Late())
	return &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Host != "other" {
			return nil, errors.New("it is down")
		}
		reply := httptest.NewRecorder()
		mux.ServeHTTP(reply, r)
		return reply.Result(), nil
	})}
}

func theOther() []string { return []string{"http://other"} }

// counted returns a clerk that has saved 30 s of each match.
func counted(folder string, matches ...programme.Match) *Clerk {
	c := clerkOf(folder, matches...)
	for _, m := range matches {
		c.Hear(watched(30*s, m.End-kickOff-30*s, m.End-kickOff))
	}
	must(0, c.save(time.Minute))
	return c
}

func TestAMemberSavesEveryMatchThatItMissedHoweverLongAgoAndOfWhicheverBroadcast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		matches := []programme.Match{match(1, 0, 60*s), match(2, 60*s, 120*s), match(3, 120*s, 180*s), match(4, 7200*s, 7260*s)}
		folder := t.TempDir()
		counted(folder, matches[0])
		back := NewClerk(folder, "next~0a", func() Air { return Air{Now: kickOff + 24*time.Hour} })
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		compare := back.Comparer(reaching(counted(t.TempDir(), matches...)), theOther)
		if !back.Lacking() {
			t.Error("it lacks nothing before it has asked")
		}
		go compare(ctx)
		if synctest.Wait(); back.Lacking() {
			t.Error("it still lacks some")
		}
		for _, m := range matches {
			near(t, "seconds", 60*must(Saved(folder, final, Air{}, m)).Minutes, 30, 1e-9)
		}
	})
}

func TestAMemberThatReachesNoMajorityDoesNotKnowWhatItLacks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m, dead := match(1, 0, 60*s), []string{"http://a", "http://b"}
		c := clerkOf(t.TempDir(), m)
		go c.Comparer(reaching(c), func() []string { return dead })(t.Context())
		time.Sleep(time.Minute)
		if silent := c.Gather(t.Context(), reaching(c), dead, m.First); !c.Lacking() || !slices.Equal(silent, dead) {
			t.Errorf("lacking is %v, and %v were silent", c.Lacking(), silent)
		}
	})
}

func TestAMemberWhoseDiskFailsGivesTheWholeSummaryAndSaysThatItIsUnsaved(t *testing.T) {
	m := match(1, 0, 60*s)
	c, first := clerkOf(t.TempDir(), m), sheet{book{final, m.First}, int64(kickOff / time.Minute)}
	obstacle := filepath.Join(c.shelf.of(first.book), first.name()+".draft")
	must(0, os.MkdirAll(filepath.Join(obstacle, "full"), 0o700))
	c.Gather(t.Context(), reaching(counted(t.TempDir(), m)), theOther(), m.First)
	for _, doubts := range []int{1, 0} {
		got := must(c.Sum(m))
		if near(t, "seconds", 60*got.Minutes, 30, 1e-9); len(got.Doubts) != doubts {
			t.Errorf("its doubts are %q", got.Doubts)
		}
		must(0, os.RemoveAll(obstacle))
		must(0, c.save(time.Minute))
	}
}

func TestADamagedMinuteIsNamedUntilAnotherMemberMendsIt(t *testing.T) {
	m, folder := match(1, 0, 60*s), t.TempDir()
	c, client := counted(folder, m), reaching(counted(t.TempDir(), m))
	c.Gather(t.Context(), client, theOther(), m.First)
	overwrite(folder, m, "")
	if got := must(c.Sum(m)); len(got.Doubts) != 1 || got.Sentences()[0] != got.Doubts[0] {
		t.Errorf("it says %q", got.Sentences())
	}
	c.Gather(t.Context(), client, theOther(), m.First)
	must(0, c.save(time.Minute))
	near(t, "seconds", 60*must(Saved(folder, final, Air{}, m)).Minutes, 30, 1e-9)
}

func TestAPowerCutLeavesAMinuteAsItWasOrAsItWasSaved(t *testing.T) {
	for seed := range 200 {
		disk, one := new(store.Mem), sheet{minute: 1}
		must(0, write(disk, []sheet{one}, map[sheet][]byte{one: []byte("old")}))
		disk.FailAfter(seed % 10)
		err := write(disk, []sheet{one}, map[sheet][]byte{one: []byte("new")})
		disk.PowerLoss(rand.New(rand.NewPCG(uint64(seed), 0)))
		disk.Heal()
		if got, _ := disk.Read(one.name()); string(got) != "new" && (err == nil || string(got) != "old") {
			t.Fatalf("seed %d: it has %q, after %v", seed, got, err)
		}
	}
}

func TestAMemberThatLeavesHasAnotherSaveItsMinutes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m, folder := match(1, 0, 60*s), t.TempDir()
		heir := clerkOf(folder, m).Heir(reaching(counted(t.TempDir(), m)), theOther)
		client := &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
			reply := httptest.NewRecorder()
			heir.ServeHTTP(reply, r)
			return reply.Result(), nil
		})}
		if Bequeath(t.Context(), client, "http://stranger", []string{"http://heir"}) == nil {
			t.Error("it has inherited from a stranger")
		}
		must(0, Bequeath(t.Context(), client, "http://other", []string{"http://heir"}))
		near(t, "seconds", 60*must(Saved(folder, final, Air{}, m)).Minutes, 30, 1e-9)
	})
}

func TestMembersThatPricedAMinuteDifferentlyEndWithTheSame(t *testing.T) {
	m := match(1, 0, 60*s)
	var clerks [2]*Clerk
	for i := range clerks {
		clerks[i] = NewClerk(t.TempDir(), final, func() Air {
			f := format
			f.Ladder = []int{400, 1200, 2400 + 100*i}
			return Air{Now: m.End, Format: f, Programme: programme.Programme{Matches: []programme.Match{m}, Count: 1}}
		})
		clerks[i].Hear(watched(30*s, 30*s, 60*s))
		must(0, clerks[i].save(time.Minute))
	}
	var shown [2]float64
	for i, c := range clerks {
		c.Gather(t.Context(), reaching(clerks[1-i]), theOther(), m.First)
		shown[i] = must(c.Sum(m)).ShownKbps
	}
	near(t, "the other's rate", shown[1], shown[0], 0)
}
