package ledger

import (
	"fmt"
	"os"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// History is the committed segments that a ledger still had at one moment. It never changes, so any goroutine may use it.
type History struct {
	cfg   Config
	state state
}

// History returns the last [Config.Keep] segments. A member that has yet to catch up has none.
func (l *Ledger) History() History {
	if l.member.raft == nil {
		return History{}
	}
	return History{l.cfg, l.member.book.now}
}

// Numbers yields the segments' numbers in order.
func (h History) Numbers(yield func(uint32) bool) {
	for _, r := range h.state.Recent {
		if !yield(r.Seq) {
			return
		}
	}
}

// Read signs a segment again, from the ledger's folder, with the same bytes as before. The error is
// [os.ErrNotExist] if its video has gone since, or if this member was away and never had it.
func (h History) Read(fs store.FS, seq uint32) (stream.Segment, error) {
	i, held := h.state.find(seq)
	if !held {
		return stream.Segment{}, os.ErrNotExist
	}
	r := h.state.Recent[i]
	video, err := fs.Read(r.file())
	if err != nil {
		return stream.Segment{}, err
	}
	if r.sum(video) != r.Sum {
		return stream.Segment{}, fmt.Errorf("segment %d is damaged, or is still being saved", seq)
	}
	return r.sign(h.cfg, h.state.Format, video)
}

// PeekStatus returns the format, the last place and the programme in a folder, which may be that of a running origin. It needs no key.
func PeekStatus(fs store.FS) (Status, error) {
	var h head
	data, err := fs.Read(HeadFile)
	if err != nil {
		return Status{}, err
	} else if _, err := unpack(data, &h); err != nil || h.Version > headVersion || !h.Book.valid() {
		return Status{}, fmt.Errorf("the file %q is damaged, or from a later release", HeadFile)
	}
	h.Book.open(1, nil)
	s := h.Book.tip()
	return Status{Format: s.Format, Last: s.Last, Programme: s.Programme}, nil
}
