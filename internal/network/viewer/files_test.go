package viewer

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"layermesh/internal/core/peer/files"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/tracks"
)

// counter stands for a player on one side of the locks, and for the peer on the other.
type counter struct {
	*locks
	plain, locked []byte
	etag          string
	front, last   files.Range

	asked     [][2]int // by ID, from 1
	ids       map[files.Range]int
	cancelled []int
	told      map[files.Range][]byte
	file      []byte
}

func newCounter() *counter {
	c := &counter{plain: make([]byte, 50_000), etag: `"a"`, ids: map[files.Range]int{}, told: map[files.Range][]byte{}}
	c.locks = &locks{Loader: counterSide{c}, keys: map[string]tracks.Key{}}
	rand.NewChaCha8([32]byte{}).Read(c.plain)
	locked, extras := tracks.File{Name: "1.ts", ETag: c.etag, Size: len(c.plain)}.Lock(c.plain, 40_000)
	c.locked, c.front = locked, files.Range{Name: "1.ts", From: 1001, To: 9000, Size: len(locked), Tail: stream.FileTail([]byte(extras))}
	c.last = c.front
	c.last.From, c.last.To = len(locked)-c.last.Tail, len(locked)
	return c
}

type counterSide struct{ *counter }

func (c counterSide) Get(_ int, _ string, from, to int, _ bool) {
	c.asked = append(c.asked, [2]int{from, to})
}
func (c counterSide) Cancel(id int)                                      { c.cancelled = append(c.cancelled, id) }
func (c counterSide) Done(_ string, _ files.Verdict, file []byte, _ int) { c.file = file }

func (c *counter) ask(ranges ...files.Range) {
	for _, r := range ranges {
		c.GetRange(r)
		c.ids[r] = len(c.asked)
	}
}

// reply returns how many bytes the CDN sent.
func (c *counter) reply(r files.Range, outcome files.Outcome) int {
	body, span := c.plain, c.asked[c.ids[r]-1]
	if outcome == files.Partial && r.Last() {
		body = body[span[0]:]
	} else if outcome == files.Partial {
		body = body[span[0]:span[1]]
	}
	c.answer(c.ids[r], outcome, c.etag, body, func(r files.Range, _ files.Outcome, body []byte) { c.told[r] = body })
	return len(body)
}

func (c *counter) isAsSigned(r files.Range) bool {
	return bytes.Equal(c.told[r], c.locked[r.From:r.To])
}

func TestThePeerSeesOnlyLockedBytesAndThePlayerOnlyPlainOnes(t *testing.T) {
	for first := range 2 {
		c := newCounter()
		both := []files.Range{c.front, c.last}
		c.ask(both...)
		for _, r := range []files.Range{both[first], both[1-first]} {
			if sent := c.reply(r, files.Partial); sent != c.Cost(r) {
				t.Errorf("%v is said to cost %d, and took %d", r, c.Cost(r), sent)
			}
		}
		c.locks.Done(files.Result{Name: "1.ts", Blocks: [][]byte{c.locked[:7], c.locked[7:]}})
		if !c.isAsSigned(c.front) || !c.isAsSigned(c.last) || !bytes.Equal(c.file, c.plain) || len(c.keys)+len(c.open) > 0 {
			t.Errorf("with range %d first, the peer or the player has other bytes, or something was kept", first)
		}
	}
}

func TestAnotherVariantsEndIsNotAsSigned(t *testing.T) {
	for name, change := range map[string]func(*counter){
		"its ETag":     func(c *counter) { c.etag = `"b"` },
		"with no ETag": func(c *counter) { c.etag = "" },
		"its tail":     func(c *counter) { c.plain[40_000]++ },
		"longer":       func(c *counter) { c.plain = append(c.plain, 0) },
		"shorter":      func(c *counter) { c.plain = c.plain[:39_000] },
	} {
		c := newCounter()
		change(c)
		c.ask(c.last)
		c.reply(c.last, files.Partial)
		if _, told := c.told[c.last]; !told || c.isAsSigned(c.last) {
			t.Errorf("%s: it passed, or the peer was not told", name)
		}
	}
}

func TestAFileThatACDNSendsWholeIsLockedOnlyIfThePeerWillCheckIt(t *testing.T) {
	c := newCounter()
	whole := c.last
	whole.From = 0
	for _, r := range []files.Range{whole, c.last} {
		c.ask(r)
		c.reply(r, files.Entire)
	}
	if !c.isAsSigned(whole) || !bytes.Equal(c.told[c.last], c.plain) {
		t.Error("it is not")
	}
}

func TestARangeThatWasCancelledIsNotAnswered(t *testing.T) {
	c := newCounter()
	c.ask(c.front, c.last)
	c.reply(c.front, files.Partial)
	c.CancelRange(c.front)
	c.reply(c.last, files.Partial)
	if c.told[c.front] != nil || c.told[c.last] == nil || !slices.Equal(c.cancelled, []int{c.ids[c.front]}) {
		t.Errorf("it answered %d ranges, and cancelled %v", len(c.told), c.cancelled)
	}
}
