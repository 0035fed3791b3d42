package ledger_test

import (
	"bytes"
	"testing"

	"layermesh/internal/ledger"
)

// Under another key, an origin's archive reads the old ledger with none.
func TestTheLastWaitingVideoOutlivesAKillAndItsKey(t *testing.T) {
	w, n := unarchived(1, new(uint32))
	n.start()
	w.run(10900 * ms)
	saved := w.audit.last
	w.run(600 * ms)
	n.wantRecalled(t, 1, w.audit.last)
	n.kill()
	keyless, err := ledger.PeekHistory(n.disk, n.cfg.Identity(), nil)
	if err != nil {
		t.Fatal(err)
	} else if _, err := keyless.Read(n.disk, saved); err != nil || saved == w.audit.last {
		t.Fatalf("segment %d of %d gives %v", saved, w.audit.last, err)
	}
	if seg, err := keyless.Read(n.disk, w.audit.last); err != nil || !bytes.Equal(seg.Raw, w.audit.manifests[w.audit.last].Raw) {
		t.Errorf("the last segment cannot be archived: %v", err)
	}
}
