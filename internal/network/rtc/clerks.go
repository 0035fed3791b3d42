package rtc

import (
	"runtime"
	"time"

	"github.com/pion/stun/v4"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/node"
)

const (
	// Sending an answer takes 30 µs, and the largest upload allows 25,000 a second. So there are up to mostClerks for each kind of work.
	mostClerks = 4
	// mostErrands is a tenth of a second of the largest rush. Whoever waits much longer turns to a socket.
	mostErrands = 1024
)

// clerks do whatever a port's reader would have to wait for: the door's lock, and the kernel. A reader that falls behind loses packets
// of every kind, of visits that have been paid for and of video too, and the viewers who then hear nothing call again.
type clerks struct {
	errands chan errand
	late    func(time.Duration) // is told how long each has waited
}

type errand struct {
	came    mesh.Time
	request *stun.Message
	deal    func(*stun.Message)
}

// newClerks returns some that work until closed is.
func newClerks(closed <-chan struct{}, late func(time.Duration)) clerks {
	c := clerks{make(chan errand, mostErrands), late}
	for range min(runtime.GOMAXPROCS(0), mostClerks) {
		go c.work(closed)
	}
	return c
}

func (c clerks) work(closed <-chan struct{}) {
	for {
		select {
		case e := <-c.errands:
			c.late(node.Now() - e.came)
			e.deal(e.request)
		case <-closed:
			return
		}
	}
}

// hand has one deal with a copy of a request, which came no sooner than some time. If too many are waiting it is lost, and hand reports false.
func (c clerks) hand(came mesh.Time, request *stun.Message, deal func(*stun.Message)) bool {
	own := new(stun.Message)
	return len(c.errands) < mostErrands && request.CloneTo(own) == nil && offerTo(c.errands, errand{came, own, deal})
}
