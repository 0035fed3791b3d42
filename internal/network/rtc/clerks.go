package rtc

import (
	"runtime"

	"github.com/pion/stun/v4"
)

const (
	// Sending an answer takes 30 µs, and the largest upload allows 25,000 a second. So there are up to mostClerks for each kind of work.
	mostClerks = 4
	// mostErrands is a tenth of a second of the largest rush. Whoever waits much longer turns to a socket.
	mostErrands = 1024
)

// clerks do whatever a port's reader would have to wait for: the door's lock, and the kernel. A reader that falls behind loses packets
// of every kind, of visits that have been paid for and of video too, and the viewers who then hear nothing call again.
type clerks chan func()

// newClerks returns some that work until closed is.
func newClerks(closed <-chan struct{}) clerks {
	c := make(clerks, mostErrands)
	for range min(runtime.GOMAXPROCS(0), mostClerks) {
		go c.work(closed)
	}
	return c
}

func (c clerks) work(closed <-chan struct{}) {
	for {
		select {
		case errand := <-c:
			errand()
		case <-closed:
			return
		}
	}
}

// hand has one deal with a copy of a request. If too many are waiting it is lost, and hand reports false.
func (c clerks) hand(request *stun.Message, deal func(*stun.Message)) bool {
	own := new(stun.Message)
	return len(c) < cap(c) && request.CloneTo(own) == nil && offerTo(c, func() { deal(own) })
}
