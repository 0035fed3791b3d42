package viewer

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"layermesh/internal/core/peer/files"
	"layermesh/internal/network/tracks"
)

// counter stands for a player on one side of the locks, and for the peer on the other.
type counter struct {
	*locks
	asked     map[files.Range]int
	cancelled []int
	told      map[files.Range][]byte
	file      []byte
}

func newCounter() *counter {
	c := &counter{asked: map[files.Range]int{}, told: map[files.Range][]byte{}}
	c.locks = &locks{Loader: counterSide{c}, keys: map[string]tracks.Key{}}
	return c
}

type counterSide struct{ *counter }

func (c counterSide) Get(id int, r files.Range)                          { c.asked[r] = id }
func (c counterSide) Cancel(id int)                                      { c.cancelled = append(c.cancelled, id) }
func (c counterSide) Done(_ string, _ files.Verdict, file []byte, _ int) { c.file = file }

func (c *counter) reply(r files.Range, outcome files.Outcome, body []byte) {
	c.answer(c.asked[r], outcome, slices.Clone(body), func(r files.Range, _ files.Outcome, body []byte) { c.told[r] = body })
}

func lockedFile() (plain, locked []byte, front, last files.Range) {
	plain = make([]byte, 50_000)
	rand.NewChaCha8([32]byte{}).Read(plain)
	locked = slices.Clone(plain)
	tracks.NewKey("1.ts", len(plain), plain).XOR(locked, 0)
	return plain, locked, files.Range{Name: "1.ts", From: 1001, To: 9000}, files.Range{Name: "1.ts", From: 45_000, To: len(plain), Last: true}
}

func TestThePeerSeesOnlyLockedBytesAndThePlayerOnlyPlainOnes(t *testing.T) {
	plain, locked, front, last := lockedFile()
	for _, order := range [][]files.Range{{front, last}, {last, front}} {
		c := newCounter()
		c.GetRange(front)
		c.GetRange(last)
		for _, r := range order {
			c.reply(r, files.Partial, plain[r.From:r.To])
		}
		for _, r := range order {
			if !bytes.Equal(c.told[r], locked[r.From:r.To]) {
				t.Errorf("in the order %v, the peer was not given %v as it was signed", order, r)
			}
		}
		c.locks.Done(files.Result{Name: "1.ts", Blocks: [][]byte{locked[:7], locked[7:]}})
		if !bytes.Equal(c.file, plain) || len(c.keys)+len(c.open) > 0 {
			t.Errorf("in the order %v, the player has other bytes, or something was kept", order)
		}
	}
}

func TestAFileThatACDNSendsWholeIsLockedOnlyIfThePeerWillCheckIt(t *testing.T) {
	plain, locked, _, last := lockedFile()
	c, whole := newCounter(), files.Range{Name: "1.ts", To: len(plain), Last: true}
	for _, r := range []files.Range{whole, last} {
		c.GetRange(r)
		c.reply(r, files.Entire, plain)
	}
	if !bytes.Equal(c.told[whole], locked) || !bytes.Equal(c.told[last], plain) {
		t.Error("it is not")
	}
}

func TestARangeThatWasCancelledIsNotAnswered(t *testing.T) {
	plain, _, front, last := lockedFile()
	c := newCounter()
	c.GetRange(front)
	c.GetRange(last)
	c.reply(front, files.Partial, plain[front.From:front.To])
	c.CancelRange(front)
	c.reply(last, files.Partial, plain[last.From:])
	if c.told[front] != nil || c.told[last] == nil || !slices.Equal(c.cancelled, []int{c.asked[front]}) {
		t.Errorf("it answered %d ranges, and cancelled %v", len(c.told), c.cancelled)
	}
}
