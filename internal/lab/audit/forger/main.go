// Forger is the audit's hostile neighbour: a real viewer that earns some trust, then
// doctors what it serves, and comes back under a new address. It is a program apart
// because it needs the product's code, which the audit may not import.
//
// It prints a line for each frame that it doctors.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/viewer"
)

const (
	// honestFor is long enough to be given children, and life for them all to have been lied to.
	honestFor = 6 * time.Second
	life      = 12 * time.Second
	upload    = 4 * mesh.Mbps
)

func main() {
	var decoys []netip.AddrPort
	flag.Func("name", "an address to add to each of its offers", func(s string) error {
		at, err := netip.ParseAddrPort(s)
		decoys = append(decoys, at)
		return err
	})
	// Withholding tests a parent that gives nothing wrong, and so is never caught out by a signature. It is off because the forger's first
	// job is to forge. Turn it on in a plan about starved children. No gain was measured. See journal/bugs/sec-5.md.
	withholds := flag.Bool("withhold", false, "drop frames instead of changing them")
	flag.Parse()
	link, err := streamlink.Parse(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	for turn := rand.N(4); ; turn++ {
		stack, err := rtc.Listen(rtc.Config{Listen: ":0"})
		if err != nil {
			log.Fatal(err)
		}
		f := &forger{manifests: turn%2 == 0, replays: turn%4 < 2, withholds: *withholds, from: time.Now().Add(honestFor), earlier: map[int][]byte{}}
		v := viewer.JoinThrough(prier{stack, decoys}, link, peer.Config{Upload: upload}, blind{},
			func(e *transport.Endpoint) mesh.Network {
				f.Network = e
				return f
			})
		time.Sleep(life)
		v.Leave()
		stack.Close()
	}
}

// forger changes manifests or blocks as they leave: by one bit, or for authentic ones that belong elsewhere. Or it drops them.
type forger struct {
	mesh.Network
	manifests, replays bool
	withholds          bool
	from               time.Time
	earlier            map[int][]byte // the first that it sent of each length
}

func (f *forger) Send(to mesh.Addr, frame mesh.Frame) {
	if n := len(frame.Body); n > 0 && wire.Bulk(frame) != f.manifests {
		earlier := f.earlier[n]
		switch {
		case time.Now().Before(f.from):
			if earlier == nil {
				f.earlier[n] = frame.Body
			}
		case f.withholds:
			fmt.Println("withheld")
			return
		case f.replays && earlier != nil && !slices.Equal(earlier, frame.Body):
			frame.Body = earlier
			fmt.Println("replayed")
		default:
			frame.Body = slices.Clone(frame.Body)
			frame.Body[rand.N(n)] ^= 1 << rand.N(8)
			fmt.Println("changed")
		}
	}
	f.Network.Send(to, frame)
}

// prier is a stack whose offers and answers name other addresses beside its own.
type prier struct {
	*rtc.Stack
	decoys []netip.AddrPort
}

func (p prier) Connect(offer *transport.Description, ev transport.Events) transport.Conn {
	described := ev.Described
	ev.Described = func(d transport.Description, complete bool) {
		d.Candidates = slices.Clone(d.Candidates)
		for _, at := range p.decoys {
			d.Candidates = append(d.Candidates, transport.Candidate{IP: at.Addr(), Port: at.Port()})
		}
		described(d, complete)
	}
	return p.Stack.Connect(offer, ev)
}

type blind struct{}

func (blind) Play(mesh.Time, peer.Play)       {}
func (blind) Status(mesh.Time, status.Reason) {}
