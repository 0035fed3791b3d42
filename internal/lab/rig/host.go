// Package rig is the one harness for real processes: hosts and their links, processes, groups of origins, viewers and browsers.
// The audit, the tests in lab/e2e and the demo of a group all stand on it.
//
// It knows the program only as an operator does, and imports nothing else of this module, so it cannot share the product's mistakes.
package rig

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// T is the test that the rig works for, or a [Failing].
type T interface {
	Helper()
	Fatal(args ...any)
	Cleanup(func())
}

// Failing is a T for a program, which must end its processes itself. It is given each error, and must not return.
type Failing func(error)

func (f Failing) Helper()           {}
func (f Failing) Fatal(args ...any) { f(fmt.Errorf("%s", fmt.Sprint(args...))) }
func (f Failing) Cleanup(func())    {}

// A Host is a place to run commands: this machine, or a network namespace of it.
type Host struct {
	T       T
	Program string   // layermesh
	Logs    string   // the folder that is given all that its processes print
	Enter   []string // what each command is run under, such as nsenter
	Env     []string // is added to our own
	Hide    string   // if set, those of our own variables that begin with it are left out

	// Session gives each process one of its own: out of the way of job control, and with its own share of Linux's CPU.
	Session bool
	GID     uint32         // if not 0, a firewall can know its processes by this. It needs Session
	Died    func(*Process) // if set, is told of each that ends unasked
}

// Must fails unless the error is nil.
func (h Host) Must(err error) {
	if h.T.Helper(); err != nil {
		h.T.Fatal(err)
	}
}

// With returns the host with more variables.
func (h Host) With(env ...string) Host {
	h.Env = slices.Concat(h.Env, env)
	return h
}

// Under returns the host with each command wrapped in another.
func (h Host) Under(wrapper ...string) Host {
	h.Enter = slices.Concat(h.Enter, wrapper)
	return h
}

// Command prepares any command.
func (h Host) Command(args ...string) *exec.Cmd {
	args = slices.Concat(h.Enter, args)
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env = append(slices.DeleteFunc(os.Environ(), func(v string) bool { return h.Hide != "" && strings.HasPrefix(v, h.Hide) }), h.Env...)
	if h.Session {
		cmd.SysProcAttr = session(h.GID)
	}
	return cmd
}

// Output runs a command that must succeed, and returns what it printed.
func (h Host) Output(cmd *exec.Cmd) []byte {
	h.T.Helper()
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		h.T.Fatal(fmt.Sprintf("%v: %v: %s%s", cmd.Args, err, out, bytes.TrimSpace(complaints.Bytes())))
	}
	return out
}

// Shell is Output for a script.
func (h Host) Shell(format string, args ...any) []byte {
	h.T.Helper()
	return h.Output(h.Command("sh", "-ec", fmt.Sprintf(format, args...)))
}

// Commas returns a list as a setting takes it.
func Commas(numbers []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(numbers), "[]"), " ", ",")
}
