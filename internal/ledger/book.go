package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// book is a member's copy of the log, in memory: a state, and the entries since. It is raft's [raft.Storage].
// Entries stay in it until their video is overdue, so a member that copies it can seed at once.
type book struct {
	Term, Vote, Commit uint64

	Base                state
	BaseIndex, BaseTerm uint64 // 0 for a blank disk
	Pages               []page

	keep   int
	now    state             // as of Commit, or of the last entry that raft has said to apply
	at     uint64            // that entry
	videos map[string][]byte // by file name
}

// page is an entry as raft carries it.
type page struct {
	Term  uint64
	Entry *entry `json:",omitzero"` // none in a new leader's first

	raw       *pb.Entry
	withdrawn bool // see [member.withdrawOverdue]
}

// pack joins a line of JSON and what follows it. Entries and messages both have that form.
func pack(prefix []byte, head any, tail ...[]byte) []byte {
	line, err := json.Marshal(head)
	if err != nil {
		panic(err) // all our types can be encoded
	}
	return bytes.Join(append([][]byte{prefix, line, {'\n'}}, tail...), nil)
}

func unpack(data []byte, head any) (tail []byte, err error) {
	line, tail, _ := bytes.Cut(data, []byte{'\n'})
	return tail, json.Unmarshal(line, head)
}

// raftID returns raft's name for a member. Raft reserves zero and the highest numbers.
func raftID(address string) uint64 {
	sum := sha256.Sum256([]byte(address))
	return binary.BigEndian.Uint64(sum[:])>>1 | 1
}

func confState(members []string) *pb.ConfState {
	conf := &pb.ConfState{AutoLeave: new(false)}
	for _, m := range members {
		conf.Voters = append(conf.Voters, raftID(m))
	}
	return conf
}

// confChange returns what raft must know of an entry that changes the group, or nil.
func (e *entry) confChange() *pb.ConfChange {
	if e == nil || e.Add == "" && e.Remove == "" {
		return nil
	}
	change := &pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(raftID(cmp.Or(e.Add, e.Remove))), Context: pack(nil, e)}
	if e.Remove != "" {
		change.Type = pb.ConfChangeRemoveNode.Enum()
	}
	return change
}

// readPage decodes one of raft's entries, and returns its video too.
func readPage(raw *pb.Entry) (p page, video []byte, err error) {
	p, data := page{Term: raw.GetTerm(), raw: raw}, raw.GetData()
	if raw.GetType() == pb.EntryConfChange {
		var change pb.ConfChange
		if err := proto.Unmarshal(data, &change); err != nil {
			return p, nil, err
		}
		data = change.GetContext()
	}
	if len(data) > 0 {
		video, err = unpack(data, &p.Entry)
	}
	return p, video, err
}

// open completes a book that was read from a disk or another member, with such video as could be had.
func (b *book) open(keep int, videos map[string][]byte) {
	b.keep, b.videos = keep, videos
	b.Commit = min(max(b.Commit, b.BaseIndex), b.last())
	for i := range b.Pages {
		p := &b.Pages[i]
		p.raw = &pb.Entry{Term: new(p.Term), Index: new(b.BaseIndex + 1 + uint64(i))}
		if change := p.Entry.confChange(); change != nil {
			p.raw.Type = pb.EntryConfChange.Enum()
			p.raw.Data, _ = proto.Marshal(change) // it cannot fail
		} else if p.Entry != nil && p.Entry.Segment != nil {
			p.raw.Data = pack(nil, p.Entry, videos[p.Entry.Segment.file()])
		} else if p.Entry != nil {
			p.raw.Data = pack(nil, p.Entry)
		}
	}
	b.Base = b.Base.converted()
	b.now, b.at = b.Base, b.BaseIndex
	for b.at < b.Commit {
		b.advance()
	}
}

// valid reports whether a book that was read can be opened.
func (b *book) valid() bool {
	return b.BaseIndex > 0 && b.Base.valid() && !slices.ContainsFunc(b.Pages, func(p page) bool { return !p.Entry.valid() })
}

func (b *book) last() uint64 { return b.BaseIndex + uint64(len(b.Pages)) }

func (b *book) lastTerm() uint64 {
	if len(b.Pages) == 0 {
		return b.BaseTerm
	}
	return b.Pages[len(b.Pages)-1].Term
}

// advance applies the next entry, and returns it. A new leader's first is nil.
func (b *book) advance() *entry {
	e := b.Pages[b.at-b.BaseIndex].Entry
	if b.at++; e != nil {
		b.now = b.now.apply(e, b.keep)
	}
	return e
}

// tip returns the state that there will be if every entry is committed.
func (b *book) tip() state {
	ahead := *b
	for ahead.at < ahead.last() {
		ahead.advance()
	}
	return ahead.now
}

// write takes entries from raft, in place of any from the first of them on.
func (b *book) write(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	b.Pages = slices.Clip(b.Pages[:entries[0].GetIndex()-b.BaseIndex-1]) // a job on the disk may be reading the rest
	for _, raw := range entries {
		p, video, _ := readPage(raw) // it was checked on its way in
		if b.Pages = append(b.Pages, p); p.Entry != nil && p.Entry.Segment != nil {
			if _, whole := cut(video, p.Entry.Segment.Sizes); whole {
				b.videos[p.Entry.Segment.file()] = video
			}
		}
	}
}

// restart replaces the log by a state.
func (b *book) restart(s state, index, term uint64) {
	b.Base, b.BaseIndex, b.BaseTerm, b.Pages = s, index, term, nil
	b.now, b.at, b.Commit = s, index, index
}

// compact folds into the base the entries that are applied, and of no more use to a viewer.
func (b *book) compact() {
	old := b.now.At - b.now.Format.Delay - b.now.Format.Segment
	for b.BaseIndex < b.at && (b.Pages[0].Entry == nil || b.Pages[0].Entry.At < old) {
		if e := b.Pages[0].Entry; e != nil {
			b.Base = b.Base.apply(e, b.keep)
		}
		b.BaseIndex, b.BaseTerm, b.Pages = b.BaseIndex+1, b.Pages[0].Term, b.Pages[1:]
	}
	kept := map[string][]byte{}
	for _, r := range b.wanted() {
		if video, ok := b.videos[r.file()]; ok {
			kept[r.file()] = video
		}
	}
	b.videos = kept
}

// wanted returns the segments whose video belongs in memory.
func (b *book) wanted() []record {
	records := slices.Clone(b.now.live())
	for _, p := range b.Pages {
		if p.Entry != nil && p.Entry.Segment != nil {
			records = append(records, *p.Entry.Segment)
		}
	}
	return records
}

// vouches reports whether a leader that has applied its whole log knows a majority to have saved a segment's video.
// An entry of an earlier term may have been passed on without that, by a member whose disk had damaged it.
func (b *book) vouches(r record) bool {
	return len(b.now.Members) == 1 || slices.ContainsFunc(b.Pages, func(p page) bool {
		return p.Term == b.Term && p.Entry != nil && p.Entry.Segment != nil && p.Entry.Segment.Mark == r.Mark
	})
}

// storage gives raft its view of a book.
type storage struct{ *book }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.book.Term), Vote: new(s.Vote), Commit: new(s.Commit)}, confState(s.now.Members), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.BaseIndex + 1, nil }
func (s storage) LastIndex() (uint64, error)  { return s.last(), nil }

func (s storage) Term(i uint64) (uint64, error) {
	switch {
	case i < s.BaseIndex:
		return 0, raft.ErrCompacted
	case i == s.BaseIndex:
		return s.BaseTerm, nil
	case i > s.last():
		return 0, raft.ErrUnavailable
	}
	return s.Pages[i-s.BaseIndex-1].Term, nil
}

func (s storage) Entries(lo, hi, maxSize uint64) (entries []*pb.Entry, err error) {
	if lo <= s.BaseIndex {
		return nil, raft.ErrCompacted
	}
	var size uint64
	for _, p := range s.Pages[lo-s.BaseIndex-1 : hi-s.BaseIndex-1] {
		if size += uint64(proto.Size(p.raw)); size > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, p.raw)
	}
	return slices.Clip(entries), nil
}

func (s storage) Snapshot() (*pb.Snapshot, error) {
	about := &pb.SnapshotMetadata{Index: new(s.BaseIndex), Term: new(s.BaseTerm), ConfState: confState(s.Base.Members)}
	return &pb.Snapshot{Metadata: about, Data: pack(nil, s.Base)}, nil
}
