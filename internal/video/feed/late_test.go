package feed

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/lab/known"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/ts"
)

// muxedBehind returns MPEG-TS in a piece for each picture, with one track's packets so many pieces later than they were.
func muxedBehind(stream []byte, pid, by int) (pieces [][]byte) {
	n := 0
	for packet := range slices.Chunk(stream, ts.PacketLen) {
		p, at := ts.Parse(packet), n
		if p.Begins && bytes.HasPrefix(p.Payload, []byte("\x00\x00\x01\xe0")) {
			n++
		} else if int(p.PID) == pid {
			at += by
		}
		for len(pieces) <= at {
			pieces = append(pieces, nil)
		}
		pieces[at] = append(pieces[at], packet...)
	}
	return pieces
}

// A wait would put everybody further behind, and the origin would take it for a feed that had gone. Here, it would never end.
func TestNoPictureIsKeptFromItsDecoderForLateSound(t *testing.T) {
	t.Parallel()
	stream := mediatest.FFmpeg(t, nil, strings.Fields("-f lavfi -i color=s=128x72:r=25:d=9 -f lavfi -i sine=d=9 -map 0 -map 1 -map 1 -c:v libx264 "+
		"-bf 0 -c:a aac -metadata:s:a:0 language=eng -metadata:s:a:1 language=spa -muxdelay 0.1 -f mpegts -")...)
	for name, pid := range map[string]int{"the main sound": 257, "a commentary": 258} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, now := config(serveLive(t, func(w http.ResponseWriter, r *http.Request) {
				for _, piece := range muxedBehind(stream, pid, 40) {
					if _, err := w.Write(piece); err != nil {
						return
					}
					w.(http.Flusher).Flush()
					time.Sleep(40 * time.Millisecond)
				}
			})), time.Now()
			c.Clock = func() time.Time { return now }
			until(t, c, count(6*25))
		})
	}
}

// Known issue feed-late-sound (feed): A live stream's sound is silent, with a warning, if it is muxed over 2 s behind its pictures.

func TestSoundThatIsMuxedFarBehindIsHeard(t *testing.T) {
	if known.Bug(t, "feed-late-sound", `are silent`) {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		const frames, lag, step = 500, 75, media.SampleRate / 25
		pictures, sounds := make(chan block, frames), make(chan block, frames+1)
		sounds <- block{expected: true}
		go func() {
			for n := range int64(frames + lag) {
				if time.Sleep(40 * time.Millisecond); n < frames {
					pictures <- block{at: n * step, data: []byte{1}, rate: 50}
				}
				if n >= lag {
					sounds <- block{at: (n - lag) * step, data: make([]byte, step*media.SampleLen)}
				}
			}
			close(pictures)
			close(sounds)
		}()
		silences := 0
		p := pacer{segment: time.Second, mostFPS: MostFPS, jump: leastJump, patience: mostRush, emit: func(_ media.Frame, _, silent bool) {
			if silent {
				silences++
			}
		}}
		if p.play(t.Context(), pictures, sounds); silences > frames/2 {
			t.Errorf("of %d frames, %d are silent", frames, silences)
		}
	})
}
