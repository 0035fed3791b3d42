package swarm

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"
	"unicode"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/link"
	"layermesh/internal/network/textfile"
)

// maxHosts catches a mistyped range before it fills the memory.
const maxHosts = 10_000

// HostList is the hosts of a swarm, and which of them this is. The last is the
// origin, and the viewers are dealt among the rest.
type HostList struct {
	Rank  int
	Hosts []string // host:port, by rank
	// Apart is how many hosts before the last each have one member of the group, and no viewers. If 0, the last has them all.
	Apart int
}

func (r HostList) origin() int { return len(r.Hosts) - 1 }

// audience returns how many hosts have viewers.
func (r HostList) audience() int { return r.origin() - r.Apart }

// hostOf returns the host that a packet is for.
func (r HostList) hostOf(p *link.Packet) int {
	if p.To < mesh.FirstViewer && p.Host() < r.Apart {
		return r.audience() + p.Host()
	}
	rank, _ := r.home(p.To)
	return rank
}

// home returns the host of a node, and its place among that host's viewers.
// Dealing them out in order of arrival gives each host a like share of every
// class and event. Whatever is not an emulated viewer is beside the origin.
func (r HostList) home(a mesh.Addr) (rank, place int) {
	if a < mesh.FirstViewer || a > math.MaxInt32 {
		return r.origin(), 0
	}
	id := int(a - mesh.FirstViewer)
	return id % r.audience(), id / r.audience()
}

// FindHostList completes the flags from the variables that Slurm and Kubernetes
// indexed jobs set. A HostList without hosts means that there is only this machine.
func FindHostList(hosts string, rank *int, port int, getenv func(string) string) (HostList, error) {
	if tasks, _ := strconv.Atoi(getenv("SLURM_STEP_NUM_TASKS")); hosts == "" && tasks > 1 {
		if getenv("SLURM_STEP_NUM_NODES") != strconv.Itoa(tasks) {
			return HostList{}, errors.New("this Slurm step has more tasks than nodes; use --ntasks-per-node=1, or list a port for each task in --hosts")
		}
		hosts = getenv("SLURM_STEP_NODELIST")
	}
	if hosts == "" {
		if rank != nil {
			return HostList{}, errors.New("--rank needs --hosts, the list that it is a place in")
		}
		return HostList{}, nil
	}
	list, err := parseHosts(hosts, port)
	if err != nil {
		return HostList{}, fmt.Errorf("--hosts: %w", err)
	}
	if rank == nil {
		n, err := strconv.Atoi(cmp.Or(getenv("JOB_COMPLETION_INDEX"), getenv("SLURM_PROCID")))
		if err != nil {
			return HostList{}, errors.New("--hosts needs --rank, this host's place in the list counting from 0")
		}
		rank = &n
	}
	if *rank < 0 || *rank >= len(list) {
		return HostList{}, fmt.Errorf("the rank is %d, but --hosts lists %d; use 0 to %d", *rank, len(list), len(list)-1)
	}
	return HostList{Rank: *rank, Hosts: list}, nil
}

// parseHosts reads a list in Slurm's notation, such as "a,b:7401,c[01-03,07]",
// or "@" and the name of a file that holds one.
func parseHosts(text string, port int) (hosts []string, err error) {
	if path, ok := strings.CutPrefix(text, "@"); ok {
		content, err := textfile.Read(path)
		if err != nil {
			return nil, err
		}
		text = string(content)
	}
	seen := map[string]bool{}
	for _, pattern := range splitHosts(text) {
		if hosts, err = expand(hosts, "", pattern); err != nil {
			return nil, fmt.Errorf("%q %w", pattern, err)
		}
	}
	for i, host := range hosts {
		name, p, err := net.SplitHostPort(host)
		if err != nil {
			name, p = strings.Trim(host, "[]"), strconv.Itoa(port)
		}
		if n, err := strconv.ParseUint(p, 10, 16); err != nil || n == 0 || name == "" {
			return nil, fmt.Errorf("%q has no usable name and port; write NAME or NAME:PORT, with a port from 1 to 65535", host)
		}
		if hosts[i] = net.JoinHostPort(name, p); seen[hosts[i]] {
			return nil, fmt.Errorf("%s is listed twice; give hosts on one machine a port each", hosts[i])
		}
		seen[hosts[i]] = true
	}
	if len(hosts) < 2 {
		return nil, errors.New("list at least two hosts, as the last is the origin and carries no viewers")
	}
	return hosts, nil
}

// splitHosts cuts at white space, and at commas that are not between brackets.
func splitHosts(text string) (patterns []string) {
	from, inRange := 0, false
	for i, c := range text + " " {
		inRange = c == '[' || inRange && c != ']'
		if unicode.IsSpace(c) || c == ',' && !inRange {
			if i > from {
				patterns = append(patterns, text[from:i])
			}
			from = i + len(string(c))
		}
	}
	return patterns
}

// expand appends every name that starts with done and goes on as pattern says.
func expand(hosts []string, done, pattern string) ([]string, error) {
	before, rest, found := strings.Cut(pattern, "[")
	if !found {
		if len(hosts) == maxHosts {
			return nil, fmt.Errorf("makes more than %d hosts; check its ranges", maxHosts)
		}
		return append(hosts, done+pattern), nil
	}
	ranges, after, closed := strings.Cut(rest, "]")
	if closed && strings.Contains(ranges, ":") { // an IPv6 address
		return expand(hosts, done+before+"["+ranges+"]", after)
	}
	for span := range strings.SplitSeq(ranges, ",") {
		first, last, _ := strings.Cut(span, "-")
		low, badLow := strconv.ParseUint(first, 10, 32)
		high, badHigh := strconv.ParseUint(cmp.Or(last, first), 10, 32)
		if !closed || badLow != nil || badHigh != nil || high < low {
			return nil, errors.New("has a bad range; write it like worker[0-9,12]")
		}
		for n := low; n <= high; n++ {
			var err error
			if hosts, err = expand(hosts, fmt.Sprintf("%s%s%0*d", done, before, len(first), n), after); err != nil {
				return nil, err
			}
		}
	}
	return hosts, nil
}
