package swarm

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"
)

// News is told as often as it changes, and shown so that a cup final fills one screen.
const (
	tellEvery = time.Second
	showEvery = 5 * time.Second
)

// news is a host's last second.
type news struct {
	Viewers, Playing    int
	Layers              int // of those playing, added up
	Skipped             int // segments, by those present since they came
	Cores               float64
	TimerLag, PacketLag float64 // 99th percentiles, in milliseconds
	Leads               bool    // it is a member's host, and that leads the group
}

// showProgress passes on the host's news and, if it coordinates, prints everyone's.
func (h *host) showProgress(ctx context.Context, stdout io.Writer) {
	shown, leader := time.Duration(0), -1
	every(ctx, tellEvery, func() {
		text, _ := json.Marshal(h.news.Load()) // plain numbers
		all := h.member.Tell(ctx, text, showEvery)
		now := h.run.Now().Truncate(showEvery)
		if all == nil || now <= shown || ctx.Err() != nil {
			return
		}
		if shown == 0 {
			fmt.Fprintln(stdout, "  time  viewers  playing  layers  skipped      hosts   cores  timers late  on host  packets late")
		}
		shown = now
		sum, latest := addUp(all)
		fmt.Fprintf(stdout, "%5.0fs %8d %8d %7.2f %8d %10s %7.1f %9.0f ms %8d %10.0f ms\n",
			now.Seconds(), sum.Viewers, sum.Playing, float64(sum.Layers)/float64(max(sum.Playing, 1)), sum.Skipped,
			fmt.Sprint(len(all), "/", len(h.Hosts)), sum.Cores, sum.TimerLag, latest, sum.PacketLag)
		for rank, text := range all {
			if n := (news{}); json.Unmarshal(text, &n) == nil && n.Leads && rank != leader {
				leader = rank
				fmt.Fprintln(stdout, "The group's leader is host", rank)
				break
			}
		}
	})
}

// addUp sums the hosts' counts, and takes the worst of their lags. It also
// returns the rank of the host whose timers were latest.
func addUp(texts map[int][]byte) (sum news, latest int) {
	for rank, text := range texts {
		if n := (news{}); json.Unmarshal(text, &n) == nil {
			if n.TimerLag > sum.TimerLag {
				latest = rank
			}
			sum = news{
				sum.Viewers + n.Viewers, sum.Playing + n.Playing, sum.Layers + n.Layers, sum.Skipped + n.Skipped,
				sum.Cores + n.Cores, max(sum.TimerLag, n.TimerLag), max(sum.PacketLag, n.PacketLag), false,
			}
		}
	}
	return sum, latest
}
