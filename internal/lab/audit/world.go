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
	"runtime"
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
	hostCount
)

func address(host int) string { return fmt.Sprintf("10.9.%d.2", host) }

// world is the processes under audit, and their network and disk.
type world struct {
	*recorder
	program, logs string
	encoder       *encoder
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
func perform(program, path string) error {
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
	runtime.LockOSThread() // the processes die with the thread that started them
	r := &recorder{out: json.NewEncoder(f)}
	w := &world{recorder: r, program: program, logs: filepath.Dir(path), encoder: &encoder{recorder: r}}
	w.build()
	go w.watchClock()
	go w.countUploads()
	w.play()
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
	shell(`mount -t tmpfs none /run; mkdir %[1]s; mount -t tmpfs -o size=64m none %[1]s
		ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'add table ip audit; add set ip audit far { type ipv4_addr; }; add set ip audit alone { type ipv4_addr; }
			add chain ip audit router { type filter hook forward priority 0; }
			add set ip audit sent { type ipv4_addr; flags dynamic; }
			add rule ip audit router update @sent { ip saddr counter }
			add rule ip audit router ip saddr @far ip daddr != @far drop
			add rule ip audit router ip saddr != @far ip daddr @far drop
			add rule ip audit router ip saddr @alone ip protocol udp drop
			add rule ip audit router ip daddr @alone ip protocol udp drop'
		for h in $(seq 0 %[2]d); do
			ip netns add h$h; ip link add h$h type veth peer eth0 netns h$h
			ip addr add 10.9.$h.1/24 dev h$h; ip link set h$h up
			printf '%%s\n' 'link set lo up' 'link set eth0 up' "addr add 10.9.$h.2/24 dev eth0" \
				"route add default via 10.9.$h.1" | ip -n h$h -batch -
		done
		%[3]s keygen %[4]s >/dev/null`, disk, hostCount-1, w.program, keyFile)
	w.prepareDisk()
}

// start runs the program on a host, and gives each line that it prints to hear.
func (w *world) start(host int, name string, kbps int, hear func(line []byte), args ...string) {
	p := &process{name: name, gone: make(chan struct{})}
	p.Cmd = exec.Command("ip", append([]string{"netns", "exec", fmt.Sprint("h", host), w.program}, args...)...)
	p.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true} // out of the way of job control
	p.Env = append(os.Environ(), "GOMAXPROCS=2",
		"LAYERMESH_ORIGIN_LAYERS_KBPS="+strings.Repeat(fmt.Sprint(",", layerKbps), layerCount)[1:],
		"LAYERMESH_ORIGIN_TRACKERS=http://"+address(trackerHost)+":8082")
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
	args := []string{"origin", "--data", dataDir, "--key", keyFile, "--name", "audit", "--upload-mbps", mbps(originKbps),
		"--listen", address(originHost) + ":8080", "--admin", address(originHost) + ":8081"}
	first, link := w.link == "", make(chan string, 1)
	if first {
		args = append(args, "--new")
	}
	w.start(originHost, origin, originKbps, func(line []byte) {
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
	w.start(trackerHost, "tracker", 0, func([]byte) {}, "tracker", w.link)
}

func (w *world) startViewer(host, kbps int) {
	w.lives[host]++
	name, upload := fmt.Sprintf("v%02d.%d", host, w.lives[host]), "--upload-mbps="+mbps(kbps)
	if kbps == 0 {
		upload = "--no-upload"
	}
	w.start(host, name, kbps, func(text []byte) {
		var line struct {
			AtMs   int64 `json:"at_ms"`
			Status struct{ State, Reason string }
			Play   *struct {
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
		} else {
			w.note(event{Kind: told, Node: name, Text: line.Status.State, Reason: line.Status.Reason, Said: text})
		}
	}, "watch", w.link, "--json", "--quiet", upload)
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

// partition lets some hosts reach only each other, or ends that. The encoder is
// on the router, and always reaches the origin.
func (w *world) partition(kind string, hosts ...int) { w.filter("far", kind, kind == cut, hosts) }

// strand takes UDP from some viewers, or gives it back. The trackers speak TCP.
func (w *world) strand(kind string, hosts ...int) { w.filter("alone", kind, kind == stranded, hosts) }

// filter adds hosts to one of the router's sets, or takes them out.
func (w *world) filter(set, kind string, add bool, hosts []int) {
	var addresses []string
	for _, host := range hosts {
		addresses = append(addresses, address(host))
		w.note(event{Kind: kind, Node: w.running[host].name})
	}
	shell("nft %s element ip audit %s '{ %s }'", map[bool]string{true: "add", false: "delete"}[add], set, strings.Join(addresses, ","))
}

// hideTrackers takes TCP from everyone, so that word of a pause can come only through the mesh.
func (w *world) hideTrackers() {
	w.note(event{Kind: hidden})
	shell("nft add rule ip audit router ip protocol tcp drop")
}

// countUploads notes every second what each host has sent. The encoder is on the router, so its answers are left out.
func (w *world) countUploads() {
	counter := regexp.MustCompile(`([\d.]+) counter packets \d+ bytes (\d+)`)
	for range time.Tick(time.Second) {
		out, err := exec.Command("nft", "list", "set", "ip", "audit", "sent").Output()
		must(err)
		for _, m := range counter.FindAllStringSubmatch(string(out), -1) {
			if name, ok := w.residents.Load(m[1]); ok {
				bytes, err := strconv.ParseInt(m[2], 10, 64)
				must(err)
				w.note(event{Kind: counted, Node: name.(string), Bytes: bytes})
			}
		}
	}
}

func (w *world) killOrigin() {
	w.signal(killed, originHost)
	w.survey()
}

func (w *world) stopOrigin() {
	p := w.running[originHost]
	p.doomed.Store(true)
	p.Process.Signal(syscall.SIGTERM)
	if <-p.gone; !p.ProcessState.Success() {
		w.note(event{Kind: died, Node: origin, Text: "after SIGTERM, " + p.ProcessState.String()})
	}
	w.survey()
}
