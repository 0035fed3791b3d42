package trials

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

const (
	seconds, fps = 24, 25
	second       = timed.Second
	frameTicks   = second / fps
	packetTicks  = second * media.PacketSamples / media.SampleRate
)

// The sound tracks. The last has no language, and must never be heard.
const english, spanish, talkback = 0, 1, 2

var languages = []string{"eng", "spa", "und"}

// isLoud gives the sound a rhythm that does not repeat, so that it shows which pictures it belongs with.
func isLoud(frame int) bool { n := frame / 5; return n*n%29%2 == 0 }

// stock is a programme's coded pictures, each with its number in bars, and its packets of sound in each language.
type stock struct {
	sps, pps []byte
	pictures [][][]byte
	sounds   [3][][]byte
}

var (
	stocking sync.Once
	stocked  stock
)

func theStock(t *testing.T) *stock {
	stocking.Do(func() {
		bars := fmt.Sprintf("nullsrc=s=16x2:r=%d:d=%d,format=gray,geq=lum='255*mod(floor(N/pow(2,X)),2)',scale=128:72:flags=neighbor,setsar=1",
			fps, seconds)
		var units h264.AnnexB
		coded := mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", bars, "-pix_fmt", "yuv420p", "-g", "25", "-bf", "0", "-sc_threshold",
			"0", "-threads", "1", "-f", "h264", "-")
		for _, unit := range bytes.Split(coded, []byte{0, 0, 1})[1:] {
			switch units = append(units, bytes.TrimRight(unit, "\x00")); h264.NALUType(unit[0] & 0x1f) {
			case h264.NALUTypeSPS:
				stocked.sps = units[len(units)-1]
			case h264.NALUTypePPS:
				stocked.pps = units[len(units)-1]
			case h264.NALUTypeIDR, h264.NALUTypeNonIDR:
				stocked.pictures, units = append(stocked.pictures, units), nil
			}
		}
		for track, hertz := range mediatest.Tones {
			tone := fmt.Sprintf("aevalsrc='sin(2*PI*%d*t)*if(mod(mod(pow(floor(t*5),2),29),2),0.03,0.3)':s=48000:d=%d", hertz, seconds+1)
			var packets mpeg4audio.ADTSPackets
			must(0, packets.Unmarshal(mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", tone, "-c:a", "aac", "-aac_coder", "fast", "-f", "adts", "-")))
			for _, p := range packets[1:] { // the first only primes a decoder
				stocked.sounds[track] = append(stocked.sounds[track], p.AU)
			}
		}
	})
	return &stocked
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// part is one second of a feed. Its content is always that of its place in the stock.
type part struct {
	second int
	clock  int64 // is added to its times
	period int   // counts the changes of that
	breaks bool  // it is the first of those
	advert bool  // so it has no subtitles
	lost   bool
	quiet  int   // for so many frames at its end, it has no sound
	tracks []int // in the order that they are listed
	pids   []uint16
}

// plan is a feed's parts.
type plan []part

// newPlan draws one. The first three seconds are plain, since a ladder is judged by those.
func newPlan(rng *rand.Rand) (all plan) {
	clocks := []int64{0, 2 * second, 1000 * second, 50_000 * second, timed.Wrap - 7*second}
	jump := func(p *part) {
		for old := p.clock; abs(timed.Since(old, p.clock)) < 400*second && timed.Since(old, p.clock) > -second; {
			p.clock = clocks[rng.IntN(len(clocks))] + rng.Int64N(frameTicks) - int64(p.second)*second + second
		}
		p.period, p.breaks = p.period+1, true
	}
	p := part{clock: clocks[1+rng.IntN(len(clocks)-1)], tracks: []int{english, spanish, talkback}, pids: []uint16{300, 301, 302}}
	add := func(count int) {
		for range count {
			all = append(all, p)
			p.second, p.breaks, p.lost, p.quiet = p.second+1, false, false, 0
		}
	}
	for add(4); len(all) < seconds-6; add(2) {
		switch rng.IntN(5) {
		case 0, 1:
			programme, length := p.clock, 1+rng.IntN(3)
			jump(&p)
			p.advert = true
			add(length)
			all[len(all)-1].quiet = rng.IntN(6)
			p.clock, p.advert, p.period, p.breaks = programme, false, p.period+1, true
			if rng.IntN(2) == 0 && abs(timed.Since(all[len(all)-1].clock, programme)) > 5*second { // its clock has waited
				p.clock -= int64(length) * second
			}
		case 2:
			jump(&p)
		case 3:
			p.lost, p.quiet = rng.IntN(3) > 0, 15
			add(1)
		case 4:
			p.tracks = slices.Clone([][]int{{talkback, spanish, english}, {spanish, english}, {talkback, english},
				{english, spanish, talkback}}[rng.IntN(4)])
			if p.pids, p.period, p.breaks = nil, p.period+1, true; rng.IntN(2) == 0 {
				p.pids = []uint16{300, 301, 302}
			}
		}
	}
	return all
}

func abs(n int64) int64 { return max(n, -n) }

func (p part) pid(i int) uint16 {
	if p.pids == nil {
		return uint16(300 + p.tracks[i])
	}
	return p.pids[i]
}

// packets returns the numbers of those that begin within it.
func (p part) packets() (from, to int) {
	at := func(frame int) int { return (frame*frameTicks + packetTicks - 1) / packetTicks }
	return at(p.second * fps), at((p.second+1)*fps - p.quiet)
}

// hasSound reports whether a track has it for a frame, and for those around that.
func (all plan) hasSound(frame, track int) bool {
	for n := frame - 2; n <= frame+2; n++ {
		if n < 0 || n/fps >= len(all) {
			return false
		} else if p := all[n/fps]; p.lost || n%fps >= fps-p.quiet || !slices.Contains(p.tracks, track) {
			return false
		}
	}
	return true
}

// words returns the subtitle that a frame is to have.
func (all plan) words(frame int) string {
	if all[frame/fps].advert || frame%fps < 5 || frame%fps >= 20 {
		return ""
	}
	return fmt.Sprint("at ", frame/fps)
}

func (all plan) String() string {
	var lines []string
	for _, p := range all {
		lines = append(lines, fmt.Sprintf("%+v", p))
	}
	return strings.Join(lines, "\n")
}
