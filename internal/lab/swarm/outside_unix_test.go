//go:build unix

package swarm

import (
	"context"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

func TestFaultsFromOutsideAreSurvivedAndRecorded(t *testing.T) {
	t.Parallel()
	const hosts, killed, frozen, origin = 6, 0, 2, 6
	out, printed := t.TempDir(), newScreen()
	var processes sync.Map
	done := make(chan error, 1)
	go func() {
		done <- Supervise(t.Context(), hosts, func(ctx context.Context, rank int) *exec.Cmd {
			cmd := hostCommand(ctx, rank, "testdata/small.toml", out)
			processes.Store(rank, cmd)
			return cmd
		}, printed)
	}()
	signal := func(rank int, s syscall.Signal) {
		cmd, _ := processes.Load(rank)
		if err := cmd.(*exec.Cmd).Process.Signal(s); err != nil {
			t.Fatal(err)
		}
	}

	printed.await(t, " 5s ")
	signal(frozen, syscall.SIGSTOP)
	time.Sleep(3 * time.Second)
	signal(frozen, syscall.SIGCONT)
	printed.await(t, " 10s ")
	signal(origin, syscall.SIGKILL)
	printed.await(t, " 15s ")
	signal(killed, syscall.SIGKILL) // the very host that would have gathered the record
	if err := <-done; err != nil {
		t.Fatalf("%v\n%s", err, printed)
	}

	r := wantPromisesKept(t, out, printed)
	s := r.Scenario
	has := func(do scenario.Action, from, lasting float64) bool {
		return slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Do == do && e.AtS >= from && e.ForS >= lasting })
	}
	if s.LostViewers != s.Viewers/hosts || !has(scenario.Pause, 4, 2.9) || !has(scenario.OriginCrash, 9, 0) {
		t.Errorf("the record's scenario is:\n%s", s.Marshal())
	}
	if i := slices.IndexFunc(r.Viewers, func(v *record.Viewer) bool { return v.ID%hosts == frozen && len(v.CutOff) == 0 }); i >= 0 {
		t.Errorf("viewer %d was frozen, but not cut off", r.Viewers[i].ID)
	}
	if health := readHealth(t, out); !health[killed].Lost || r.Run.HostsLost != 1 {
		t.Errorf("%+v\n%+v", r.Run, health)
	}
}
