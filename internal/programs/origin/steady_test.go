package origin

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"

	"layermesh/internal/core/wire"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/node"
)

func TestWhatGivesTheClockAnotherName(t *testing.T) {
	const ms = time.Millisecond
	after := func(at, from, by time.Duration) time.Duration { return min(max(at-from, 0)*1000, by) }
	type readings struct{ wall, unsure, encoder time.Duration }
	for name, c := range map[string]struct {
		at   func(time.Duration) readings
		want int
	}{
		"a crystal that is trimmed": {func(at time.Duration) readings { return readings{wall: at / 2500, encoder: -20 * ms} }, 0},
		"readings that are held up": {func(at time.Duration) readings {
			return readings{unsure: at % time.Second, encoder: -(at % time.Second)}
		}, 0},
		"a step forward":          {func(at time.Duration) readings { return readings{wall: after(at, time.Minute, 200*ms)} }, 1},
		"a step back":             {func(at time.Duration) readings { return readings{wall: -after(at, time.Minute, 200*ms)} }, 1},
		"a second made up in 200": {func(at time.Duration) readings { return readings{wall: min(at/200, time.Second)} }, 4},
		"an encoder always ahead": {func(time.Duration) readings { return readings{encoder: time.Hour} }, 1},
		"two freezes in a minute": {func(at time.Duration) readings {
			return readings{encoder: after(at, time.Minute, 200*ms) + after(at, 70*time.Second, 200*ms)}
		}, 2},
		"an encoder that is all over the place": {func(at time.Duration) readings { return readings{encoder: at % time.Second} }, 10},
	} {
		var r readings
		s, names := steadiness{looked: time.Hour, wallLead: func() (least, most time.Duration) { return r.wall - r.unsure, r.wall + r.unsure }}, 0
		for at := time.Duration(0); at < 10*time.Minute; at += listenEvery {
			r = c.at(at)
			if s.told(r.encoder); s.wantsName(time.Hour + at) {
				names++
			}
		}
		if names != c.want {
			t.Errorf("%s: %d new names, want %d", name, names, c.want)
		}
	}
}

func TestAnOriginThatWasFrozenGivesItsClockAnotherName(t *testing.T) {
	const frozen = 20 * time.Second // more than any machine holds a request up
	for name, thaw := range map[string]func(*testing.T, running, ingest.Ack){
		"its wall clock is put right": func(_ *testing.T, s running, _ ingest.Ack) {
			s.announcer.writing.Lock()
			defer s.announcer.writing.Unlock()
			s.announcer.steady.lead -= frozen
		},
		"its encoder has run on": func(t *testing.T, s running, last ingest.Ack) {
			r := must(http.NewRequestWithContext(t.Context(), "PUT", s.admin.url+ingest.Path+"test/1", nil))
			r.Header.Set("Authorization", "Bearer "+must(s.folder.token(ingestTokenFile)))
			r.Header.Set("Layermesh-Layers", "0,0")
			r.Header.Set("Layermesh-Receipt", last.Receipt)
			r.Header.Set("Layermesh-Clock-Ms", fmt.Sprint((node.Now() + frozen).Milliseconds()))
			must(http.DefaultClient.Do(r)).Body.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := clockConfig(t)
			s := start(t, cfg, true)
			last, old := must(s.put(t, 0)), node.ClockName()
			thaw(t, s, last)
			s.insist(t, 1)
			renamed := node.ClockName()
			if renamed == old {
				t.Fatal("it has kept the name")
			}
			s.stop()
			if start(t, cfg, false); node.ClockName() != renamed {
				t.Error("a restart has lost the new name")
			}
		})
	}
}

// Its encoder was frozen with it, and no time service has acted.
func TestALoneTrackersClockShowsTheOriginThatItWasFrozen(t *testing.T) {
	const challenge, ping, pong = 0x82, 0x89, 0x8a
	tracker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ws, err := websocket.Accept(w, r, nil)
		if err != nil {
			return
		}
		defer ws.CloseNow()
		ws.Write(t.Context(), websocket.MessageBinary, append([]byte{challenge, wire.Version}, make([]byte, 16)...))
		for ahead := time.Duration(0); err == nil; {
			var msg []byte
			if _, msg, err = ws.Read(t.Context()); err == nil && msg[0] == ping {
				ws.Write(t.Context(), websocket.MessageBinary, binary.BigEndian.AppendUint64([]byte{pong}, uint64(node.Now()+ahead)))
				ahead += time.Minute // more than any machine holds a ping up
			}
		}
	}))
	t.Cleanup(tracker.Close)
	cfg := clockConfig(t)
	cfg.Trackers = []string{tracker.URL}
	s := start(t, cfg, true)
	for deadline, renamed := time.Now().Add(30*time.Second), false; !renamed; time.Sleep(listenEvery) {
		if time.Now().After(deadline) {
			t.Fatal("it has kept the name")
		}
		s.announcer.writing.Lock()
		renamed = s.announcer.steady.renamed != 0
		s.announcer.writing.Unlock()
	}
}
