package schedule_test

import (
	"testing"
	"time"

	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

func TestARefusedBlockOfTheBaseGoesAheadOfAYoungOneOnlyIfItIsCommon(t *testing.T) {
	r := &schedule.Round{Format: stream.Format{Segment: time.Second / 2, Delay: 2 * time.Second, Ladder: []int{400}}, Sources: make([]schedule.Source, 7)}
	young := schedule.Greedy{}.Priority(r, &schedule.Want{Ref: wire.Ref{Piece: 1}, Age: 0.2, Holders: 1})
	for holders, ahead := range map[parents.Set]bool{0b111111: true, 0b11: false} {
		refused := schedule.Greedy{}.Priority(r, &schedule.Want{Ref: wire.Ref{Piece: 1}, Age: 0.6, Holders: holders, Failures: 3})
		if refused > young != ahead {
			t.Errorf("with %d holders it has a priority of %d, and a young one %d", holders.Len(), refused, young)
		}
	}
}

func TestInALeanMeshABlocksFirstHopsGoAheadOfAnOldBlock(t *testing.T) {
	for _, lean := range []bool{true, false} {
		r := &schedule.Round{Format: stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400}}, Sources: make([]schedule.Source, 7), Lean: lean}
		young := schedule.Greedy{}.Priority(r, &schedule.Want{Ref: wire.Ref{Piece: 1}, Age: 0.1, Holders: 1})
		old := schedule.Greedy{}.Priority(r, &schedule.Want{Ref: wire.Ref{Piece: 1}, Age: 0.7, Holders: 0b111})
		if young > old != lean {
			t.Errorf("lean is %t: the young one has a priority of %d, and the old one %d", lean, young, old)
		}
	}
}

func TestAtAShortDelayAnOldLayerThatIsYetToBeBegunGoesAheadOfARareYoungBlock(t *testing.T) {
	for delay, ahead := range map[time.Duration]bool{3 * time.Second: true, 8 * time.Second: false} {
		f := stream.Format{Segment: time.Second / 2, Delay: delay, Ladder: []int{400, 500, 700}}
		r := &schedule.Round{Format: f, Speed: 1, Haste: 1}
		young := schedule.Greedy{}.Priority(r, &schedule.Want{Ref: wire.Ref{Piece: 9}, Layer: 2, Age: 0.2, Holders: 1})
		old := schedule.Greedy{}.Priority(r, &schedule.Want{Ref: wire.Ref{Piece: 9}, Layer: 2, Age: 0.72, Holders: 0xff})
		if old > young != ahead {
			t.Errorf("at a delay of %v, the old one has a priority of %d, and the young one %d", delay, old, young)
		}
	}
}
