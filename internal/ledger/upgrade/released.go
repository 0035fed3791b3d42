package upgrade

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// The files of a broadcast's folder in releases 0.1 and 0.2.
const (
	// labelPrefix starts the name of the file that says whose folder it is. The name ends in a digest of its text.
	labelPrefix = "broadcast-"
	// since02 ends that text in a folder that 0.2 has used. It is no part of the label that segments' digests cover.
	since02 = ", for release 0.2 or later"
	// ladderPrefix is followed by the rates, if the encoder chose them.
	ladderPrefix = "ladder-"
	// A segment's file has its number, its due time, and digests of the encoder's name for it and of its video.
	segmentName = "%010d-%d-%32s-%32s.seg"
	// draftSuffix follows that until the record has been written too.
	draftSuffix = ".draft"
	// recordFile is 0.2's note of the furthest segment, with its own birth, by which a copy gives itself away.
	recordFile = "furthest"
	// stampFile is 0.1's note of when its lockFile was made, to the same end.
	stampFile, lockFile = "stamp", "lock"
	// clockFile says when the machine was booted, by the broadcast's clock.
	clockFile   = "clock"
	watchedFile = "watched"
)

// digest returns 128 bits of the chunks' SHA-256, in hexadecimal.
func digest(chunks ...[]byte) string {
	h := sha256.New()
	for _, chunk := range chunks {
		h.Write(chunk)
	}
	return fmt.Sprintf("%x", h.Sum(nil)[:16])
}

// label names a broadcast, and gives the format in its settings.
type label struct {
	text, name, key string
	format          stream.Format
}

var labelPattern = regexp.MustCompile(`^(.+) by key ([0-9a-f]{16}), (\S+) segments of \[([0-9 ]*)\] kbit/s, (\S+) delay$`)

func parseLabel(text string) (l label, ok bool) {
	part := labelPattern.FindStringSubmatch(strings.TrimSuffix(text, since02))
	if part == nil {
		return l, false
	}
	l = label{text: part[0], name: part[1], key: part[2]}
	l.format.Segment, _ = time.ParseDuration(part[3]) // Validate refuses what is left of a bad one
	l.format.Delay, _ = time.ParseDuration(part[5])
	l.format.Ladder = rates(strings.Fields(part[4]))
	return l, true
}

func rates(texts []string) (ladder []int) {
	for _, text := range texts {
		kbps, _ := strconv.Atoi(text)
		ladder = append(ladder, kbps)
	}
	return ladder
}

// segment is what the name of a segment's file says.
type segment struct {
	stream.Mark
	id, sum string
}

func parseSegment(name string) (s segment, ok bool) {
	var ms int64
	_, err := fmt.Sscanf(name, segmentName, &s.Seq, &ms, &s.id, &s.sum)
	s.Due = time.Duration(ms) * time.Millisecond
	return s, err == nil && name == fmt.Sprintf(segmentName, s.Seq, ms, s.id, s.sum)
}

// layers returns those in a segment's file, or nil if it is damaged. The file has their number in one byte, the length of each in four, and then the layers.
func (s segment) layers(l label, data []byte) (layers [][]byte) {
	if digest(fmt.Appendf(nil, "%q %d %d\n", l.text, s.Seq, s.Due.Milliseconds()), data) != s.sum || len(data) == 0 || len(data) < 1+4*int(data[0]) {
		return nil
	}
	rest := data[1+4*int(data[0]):]
	for j := range int(data[0]) {
		n := binary.BigEndian.Uint32(data[1+4*j:])
		if uint64(n) > uint64(len(rest)) {
			return nil
		}
		layers, rest = append(layers, rest[:n:n]), rest[n:]
	}
	return layers
}

// record is the contents of the recordFile.
type record struct {
	stream.Mark
	began mesh.Time
	born  string // empty if the folder is known to have missed something
}

// parseRecord takes a file that is damaged to know nothing. Its second line is a digest of the first. It has a third if it is a backup's, and out of date.
func parseRecord(data []byte) (r record) {
	var dueMs, beganMs int64
	var forked bool
	line, rest, _ := bytes.Cut(data, []byte("\n"))
	more, intact := bytes.CutPrefix(rest, []byte(digest(line)+"\n"))
	if _, err := fmt.Sscanf(string(line), "%d %d %d %t %q", &r.Seq, &dueMs, &beganMs, &forked, &r.born); err != nil || !intact {
		return record{}
	}
	if r.Due, r.began = time.Duration(dueMs)*time.Millisecond, time.Duration(beganMs)*time.Millisecond; forked || len(more) > 0 {
		r.born = ""
	}
	return r
}
