package dashboard

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/tracker"
)

// SharePath is where, on the port between members, each asks the others what they know.
const SharePath = "/dashboard"

// memberSilence is how long a member may leave that unanswered before it counts as down.
const memberSilence = 3 * Interval

// Member is one of a group, as the operator is shown it. One that does not answer has no status.
type Member struct {
	Address     string  `json:"address"`
	Leader      bool    `json:"leader"`
	Status      Status  `json:"status"`
	Problem     string  `json:"problem"`
	Seq         uint32  `json:"seq"`
	Children    int     `json:"children"`
	Upload      float64 `json:"upload"`
	UploadLimit float64 `json:"upload_limit"`

	// These are for the doctor. Skew is by how much its machine's clock is ahead of this one's.
	Machine   string            `json:"machine"`
	Settings  map[string]string `json:"settings"`
	RoundTrip time.Duration     `json:"round_trip_ns"`
	Skew      time.Duration     `json:"skew_ns"`
}

// share is what one member knows, and the others do not.
type share struct {
	Self     Member
	Wall     time.Time
	Encoders []sighting
	Refusal  *refusal
	Relays   []sharedReport // those that were posted to it
	Keys     map[string][]string
	Savings  savings
	Census   *tracker.Census
}

type sharedReport struct {
	Relay
	Ago time.Duration
}

// member is another one.
type member struct {
	view   Member
	heard  time.Time // or when it was first asked
	census *tracker.Census
	asking bool
	trips  []trip // the latest few
}

// trip is one question and its answer. The quickest of tripMemory says most, since the rest were held up.
type trip struct{ took, skew time.Duration }

const tripMemory = 5

func (d *Dashboard) self(upload float64) Member {
	s := d.latest
	d.refresh(&s)
	return Member{
		Address: s.Self, Status: s.Status, Problem: s.Problem, Seq: s.Seq, Children: s.Children, Upload: upload, UploadLimit: s.UploadLimit,
		Machine: s.Machine, Settings: s.Settings,
	}
}

// members returns them all, but for any that has had no time to answer yet.
func (d *Dashboard) members(now time.Time, upload float64) (views []Member) {
	for _, address := range d.latest.Members {
		view := Member{Address: address, Problem: d.latest.Unreached[address]}
		switch m := d.others[address]; {
		case address == d.latest.Self:
			view = d.self(upload)
		case m == nil, now.Sub(m.heard) <= memberSilence && m.view.Status == "":
			continue
		case now.Sub(m.heard) <= memberSilence:
			view = m.view
		}
		view.Leader = address == d.latest.Leader
		views = append(views, view)
	}
	if d.latest.isOutsider() {
		views = append(views, d.self(upload))
	}
	return views
}

// Shares returns the handler for [SharePath]. It checks no credentials, so only members may reach it.
func (d *Dashboard) Shares() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		d.mu.Lock()
		now, out := time.Now(), share{Wall: time.Now(), Savings: d.savings, Keys: map[string][]string{}}
		if len(d.history) > 0 {
			out.Self = d.self(d.history[len(d.history)-1].own)
		}
		out.Census = d.wholeCensus(now)
		d.encoders.advance(now)
		for _, e := range d.encoders.runs {
			out.Encoders = append(out.Encoders, e.sighting)
		}
		if r := d.encoders.refusal; r != nil {
			out.Refusal = new(*r)
		}
		for _, r := range d.relays.runs {
			if r.posted && now.Before(r.lapses) {
				out.Relays = append(out.Relays, sharedReport{r.Relay, now.Sub(r.heard)})
			}
		}
		for address, l := range d.relays.listed {
			out.Keys[address] = slices.Clone(l.keys)
		}
		d.mu.Unlock()
		json.NewEncoder(w).Encode(out) // a member that misses it asks again
	})
}

// askMembers asks each that is not being asked already, so that one which hangs holds up no other.
func (d *Dashboard) askMembers(ctx context.Context, client *http.Client, tasks *sync.WaitGroup) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.others, func(address string, _ *member) bool { return !slices.Contains(d.latest.Members, address) })
	for _, address := range d.latest.Members {
		if d.others[address] == nil {
			d.others[address] = &member{heard: time.Now()}
		}
		if m := d.others[address]; address != d.latest.Self && !m.asking {
			m.asking = true
			tasks.Go(func() {
				asked := time.Now()
				s, err := askMember(ctx, client, address)
				took := time.Since(asked)
				d.mu.Lock()
				defer d.mu.Unlock()
				if m.asking = false; err == nil && s.Self.Status != "" {
					m.view, m.census, m.heard = s.Self, s.Census, time.Now()
					m.trips = append(m.trips[max(len(m.trips)+1-tripMemory, 0):], trip{took, s.Wall.Sub(asked.Add(took / 2))})
					best := slices.MinFunc(m.trips, func(a, b trip) int { return cmp.Compare(a.took, b.took) })
					m.view.Address, m.view.RoundTrip, m.view.Skew = address, best.took, best.skew
					d.learn(s, asked)
					d.facts.Members = d.members(m.heard, d.history[len(d.history)-1].own)
				}
			})
		}
	}
}

func askMember(ctx context.Context, client *http.Client, address string) (s share, err error) {
	ctx, cancel := context.WithTimeout(ctx, memberSilence)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+SharePath, nil)
	if err != nil {
		return s, err
	}
	reply, err := client.Do(request)
	if err != nil {
		return s, err
	}
	defer reply.Body.Close()
	err = json.NewDecoder(reply.Body).Decode(&s)
	return s, err
}

// learn takes in a share. Its times count from when it was asked for, so that news cannot grow fresher by being passed round.
func (d *Dashboard) learn(s share, asked time.Time) {
	now := time.Now()
	for _, e := range s.Encoders {
		if e = e.after(now.Sub(asked)); e.Heard < lossMemory {
			d.encoders.merge(now, e)
		}
	}
	if r := s.Refusal; r != nil {
		r.Ago += now.Sub(asked)
		d.encoders.refuse(now, *r)
	}
	for _, r := range s.Relays {
		if r.isSound(d.latest.Tag) {
			d.relays.take(r.Relay, asked.Add(-r.Ago), postLasts, false)
		}
	}
	for address, keys := range s.Keys {
		if l := d.relays.listed[address]; l != nil {
			for _, key := range keys {
				if len(l.keys) < mostServers && !slices.Contains(l.keys, key) {
					l.keys = append(l.keys, key)
				}
			}
		}
	}
	d.savings.adopt(s.Savings)
}
