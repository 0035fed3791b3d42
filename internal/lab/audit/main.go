//go:build linux

// Audit checks layermesh from outside. It runs the real program through fixed
// plans of faults, records all that an encoder and the viewers send and get back,
// and holds each record to the promises, as journal/independent-check.md describes.
//
// Of this module it imports only the rig, which imports none, so it cannot share the product's mistakes.
//
//	audit PROGRAM DIR [PLAN]...   run those plans or all, as root, and check
//	audit DIR                     check the records of an earlier run
package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// inside names the plan that a copy of this program is to perform, in namespaces of its own.
const inside = "AUDIT_PLAN"

func main() {
	if err := audit(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func audit(args []string) error {
	switch {
	case len(args) == 0:
		return errors.New("run `make audit`, or give the folder of an earlier run")
	case len(args) == 1:
		return judge(args[0], slices.DeleteFunc(slices.Clone(plans), func(p *plan) bool {
			_, err := os.Stat(p.record(args[0]))
			return err != nil
		}))
	case os.Getenv(inside) != "":
		p := planNamed(os.Getenv(inside))
		return perform(p, args[0], p.record(args[1]))
	}
	chosen := plans
	if len(args) > 2 {
		chosen = nil
		for _, name := range args[2:] {
			if planNamed(name) == nil {
				return fmt.Errorf("there is no plan %q; see internal/lab/audit", name)
			}
			chosen = append(chosen, planNamed(name))
		}
	}
	performAll(args[0], args[1], chosen)
	return judge(args[1], chosen)
}

// performAll runs as many plans side by side as there are cores for. One that
// cannot be carried out says why, and leaves a record that has no end.
func performAll(program, dir string, chosen []*plan) {
	var all sync.WaitGroup
	cores := make(chan struct{}, runtime.NumCPU())
	for _, p := range chosen {
		need := min(p.cores, cap(cores))
		for range need {
			cores <- struct{}{}
		}
		fmt.Println("running", p.name)
		all.Go(func() {
			runtime.LockOSThread() // the copy dies with the thread that started it, and all its processes with it
			cmd := exec.Command("/proc/self/exe", program, dir)
			cmd.Env, cmd.Stderr = append(os.Environ(), inside+"="+p.name), os.Stderr
			cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNET,
				Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
			if err := cmd.Run(); err != nil {
				fmt.Fprintf(os.Stderr, "audit: %s: %v\n", p.name, err)
			}
			for range need {
				<-cores
			}
		})
	}
	all.Wait()
}

// judge prints the verdict on each plan's record.
func judge(dir string, chosen []*plan) error {
	if len(chosen) == 0 {
		return fmt.Errorf("there are no records in %s", dir)
	}
	var failed []string
	for _, p := range chosen {
		fmt.Println("\n==", p.name)
		if err := judgeRecord(p, p.record(dir)); err != nil {
			fmt.Println("FAILED:", err)
			failed = append(failed, p.name)
		}
	}
	if len(failed) > 0 {
		return fmt.Errorf("%d of %d plans failed: %s", len(failed), len(chosen), strings.Join(failed, ", "))
	}
	return nil
}

func judgeRecord(p *plan, path string) error {
	events, err := readRecord(path)
	if err != nil {
		return err
	}
	v := check(p, events)
	shown := v.setAside()
	v.print(os.Stdout)
	if p.bug != "" {
		if len(shown) == 0 {
			return fmt.Errorf("%s did not show; if it is mended, unmark the plan", p.bug)
		}
		fmt.Printf("KNOWN   %s stands (%d complaints), such as %s\n", p.bug, len(shown), shown[0])
	}
	if p == match {
		if err := catchForgeries(p, events, forgeries); err != nil {
			return err
		}
		fmt.Printf("the checker caught all %d doctored copies of this record\n", len(forgeries))
	}
	if len(v.broken) > 0 {
		return fmt.Errorf("promises were broken; the record is %s", path)
	}
	return nil
}

func (p *plan) record(dir string) string { return filepath.Join(dir, p.name, "record.jsonl") }
