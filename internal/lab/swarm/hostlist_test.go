package swarm

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFindHostList(t *testing.T) {
	file := filepath.Join(t.TempDir(), "hosts")
	if err := os.WriteFile(file, []byte("a\nb:9\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	slurm := map[string]string{"SLURM_STEP_NUM_TASKS": "3", "SLURM_STEP_NUM_NODES": "3", "SLURM_STEP_NODELIST": "c[09-10],d", "SLURM_PROCID": "2"}
	for _, c := range []struct {
		hosts string
		rank  *int
		env   map[string]string
		want  string
	}{
		{want: "{0 []}"},
		{hosts: "a,b:9,[::1],[::1]:9", rank: new(1), want: "{1 [a:7 b:9 [::1]:7 [::1]:9]}"},
		{hosts: "m[0-1]:[80,90]", rank: new(0), want: "{0 [m0:80 m0:90 m1:80 m1:90]}"},
		{hosts: "@" + file, rank: new(0), want: "{0 [a:7 b:9]}"},
		{hosts: "job-[0-1].swarm", env: map[string]string{"JOB_COMPLETION_INDEX": "1"}, want: "{1 [job-0.swarm:7 job-1.swarm:7]}"},
		{env: slurm, want: "{2 [c09:7 c10:7 d:7]}"},
		{env: map[string]string{"SLURM_STEP_NUM_TASKS": "1", "SLURM_PROCID": "0"}, want: "{0 []}"},

		{env: map[string]string{"SLURM_STEP_NUM_TASKS": "4", "SLURM_STEP_NUM_NODES": "2"}, want: "more tasks than nodes"},
		{rank: new(0), want: "--rank needs --hosts"},
		{hosts: "a,b", want: "--hosts needs --rank"},
		{hosts: "a,b", rank: new(2), want: "use 0 to 1"},
		{hosts: "a", want: "at least two"},
		{hosts: "a,a:7", want: "listed twice"},
		{hosts: "a,b:http", want: `"b:http" has no usable`},
		{hosts: "a[3-1]", want: "bad range"},
		{hosts: "a[1-3", want: "bad range"},
		{hosts: "a[0-999][0-999]", want: "more than 10000"},
	} {
		hosts, err := FindHostList(c.hosts, c.rank, 7, func(name string) string { return c.env[name] })
		if got := fmt.Sprintf("{%d %v} %v", hosts.Rank, hosts.Hosts, err); !strings.Contains(got, c.want) {
			t.Errorf("%q with %v gave %s, want %s", c.hosts, c.env, got, c.want)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("a,b:9 c[01-03,7]x[1]:[80-81] [::1]")
	f.Fuzz(func(t *testing.T, text string) {
		if !strings.HasPrefix(text, "@") {
			parseHosts(text, 7)
		}
	})
}
