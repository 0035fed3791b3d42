//go:build browser

package e2e

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// steppable lets a test move the page's wall clock, by so many ms.
const steppable = `{ const Real = Date; window.step = 0; Date = class extends Real { constructor() { super(Real.now() + step); } static now() { return Real.now() + step; } }; }`

// The computer's time is corrected, under a viewer who has WebRTC and one whose network blocks UDP.
func TestAPageWhoseClockIsSteppedKeepsToTheTimetable(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, network string
		step          time.Duration
	}{{"forward, by relay", blockedUDP, 2 * time.Second}, {"far forward", "", time.Hour}, {"back", "", -2 * time.Second}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			relay := newAddress()
			o := startOrigin(t, small, 6, usualDelay, "RELAYS=http://"+relay)
			o.playClip()
			start(t, exec.Command(layermesh, "relay", o.link.String(), "--listen", relay))
			b := newLoneTab(t)
			b.before(c.network + steppable)
			b.film(o.link).watch(8)
			eval[any](b, fmt.Sprint("step = ", c.step.Milliseconds()))
			before := eval[int](b, "reported.length")
			b.until(fmt.Sprintf(`reported.length > %d + 12 && reported.slice(-12).every((s) => s.layers)`, before))
			t.Log("layers since:", eval[[]int](b, fmt.Sprintf("reported.slice(%d).map((s) => s.layers)", before)))
			b.wantOnTime(o)
		})
	}
}

func TestAPageThatHearsNothingReportsEachDeadline(t *testing.T) {
	t.Parallel()
	b := newLoneTab(t)
	b.before(`window.missed = []; addEventListener("layermesh:missed", ({ detail }) => missed.push({ ...detail, at: Date.now() }))`)
	o, b := filmClip(t, b)
	o.cmd.Process.Signal(syscall.SIGSTOP)
	b.until("missed.length >= 5")
	b.insist(`missed.every((m, i) => Math.abs(m.at - m.due_ms) < 1000 && Math.abs(m.due_ms - missed[0].due_ms - 1000 * i) < 100)`,
		`player.state != "playing" && player.state != "base_only"`)
	o.cmd.Process.Signal(syscall.SIGCONT)
	b.watch(3)
	b.wantOnTime(o)
}
