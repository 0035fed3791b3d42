package dashboard

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
)

// visitTrackers asks each listed tracker whether it is working, and counts the visits in a row at which it has not been.
func (d *Dashboard) visitTrackers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, visitEvery)
	defer cancel()
	d.mu.Lock()
	addresses := d.latest.Trackers
	maps.DeleteFunc(d.trackers, func(address string, _ int) bool { return !slices.Contains(addresses, address) })
	d.mu.Unlock()
	var visits sync.WaitGroup
	for _, address := range addresses {
		visits.Go(func() {
			works := trackerWorks(ctx, d.Client, address)
			d.mu.Lock()
			defer d.mu.Unlock()
			if d.trackers[address]++; works {
				d.trackers[address] = 0
			}
		})
	}
	visits.Wait()
}

func trackerWorks(ctx context.Context, client *http.Client, address string) bool {
	health, _ := url.JoinPath(address, "healthz") // a link's addresses have been parsed before
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, health, nil)
	if err != nil {
		return false
	}
	reply, err := client.Do(request)
	if err != nil {
		return false
	}
	reply.Body.Close()
	return reply.StatusCode == http.StatusOK
}

// downTrackers returns the addresses of those that have missed too many visits.
func (d *Dashboard) downTrackers() []string {
	return slices.DeleteFunc(slices.Clone(d.latest.Trackers), func(address string) bool { return d.trackers[address] < missedVisits })
}

func judgeTrackers(f facts) (found []Finding) {
	for _, address := range f.DownTrackers {
		found = append(found, finding(TrackerDown, Warn, "Tracker down", "The tracker at %s does not answer, or no origin is connected to it.", address).about(address).
			so("Start it with this broadcast's link, or take it off the list."))
	}
	return found
}
