//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"layermesh/internal/lab/rig"
)

// A member is known by its number, from 0. Each has a host, and a block device of its own.
const (
	mostMembers = 6
	memberPort  = 8084
)

func memberName(m int) string    { return fmt.Sprint("m", m) }
func memberAddress(m int) string { return fmt.Sprint(address(memberHost+m), ":", memberPort) }
func memberAdmin(m int) string   { return "http://" + address(memberHost+m) + ":8081" }
func memberDisk(m int) string    { return "/run/" + memberName(m) }

func hostsOf(members []int) (hosts []int) {
	for _, m := range members {
		hosts = append(hosts, memberHost+m)
	}
	return hosts
}

// upTo returns the numbers below n.
func upTo(n int) (numbers []int) {
	for i := range n {
		numbers = append(numbers, i)
	}
	return numbers
}

// originGroup sets up, operates and questions the members of a world's group.
type originGroup struct{ *world }

func (g originGroup) member(m int) rig.Member {
	ip := address(memberHost + m)
	return rig.Member{Host: g.host(memberHost + m), Settings: memberDisk(m) + ".toml", Data: memberDisk(m) + "/data",
		Listen: ip + ":8080", Admin: ip + ":8081", Mates: memberAddress(m)}
}

// configure gives a member a disk and settings.
func (g originGroup) configure(m int, members []int) {
	var listed []string
	for _, other := range members {
		listed = append(listed, memberAddress(other))
	}
	g.member(m).Configure(listed, "upload_mbps = "+mbps(g.plan.originKbps))
	g.makeDisk(m)
}

// setUp gives it the group's secrets too, which the first makes.
func (g originGroup) setUp(m int, members []int) {
	if g.configure(m, members); m == 0 {
		g.secrets = g.member(m).Found("--name", "audit")
	} else {
		g.blank(m)
	}
}

// makeDisk mounts a block device, with a data folder that has only the encoder's token.
func (g originGroup) makeDisk(m int) {
	shell(`mkdir %[1]s; %[3]s; mount -o loop %[1]s.img %[1]s
		mkdir %[1]s/data; echo %[2]s >%[1]s/data/ingest.token; sync -f %[1]s`, memberDisk(m), token, g.plan.format(memberDisk(m)+".img"))
}

// startFirst starts an origin that is alone, where member 0 will be.
func (g originGroup) startFirst() {
	g.configure(0, nil)
	g.note(event{Kind: started, Node: origin})
	g.startMembers(0)
	g.awaitLink(memberHost)
	each(upTo(mostMembers), func(m int) { go g.question(m) })
}

// startAll starts all the plan's members, and returns once the broadcast has begun.
func (g originGroup) startAll() {
	members := upTo(g.plan.members)
	for _, m := range members {
		g.setUp(m, members)
	}
	g.note(event{Kind: started, Node: origin})
	g.startMembers(members...)
	g.leader()
	g.link = g.presentLink(0)
	each(upTo(mostMembers), func(m int) { go g.question(m) })
}

func (g originGroup) presentLink(m int) string {
	var said string
	rig.Await(10*time.Second, 0, func() bool { // a new group's comes a moment after its leader
		said = string(machine.Output(g.member(m).Operate("group", "list")))
		return strings.Contains(said, "#key=")
	})
	words := strings.Fields(said)
	return words[len(words)-1]
}

func (g originGroup) startMembers(members ...int) {
	for _, m := range members {
		g.admit(memberHost+m, memberName(m), g.plan.originKbps)
		g.running[memberHost+m] = g.member(m).Serve(rig.Job{Name: memberName(m)})
	}
}

func (g originGroup) killMembers(members ...int) { g.signal(killed, hostsOf(members)...) }

// order runs `layermesh group` on a member's host, with a command that is promised to work, or to be refused.
func (g originGroup) order(works bool, m int, args ...string) {
	said, err := g.member(m).Operate("group", args...).CombinedOutput()
	g.observe(changes, err == nil == works, "`group %s` on %s gave %v: %s", strings.Join(args, " "), memberName(m), err, said)
}

// leader returns the member that says it leads, and waits for one if need be.
func (g originGroup) leader() (leader int) {
	leads := func(m int) bool {
		p := g.running[memberHost+m]
		return p != nil && !p.Doomed() && g.member(m).Port(&client).Metrics()[fmt.Sprintf("member_leader{member=%q}", memberAddress(m))] == 1
	}
	if !rig.Await(2*recoveryMs*time.Millisecond, 100*time.Millisecond, func() bool { leader = slices.IndexFunc(upTo(mostMembers), leads); return leader >= 0 }) {
		must(errors.New("the group has no leader"))
	}
	return leader
}

// blank leaves a dead member only the secrets.
func (g originGroup) blank(m int) {
	g.note(event{Kind: replaced, Node: memberName(m)})
	g.member(m).Blank(g.secrets)
}

// takeImage copies a running member's block device, for restore.
func takeImage(m int) {
	shell("fsfreeze -f %[1]s; cp %[1]s.img %[1]s.old; fsfreeze -u %[1]s", memberDisk(m))
}

func (g originGroup) restore(m int) {
	g.note(event{Kind: replaced, Node: memberName(m)})
	load(memberDisk(m)+".old", memberDisk(m)+".img", memberDisk(m))
}

// blackOut stops some members at once, and leaves each only what had reached its block device.
func (g originGroup) blackOut(members ...int) {
	g.signal(paused, hostsOf(members)...)
	g.killMembers(members...)
	for _, m := range members {
		shell("cp %[1]s.img %[1]s.synced", memberDisk(m))
	}
	for _, m := range members {
		load(memberDisk(m)+".synced", memberDisk(m)+".img", memberDisk(m))
	}
}

// survey notes which segments are on a majority of some members' disks. It is judged by all that has been acknowledged
// when it ends, so it begins again if a segment was acknowledged meanwhile.
func (g originGroup) survey(members ...int) {
	e, copies, newest := event{Kind: surveyed}, map[string]int{}, g.encoder.newest()
	for _, m := range members {
		for _, id := range slices.Compact(slices.Sorted(slices.Values(g.encoder.segmentsIn(memberDisk(m) + "/data")))) {
			if copies[id]++; copies[id] == len(members)/2+1 {
				e.IDs = append(e.IDs, id)
			}
		}
	}
	if g.encoder.newest() != newest {
		g.survey(members...)
		return
	}
	g.note(e)
}

// sever lets some members' ports for each other reach only those members, or ends that. Viewers and encoders still reach them.
func (g originGroup) sever(kind string, members ...int) {
	g.filter("severed", kind, kind == cut, hostsOf(members))
}

// noMajority and majority say that the plan has left the group unable to sign, and able again.
func (g originGroup) noMajority() { g.note(event{Kind: paused, Node: origin}) }
func (g originGroup) majority()   { g.note(event{Kind: resumed, Node: origin}) }

// question keeps asking a member how it is, and repeating an acknowledged segment to it with no receipt,
// so that one which answers before it has caught up is heard doing so.
func (g originGroup) question(m int) {
	for range time.Tick(segmentMs / 2 * time.Millisecond) {
		var both sync.WaitGroup
		if s, ok := g.encoder.someAcknowledged(); ok {
			both.Go(func() {
				if status, body := g.encoder.put(context.Background(), memberAdmin(m), s, token, ""); status != 0 {
					g.encoder.hear(s, status, body)
				}
			})
		}
		asked := time.Now()
		if h := healthAt(memberAdmin(m)); h.Read {
			g.note(event{Kind: health, Node: memberName(m), Status: h.Code, Seq: h.Seq, Reason: h.Cause, asked: asked})
		}
		both.Wait()
	}
}

// expectHealth observes that some members' /healthz gives a cause, or is well if that is empty.
func (g originGroup) expectHealth(cause string, members ...int) {
	for _, m := range members {
		h := healthAt(memberAdmin(m))
		want := map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable}[cause == ""]
		g.observe(trueHealth, h.Code == want && bytes.Contains(h.Body, []byte(cause)), "%s answered %d %s, where %d %s was promised", memberName(m), h.Code, bytes.TrimSpace(h.Body), want, cause)
	}
}

func healthAt(admin string) rig.Health { return rig.Admin{Client: &client, URL: admin}.Health() }
