package dashboard

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
)

const (
	// An encoder that has stopped is missed for lossMemory, unless another begins. It may have been retired on purpose.
	lossMemory = 10 * time.Minute
	// A refusal is shown for refusalMemory while another encoder feeds the broadcast.
	refusalMemory = time.Minute
	// mostEncoders bounds the table, for an encoder that keeps changing its name.
	mostEncoders = 32
	// longestText bounds what is kept of a name or a reason that another program gave.
	longestText = 300
	// never is how long ago something happened that has not.
	never = 100 * 24 * time.Hour
)

// sighting is what is known of one run of an encoder. Its times are how long ago each thing happened,
// so that members can pass it on whatever their clocks say.
type sighting struct {
	Feed, From     string
	Began, Heard   time.Duration
	Taken, Skipped time.Duration // when one of its segments last was
	Behind         time.Duration // from when the last to be taken was made until it is shown, or 0 if the encoder does not say
	flaws                        // its own totals
}

// flaws is how much of a feed was not whole.
type flaws struct {
	Dropped time.Duration `json:"dropped_ns"` // because the encoder could not keep up
	Frozen  time.Duration `json:"frozen_ns"`  // because its input lost pictures, or stalled
	Silent  time.Duration `json:"silent_ns"`  // its input had no sound
}

func (f flaws) plus(g flaws) flaws {
	return flaws{f.Dropped + g.Dropped, f.Frozen + g.Frozen, f.Silent + g.Silent}
}

// beyond returns by how much each is more than in g.
func (f flaws) beyond(g flaws) flaws {
	return flaws{max(f.Dropped-g.Dropped, 0), max(f.Frozen-g.Frozen, 0), max(f.Silent-g.Silent, 0)}
}

func (s sighting) after(d time.Duration) sighting {
	s.Began, s.Heard, s.Taken, s.Skipped = s.Began+d, s.Heard+d, s.Taken+d, s.Skipped+d
	return s
}

// refusal is the last time that the origin told an encoder to stop.
type refusal struct {
	From, Reason string
	Stranger     bool // it had no valid token
	Ago          time.Duration
}

// encoderView is an encoder as the operator is shown it.
type encoderView struct {
	Feed  string `json:"feed"`
	From  string `json:"from"`
	Main  bool   `json:"main"` // it has the turn, or had it when it was lost
	Lost  bool   `json:"lost"`
	flaws        // in the last feedWindow
	Late  bool   `json:"late"` // it has passed over segments in that time

	skipped time.Duration // how long ago
}

// encoders follows those that call any member.
type encoders struct {
	between bool      // matches, so that what an encoder has dropped was of none
	at      time.Time // to which the times below are relative
	runs    map[string]*encoder
	refusal *refusal
	main    string // the last to be logged as such

	aired flaws // by whichever had the turn, since this origin started
}

type encoder struct {
	sighting
	totals []total // the last from before feedWindow, and all since
	gone   bool    // as last logged
}

type total struct {
	at time.Time
	flaws
}

// advance brings the times up to now.
func (e *encoders) advance(now time.Time) {
	passed := now.Sub(e.at)
	for _, run := range e.runs {
		run.sighting = run.after(passed)
	}
	if e.at = now; e.refusal != nil {
		e.refusal.Ago += passed
	}
	maps.DeleteFunc(e.runs, func(_ string, run *encoder) bool { return run.Heard > lossMemory })
}

// merge takes in a sighting, this member's or another's.
func (e *encoders) merge(now time.Time, s sighting) {
	e.advance(now)
	run := e.runs[s.Feed]
	if run == nil {
		if len(e.runs) >= mostEncoders {
			delete(e.runs, slices.MaxFunc(slices.Collect(maps.Values(e.runs)), func(a, b *encoder) int { return cmp.Compare(a.Heard, b.Heard) }).Feed)
		}
		run = &encoder{sighting: s, gone: true}
		e.runs[s.Feed] = run
	}
	if s.Heard < run.Heard {
		run.Heard, run.From = s.Heard, s.From
	}
	if s.Taken < run.Taken {
		run.Behind = s.Behind
	}
	run.Taken, run.Skipped = min(run.Taken, s.Taken), min(run.Skipped, s.Skipped)
	more := s.beyond(run.flaws)
	if run.flaws = run.plus(more); s.Feed == e.main {
		e.aired = e.aired.plus(more)
	}
	// A refusal is over once an encoder on that machine has started, and been heard.
	if r := e.refusal; r != nil && r.From == run.From && run.Began < r.Ago {
		e.refusal = nil
	}
}

func (e *encoders) refuse(now time.Time, r refusal) {
	e.advance(now)
	old := e.refusal
	mended := slices.ContainsFunc(slices.Collect(maps.Values(e.runs)), func(run *encoder) bool { return run.From == r.From && run.Began < r.Ago })
	if !mended && (old == nil || r.Ago < old.Ago && (old.Stranger || !r.Stranger || old.Ago > refusalMemory)) {
		e.refusal = &r
	}
}

// review logs each encoder's coming and going. It returns those that are sending, and those that have stopped with none in their place.
func (e *encoders) review(now time.Time, segment time.Duration, log *slog.Logger) (views []encoderView) {
	e.advance(now)
	// A standby's request is held for a segment or two, and one that must find another member takes as long again.
	silence := 3*segment + 2*time.Second
	runs := slices.SortedFunc(maps.Values(e.runs), func(a, b *encoder) int { return cmp.Or(cmp.Compare(b.Began, a.Began), cmp.Compare(a.Feed, b.Feed)) })
	if len(runs) == 0 {
		return nil
	}
	main := slices.MinFunc(runs, func(a, b *encoder) int { return cmp.Compare(a.Taken, b.Taken) })
	if main.Feed != e.main && main.Taken < silence {
		if e.main != "" {
			log.Warn("another encoder has taken over", "from", main.From, "feed", main.Feed, "after", e.main)
		}
		e.main = main.Feed
	}
	if r := e.refusal; r != nil && r.Ago > refusalMemory && min(main.Taken, main.Heard) < r.Ago {
		e.refusal = nil
	}

	heirs := slices.Clone(runs)
	for _, run := range runs {
		gone := run.Heard > silence
		if gone && !run.gone {
			log.Warn("an encoder has stopped sending", "from", run.From, "feed", run.Feed)
		} else if !gone && run.gone {
			log.Info("an encoder is sending", "from", run.From, "feed", run.Feed)
		}
		run.gone, run.totals = gone, append(run.totals, total{now, run.flaws})
		for len(run.totals) > 1 && now.Sub(run.totals[1].at) >= feedWindow {
			run.totals = run.totals[1:]
		}
		if i := slices.IndexFunc(heirs, func(h *encoder) bool { return h.Began < run.Heard }); gone && i >= 0 {
			heirs = slices.Delete(heirs, i, i+1)
			continue
		}
		views = append(views, encoderView{
			Feed: run.Feed, From: run.From, Lost: gone, Main: run.Feed == e.main || gone && run.Taken-run.Heard < 2*segment,
			flaws: run.beyond(run.totals[0].flaws), Late: run.Skipped < feedWindow, skipped: run.Skipped,
		})
	}
	return views
}

// behind returns how long after it was made the picture on air is shown, or 0 if that is not known.
func (e *encoders) behind() time.Duration {
	if run := e.runs[e.main]; run != nil {
		return run.Behind
	}
	return 0
}

// WatchIngest returns the ingest's handler, wrapped so that the dashboard sees what encoders say and are told.
func (d *Dashboard) WatchIngest(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		a, came := &answer{ResponseWriter: w, status: http.StatusOK}, time.Now()
		next.ServeHTTP(a, r)
		from, _, _ := net.SplitHostPort(r.RemoteAddr)
		feed, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, ingest.Path), "/")

		d.mu.Lock()
		defer d.mu.Unlock()
		switch a.status {
		case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusConflict:
			// An origin that takes no encoder says so whatever the token.
			stranger := a.status == http.StatusUnauthorized || a.status == http.StatusForbidden
			d.encoders.refuse(time.Now(), refusal{From: from, Reason: shorten(strings.TrimSpace(string(a.text))), Stranger: stranger})
			return
		}
		if r.Method != http.MethodPut || r.Header.Get("Layermesh-Leftover") != "" {
			return
		}
		s := sighting{Feed: shorten(feed), From: from, Taken: never, Skipped: never, flaws: parseHealth(r.Header.Get("Layermesh-Health"))}
		if a.status == http.StatusOK && !a.precedes(d.facts.Seq) {
			s.Taken, s.Behind = 0, a.behind(r.Header, time.Since(came))
			if skipped, _ := strconv.Atoi(r.Header.Get("Layermesh-Skipped")); skipped > 0 && !d.encoders.between {
				s.Skipped = 0
			}
			d.encoders.between = false
		} else if slices.Contains([]string{ledger.ErrOffAir.Error(), ledger.ErrBeforeStart.Error()}, strings.TrimSpace(string(a.text))) {
			d.encoders.between = true
		}
		d.encoders.merge(time.Now(), s)
	})
}

// parseHealth reads a header such as "dropped_ms=0, repeated_ms=40". What it cannot read counts as 0.
func parseHealth(header string) flaws {
	totals := map[string]time.Duration{}
	for item := range strings.SplitSeq(header, ",") {
		key, value, _ := strings.Cut(strings.TrimSpace(item), "=")
		if ms, err := strconv.ParseUint(value, 10, 40); err == nil {
			totals[key] = time.Duration(ms) * time.Millisecond
		}
	}
	return flaws{Dropped: totals["dropped_ms"], Frozen: totals["repeated_ms"] + totals["stalled_ms"], Silent: totals["silent_ms"]}
}

func shorten(s string) string { return strings.ToValidUTF8(s[:min(len(s), longestText)], "") }

// answer notes the status of a response, and its acknowledgement or the start of an error's text.
type answer struct {
	http.ResponseWriter
	status int
	text   []byte
}

func (a *answer) WriteHeader(status int) {
	a.status = status
	a.ResponseWriter.WriteHeader(status)
}

func (a *answer) Write(b []byte) (int, error) {
	if a.status == http.StatusOK || len(a.text) < longestText {
		a.text = append(a.text, b...)
	}
	return a.ResponseWriter.Write(b)
}

// Unwrap is for [http.ResponseController].
func (a *answer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

// behind returns how long after its first picture was made a segment is due, or 0 if the request, which took so long to answer, does not say.
func (a *answer) behind(request http.Header, took time.Duration) time.Duration {
	var ack ingest.Ack
	making, _ := strconv.ParseInt(request.Get("Layermesh-Making-Ms"), 10, 32)
	age, _ := strconv.ParseInt(request.Get("Layermesh-Age-Ms"), 10, 32)
	if making <= 0 || json.Unmarshal(a.text, &ack) != nil {
		return 0
	}
	return took + time.Duration(making+age+ack.DueMs-ack.NowMs)*time.Millisecond
}

// precedes reports whether it acknowledges a segment before that one, and so answers a repeat.
func (a *answer) precedes(seq uint32) bool {
	var ack ingest.Ack
	return json.Unmarshal(a.text, &ack) == nil && ack.Seq < seq
}
