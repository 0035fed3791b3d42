package origin

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"layermesh/internal/programs/origin/seat"
)

// A channel is resting if it has a broadcast in the data folder, but is off, or has lost its table. Its ledger is closed, so no command reaches it.

const (
	// restingPath is where a member tells the others of its own.
	restingPath = "/resting"
	// restingWithin is how long one has to do so. A dead member must not hold up its own replacement.
	restingWithin = 2 * time.Second
)

// resting returns this member's.
func (s *Server) resting() []string {
	return slices.DeleteFunc(s.home.Stored(), func(name string) bool { return s.named(name) != nil })
}

func (c *Channel) serveResting(w http.ResponseWriter, _ *http.Request) {
	json.NewEncoder(w).Encode(c.house.resting())
}

// restingAnywhere returns those of every member that answers, since one that was rebuilt may never have had them.
func (c *Channel) restingAnywhere(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, restingWithin)
	defer cancel()
	others := c.seat.Others()
	found := make([][]string, len(others))
	var asking sync.WaitGroup
	for i, member := range others {
		asking.Go(func() { found[i] = askResting(ctx, c.seat, member) })
	}
	asking.Wait()
	all := append(slices.Concat(found...), c.house.resting()...)
	slices.Sort(all)
	return slices.Compact(all)
}

func askResting(ctx context.Context, at *seat.Seat, member string) (names []string) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, member+restingPath, nil) // a member's address has been checked
	reply, err := at.Client().Do(request)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	_ = json.NewDecoder(reply.Body).Decode(&names) // what is not a list names none
	return names
}
