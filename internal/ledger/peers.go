package ledger

import (
	"maps"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// beaconEvery is how often a member tells each other how it is.
	beaconEvery = 100 * time.Millisecond
	// outOfTouch is the silence after which a member is taken to be unreachable.
	outOfTouch = 400 * time.Millisecond
	// answerLife is how long after a beacon was sent an answer to it counts. Disks that go bad within so short a time do so at once.
	answerLife = time.Second
	// strangerLife is how long one who is not a member is answered after it has fallen silent.
	strangerLife = 5 * time.Second
)

// peer is what is known of another member, or of one that would be.
type peer struct {
	beacon                  // its last
	came      mesh.Time     // when that did
	heard     mesh.Time     // when anything last did
	token     uint64        // its latest
	roundTrip time.Duration // or 0
	spared    mesh.Time     // until when it is not shunned again
	flow      flow
	id        uint64 // raft's name for it
	farewell  uint64 // the number of the one that this member can vouch for, or 0
	again     bool   // more than one start of it has been heard from
}

// hasStopped reports whether the last that was heard from it was a farewell that this member can vouch for.
func (p *peer) hasStopped() bool { return p.Parting != 0 && p.farewell == p.Parting }

func (p *peer) hear(now mesh.Time, b beacon) {
	p.again = p.again || p.Boot != 0 && b.Boot != p.Boot
	if p.again {
		b.Stopped = farewell{}
	}
	if b.Parting != 0 && b.Parting != p.Parting {
		p.farewell = b.Parting
	} else if b.Boot != p.Boot && p.Parting == 0 {
		p.farewell = 0 // this is not its first start since
	}
	p.beacon, p.came, p.token = b, now, b.Token
}

// peers are the others, by address.
type peers map[string]*peer

func (ps peers) addresses() []string { return slices.Sorted(maps.Keys(ps)) }

func (ps peers) inTouch(now mesh.Time, address string) bool {
	p := ps[address]
	return p != nil && now < p.heard+outOfTouch
}

func (ps peers) isUpgraded(now mesh.Time, address string) bool {
	return ps.inTouch(now, address) && ps[address].Release >= thisRelease
}

// makeMajority reports whether enough of the members are in touch, with this one, to commit anything.
func (ps peers) makeMajority(now mesh.Time, members []string) bool {
	n := 1
	for _, address := range members {
		if ps.inTouch(now, address) {
			n++
		}
	}
	return n >= majority(members)
}

// running returns how many of the given members, other than this one, are in touch, have caught up, can save, and are keeping up.
func (ps peers) running(now mesh.Time, members []string) (n int) {
	for _, m := range members {
		if ps.inTouch(now, m) && ps[m].Running && !ps[m].Failing && !ps[m].Behind {
			n++
		}
	}
	return n
}

// answers returns the beacons that were sent after their senders had heard from a boot, and not long ago.
func (ps peers) answers(now mesh.Time, boot uint64) map[string]*beacon {
	found := map[string]*beacon{}
	for address, p := range ps {
		if p.Echo.Boot == boot && now < p.Echo.Sent+answerLife {
			found[address] = &p.beacon
		}
	}
	return found
}

func majority(members []string) int { return len(members)/2 + 1 }
