package main

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The group is of real processes, and so is the viewer.
func TestTheDemosGroupOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	temp := t.TempDir()
	demo := program(t, "demo", "--members", "3", "--viewers", "1")
	demo.Env, demo.Stderr, demo.Cancel = append(demo.Env, "TMPDIR="+temp), os.Stderr, func() error { return demo.Process.Signal(syscall.SIGTERM) }
	keys, _ := demo.StdinPipe()
	screen, _ := demo.StdoutPipe()
	if err := demo.Start(); err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(2*time.Minute, func() { demo.Cancel() }).Stop()
	await := func(lines *bufio.Scanner, pattern string) []string {
		t.Helper()
		for re := regexp.MustCompile(pattern); lines.Scan(); {
			if found := re.FindStringSubmatch(lines.Text()); found != nil {
				return found
			}
		}
		t.Fatalf("it never said %s", pattern)
		return nil
	}
	var transcript strings.Builder
	said := bufio.NewScanner(io.TeeReader(screen, &transcript))
	link, dashboard, first := await(said, `http.*#key=.*`)[0], await(said, `^ +(http://[0-9.:]+/)$`)[1], await(said, `(Member \d) leads`)[1]

	viewer := program(t, "watch", link, "--json", "--quiet")
	events, _ := viewer.StdoutPipe()
	if err := viewer.Start(); err != nil {
		t.Fatal(err)
	}
	defer viewer.Wait()
	defer viewer.Process.Kill()
	defer time.AfterFunc(2*time.Minute, func() { viewer.Process.Kill() }).Stop()
	seen := bufio.NewScanner(events)
	await(seen, `"played":[1-9]`)
	io.WriteString(keys, "\n")
	if next := await(said, `(Member \d) leads`)[1]; next == first {
		t.Errorf("%s still leads", first)
	}
	if resp, err := http.Get(dashboard + "metrics"); err != nil || resp.Body.Close() != nil || resp.StatusCode != http.StatusOK {
		t.Errorf("the dashboard answers %v, %v", resp, err)
	}
	if status := await(seen, `.*"played":1[2-9].*`)[0]; !strings.Contains(status, `"skipped":0`) {
		t.Errorf("the viewer says %s", status)
	}
	if back := first + " is back"; !strings.Contains(transcript.String(), back) { // which it may be before another is seen to lead
		await(said, back)
	}
	demo.Cancel()
	if demo.Wait() != nil {
		t.Errorf("the demo ended with %v", demo.ProcessState)
	} else if left, _ := filepath.Glob(filepath.Join(temp, "*")); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}
