package source

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"testing"
)

// Each is sent in chunks of two bytes. A header has a form and a stream, then a time, a length, a kind and a number, or fewer.
var habits = map[string]struct{ chunks, want string }{
	"shorter headers":         {"04 000014 000003 08 01000000 aabb c4 cc  c4 aabb c4 dd  84 000001 aabb c4 ee  44 000002 000001 09 ff  c4 ab", "8@20:aabbcc 8@40:aabbdd 8@41:aabbee 9@43:ff 9@45:ab "},
	"two streams at once":     {"04 000001 000003 08 01000000 aabb  06 000002 000001 09 01000000 ff  c4 cc", "9@2:ff 8@1:aabbcc "},
	"a long time, repeated":   {"04 ffffff 000005 08 01000000 01000000 aabb c4 01000000 ccdd c4 01000000 ee  44 000001 000003 08 aabb c4 cc", "8@16777216:aabbccddee 8@16777217:aabbcc "},
	"a long time, given once": {"04 ffffff 000005 08 01000000 01000000 aabb c4 ccdd c4 ee  44 000001 000003 08 aabb c4 cc", "8@16777216:aabbccddee 8@16777217:aabbcc "},
	"a long step":             {"04 000001 000001 08 01000000 aa  44 ffffff 000003 08 01000000 aabb c4 01000000 cc", "8@1:aa 8@16777217:aabbcc "},
	"an abort":                {"04 000001 000003 08 01000000 aabb  02 000000 000004 02 00000000 0000 c2 0004  04 000002 000001 08 01000000 ff", "8@2:ff "},
	"streams from 64":         {"0004 000001 000003 08 01000000 aabb  010401 000002 000003 09 01000000 1122  c10400 cc  c10401 33", "8@1:aabbcc 9@2:112233 "},
	"an aggregate": {"02 000000 000004 01 00000000 0000 c2 0080  04 000064 000020 16 01000000" +
		"09 000001 fffffe 00 000000 aa 0000000c  08 000001 000003 01 000000 bb 0000000c", "9@100:aa 8@105:bb "},
	"an aggregate cut short": {"02 000000 000004 01 00000000 0000 c2 0080  04 000064 00000c 16 01000000 09 000002 000000 00 000000 aa", errChunks.Error()},
	"no first header":        {"c4 aabb", errChunks.Error()},
	"a header in a message":  {"04 000001 000003 08 01000000 aabb  84 000001 cc", errChunks.Error()},
}

func chunksOf(text string) []byte {
	chunks, _ := hex.DecodeString(strings.ReplaceAll("02 000000 000004 01 00000000 00000002"+text, " ", ""))
	return chunks
}

func TestMessagesAreReadHoweverASenderCutsThem(t *testing.T) {
	for name, c := range habits {
		got := ""
		err := readMessages(bytes.NewReader(chunksOf(c.chunks)), func(m rtmpMessage) error {
			got += fmt.Sprintf("%d@%d:%x ", m.kind, m.ms, m.body)
			return nil
		})
		if err != io.EOF {
			got += err.Error()
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestASenderCannotLeaveAnyAmountUnfinished(t *testing.T) {
	chunks := chunksOf("02 000000 000004 01 00000000 00c0 c2 0000")
	for id := range byte(3) {
		chunks = append(chunks, 4+id, 0, 0, 0, 0xff, 0xff, 0xff, 9, 1, 0, 0, 0)
		chunks = append(chunks, make([]byte, 12<<20)...)
	}
	if err := readMessages(bytes.NewReader(chunks), nil); err != errChunks {
		t.Errorf("got %v", err)
	}
}

func FuzzChunks(f *testing.F) {
	for _, c := range habits {
		f.Add(chunksOf(c.chunks))
	}
	f.Fuzz(func(t *testing.T, chunks []byte) {
		left := len(chunks)
		readMessages(bytes.NewReader(chunks), func(m rtmpMessage) error {
			left -= len(m.body)
			return nil
		})
		if left < 0 {
			t.Error("more came out than went in")
		}
	})
}
