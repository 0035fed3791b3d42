// Stranger plays the public to a broadcast on this machine: one of the attacks of
// docs/security.md, or a crowd of browsers. The tests in the folder above run it as a
// process of its own. It sends nothing off the machine, and stops by itself.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"net/url"
	"sync"
	"time"

	"layermesh/internal/streamlink"
)

// run is one part, played until its context ends.
type run struct {
	context.Context
	link    streamlink.Link
	address string // of the first tracker
	sources int
	rate    int
	length  time.Duration
}

// Each part reports how much it got done.
var parts = map[string]func(*run) string{
	"idle-connections": (*run).holdConnections,
	"unread-replies":   (*run).readNothing,
	"mute-identities":  (*run).poseAsMany,
	"false-reports":    (*run).lieToTheCensus,
	"prying-offers":    (*run).offerLoopback,
	"babble":           (*run).babble,
	"crowd":            (*run).kickOff,
}

func main() {
	var r run
	flag.IntVar(&r.sources, "sources", 1, "how many IP addresses an attack comes from")
	flag.IntVar(&r.rate, "rate", 1100, "arrivals a second, for a crowd")
	flag.DurationVar(&r.length, "for", 10*time.Second, "how long it lasts")
	if flag.Parse(); flag.NArg() != 2 || parts[flag.Arg(0)] == nil {
		log.Fatal("usage: stranger [flags] PART LINK")
	}
	r.link = must(streamlink.Parse(flag.Arg(1)))
	r.address = must(url.Parse(r.link.Trackers[0])).Host
	if at, err := netip.ParseAddrPort(r.address); err != nil || !at.Addr().IsLoopback() {
		log.Fatal("the tracker must be at a loopback address")
	}
	var stop func()
	r.Context, stop = context.WithTimeout(context.Background(), r.length)
	defer stop()
	fmt.Println(parts[flag.Arg(0)](&r))
}

// many starts n strangers at so many a second, from each source in turn, and waits for them.
func (r *run) many(n, perSecond int, play func(i int, from source)) {
	var all sync.WaitGroup
	for i, began := 0, time.Now(); i < n && r.Err() == nil; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
		all.Go(func() { play(i, nthSource(i%r.sources)) })
	}
	all.Wait()
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
