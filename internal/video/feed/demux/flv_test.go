package demux

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAnFLVFileGoesOnAfterADamagedSector(t *testing.T) {
	file := []byte("FLV\x01\x01\x00\x00\x00\x09\x00\x00\x00\x00")
	for n := range 100 {
		file = append(file, wrapTag(pictureTag, time.Duration(n)*40*time.Millisecond, fmt.Appendf(nil, "\x17\x01picture%91d", n))...)
	}
	clear(file[2048:2560])
	var k taken
	if err := Ended(readFLV(bytes.NewReader(file), k.sink(t, 0))); err != nil || strings.Count(strings.Join(k.inputs[Picture], ""), "picture") < 94 {
		t.Errorf("most of the pictures were lost (%v)", err)
	}
}
