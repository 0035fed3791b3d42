//go:build linux

package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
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
	plan          *plan
	settings      []string
	program, logs string
	encoder       *encoder
	disk          loneDisk
	group         originGroup
	link          string
	running       [hostCount]*process
	lives         [hostCount]int
	residents     sync.Map // the name of the last process at each address
}

type process struct {
	*exec.Cmd
	name   string
	doomed atomic.Bool
	gone   chan struct{}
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
	w := &world{recorder: r, plan: p, settings: p.settings, program: program, logs: filepath.Dir(path), encoder: newEncoder(r, p, originHost)}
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

func shell(format string, args ...any) {
	cmd := exec.Command("sh", "-ec", fmt.Sprintf(format, args...))
	cmd.Stderr = os.Stderr
	must(cmd.Run())
}

func (w *world) build() {
	shell(`mount -t proc none /proc; mount -t tmpfs none /run
		ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward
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
		%[1]s keygen %[2]s >/dev/null`, w.program, keyFile, memberPort)
	for host := range routerHost { // with no GSO on the wire, so that the router counts each packet's headers
		shell(`ip netns add h%[1]d; ip link add h%[1]d type veth peer eth0 netns h%[1]d
			ip addr add %[2]s.1/24 dev h%[1]d; ip link set h%[1]d up
			printf '%%s\n' 'link set lo up' 'link set eth0 up gso_max_segs 1' 'addr add %[2]s.2/24 dev eth0' \
				'route add default via %[2]s.1' | ip -n h%[1]d -batch -`, host, network(host))
	}
	w.disk.mount()
}

// command prepares a program to run on a host.
func (w *world) command(host int, args ...string) *exec.Cmd {
	if host != routerHost {
		args = append([]string{"ip", "netns", "exec", fmt.Sprint("h", host)}, args...)
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // out of the way of job control
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "LAYERMESH_ORIGIN_LAYERS_KBPS="+commas(w.plan.layers()))
	cmd.Env = append(cmd.Env, "RUNTIME_DIRECTORY=/run") // the plan's own, as /dev/shm is not, so that no other encoder overwrites its tally
	if w.plan.members > 0 && !w.plan.roomy {            // such disks can hold no archive, and a member is not well while it lacks one
		cmd.Env = append(cmd.Env, "LAYERMESH_ORIGIN_ARCHIVE_GB=0")
	}
	cmd.Env = append(cmd.Env, w.settings...)
	return cmd
}

func commas(numbers []int) string {
	return strings.Join(strings.Fields(strings.Trim(fmt.Sprint(numbers), "[]")), ",")
}

// start runs the program on a host, and gives each line that it prints to hear.
func (w *world) start(host int, name string, kbps int, hear func(line []byte), args ...string) {
	w.startOther(host, name, kbps, hear, append([]string{w.program}, args...)...)
}

func ignore([]byte) {}

// startOther is start for any program.
func (w *world) startOther(host int, name string, kbps int, hear func(line []byte), args ...string) {
	p := &process{Cmd: w.command(host, args...), name: name, gone: make(chan struct{})}
	log, err := os.OpenFile(filepath.Join(w.logs, name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(err)
	defer log.Close()
	p.Stderr = log
	stdout, err := p.StdoutPipe()
	must(err)
	w.note(event{Kind: started, Node: name, Kbps: kbps})
	must(p.Start())
	w.running[host] = p
	w.residents.Store(address(host), name)
	go func() {
		defer close(p.gone)
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			hear(lines.Bytes())
		}
		if err := p.Wait(); !p.doomed.Load() {
			w.note(event{Kind: died, Node: name, Text: fmt.Sprint(err)})
		}
	}()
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

// signal kills, pauses or resumes the processes on some hosts.
func (w *world) signal(kind string, hosts ...int) {
	for _, host := range hosts {
		p := w.running[host]
		w.note(event{Kind: kind, Node: p.name})
		p.doomed.Store(kind == killed)
		// One that is already dead has been recorded as such.
		p.Process.Signal(map[string]syscall.Signal{killed: syscall.SIGKILL, paused: syscall.SIGSTOP, resumed: syscall.SIGCONT}[kind])
		if kind == killed {
			<-p.gone
		}
	}
}

// countUploads notes every second what each host has sent. The encoder is on the router, so its answers are left out, as is what members send each other.
func (w *world) countUploads() {
	counter := regexp.MustCompile(`([\d.]+) counter packets \d+ bytes (\d+)`)
	for range time.Tick(time.Second) {
		asked := time.Now().UnixMilli()
		out, err := exec.Command("nft", "list", "set", "ip", "audit", "sent").Output()
		must(err)
		for _, m := range counter.FindAllStringSubmatch(string(out), -1) {
			if name, ok := w.residents.Load(m[1]); ok {
				bytes, err := strconv.ParseInt(m[2], 10, 64)
				must(err)
				w.note(event{Kind: counted, Node: name.(string), Bytes: bytes, Ms: time.Now().UnixMilli() - asked})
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
	p := w.running[host]
	p.doomed.Store(true)
	p.Process.Signal(syscall.SIGTERM)
	if <-p.gone; !p.ProcessState.Success() {
		w.note(event{Kind: died, Node: p.name, Text: "after SIGTERM, " + p.ProcessState.String()})
	}
}

// observe records what a plan has seen for itself.
func (w *world) observe(promise string, kept bool, format string, args ...any) {
	w.note(event{Kind: observed, Promise: promise, Kept: kept, Text: fmt.Sprintf(format, args...)})
}
