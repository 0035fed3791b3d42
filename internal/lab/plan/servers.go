package plan

import (
	"fmt"
	"math"

	"layermesh/internal/core/servers"
)

// What real servers were measured to carry, less some slack. docs/results.md and journal/lone-trackers.md have the runs.
const (
	// doorPerMbps is the arrivals a second that an origin's own tracker takes, for each Mbps of upload up to doorMbps. It did 47 to 55.
	doorPerMbps, doorMbps = 48, 60
	// arrivalCores is what one arrival a second costs an origin.
	arrivalCores = 0.0022
	// trackerArrivals a second are what a standalone tracker takes, with trackerMbps and four cores.
	trackerArrivals, trackerMbps = 850, 100
	// relayKbps is the video that a relay with a line of 1 Gbps sends.
	relayKbps = 800_000
	// groupSize is left room for, among the servers that a broadcast may list.
	groupSize = 3
)

// Servers is what must be run.
type Servers struct {
	OriginCores int `json:"origin_cores"` // besides the encoder's
	Trackers    int `json:"trackers"`     // standalone, with a spare
	Relays      int `json:"relays"`       // of 1 Gbps
	// CDNGbps is what a CDN sends while everyone watches.
	CDNGbps float64 `json:"cdn_gbps"`
}

// Arrivals is how fast viewers come, and how fast the servers let them in.
type Arrivals struct {
	PerSecond       float64 `json:"per_second"`
	OriginPerSecond float64 `json:"origin_per_second"`   // what the origin alone admits, given the cores
	AdmitsPerSecond float64 `json:"admitted_per_second"` // what the planned servers do
	// FirstPictureS is the median wait of a newcomer when there is no rush. It is absent with a broadcaster's own player, or if none was timed.
	FirstPictureS float64 `json:"first_picture_s,omitempty"`
}

func relaysFor(kbps float64) int { return int(math.Ceil(kbps/relayKbps - 1e-6)) }

// door works out who lets the audience in, beside so many relays.
func door(a *Audience, b Broadcast, relays int) (in Arrivals, s Servers, notes []string) {
	in.PerSecond = float64(a.Viewers) * (1 - a.Televisions) / a.ArriveS
	in.OriginPerSecond = doorPerMbps * min(b.OriginMbps, doorMbps)
	s.Relays, s.OriginCores = relays, 2
	room := servers.Most - groupSize
	if relays > room {
		notes = append(notes, fmt.Sprintf("A broadcast can list only %d servers, so those relays must share addresses. A CDN suits so many better: try --cdn-fill all.", servers.Most))
	}
	if in.PerSecond <= in.OriginPerSecond {
		s.OriginCores = max(s.OriginCores, int(math.Ceil(in.PerSecond*arrivalCores))+1)
		in.AdmitsPerSecond = min(in.OriginPerSecond, math.Floor(float64(s.OriginCores-1)/arrivalCores))
		return in, s, notes
	}
	s.Trackers = min(int(math.Ceil(in.PerSecond/trackerArrivals))+1, room)
	in.AdmitsPerSecond = float64(s.Trackers-1) * trackerArrivals
	if in.AdmitsPerSecond < in.PerSecond {
		notes = append(notes, fmt.Sprintf("No more trackers can be listed, so newcomers will queue: it takes %.0f s to let them all in.", a.ArriveS*in.PerSecond/in.AdmitsPerSecond))
	} else if relays <= room && relays+s.Trackers > room {
		notes = append(notes, fmt.Sprintf("A broadcast can list only %d servers, so some of those relays must share addresses.", servers.Most))
	}
	return in, s, notes
}
