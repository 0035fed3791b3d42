//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"layermesh/internal/lab/rig"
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

// world is the processes under audit, and their network and disk.
type world struct {
	*recorder
	plan      *plan
	settings  []string
	router    rig.Host
	hosts     [routerHost]rig.Host
	encoder   *encoder
	disk      loneDisk
	group     originGroup
	secrets   []byte // the group's
	link      string
	listen    string // the origin's public IP address, if not its host's
	running   [hostCount]*rig.Process
	lives     [hostCount]int
	residents sync.Map // the name of the last process at each address
}

// perform runs the plan, and writes its record.
func perform(p *plan, program, path string) error {
	machine.Claim("audit")
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	r := &recorder{out: json.NewEncoder(f)}
	w := &world{recorder: r, plan: p, settings: p.settings, encoder: newEncoder(r, p, originHost)}
	w.router = rig.Host{T: machine.T, Program: program, Logs: filepath.Dir(path), Session: true, Died: func(p *rig.Process) {
		w.note(event{Kind: died, Node: p.Name, Text: p.ProcessState.String()})
	}}
	w.disk, w.group = loneDisk{r, p, w.encoder}, originGroup{w}
	w.build()
	go w.watchClock()
	go w.countUploads()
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

// machine runs the audit's own commands. All that a plan starts ends with its namespace of processes.
var machine = rig.Host{T: rig.Failing(must)}

func shell(format string, args ...any) { machine.Shell(format, args...) }

func (w *world) build() {
	shell(`mount -t proc none /proc; mount -t tmpfs none /run
		echo 1 >/proc/sys/net/ipv4/ip_forward
		for set in far alone office strict severed mute lossy; do nft "add table ip audit; add set ip audit $set { type ipv4_addr; }"; done
		nft 'add chain ip audit router { type filter hook forward priority 0; }
			add rule ip audit router meta l4proto udp @th,256,32 0x63616c6c ct mark set 1 comment "a visit, whose first check begins with call"
			add chain ip audit apart
			add rule ip audit apart ip saddr @far ip daddr != @far drop
			add rule ip audit apart ip saddr != @far ip daddr @far drop
			add rule ip audit apart ip saddr @mute drop
			add rule ip audit apart ip saddr @lossy numgen random mod 10 0 drop
			add rule ip audit apart ip daddr @lossy numgen random mod 10 0 drop
			add rule ip audit apart accept
			add set ip audit sent { type ipv4_addr; flags dynamic; }
			add rule ip audit router ip saddr @severed ip daddr != @severed tcp dport %[3]d drop
			add rule ip audit router ip saddr != @severed ip daddr @severed tcp dport %[3]d drop
			add rule ip audit router ip saddr @severed ip daddr != @severed tcp sport %[3]d drop
			add rule ip audit router ip saddr != @severed ip daddr @severed tcp sport %[3]d drop
			add rule ip audit router tcp dport %[3]d jump apart
			add rule ip audit router tcp sport %[3]d jump apart
			add rule ip audit router update @sent { ip saddr counter }
			add rule ip audit router ip saddr @far ip daddr != @far drop
			add rule ip audit router ip saddr != @far ip daddr @far drop
			add rule ip audit router ip saddr @alone ip protocol udp drop
			add rule ip audit router ip daddr @alone ip protocol udp drop
			add rule ip audit router ip saddr @office ip daddr != @office ip protocol udp drop
			add rule ip audit router ip saddr != @office ip daddr @office ip protocol udp drop
			add rule ip audit router ip saddr @strict ip daddr @strict drop'
		%[1]s keygen %[2]s >/dev/null`, w.router.Program, keyFile, memberPort)
	for host := range routerHost { // with no GSO on the wire, so that the router counts each packet's headers
		w.hosts[host] = w.router.Attach(fmt.Sprint("h", host), address(host), network(host)+".1")
		shell("ip addr add %s.1/24 dev h%d", network(host), host)
		w.hosts[host].Shell("ip link set eth0 gso_max_segs 1")
	}
	w.disk.mount()
}

// host returns one, with the plan's settings.
func (w *world) host(host int) rig.Host {
	h := w.router
	if host != routerHost {
		h = w.hosts[host]
	}
	h = h.With("GOMAXPROCS=2", "LAYERMESH_ORIGIN_LAYERS_KBPS="+rig.Commas(w.plan.layers()))
	h = h.With("RUNTIME_DIRECTORY=/run")     // the plan's own, as /dev/shm is not, so that no other encoder overwrites its tally
	if w.plan.members > 0 && !w.plan.roomy { // such disks can hold no archive, and a member is not well while it lacks one
		h = h.With("LAYERMESH_ORIGIN_ARCHIVE_GB=0")
	}
	return h.With(w.settings...)
}

// command prepares the program to run on a host, with no record.
func (w *world) command(host int, args ...string) *exec.Cmd {
	return w.host(host).Command(append([]string{w.router.Program}, args...)...)
}

// admit records that a process is about to start on a host, which it returns.
func (w *world) admit(host int, name string, kbps int) rig.Host {
	w.note(event{Kind: started, Node: name, Kbps: kbps})
	w.residents.Store(address(host), name)
	return w.host(host)
}

// start runs the program on a host, and gives each line that it prints to hear, if that is set.
func (w *world) start(host int, name string, kbps int, hear func(line string), args ...string) {
	w.running[host] = w.admit(host, name, kbps).Run(rig.Job{Name: name, Hear: hear}, args...)
}

func (w *world) originArgs() []string {
	return []string{"origin", "--data", dataDir, "--key", keyFile, "--upload-mbps", mbps(w.plan.originKbps),
		"--listen", cmp.Or(w.listen, address(originHost)) + ":8080", "--admin", address(originHost) + ":8081"}
}

func (w *world) startOrigin() {
	args := append(w.originArgs(), "--name", "audit")
	if w.link == "" {
		args = append(args, "--new")
	}
	w.start(originHost, origin, w.plan.originKbps, func(line string) { w.note(event{Kind: linked, Text: line}) }, args...)
	if w.link == "" {
		w.awaitLink(originHost)
	}
}

func (w *world) awaitLink(host int) {
	if w.link = w.running[host].Next(); w.link == "" {
		must(errors.New("the origin did not start: " + w.running[host].Log()))
	}
}

func (w *world) startTracker() {
	w.start(trackerHost, "tracker", 0, nil, "tracker", w.link)
}

func (w *world) startRelay(host int, flags ...string) {
	const kbps = 20_000
	w.lives[host]++
	w.start(host, fmt.Sprintf("relay%d.%d", host-relayHost, w.lives[host]), kbps, nil,
		append([]string{"relay", w.link, "--listen", address(host) + ":8083", "--upload-mbps", mbps(kbps)}, flags...)...)
}

func (w *world) startViewer(host, kbps int, flags ...string) {
	w.lives[host]++
	name, upload := fmt.Sprintf("v%02d.%d", host, w.lives[host]), "--upload-mbps="+mbps(kbps)
	if kbps == 0 {
		upload = "--no-upload"
	}
	w.running[host] = w.admit(host, name, kbps).Watch(name, w.link, func(line rig.Line) {
		if p := line.Play; p != nil {
			w.note(event{Kind: played, Node: name, Seq: int(p.Seq), Layers: p.Layers, Due: p.DueMs, Text: p.SHA256, Ms: line.AtMs, Said: []byte(line.Text)})
		} else if m := line.Missed; m != nil {
			w.note(event{Kind: missed, Node: name, Due: m.DueMs, Ms: line.AtMs})
		} else {
			s := cmp.Or(line.Status, new(rig.Status))
			w.note(event{Kind: told, Node: name, Text: s.State, Reason: s.Reason, Said: []byte(line.Text)})
		}
	}, append([]string{upload}, flags...)...).Process
}

func mbps(kbps int) string { return fmt.Sprint(float64(kbps) / 1000) }

// signal kills, pauses or resumes the processes on some hosts.
func (w *world) signal(kind string, hosts ...int) {
	for _, host := range hosts {
		p := w.running[host]
		w.note(event{Kind: kind, Node: p.Name})
		if kind == killed {
			p.Kill()
		} else {
			p.Signal(map[string]syscall.Signal{paused: syscall.SIGSTOP, resumed: syscall.SIGCONT}[kind])
		}
	}
}

// countUploads notes every second what each host has sent. The encoder is on the router, so its answers are left out, as is what members send each other.
func (w *world) countUploads() {
	for range time.Tick(time.Second) {
		asked := time.Now()
		for _, c := range machine.Counts("set ip audit sent") {
			if name, ok := w.residents.Load(c.Address); ok {
				w.note(event{Kind: counted, Node: name.(string), Bytes: c.Bytes, asked: asked})
			}
		}
	}
}

func (w *world) killOrigin() {
	w.signal(killed, originHost)
	w.disk.survey()
}

func (w *world) stopOrigin() {
	w.terminate(originHost)
	w.note(event{Kind: killed, Node: origin})
	w.disk.survey()
}

// terminate asks a process to end, which it must do with no error.
func (w *world) terminate(host int) {
	if p := w.running[host]; !p.Stop() {
		w.note(event{Kind: died, Node: p.Name, Text: "after SIGTERM, " + p.ProcessState.String()})
	}
}

// observe records what a plan has seen for itself.
func (w *world) observe(promise string, kept bool, format string, args ...any) {
	w.note(event{Kind: observed, Promise: promise, Kept: kept, Text: fmt.Sprintf(format, args...)})
}
