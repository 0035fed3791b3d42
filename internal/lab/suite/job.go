//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// raceOptions shortens the second that a process with the race detector waits at its end, since there are thousands of them.
const raceOptions = "GORACE=atexit_sleep_ms=50"

// job is one test of one binary, or another command that must succeed.
type job struct {
	name, test   string
	kind         kind
	folder       string
	env, command []string
	cost         cost // as it was recorded
}

// need returns how many cores to set aside for it.
func (j job) need() float64 {
	return max(j.cost.cores*j.kind.headroom, j.kind.least)
}

type result struct {
	job
	output  string
	err     error
	skipped bool
	took    cost
	ended   time.Time
}

// execute runs a job.
func execute(j job) result {
	r, began := result{job: j}, time.Now()
	var cpu time.Duration
	r.output, cpu, r.err = j.run()
	r.ended = time.Now()
	seconds := r.ended.Sub(began).Seconds()
	r.took = cost{seconds, cpu.Seconds() / seconds}
	r.skipped = r.says("SKIP")
	if r.err == nil && j.test != "" && !r.skipped && !r.says("PASS") {
		r.err = errors.New("the test gave no verdict")
	}
	if r.err != nil {
		fmt.Printf("failed: %s\n", j.name)
	}
	return r
}

func (r result) says(verdict string) bool {
	return strings.Contains(r.output, "--- "+verdict+": "+r.test+" (")
}

func (j job) run() (output string, cpu time.Duration, err error) {
	log, err := os.CreateTemp("", "layermesh-test-") // a pipe would be held open by any process that outlives the test
	if err != nil {
		return "", 0, err
	}
	defer os.Remove(log.Name())
	defer log.Close()
	cmd := exec.Command("nice", slices.Concat([]string{"-n", fmt.Sprint(j.kind.nice), "env", raceOptions}, j.env, j.command)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.folder, log, log
	if err := cmd.Start(); err != nil {
		return "", 0, err
	}
	ended := cmd.Wait()
	text, err := io.ReadAll(io.NewSectionReader(log, 0, 1<<62))
	return string(text), cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime(), errors.Join(ended, err)
}
