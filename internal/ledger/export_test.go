package ledger

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"layermesh/internal/core/mesh"
)

// VoteAtOnce breaks a member that has just been opened: it trusts its disk, as plain raft would.
func VoteAtOnce(l *Ledger, now mesh.Time) {
	if l.member.book.BaseIndex > 0 {
		l.member.run(now)
	}
}

// Seal returns a head whose digest is right.
func Seal(line []byte) []byte {
	sealed := append(line[:len(line):len(line)], '\n')
	return append(sealed, digest(sealed)+"\n"...)
}

// IsRafts reports whether a message is one that is passed to raft.
func IsRafts(message []byte) bool { return len(message) > 0 && message[0] == kindRaft }

// RaftType returns the name of the type of such a message, or "" for any other.
func RaftType(message []byte) string {
	var msg pb.Message
	if !IsRafts(message) || proto.Unmarshal(message[1+raftHeaderSize:], &msg) != nil {
		return ""
	}
	return msg.GetType().String()
}

// IsCopy reports whether a message answers a request for the log.
func IsCopy(message []byte) bool { return message[0] == kindCopy }
