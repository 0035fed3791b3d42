//go:build chart

package trial

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// The test's own namespace is the cluster's one node, and its router. Pods are behind a NAT, and the world is outside it.
const (
	work                       = "/run/trial"
	nodeIP, worldIP, podPrefix = "198.51.100.1", "198.51.100.2", "10.1.0."
)

// pod is one of a StatefulSet's.
type pod struct {
	name, subdomain string
	labels          map[string]string
	spec            core.PodSpec
	claims          []core.PersistentVolumeClaim

	ip        string // a new one each time that it is made
	container *exec.Cmd
	running   string // that container's name
	deleted   bool
	done      chan struct{}
}

func podsOf(c chart) (pods []*pod) {
	for _, set := range each[*apps.StatefulSet](c) {
		for i := range *set.Spec.Replicas {
			p := &pod{name: fmt.Sprint(set.Name, "-", i), subdomain: set.Spec.ServiceName, spec: set.Spec.Template.Spec, claims: set.Spec.VolumeClaimTemplates}
			p.labels = maps.Clone(set.Spec.Template.Labels)
			p.labels[apps.StatefulSetPodNameLabel] = p.name
			pods = append(pods, p)
		}
	}
	return pods
}

// isBehind reports whether a Service leads to the pod, ready or not.
func (p *pod) isBehind(s *core.Service) bool {
	return s.Spec.PublishNotReadyAddresses && selects(&meta.LabelSelector{MatchLabels: s.Spec.Selector}, p)
}

// cluster does what Kubernetes would with a chart, as far as its pods can tell. It enforces no NetworkPolicy and no resources.
type cluster struct {
	t     *testing.T
	chart chart
	names map[string]string // the world's DNS

	mu      sync.Mutex // guards what follows, and the pods
	pods    map[string]*pod
	secrets map[string]map[string]string
	made    int
}

func sh(t *testing.T, script string, args ...any) string {
	t.Helper()
	script = fmt.Sprintf(script, args...)
	out, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
	return string(out)
}

// newCluster takes over the namespaces that the test was started in, and installs the program as the Dockerfile does.
func newCluster(t *testing.T, c chart, program, logs string, names map[string]string) *cluster {
	if os.Getpid() != 1 {
		t.Fatal("this needs namespaces of its own; run `make test-chart`")
	}
	sh(t, `mount -t tmpfs run /run; mount -t tmpfs lib /var/lib; mkdir -p /var/lib/layermesh /run/layermesh/secrets /run/bin /run/etc /run/etc-work %[1]s
		mount -t overlay etc -o lowerdir=/etc,upperdir=/run/etc,workdir=/run/etc-work /etc
		mkdir -p /etc/layermesh; touch /etc/layermesh/origin.toml; echo nameserver 127.0.0.1 >/etc/resolv.conf
		mount --bind '%[2]s' %[1]s; chmod 755 %[1]s; mkdir %[1]s/logs; rm -rf '%[3]s'; mkdir -p '%[3]s'; mount --bind '%[3]s' %[1]s/logs
		install '%[4]s' /run/bin/layermesh; setcap cap_net_bind_service=ep /run/bin/layermesh
		ip link set lo up; sysctl -q net.ipv4.ip_forward=1
		ip netns add world; ip link add world type veth peer eth0 netns world; ip address add %[5]s/24 dev world; ip link set world up
		ip netns exec world sh -ec 'ip link set lo up; ip address add %[6]s/24 dev eth0; ip link set eth0 up; ip route add 203.0.113.0/24 via %[5]s'
		ip route add 203.0.113.0/24 dev world`,
		work, t.TempDir(), logs, program, nodeIP, worldIP)
	t.Setenv("PATH", "/run/bin:"+os.Getenv("PATH"))
	k := &cluster{t: t, chart: c, names: names, pods: map[string]*pod{}, secrets: map[string]map[string]string{}}
	for _, p := range podsOf(c) {
		k.pods[p.name] = p
	}
	k.route(nil)
	t.Cleanup(func() {
		for name := range k.pods {
			k.delete(name, syscall.SIGKILL)
		}
		sh(t, "umount -l %s/logs", work)
	})
	return k
}

// route brings the DNS and the load balancers up to date, after any change to one pod.
func (k *cluster) route(changed *pod) {
	hosts, rules := "127.0.0.1 localhost\n", ""
	for name, ip := range k.names {
		hosts += ip + " " + name + "\n"
	}
	for _, s := range each[*core.Service](k.chart) {
		for _, p := range k.pods {
			if p.ip == "" || !p.isBehind(s) {
				continue
			} else if s.Spec.ClusterIP == core.ClusterIPNone && s.Name == p.subdomain {
				hosts += fmt.Sprintf("%s %s.%s.%s.svc\n", p.ip, p.name, s.Name, namespace)
				continue
			}
			for _, port := range s.Spec.Ports {
				rules += fmt.Sprintf("ip daddr %s %s dport %d dnat to %s:%d\n", s.Spec.LoadBalancerIP, strings.ToLower(string(port.Protocol)), port.Port, p.ip, port.TargetPort.IntValue())
			}
		}
	}
	must(k.t, os.WriteFile("/etc/hosts.new", []byte(hosts), 0o644))
	must(k.t, os.Rename("/etc/hosts.new", "/etc/hosts"))
	sh(k.t, `nft -f - <<E
		flush ruleset
		table ip nat {
			chain in { type nat hook prerouting priority dstnat; %[1]s }
			chain own { type nat hook output priority -100; %[1]s }
			chain out { type nat hook postrouting priority srcnat; ip saddr %[2]s0/24 oifname world masquerade; ip saddr %[2]s0/24 ct status dnat masquerade; }
		}`+"\nE", rules, podPrefix)
	for _, s := range each[*core.Service](k.chart) {
		if changed != nil && changed.isBehind(s) && s.Spec.LoadBalancerIP != "" {
			sh(k.t, "conntrack -D -p udp --orig-dst %s || true", s.Spec.LoadBalancerIP) // as kube-proxy does
		}
	}
}

// create makes a pod, with a new address and new empty folders, but with the disk that it had.
func (k *cluster) create(name string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	p := k.pods[name]
	k.made++
	p.ip, p.deleted, p.done = fmt.Sprint(podPrefix, k.made+1), false, make(chan struct{})
	sh(k.t, `ip netns add %[1]s; ip link add pod%[2]d type veth peer eth0 netns %[1]s; ip address add %[4]s1 peer %[3]s dev pod%[2]d; ip link set pod%[2]d up
		ip netns exec %[1]s sh -ec 'ip link set lo up; ip address add %[3]s peer %[4]s1 dev eth0; ip link set eth0 up; ip route add default via %[4]s1'`, name, k.made, p.ip, podPrefix)
	security := p.spec.SecurityContext
	for _, s := range security.Sysctls {
		sh(k.t, "ip netns exec %s sysctl -q %s=%s", name, s.Name, s.Value)
	}
	for _, claim := range p.claims {
		sh(k.t, "install -d -m 2775 -g %d %s", *security.FSGroup, p.folder(claim.Name))
	}
	for _, v := range p.spec.Volumes {
		sh(k.t, "rm -rf %[1]s; install -d -m 2775 -g %[2]d %[1]s", p.folder(v.Name), *security.FSGroup)
	}
	k.project(p)
	k.route(p)
	go k.supervise(p)
}

func (p *pod) folder(volume string) string { return filepath.Join(work, p.name+"."+volume) }

// project fills a pod's volumes of Secrets and settings.
func (k *cluster) project(p *pod) {
	for _, v := range p.spec.Volumes {
		var files map[string]string
		mode := os.FileMode(0o644)
		if v.Secret != nil {
			files, mode = k.secrets[v.Secret.SecretName], os.FileMode(*v.Secret.DefaultMode)
		}
		for _, m := range each[*core.ConfigMap](k.chart) {
			if v.ConfigMap != nil && v.ConfigMap.Name == m.Name {
				files = m.Data
			}
		}
		for name, text := range files {
			path := filepath.Join(p.folder(v.Name), name)
			must(k.t, cmp.Or(os.WriteFile(path+".new", []byte(text), mode), os.Rename(path+".new", path)))
		}
	}
}

// setSecret makes one, or deletes it if there is no data.
func (k *cluster) setSecret(name string, data map[string]string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.secrets[name] = data
	for _, p := range k.pods {
		for _, v := range p.spec.Volumes {
			if p.ip != "" && v.Secret != nil && v.Secret.SecretName == name {
				k.project(p)
			}
		}
	}
}

// command returns one that runs in a container, or nil if that lacks a Secret. With no words, it is the container's own.
func (k *cluster) command(p *pod, c core.Container, words ...string) *exec.Cmd {
	env := map[string]string{"PATH": os.Getenv("PATH"), "HOME": "/home/layermesh"}
	for _, from := range c.EnvFrom {
		maps.Copy(env, k.secrets[from.SecretRef.Name])
	}
	for _, v := range c.Env {
		if ref := v.ValueFrom.SecretKeyRef; ref != nil {
			env[v.Name] = k.secrets[ref.Name][ref.Key]
		} else if v.ValueFrom.FieldRef.FieldPath == "metadata.name" {
			env[v.Name] = p.name
		}
		if env[v.Name] == "" {
			return nil
		}
	}
	expand := func(s string) string {
		for name, value := range env {
			s = strings.ReplaceAll(s, "$("+name+")", value)
		}
		return s
	}
	if words == nil {
		if words = slices.Concat(c.Command, c.Args); c.Command == nil {
			words = slices.Insert(words, 0, "layermesh")
		}
	}
	script := ""
	for _, m := range c.VolumeMounts {
		script += fmt.Sprintf("mount --bind -o %s %s %s; ", map[bool]string{true: "ro", false: "rw"}[m.ReadOnly], filepath.Join(p.folder(m.Name), expand(m.SubPathExpr)), m.MountPath)
	}
	if *c.SecurityContext.ReadOnlyRootFilesystem {
		script += "mount -o remount,bind,ro /; "
	}
	user := p.spec.SecurityContext
	script += fmt.Sprintf(`mount -t tmpfs none %s; cd /var/lib/layermesh; exec setpriv --reuid %d --regid %d --clear-groups --no-new-privs --bounding-set -all,+%s "$@"`,
		work, *user.RunAsUser, *user.RunAsGroup, strings.ToLower(string(c.SecurityContext.Capabilities.Add[0])))
	cmd := exec.Command("ip", "netns", "exec", p.name, "sh", "-ec", script, "sh")
	for _, word := range words {
		cmd.Args = append(cmd.Args, expand(word))
	}
	for name, value := range env {
		cmd.Env = append(cmd.Env, name+"="+value)
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd
}

func logFile(name string) *os.File {
	f, _ := os.OpenFile(filepath.Join(work, "logs", name+".log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	return f
}

// supervise runs a pod's containers in turn. None of them should ever fail.
func (k *cluster) supervise(p *pod) {
	defer close(p.done)
	log := logFile(p.name)
	defer log.Close()
	for containers := slices.Concat(p.spec.InitContainers, p.spec.Containers); ; {
		k.mu.Lock()
		cmd := k.command(p, containers[0])
		if p.deleted {
			k.mu.Unlock()
			return
		} else if cmd == nil {
			k.mu.Unlock()
			time.Sleep(time.Second)
			continue
		}
		cmd.Stdout, cmd.Stderr = log, log
		err := cmd.Start()
		p.container, p.running = cmd, containers[0].Name
		k.mu.Unlock()
		err = cmp.Or(err, cmd.Wait())
		k.mu.Lock()
		p.container, p.running = nil, ""
		deleted := p.deleted
		k.mu.Unlock()
		if deleted {
			return
		} else if err != nil || len(containers) == 1 {
			k.t.Errorf("%s of %s ended: %v", containers[0].Name, p.name, err)
			return
		}
		containers = containers[1:]
	}
}

func (k *cluster) delete(name string, signal syscall.Signal) {
	k.mu.Lock()
	p := k.pods[name]
	if p.ip == "" {
		k.mu.Unlock()
		return
	}
	if p.deleted = true; p.container != nil {
		pid := p.container.Process.Pid
		defer syscall.Kill(-pid, syscall.SIGKILL) // whatever it leaves
		syscall.Kill(pid, signal)
	}
	k.mu.Unlock()
	select {
	case <-p.done:
	case <-time.After(30 * time.Second):
		k.t.Errorf("%s outlasted its grace period", name)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	p.ip = ""
	sh(k.t, "ip -n %[1]s link delete eth0; ip netns delete %[1]s", name)
	k.route(p)
}

// exec runs a command in a container, once that is running.
func (k *cluster) exec(name, container string, words ...string) string {
	p := k.pods[name]
	var cmd *exec.Cmd
	await(k.t, container+" runs in "+name, func() bool {
		k.mu.Lock()
		defer k.mu.Unlock()
		for _, c := range slices.Concat(p.spec.InitContainers, p.spec.Containers) {
			if c.Name == container && p.running == container {
				cmd = k.command(p, c, words...)
			}
		}
		return cmd != nil
	})
	var complaint strings.Builder
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		k.t.Fatalf("%s in %s: %v: %s", words, name, err, &complaint)
	}
	return string(out)
}

// awaitReady probes a pod as a kubelet does: by its own address, with no name, and trusting any certificate.
func (k *cluster) awaitReady(name string) {
	p := k.pods[name]
	if probe := p.spec.Containers[0].ReadinessProbe; probe != nil && probe.HTTPGet != nil {
		client := http.Client{Timeout: time.Duration(probe.TimeoutSeconds) * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
		await(k.t, name+" is ready", func() bool {
			answer, err := client.Get(fmt.Sprintf("%s://%s:%s%s", probe.HTTPGet.Scheme, p.ip, &probe.HTTPGet.Port, probe.HTTPGet.Path))
			return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
		})
	}
}

// follow carries out the commands in the chart's notes, and returns the files that they write.
func (k *cluster) follow() map[string]string {
	files := map[string]string{}
	for line := range strings.Lines(k.chart.notes) {
		line, ok := strings.CutPrefix(line, "    kubectl -n "+namespace+" ")
		if !ok {
			continue
		}
		line, file, _ := strings.Cut(strings.TrimSpace(line), " >")
		switch words := strings.Fields(line); words[0] {
		case "exec":
			files[file] = k.exec(words[1], words[3], "sh", "-c", strings.Join(words[5:], " "))
		case "create":
			from := strings.TrimPrefix(words[4], "--from-file=")
			k.setSecret(words[3], map[string]string{from: files[from]})
		case "wait":
			k.awaitReady(strings.TrimPrefix(words[len(words)-1], "pod/"))
		default:
			k.t.Fatal("cannot follow ", line)
		}
	}
	return files
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	began := time.Now()
	for !done() {
		if time.Since(began) > 3*time.Minute || t.Failed() {
			t.Fatal("gave up waiting until ", what)
		}
		time.Sleep(500 * time.Millisecond)
	}
	t.Logf("after %4.1f s, %s", time.Since(began).Seconds(), what)
}
