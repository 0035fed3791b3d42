package ledger_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/ledger"
)

// unarchived returns an origin whose archive has only the segments up to a number.
func unarchived(seed uint64, copied *uint32) (*world, *node) {
	w := newWorld(seed, 1, format)
	w.nodes[0].cfg.Owes = func(seq uint32) bool { return seq > *copied }
	w.addEncoder(sec)
	return w, w.nodes[0]
}

func (n *node) wantRecalled(t *testing.T, first, last uint32) {
	t.Helper()
	history := n.ledger.History()
	held, _ := history.Held(n.disk)
	for seq := first; seq <= last; seq++ {
		if seg, err := history.Read(n.disk, seq); n.w.audit.video[seq] != "" && (err != nil || !bytes.Equal(seg.Raw, n.w.audit.manifests[seq].Raw) || !slices.Contains(held, seq)) {
			t.Fatalf("segment %d of %d cannot be recalled: %v", seq, last, err)
		}
	}
}

func TestTheLedgerKeepsASegmentUntilTheArchiveHasIt(t *testing.T) {
	for seed := range uint64(10) {
		var copied uint32
		w, n := unarchived(seed, &copied)
		n.cfg.Keep = 50
		n.start()
		w.run(60 * sec)
		for n.cfg.Keep = 0; w.now < 120*sec; w.run(2 * sec) {
			for n.job == nil {
				w.run(ms)
			}
			n.cutPower()
			n.start()
		}
		n.wantRecalled(t, 1, w.audit.last)
		copied = 40
		w.run(5 * sec)
		n.wantRecalled(t, 41, w.audit.last)
		copied = 1000
		w.wantKept(t, false)
		if names, _ := n.disk.List(); strings.Count(strings.Join(names, ""), ".video") > ledger.LeastKept(format)+1 || strings.Contains(strings.Join(names, ""), ".slip") {
			t.Fatalf("once the archive has everything, the folder has %v", names)
		}
	}
}

func TestABacklogThatFillsTheDiskIsKeptAndStopsNoBroadcast(t *testing.T) {
	w, n := unarchived(1, new(uint32))
	n.start()
	w.run(60 * sec)
	n.disk.Capacity = 10 << 20
	w.run(60 * sec)
	w.wantKept(t, false)
	n.wantRecalled(t, 1, 40)
	if held, _ := n.ledger.History().Held(n.disk); len(held) > 60 {
		t.Errorf("the backlog grew to %d segments, in the last of the disk's room", len(held))
	}
}

func TestTheBacklogOfALedgerThatHasStoppedIsSettledToo(t *testing.T) {
	w, n := unarchived(1, new(uint32))
	n.start()
	w.run(40*sec + sec/2)
	history := n.ledger.History()
	n.kill()
	left := ledger.Settle(n.disk, func(seq uint32) bool { return seq > 10 })
	if held, _ := history.Held(n.disk); !left || held[0] != 11 || len(held) != 30 || ledger.Settle(n.disk, func(uint32) bool { return false }) {
		t.Errorf("it holds %v", held)
	}
}

func TestAFolderTellsOnlyOfWhatIsCommitted(t *testing.T) {
	w := onAir(1, 3)
	n := w.leader()
	w.encoders[0].stopped = true
	w.isolate(n, true)
	last := n.status().Last
	n.submit(ledger.Handover{Feed: "feed0", Index: "99", Layers: video("feed0", 99)})
	if h, err := ledger.PeekHistory(n.disk, n.cfg.Identity(), key); err != nil || h.Last != last || n.saved() != last.Seq+1 {
		t.Errorf("with %d committed and %d saved, the folder tells of %d (%v)", last.Seq, n.saved(), h.Last.Seq, err)
	}
}

func TestVideoThatWaitsInTheLedgerOutlivesItsKey(t *testing.T) {
	var copied uint32
	w, n := unarchived(1, &copied)
	n.start()
	for _, copied = range []uint32{0, 100} {
		w.run(25 * sec)
		keyless, err := ledger.PeekHistory(n.disk, n.cfg.Identity(), nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, seq := range []uint32{1, 20} {
			if seg, err := keyless.Read(n.disk, seq); (err == nil) != (copied == 0) || err == nil && !bytes.Equal(seg.Raw, w.audit.manifests[seq].Raw) {
				t.Errorf("with %d archived, segment %d gives %v", copied, seq, err)
			}
		}
	}
	if names, _ := n.disk.List(); strings.Count(strings.Join(names, ""), ".signed") > ledger.LeastKept(format)+1 {
		t.Errorf("once the archive has everything, the folder has %v", names)
	}
}
