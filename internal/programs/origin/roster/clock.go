package roster

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"layermesh/internal/core/bounds"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/network/node"
	"layermesh/internal/network/objects"
)

const (
	// AskTimeFor is all that a tracker that is down can add to a reboot.
	askTimeFor = time.Second
	// longestReading is ample for the time and every bulletin, in case the address is something else's.
	longestReading = (stream.Topics + 1) * stream.MaxBulletinLen
)

// TrackersTime returns, for an origin that is alone and has been rebooted, how far the time that the lone trackers have kept is ahead of [node.Now].
//
// Their word is not signed, so it is taken only where a lie can do no more than hide an outage: never forward, never to before
// the last segment, never on a disk that must reckon its numbers by the clock, and never where tickets expire by it.
func (r *Roster) TrackersTime(ctx context.Context) (ahead bounds.Interval, known bool) {
	st := r.ledger.Status()
	if st.Timed || !st.Serving || st.Last.Seq == 0 || r.template.Issuer != nil {
		return ahead, false
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeFor)
	defer cancel()
	trackers := r.Wanted(st).Addresses(servers.Tracker)
	readings := make([]*bounds.Interval, len(trackers))
	var asking sync.WaitGroup
	for i, address := range trackers {
		asking.Go(func() { readings[i] = AskTime(ctx, r.Client, r.template.Stream, address) })
	}
	asking.Wait()
	var likely []bounds.Interval
	for _, told := range slices.DeleteFunc(readings, func(told *bounds.Interval) bool { return told == nil }) {
		if now := node.Now(); now+told.Most >= st.Last.Due-st.Format.Delay-st.Format.Segment && now+told.Least <= min(st.Last.Due+ledger.ClockMemory, r.ledger.Status().Time) {
			likely = append(likely, *told)
		}
	}
	if len(likely) == 0 || r.ledger.Status().Timed {
		return ahead, false
	}
	return bounds.Agree(likely...), true
}

// AskTime returns how far a lone tracker takes the broadcast's clock to be ahead of [node.Now], or nil.
func AskTime(ctx context.Context, client *http.Client, id stream.Identity, address string) *bounds.Interval {
	asked := node.Now()
	reading := askNow(ctx, client, id, address)
	if reading == nil {
		return nil
	}
	return &bounds.Interval{Least: reading.Earliest - node.Now(), Most: reading.Latest + time.Millisecond - asked}
}

// askNow returns what a lone tracker or a relay knows of the broadcast, or nil.
func askNow(ctx context.Context, client *http.Client, id stream.Identity, address string) *cdn.Reading {
	folder := objects.Names{Tag: id.Tag()}.Folder(objects.Manifest)
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(address, "/")+folder+objects.NowName, nil)
	if err != nil {
		return nil
	}
	resp, err := client.Do(r)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(resp.Body, longestReading)) // one that was cut short is refused below
	reading, err := cdn.DecodeReading(body)
	if err != nil || resp.StatusCode != http.StatusOK || reading.Earliest > reading.Latest {
		return nil
	}
	return &reading
}
