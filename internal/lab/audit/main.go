//go:build linux

// Audit checks layermesh from outside. It runs the real program through a fixed
// plan of faults, records all that an encoder and the viewers send and get back,
// and holds that record to the promises in journal/independent-check.md.
//
// It imports nothing else of this module, so it cannot share the product's mistakes.
//
//	audit PROGRAM DIR   run, as root in new network and mount namespaces, and check
//	audit DIR           check the record of an earlier run
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

func main() {
	if err := audit(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func audit(args []string) error {
	if len(args) != 1 && len(args) != 2 {
		return errors.New("run `make audit`, or give the folder of an earlier run")
	}
	path := filepath.Join(args[len(args)-1], "record.jsonl")
	if len(args) == 2 {
		if err := perform(args[0], path); err != nil {
			return err
		}
	}
	events, err := readRecord(path)
	if err != nil {
		return err
	}
	v := check(events)
	v.print(os.Stdout)
	if err := catchForgeries(events); err != nil {
		return err
	}
	fmt.Printf("the checker caught all %d doctored copies of this record\n", len(forgeries))
	if len(v.broken) > 0 {
		return fmt.Errorf("promises were broken; the record is %s", path)
	}
	return nil
}
