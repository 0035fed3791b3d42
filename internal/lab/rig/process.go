package rig

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
)

// A Job says what is to become of all that a process prints. Its output is added to NAME.out, and its log to NAME.log.
type Job struct {
	Name    string
	Hear    func(line string) // if set, is given each line of the output
	HearLog bool              // the log goes with the output, and both to NAME.log
}

// A Process is a command that runs until it is ended.
type Process struct {
	*exec.Cmd
	Name string
	Gone chan struct{} // is closed once it has ended, and all that it printed has been heard

	log    string
	unread chan string
	doomed atomic.Bool
}

// Run starts layermesh.
func (h Host) Run(job Job, args ...string) *Process {
	h.T.Helper()
	return h.Start(job, append([]string{h.Program}, args...)...)
}

// Start starts any command. It lasts no longer than the test.
func (h Host) Start(job Job, args ...string) *Process {
	h.T.Helper()
	open := func(suffix string) *os.File {
		f, err := os.OpenFile(filepath.Join(h.Logs, job.Name+suffix), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
		h.Must(err)
		return f
	}
	log := open(".log")
	p := &Process{Cmd: h.Command(args...), Name: job.Name, Gone: make(chan struct{}), log: log.Name(), unread: make(chan string, 100)}
	output, err := p.StdoutPipe()
	h.Must(err)
	kept := log
	if p.Stderr = p.Stdout; !job.HearLog {
		p.Stderr, kept = log, open(".out")
		defer log.Close()
	}
	h.Must(p.Cmd.Start())
	go func() {
		defer close(p.Gone)
		p.listen(io.TeeReader(output, kept), job.Hear)
		kept.Close()
		if p.Wait(); !p.Doomed() && h.Died != nil {
			h.Died(p)
		}
	}()
	h.T.Cleanup(func() {
		select {
		case <-p.Gone:
		default:
			if p.doomed.Store(true); h.Session {
				killSession(p.Process.Pid)
			}
			p.Kill()
		}
	})
	return p
}

func (p *Process) listen(output io.Reader, hear func(string)) {
	defer close(p.unread)
	lines := bufio.NewScanner(output)
	for lines.Buffer(nil, 1<<30); lines.Scan(); {
		if hear != nil {
			hear(lines.Text())
		}
		select {
		case p.unread <- lines.Text():
		default: // nobody calls Next
		}
	}
}

// Next waits for the next line of the output. It is empty if the process has ended.
func (p *Process) Next() string { return <-p.unread }

// Log returns all that has been logged under its name.
func (p *Process) Log() string {
	text, _ := os.ReadFile(p.log) // it was made at the start
	return strings.TrimSpace(string(text))
}

// Signal does not wait for the signal to act. A process that is already dead has been reported as such.
func (p *Process) Signal(s os.Signal) {
	if s == syscall.SIGKILL || s == syscall.SIGTERM {
		p.doomed.Store(true)
	}
	p.Process.Signal(s)
}

// Doomed reports whether it has been told to end.
func (p *Process) Doomed() bool { return p.doomed.Load() }

// Kill returns once it is dead.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.Gone
}

// Stop asks it to end, and reports whether it did so with no error.
func (p *Process) Stop() bool {
	p.Signal(syscall.SIGTERM)
	<-p.Gone
	return p.ProcessState.Success()
}
