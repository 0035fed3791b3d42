package main

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The process signals itself, so that the second signal is surely after the first was taken.
func TestASecondSignalKillsUnlessItIsTheFirstAgain(t *testing.T) {
	const variable = "LAYERMESH_TEST_ECHO_WAIT"
	if soon, err := time.ParseDuration(os.Getenv(variable)); err == nil {
		ctx := untilSignalled(soon)
		syscall.Kill(os.Getpid(), syscall.SIGTERM)
		<-ctx.Done()
		for began := time.Now(); time.Since(began) < time.Second || soon == echoWait && time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
			syscall.Kill(os.Getpid(), syscall.SIGTERM)
		}
		return
	}
	for soon, killed := range map[time.Duration]bool{time.Hour: false, echoWait: true} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+soon.String())
		if err := child.Run(); (err != nil) != killed || killed && !strings.Contains(err.Error(), "terminated") {
			t.Errorf("with signals in the first %v taken for the first: %v", soon, err)
		}
	}
}
