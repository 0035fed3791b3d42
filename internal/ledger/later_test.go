package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger"
)

// withField returns a message with one more field at its top, and at the top of each entry or state that it carries.
func withField(message []byte, field string) []byte {
	const kindRaft, header = 1, 1 + 4 + 3*8
	add := func(b []byte) []byte { return bytes.Replace(b, []byte(`{"`), []byte("{"+field+`,"`), 1) }
	if message[0] != kindRaft {
		return add(message)
	}
	var msg pb.Message
	if err := proto.Unmarshal(message[header:], &msg); err != nil {
		panic(err)
	}
	for _, e := range msg.GetEntries() {
		e.Data = add(e.GetData())
	}
	if snapshot := msg.GetSnapshot(); snapshot != nil {
		snapshot.Data = add(snapshot.GetData())
	}
	rest, _ := proto.Marshal(&msg)
	return slices.Concat(message[:header], rest)
}

// asLater has some messages arrive with such a field, each behind one of an unknown kind.
func (w *world) asLater(field string, chosen func(from, to string) bool) {
	w.tap = func(from, to string, message []byte) bool {
		if !chosen(from, to) {
			return false
		}
		n := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.cfg.Self == to })]
		w.carry(link{from, to, ledger.Quick}, func() {
			n.call(func(now mesh.Time) { n.ledger.Receive(now, from, append([]byte{200}, message[1:]...)) })
			n.call(func(now mesh.Time) { n.ledger.Receive(now, from, withField(message, field)) })
		})
		return true
	}
}

func TestAGroupIsUpgradedOneMemberAtATimeUnnoticed(t *testing.T) {
	w, upgraded := onAir(1, 3), map[string]bool{}
	w.asLater(`"Soon":{"Parts":[1]}`, func(from, _ string) bool { return upgraded[from] })
	for range 4 {
		n := w.leader()
		n.call(n.ledger.Resign)
		w.run(100 * ms)
		n.kill()
		upgraded[n.cfg.Self] = true
		w.after(500*ms, n.start)
		w.run(4 * sec)
	}
	if w.wantKept(t, false); w.leastLead(2) < format.Delay-400*ms {
		t.Errorf("a segment had only %v to spread", w.leastLead(2))
	}
}

func TestAMemberTakesNoEntryThatNeedsALaterVersionAndSaysSo(t *testing.T) {
	w := onAir(1, 3)
	old := w.follower()
	w.asLater(`"Least":1`, func(_, to string) bool { return to == old.cfg.Self })
	w.run(100 * ms)
	saved := old.saved()
	w.run(10 * sec)
	wantProblem(t, old, ledger.ErrOutdated)
	if w.wantKept(t, false); old.saved() != saved || old.status().Serving {
		t.Errorf("it went from segment %d to %d, and is %+v", saved, old.saved(), old.status())
	}
}

func TestARepeatGetsItsReceiptFromAMemberThatWouldGiveItOtherExtras(t *testing.T) {
	_, n := quietOrigin()
	h := segment(5)
	first, _ := n.submit(h)
	h.Extras = []byte("\xc8\x04soon")
	if again, err := n.submit(h); err != nil || fmt.Sprint(again) != fmt.Sprint(first) {
		t.Errorf("a repeat got %+v, %v; want %+v", again, err, first)
	}
}
