package hls

import (
	"net/http"
	"time"
)

// A server that is in doubt lets a cache try another first. It refuses only a cache that says how far it has got, since
// any other proxy would pass the refusal on, and players give up after a few. Such a proxy is kept waiting instead.

const (
	// resortHeader is how a cache says that.
	resortHeader = "Layermesh-Last-Resort"
	// moveOnWait is longer than a cache with other servers is to wait for one.
	moveOnWait = 1200 * time.Millisecond
)

// A resort is how far a cache has had to lower its sights.
type resort int

const (
	firstTry  resort = iota
	makeDo           // every server has refused
	evenStale        // every one has refused that too, or there is no such cache
)

func proxied(r *http.Request) bool {
	return r.Header.Get("X-Forwarded-For")+r.Header.Get("Forwarded")+r.Header.Get("Via") != ""
}

func resortOf(r *http.Request) resort {
	switch r.Header.Get(resortHeader) {
	case "0":
		return firstTry
	case "1":
		return makeDo
	}
	return evenStale
}

// graceOf returns how long to hold back an answer that another server might better.
func graceOf(r *http.Request) time.Duration {
	if proxied(r) && r.Header.Get(resortHeader) == "" {
		return moveOnWait
	}
	return 0
}
