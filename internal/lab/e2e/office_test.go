//go:build netns

package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/rig"
)

var (
	officeWatchers = flag.Int("office-watchers", 12, "how many copies of watch run in the office")
	officeBrowsers = flag.Int("office-browsers", 3, "and how many of Chromium")
	officeOutside  = flag.Int("office-outside", 6, "how many viewers are at home")
	browsersFirst  = flag.Bool("office-browsers-first", false, "the browsers come before the others, so that one of them fetches for the office")
)

// office is computers on one network, behind one router. Like many, that does not pass a packet back in to its own public address.
type office struct {
	*home
	desks int
}

const (
	officeNumber = 100
	officeKbps   = 20_000
)

func newOffice(t *testing.T, kbps int) *office {
	o := &office{home: newHome(t, officeNumber, kbps, 10*time.Millisecond, false)}
	// A bridge with no address of its own changes it as desks are added, and some would go on sending to the old one.
	shell(t, o.router, `ip link add name floor address 02:00:00:00:00:01 type bridge mcast_snooping 0; ip addr del 192.168.1.1/24 dev lan
		ip addr add 192.168.1.1/24 dev floor; ip link set lan master floor; ip link set floor up`)
	shape(t, o.router, "wan", kbps, 200*time.Millisecond)
	shape(t, nil, fmt.Sprint("home", officeNumber), kbps, 200*time.Millisecond)
	return o
}

// desk adds a computer.
func (o *office) desk() *home {
	o.desks++
	device := fmt.Sprint("desk", o.desks)
	computer := on(o.t, o.router...).Attach(device, fmt.Sprint("192.168.1.", 1+o.desks), "192.168.1.1")
	shell(o.t, o.router, "ip link set %s master floor", device)
	return &home{t: o.t, computer: computer.Enter}
}

// bytesPlayed returns the size of the layers that a copy of watch has played since a time.
func bytesPlayed(v *viewer, t time.Time) (bytes float64) {
	for _, p := range v.Plays(t) {
		bytes += float64(p.Bytes)
	}
	return bytes
}

// crossed returns the bytes that have come in by the line and gone out, as the kernel has counted them.
func (o *office) crossed() (in, out float64) {
	var links []struct {
		Stats64 struct{ Rx, Tx struct{ Bytes float64 } }
	}
	if err := json.Unmarshal(shell(o.t, o.router, "ip -s -j link show dev wan"), &links); err != nil {
		o.t.Fatal(err)
	}
	return links[0].Stats64.Rx.Bytes, links[0].Stats64.Tx.Bytes
}

// Known issue busy-mate (sites): A viewer whose computer is short of CPU for a few seconds can take its office's network for a
// slow one, and fetch from outside for two minutes. To see it, run `make test-office` on two busy cores.

func TestAnOfficeBehindOneNATDrawsOneCopyAndOutlivesItsImporters(t *testing.T) {
	const (
		mostCopies    = 2.5
		settling      = 25 * time.Second
		measuring     = 30 * time.Second
		top           = "3"
		importerBytes = 500_000 // a third of the base, in that time
	)
	startInternet(t)
	b := newBroadcast(t, []int{400, 1200, 2400}, 5)
	b.filmed, b.command = true, []string{program, "origin", "--data", t.TempDir(), "--listen", serverIP + ":8080", "--upload-mbps", b.mbps(5)}
	b.env = []string{"LAYERMESH_ORIGIN_ICE=" + stunServer, "LAYERMESH_ORIGIN_PUBLIC_IPS=" + serverIP, "LAYERMESH_ORIGIN_PAGE=" + hostPage(t)}
	b.start()
	b.film(nil, "--layers-kbps", "400,1200,2400")
	for i := range *officeOutside {
		b.watch(newHome(t, 1+i, 6000, 15*time.Millisecond, false).computer)
	}

	o := newOffice(t, officeKbps)
	var staff []*viewer
	desks := map[*viewer]*home{}
	hire := func(open func(*home) *viewer) {
		desk := o.desk()
		v := open(desk)
		staff, desks[v] = append(staff, v), desk
	}
	arrivals := []func(){
		func() {
			for range *officeWatchers {
				hire(func(desk *home) *viewer { return b.watch(desk.computer) })
			}
		},
		func() {
			for range *officeBrowsers {
				hire(func(desk *home) *viewer { return &desk.browse(b.link, time.Now()).viewer })
			}
		},
	}
	if *browsersFirst {
		slices.Reverse(arrivals)
	}
	for _, arrive := range arrivals {
		arrive()
		b.await(staff, "[1-3]", "after joining")
	}
	time.Sleep(settling)
	hired := slices.Clone(staff)
	imported := map[*viewer]func() []rig.Count{} // what has reached each desk from outside the office
	for v, desk := range desks {
		imported[v] = on(t, desk.computer...).Filter("desk", "input", "ip saddr 198.18.0.0/16 counter")
	}

	// measure holds the office to its promises for a while, in which something may be done to it.
	measure := func(when string, leastAtTop float64, meanwhile func()) {
		began := time.Now()
		inBefore, outBefore := o.crossed()
		meanwhile()
		time.Sleep(measuring)
		in, out := o.crossed()
		var all string
		var oneCopy float64
		for i, v := range staff {
			layers := v.Layers(began)
			if all, oneCopy = all+layers, max(oneCopy, bytesPlayed(v, began)); strings.Contains(layers, "0") || len(layers) < int(measuring.Seconds())-2 {
				t.Errorf("%s, viewer %d lost some of the base: %s", when, i, layers)
			}
			if strings.Trim(layers, top) != "" {
				t.Logf("    viewer %d played %s", i, layers)
			}
		}
		in, out = (in-inBefore)/oneCopy, (out-outBefore)/oneCopy
		atTop := float64(strings.Count(all, top)) / float64(len(all))
		t.Logf("%s: %d viewers drew %.2f copies of %.1f Mbps in and sent %.2f out, and played %.1f%% at the top layer", when, len(staff), in, oneCopy*8e-6/measuring.Seconds(), out, 100*atTop)
		if in > mostCopies || out > mostCopies || atTop < leastAtTop {
			t.Errorf("%s, that is over %v copies, or under %v at the top", when, mostCopies, leastAtTop)
		}
	}
	measure("in calm", 0.98, func() {})
	measure("as the importers crash", 0.7, func() {
		before := len(staff)
		staff = slices.DeleteFunc(staff, func(v *viewer) bool {
			imports := imported[v]()[0].Bytes > importerBytes
			if imports {
				t.Logf("    killing viewer %d of %d", slices.Index(hired, v), len(hired))
				v.Kill()
			}
			return imports
		})
		if len(staff) == before {
			t.Fatal("nobody was fetching from outside")
		}
	})
	measure("afterwards", 0.98, func() {})
}

func TestAnOfficeWithTooFewSharersStillPlaysTheTopLayer(t *testing.T) {
	const (
		keepers  = 7 // of whom the sharer can feed three
		fastKbps = 200_000
		climbing = 30 * time.Second // those who share nothing add a layer as they can pay to ask for it
	)
	startInternet(t)
	b := newBroadcast(t, []int{400, 1200, 2400}, 15, "--listen", serverIP+":8080")
	b.env = append(b.env, "LAYERMESH_ORIGIN_ICE="+stunServer, "LAYERMESH_ORIGIN_PUBLIC_IPS="+serverIP)
	b.start()
	o := newOffice(t, fastKbps)
	staff := []*viewer{b.watch(o.desk().computer, "--upload-mbps", "25")}
	b.await(staff, "3", "alone")
	for range keepers {
		staff = append(staff, b.watch(o.desk().computer, "--no-upload"))
	}
	time.Sleep(climbing)
	began := time.Now()
	inBefore, _ := o.crossed()
	time.Sleep(150 * time.Second) // in which they look for room inside again
	in, _ := o.crossed()
	for i, v := range staff {
		layers := v.Layers(began)
		if t.Logf("viewer %d played %s", i, v.Layers(time.Time{})); strings.Count(layers, "3") < len(layers)*97/100 {
			t.Errorf("viewer %d had the top layer too seldom", i)
		}
	}
	copies := (in - inBefore) / bytesPlayed(staff[0], began)
	if t.Logf("they drew %.2f copies", copies); copies > keepers {
		t.Error("the sharer fed next to nobody")
	}
}
