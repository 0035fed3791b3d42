package feed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"

	"layermesh/internal/video/media"
)

// maxSoundLen bounds the sound that may run ahead of the pictures. Beyond that, the last of them is taken for a still.
const maxSoundLen = 16 << 20

// maxFirstSoundLen is the same before the first picture, when there is none to repeat. It is more than ffmpeg will hold back.
const maxFirstSoundLen = 64 << 20

// The numbers of ffmpeg's three tracks.
const (
	pictureTrack = iota + 1
	captionTrack
	soundTrack
)

// The elements that matter, as RFC 9559 has them.
const (
	idSegment         = 0x18538067
	idTracks          = 0x1654ae6b
	idTrackEntry      = 0xae
	idTrackNumber     = 0xd7
	idDefaultDuration = 0x23e383
	idCluster         = 0x1f43b675
	idTimestamp       = 0xe7
	idBlockGroup      = 0xa0
	idBlock           = 0xa1
	idSimpleBlock     = 0xa3
)

const (
	// blockHead is a block's track, its time within the cluster, and its flags.
	blockHead = 4
	// lastMs is over thirty years, and keeps the sums that follow within their types.
	lastMs = 1 << 40
	// zeroMs is added to every time, since a feed's may go back to before its first, and Matroska's cannot be negative.
	zeroMs = 10_000_000_000
	// A frame rate that is not between these is absurd.
	leastRate, mostRate = 0.1, 1000
)

// readMatroska gives a pacer what ffmpeg writes, until that fails or ends.
//
// Matroska is the simplest way to get several streams down one pipe with their
// times: after the lists are opened it is a flat run of tagged elements. ffmpeg
// gives those times in milliseconds.
func readMatroska(r io.Reader, pictureLen int, p *pacer) error {
	q := &queue{pacer: p}
	defer q.finish()
	for cluster := int64(0); ; {
		id, _, err := readNumber(r)
		if err != nil {
			return err
		}
		_, size, err := readNumber(r)
		switch {
		case err != nil:
			return err
		case id == idSegment || id == idTracks || id == idTrackEntry || id == idCluster || id == idBlockGroup:
			continue // its members follow
		case size > uint64(max(pictureLen+blockHead, maxSoundLen)):
			return fmt.Errorf("ffmpeg wrote an element of %d bytes", size)
		}
		body := make([]byte, size)
		if _, err := io.ReadFull(r, body); err != nil {
			return err
		}
		switch {
		case id == idDefaultDuration && p.slotRate == 0:
			if p.slotRate = 1e9 / float64(unsigned(body)); p.slotRate < leastRate || p.slotRate > mostRate {
				return errors.New("ffmpeg wrote no frame rate")
			}
		case id == idTrackNumber && unsigned(body) == soundTrack:
			q.hasSound = true
		case id == idTimestamp:
			cluster = int64(min(unsigned(body), lastMs))
		case (id == idBlock || id == idSimpleBlock) && size >= blockHead:
			ms := cluster - zeroMs + int64(int16(binary.BigEndian.Uint16(body[1:])))
			if err := addBlock(q, body[0]&0x7f, ms, body[blockHead:], pictureLen); err != nil {
				return err
			}
		}
	}
}

func addBlock(q *queue, track byte, ms int64, data []byte, pictureLen int) error {
	switch p := q.pacer; {
	case track == pictureTrack && p.slotRate == 0:
		return errors.New("ffmpeg wrote no frame rate")
	case track == pictureTrack && len(data) != pictureLen:
		return fmt.Errorf("ffmpeg wrote a picture of %d bytes, not %d", len(data), pictureLen)
	case track == pictureTrack:
		q.addPicture(int64(math.Round(float64(ms)*p.slotRate/1000)), data)
	case track == captionTrack:
		q.addCaptions(ms*samplesPerMs, media.FindCaptions(data))
	case track == soundTrack:
		p.sound.add(ms*samplesPerMs, data)
		for q.release(); p.sound.held > maxSoundLen; {
			if !q.begun { // no later picture has come to bear out the first
				q.pass(len(q.held))
			}
			if p.repeat() {
				continue
			} else if q.begun || p.sound.held > maxFirstSoundLen {
				return errors.New("the feed has sound but no pictures")
			}
			break
		}
	}
	return nil
}

// readNumber reads one whose leading zeros give its length, and returns it with and without the bit that ends them.
func readNumber(r io.Reader) (whole, value uint64, err error) {
	var b [9]byte
	if _, err := io.ReadFull(r, b[:1]); err != nil {
		return 0, 0, err
	}
	n := bits.LeadingZeros8(b[0]) + 1
	_, err = io.ReadFull(r, b[1:n])
	whole = unsigned(b[:n])
	return whole, whole &^ (1 << (7 * n)), err
}

func unsigned(b []byte) (n uint64) {
	for _, digit := range b {
		n = n<<8 | uint64(digit)
	}
	return n
}
