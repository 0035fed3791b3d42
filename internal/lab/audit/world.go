//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
)

// Every process has a host: a network namespace, joined to the others by a
// router in the audit's own. Viewers take the low numbers.
const (
	trackerHost = 21 + crowdSize + iota
	originHost
	twinHost
	relayHost
	otherRelayHost
	publicHost // the only one whose address is not private
	memberHost // the first of a group
	routerHost = memberHost + mostMembers
	hostCount  = routerHost + 1
)

func network(host int) string {
	if host == publicHost {
		return "198.18.0"
	}
	return fmt.Sprint("10.9.", host)
}

func address(host int) string { return network(host) + ".2" }

// world is all that a plan acts on. It starts each kind of node, and its parts make the faults.
type world struct {
	*processes
	encoder *encoder
	router  *router
	disk    *originDisk
	group   *group
	lives   [hostCount]int
}

// perform runs the plan, and writes its record.
func perform(p *plan, program, path string) error {
	if interfaces, _ := net.Interfaces(); len(interfaces) == 0 || interfaces[0].Flags&net.FlagUp != 0 {
		return errors.New("this is not a new network namespace; run `make audit`")
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	r := &recorder{out: json.NewEncoder(f)}
	ps := &processes{recorder: r, plan: p, settings: p.settings, program: program, logs: filepath.Dir(path)}
	e := newEncoder(r, p, originHost)
	w := &world{processes: ps, encoder: e, router: &router{ps}, disk: &originDisk{r, p, e}, group: &group{ps, e}}
	w.router.build()
	shell("%s keygen %s >/dev/null", program, keyFile)
	w.disk.makeDisk()
	go w.watchClock()
	go w.router.countUploads()
	p.play(w)
	w.note(event{Kind: ended})
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

// must ends a run that the audit itself cannot carry out.
func must(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit: cannot go on:", err)
		os.Exit(2)
	}
}

func shell(format string, args ...any) {
	cmd := exec.Command("sh", "-ec", fmt.Sprintf(format, args...))
	cmd.Stderr = os.Stderr
	must(cmd.Run())
}

func (w *world) startOrigin() {
	args := []string{"origin", "--data", dataDir, "--key", keyFile, "--name", "audit", "--upload-mbps", mbps(w.plan.originKbps),
		"--listen", address(originHost) + ":8080", "--admin", address(originHost) + ":8081"}
	first, link := w.link == "", make(chan string, 1)
	if first {
		args = append(args, "--new")
	}
	w.start(originHost, origin, w.plan.originKbps, func(line []byte) {
		w.note(event{Kind: linked, Text: string(line)})
		link <- string(line)
	}, args...)
	if first {
		select {
		case w.link = <-link:
		case <-w.running[originHost].gone:
			must(errors.New("the origin did not start; see origin.log"))
		}
	}
}

func (w *world) startTracker() {
	w.start(trackerHost, "tracker", 0, ignore, "tracker", w.link)
}

func (w *world) startRelay(host int, flags ...string) {
	const kbps = 20_000
	w.lives[host]++
	w.start(host, fmt.Sprintf("relay%d.%d", host-relayHost, w.lives[host]), kbps, ignore,
		append([]string{"relay", w.link, "--listen", address(host) + ":8083", "--upload-mbps", mbps(kbps)}, flags...)...)
}

func (w *world) startViewer(host, kbps int, flags ...string) {
	w.lives[host]++
	name, upload := fmt.Sprintf("v%02d.%d", host, w.lives[host]), "--upload-mbps="+mbps(kbps)
	if kbps == 0 {
		upload = "--no-upload"
	}
	w.start(host, name, kbps, func(text []byte) {
		var line struct {
			AtMs   int64 `json:"at_ms"`
			Status struct{ State, Reason string }
			Missed *struct {
				DueMs int64 `json:"due_ms"`
			}
			Play *struct {
				Seq, Layers int
				DueMs       int64 `json:"due_ms"`
				SHA256      string
			}
		}
		if json.Unmarshal(text, &line) != nil {
			return // cut short by a kill; any other would show as a segment unreported
		}
		if p := line.Play; p != nil {
			w.note(event{Kind: played, Node: name, Seq: p.Seq, Layers: p.Layers, Due: p.DueMs, Text: p.SHA256, Ms: line.AtMs})
		} else if m := line.Missed; m != nil {
			w.note(event{Kind: missed, Node: name, Due: m.DueMs, Ms: line.AtMs})
		} else {
			w.note(event{Kind: told, Node: name, Text: line.Status.State, Reason: line.Status.Reason, Said: text})
		}
	}, append([]string{"watch", w.link, "--json", "--quiet", upload}, flags...)...)
}

func mbps(kbps int) string { return fmt.Sprint(float64(kbps) / 1000) }

func (w *world) killOrigin() {
	w.signal(killed, originHost)
	w.disk.survey()
}

func (w *world) stopOrigin() {
	w.terminate(originHost)
	w.note(event{Kind: killed, Node: origin})
	w.disk.survey()
}
