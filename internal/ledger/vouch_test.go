package ledger_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

// Two of five have saved an entry when the power fails, and one of those two disks damages its video. The rest may copy the log from either.
func TestASegmentIsAcknowledgedOnlyOnceAMajorityHasItsVideo(t *testing.T) {
	for seed := range uint64(12) {
		w := onAir(seed, 5)
		w.encoders[0].stopped = true
		leader, other, h := w.leader(), w.follower(), ledger.Handover{Feed: "feed0", Index: "99", Layers: video("feed0", 99)}
		fileOn := func(n *node) string {
			names, _ := n.disk.List()
			return strings.Join(slices.DeleteFunc(names, func(name string) bool {
				data, _ := n.disk.Read(name)
				return !bytes.Equal(data, bytes.Join(h.Layers, nil))
			}), "")
		}
		w.only(leader, other)
		leader.submit(h)
		for _, n := range w.nodes {
			n.cutPower()
		}
		first := w.nodes[0] // which is one of the two
		if name := fileOn(first); name == "" || store.WriteFile(first.disk, name, []byte("torn")) != nil {
			t.Fatal("the video was not saved")
		}
		clear(w.cut)
		w.tap = func(from, _ string, message []byte) bool {
			return from == first.cfg.Self && ledger.RaftType(message) == "MsgPreVote"
		}
		w.startAll()
		w.run(2 * sec)
		if _, err := w.leader().submit(h); err != nil {
			t.Fatal(err)
		}
		if copies := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return fileOn(n) == "" }); len(copies) < 3 {
			t.Fatalf("on seed %d, it was acknowledged when %d of 5 disks had its video", seed, len(copies))
		}
	}
}
