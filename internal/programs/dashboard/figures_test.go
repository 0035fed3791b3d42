package dashboard

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/tracker"
	"layermesh/internal/lab/bubble"
)

func (o *origin) wantState(t *testing.T, part string) {
	t.Helper()
	if state := request(o.Dashboard, "GET", "/state?after=999999", "none").Body.String(); !strings.Contains(state, part) {
		t.Errorf("the state lacks %s: %s", part, state)
	}
}

func TestALossIsShownAsOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newOrigin()
		o.Census = watching(1)
		o.pass(41, func() { o.SentBytes += 9000 })
		if saved := o.now().Saved; saved == nil || *saved != -0.5 {
			t.Errorf("with 9 kB sent for each 6 kB watched, the point is %+v", o.now())
		}
		o.wantState(t, `"saved_bytes":-120000`)
		o.wantMetrics(t, "saved_bytes_total 0")
	})
}

func TestBehindLiveCountsTheTimeBeforeTheOrigin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newOrigin()
		const ack = `{"seq":99,"due_ms":107500,"now_ms":100000}`
		o.pass(2, func() { o.put("a", "10.0.0.1", http.StatusOK, ack) })
		o.wantState(t, `"behind_ms":0`)
		o.pass(2, func() {
			o.put("a", "10.0.0.1", http.StatusOK, ack, "Layermesh-Making-Ms", "6000", "Layermesh-Age-Ms", "500")
		})
		o.wantState(t, `"behind_ms":14000`)
	})
}

func TestBaseOnTimeIsUnknownUntilViewersCanHaveSeenAMatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newOrigin()
		o.Census = tracker.Census{Audience: 8, Reports: 8, States: [5]int{mesh.OffAir: 8}, Layers: [9]int{8}}
		for _, step := range []struct {
			status  Status
			seconds int
			known   bool
		}{{OffAir, 30, false}, {OnAir, 10, false}, {OnAir, 15, true}} {
			o.Status = step.status
			o.pass(step.seconds)
			metrics := request(o.Dashboard, "GET", "/metrics", "none").Body.String()
			if known := o.now().OnTime != nil; known != step.known || known != strings.Contains(metrics, "\nlayermesh_base_on_time_ratio 0\n") {
				t.Errorf("%+v: it is known: %v", step, known)
			}
		}
	})
}

func TestTheEncoderIsNotBlamedForTheOriginsAbsence(t *testing.T) {
	for name, before := range map[string]int{"restarted": 0, "frozen": 40} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				o := newOrigin()
				o.Seq = 100
				late := func() { o.put("a", "10.0.0.1", http.StatusOK, "", "Layermesh-Skipped", "12") }
				o.pass(before, o.feeding("a", "10.0.0.1"))
				time.Sleep(20 * time.Second)
				o.Status = NoFeed
				o.pass(2)
				wantWords(t, o.want(t, Bad, FeedMissing), "calls again by itself")
				o.Status = OnAir
				o.pass(1, late)
				o.pass(20, o.feeding("a", "10.0.0.1"))
				wantWords(t, o.want(t, Warn, FeedLate), "while this origin was stopped")
				o.pass(20, o.feeding("a", "10.0.0.1"))
				o.pass(1, late)
				wantWords(t, o.want(t, Warn, FeedLate), "check the encoder's line")
			})
		})
	}
}
