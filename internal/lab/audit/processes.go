//go:build linux

package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// processes starts and signals the programs under audit, and records what becomes of them.
type processes struct {
	*recorder
	plan          *plan
	settings      []string
	program, logs string
	link          string // of the broadcast, once it has begun
	running       [hostCount]*process
	residents     sync.Map // the name of the last process at each address
}

type process struct {
	*exec.Cmd
	name   string
	doomed atomic.Bool
	gone   chan struct{}
}

// command prepares a program to run on a host.
func (ps *processes) command(host int, args ...string) *exec.Cmd {
	if host != routerHost {
		args = append([]string{"ip", "netns", "exec", fmt.Sprint("h", host)}, args...)
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // out of the way of job control
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "LAYERMESH_ORIGIN_LAYERS_KBPS="+commas(ps.plan.layers()))
	cmd.Env = append(cmd.Env, "RUNTIME_DIRECTORY=/run") // the plan's own, as /dev/shm is not, so that no other encoder overwrites its tally
	cmd.Env = append(cmd.Env, ps.settings...)
	return cmd
}

func commas(numbers []int) string {
	return strings.Join(strings.Fields(strings.Trim(fmt.Sprint(numbers), "[]")), ",")
}

// start runs the program on a host, and gives each line that it prints to hear.
func (ps *processes) start(host int, name string, kbps int, hear func(line []byte), args ...string) {
	ps.startOther(host, name, kbps, hear, append([]string{ps.program}, args...)...)
}

func ignore([]byte) {}

// startOther is start for any program.
func (ps *processes) startOther(host int, name string, kbps int, hear func(line []byte), args ...string) {
	p := &process{Cmd: ps.command(host, args...), name: name, gone: make(chan struct{})}
	log, err := os.OpenFile(filepath.Join(ps.logs, name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(err)
	defer log.Close()
	p.Stderr = log
	stdout, err := p.StdoutPipe()
	must(err)
	ps.note(event{Kind: started, Node: name, Kbps: kbps})
	must(p.Start())
	ps.running[host] = p
	ps.residents.Store(address(host), name)
	go func() {
		defer close(p.gone)
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			hear(lines.Bytes())
		}
		if err := p.Wait(); !p.doomed.Load() {
			ps.note(event{Kind: died, Node: name, Text: fmt.Sprint(err)})
		}
	}()
}

// signal kills, pauses or resumes the processes on some hosts.
func (ps *processes) signal(kind string, hosts ...int) {
	for _, host := range hosts {
		p := ps.running[host]
		ps.note(event{Kind: kind, Node: p.name})
		p.doomed.Store(kind == killed)
		// One that is already dead has been recorded as such.
		p.Process.Signal(map[string]syscall.Signal{killed: syscall.SIGKILL, paused: syscall.SIGSTOP, resumed: syscall.SIGCONT}[kind])
		if kind == killed {
			<-p.gone
		}
	}
}

// terminate asks a process to end, which it must do with no error.
func (ps *processes) terminate(host int) {
	p := ps.running[host]
	p.doomed.Store(true)
	p.Process.Signal(syscall.SIGTERM)
	if <-p.gone; !p.ProcessState.Success() {
		ps.note(event{Kind: died, Node: p.name, Text: "after SIGTERM, " + p.ProcessState.String()})
	}
}
