package origin

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/control"
)

func TestAfterATrialOfAsIsTheLinkHasItsPageBeforeKickOff(t *testing.T) {
	for _, sign := range []string{"a match is scheduled", "an encoder is waiting", "nothing"} {
		memnet.Run(t, sign, func(t *testing.T) {
			r := start(t, ordinary(t), false)
			for _, order := range []control.Order{{Action: programme.Start, Title: "Semi-final"}, {Action: programme.End}} {
				must(0, r.desk.Obey(t.Context(), order))
			}
			time.Sleep(time.Minute)
			stop := newPackager(t, packaging{}).follow(t, lineup.Main, []string{r.cfg.Admin}, r.cfg)
			awaitList(t, r.Link(), hasTracks(2))
			stop()
			time.Sleep(35 * time.Second)
			switch sign {
			case "a match is scheduled":
				must(0, r.desk.Obey(t.Context(), control.Order{Action: programme.Schedule, Title: "Final", Planned: time.Now().Add(time.Hour)}))
			case "an encoder is waiting":
				_, _ = r.encoder().Put(t.Context(), segment(0, 5), "") // which is refused between matches
			}
			time.Sleep(2 * time.Second)
			_, page := get(http.DefaultClient, r.public.URL)
			if want := sign == "nothing"; strings.Contains(page, "own player") != want || listOf(r.Link()).InUse != want {
				t.Errorf("the link gives %.80q, and the list is %+v", page, listOf(r.Link()))
			}
		})
	}
}
