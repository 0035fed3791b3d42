package ledger

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Until a follower answers its first append, raft sends that again at each heartbeat, video and all. On a line with little to spare, the repeats
// would keep it behind for good. So they go empty. The lane keeps its order, so an answer to one of those shows that the first has come or been lost.

// flow numbers what raft sends to one member by the bulk lane, and what it gets from that.
type flow struct {
	sent, got uint64
	probe     uint64 // the append or snapshot that has yet to be answered, or 0
}

// number returns the lane and the number for a message, which it may first empty. It reports false if that is not to be sent at all.
func (f *flow) number(c *consensus, msg *pb.Message) (lane Lane, n uint64, wanted bool) {
	if msg.GetType() != pb.MsgApp && msg.GetType() != pb.MsgSnap {
		return Quick, f.got, true
	}
	probing := false
	c.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		probing = probing || id == msg.GetTo() && p.State != tracker.StateReplicate
	})
	if f.sent++; probing && f.probe != 0 {
		msg.Entries = nil
		return Bulk, f.sent, msg.GetType() == pb.MsgApp
	} else if probing && (len(msg.Entries) > 0 || msg.GetType() == pb.MsgSnap) {
		f.probe = f.sent
	}
	return Bulk, f.sent, true
}

// take notes the number of a message that has come.
func (f *flow) take(msg *pb.Message, n uint64) {
	if kind := msg.GetType(); kind == pb.MsgApp || kind == pb.MsgSnap {
		f.got = n
	} else if kind == pb.MsgAppResp && n >= f.probe {
		f.probe = 0
	}
}
