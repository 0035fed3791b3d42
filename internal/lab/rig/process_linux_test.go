package rig

import "testing"

func TestOnlyAProcessThatEndsUnaskedIsReported(t *testing.T) {
	var died []string
	h := Host{T: t, Logs: t.TempDir(), Died: func(p *Process) { died = append(died, p.Name) }}
	start := func(name, script string) *Process {
		p := h.Start(Job{Name: name}, "sh", "-c", "echo "+name+" >&2; echo ready; "+script)
		if line := p.Next(); line != "ready" || p.Log() != name {
			t.Errorf("%s printed %q, and logged %q", name, line, p.Log())
		}
		return p
	}
	start("killed", "exec sleep 1000").Kill()
	if start("stopped", "exec sleep 1000").Stop() {
		t.Error("an end by the signal itself counts as a clean one")
	}
	if <-start("quitter", "exit 0").Gone; len(died) != 1 || died[0] != "quitter" {
		t.Error("these were reported:", died)
	}
}
