package demux

import (
	"fmt"
	"hash/crc64"
	"strings"

	"layermesh/internal/video/timed"
)

// Two encoders know that they share a clock if they are under clockDigests seconds apart.
const clockDigests = 8

var digestTable = crc64.MakeTable(crc64.ECMA)

// namer names a stream's clock, as a playlist's segments name theirs: by a digest of the pictures in each of its latest seconds.
// So a standby that is sent the same stream can show where it takes over.
type namer struct {
	second, shift int64
	sum           uint64
	digests       []string
	name          string
}

// picture takes the next one's own time, and its shift.
func (n *namer) picture(at, shift int64) {
	second := at / timed.Second
	if timed.Since(n.shift, shift) != 0 {
		*n = namer{second: second, shift: shift}
	}
	if second != n.second && n.sum != 0 {
		n.digests = append(n.digests[max(len(n.digests)+1-clockDigests, 0):], fmt.Sprintf("%012x", (n.sum^uint64(n.second))&(1<<48-1)))
		n.name, n.sum = strings.Join(n.digests, ","), 0
	}
	n.second = second
}

// add takes some of its bytes.
func (n *namer) add(data []byte) { n.sum = crc64.Update(n.sum, digestTable, data) }
