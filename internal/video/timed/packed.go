package timed

import (
	"bytes"
	"regexp"
	"time"
)

// id3Mark begins a tag of version 2, 3 or 4. Sound has it by chance about once in 10¹² bytes.
var id3Mark = regexp.MustCompile("ID3[\x02-\x04]\x00(?s:.)[\x00-\x7f]{4}")

// AddPacked takes a playlist's segment of sound that has no container (RFC 8216, 3.4), and returns the sound alone.
// A tag in the midst of it has no time of its own, so it is timed by its place among the bytes.
func (q *Queue) AddPacked(start int64, data []byte, length time.Duration, events []Event) (sound []byte) {
	var cues []Cue
	for found := id3Mark.FindIndex(data); found != nil; found = id3Mark.FindIndex(data) {
		sound, data = append(sound, data[:found[0]]...), data[found[0]:]
		size := min(ID3Len(data), len(data))
		if !isOnlyApples(data[:size]) {
			cues = append(cues, Cue{ID3, int64(len(sound)), bytes.Clone(data[:min(size, MostBytes)])})
		}
		data = data[size:]
	}
	sound = append(sound, data...)
	for i, c := range cues {
		cues[i].At = start + ticks(length)*c.At/int64(max(len(sound), 1))
	}
	q.Expect(events...)
	q.Read(start, start, length)
	q.Add(cues...)
	return sound
}

// isOnlyApples reports whether a tag has nothing but the frames that time and describe the sound. A frame's head is as long as a tag's.
func isOnlyApples(tag []byte) bool {
	rest := tag[id3Head:]
	for len(rest) > id3Head && bytes.HasPrefix(rest, []byte("PRIV")) && bytes.HasPrefix(rest[id3Head:], []byte("com.apple.streaming.")) {
		rest = rest[min(id3Head+int(rest[6])<<7+int(rest[7]), len(rest)):]
	}
	return len(rest) == 0 || rest[0] == 0
}
