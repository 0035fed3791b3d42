package main

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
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
	said := bufio.NewScanner(screen)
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
	await(said, first+" is back")
	demo.Cancel()
	if demo.Wait() != nil {
		t.Errorf("the demo ended with %v", demo.ProcessState)
	} else if left, _ := filepath.Glob(filepath.Join(temp, "*")); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}

func TestGoingAloneDoesNotPrintTheOldGroupsLink(t *testing.T) {
	t.Parallel()
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"name": "final", "members": [{"address": "a.example.org:8084"}], "link": "https://dead.example.org/#key=k"}`)
	}))
	defer member.Close()
	data := t.TempDir()
	if err := os.WriteFile(filepath.Join(data, "admin.token"), []byte(strings.Repeat("t", 32)), 0o600); err != nil {
		t.Fatal(err)
	}
	said, err := program(t, "group", "alone", "dead.example.org:8084", "--data", data, "--origin", member.URL).CombinedOutput()
	if err != nil || strings.Contains(string(said), "#key=") || !strings.Contains(string(said), "group list") {
		t.Errorf("it said %q, and ended with %v", said, err)
	}
}
