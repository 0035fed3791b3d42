package feed

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sync"

	"layermesh/internal/video/media"
)

// maxSoundLen bounds the sound that may run ahead of the pictures. It is 23 minutes.
// Beyond that, the last of them is taken for a still, unless a scout finds another.
const maxSoundLen = 256 << 20

// maxElementLen bounds any that is not a picture.
const maxElementLen = 16 << 20

// mostInPipe is no less than a pipe holds, so one read empties it.
const mostInPipe = 1 << 20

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
	// A frame rate over the most is absurd. One under the least is a slide show's, and is taken for one a second.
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
	return readTracks(r, pictureLen, q, func(track byte, ms int64, data []byte) error { return addBlock(q, track, ms, data, pictureLen) })
}

// pipe is an [ffmpeg.Aside].
type pipe interface {
	io.Reader
	Ready() bool
	Await()
}

// readerFunc is an [io.Reader].
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// readApart is the same for sound that has a pipe of its own. Neither can run far ahead, since ffmpeg waits for whichever is full.
// A picture is added only after all the sound that was written before it, however the two readers are held up.
func readApart(pictures io.Reader, sound pipe, pictureLen int, p *pacer, kill func()) error {
	// A live feed's pictures do not wait for sound that may never come.
	q := &queue{pacer: p, hasSound: p.stored, apart: true}
	defer q.finish()
	var mu sync.Mutex
	turn, reads, over := sync.NewCond(&mu), 0, false
	ends := make(chan error, 2)
	go func() {
		// It lets go of the lock only once it has added all that it has read.
		mu.Lock()
		defer mu.Unlock()
		r := bufio.NewReaderSize(readerFunc(func(b []byte) (int, error) {
			reads++
			turn.Signal()
			mu.Unlock()
			sound.Await()
			mu.Lock()
			return sound.Read(b)
		}), mostInPipe)
		ends <- readTracks(r, 0, &queue{pacer: new(pacer)}, func(_ byte, ms int64, data []byte) error {
			q.hasSound = true
			return addBlock(q, soundTrack, ms, data, pictureLen)
		})
		over = true
		turn.Signal()
	}()
	go func() {
		// The pictures' header may come after the first sound.
		var header pacer
		ends <- readTracks(pictures, pictureLen, &queue{pacer: &header}, func(track byte, ms int64, data []byte) error {
			mu.Lock()
			defer mu.Unlock()
			for before := max(reads, 1); reads <= before && !over && sound.Ready(); {
				turn.Wait()
			}
			p.slotRate = cmp.Or(p.slotRate, header.slotRate)
			return addBlock(q, track, ms, data, pictureLen)
		})
	}()
	err := <-ends
	if isEnd(err) {
		return <-ends
	}
	kill()
	<-ends
	return err
}

func isEnd(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) }

// readTracks tells a queue what the header says, and has each block added.
func readTracks(r io.Reader, pictureLen int, q *queue, add func(track byte, ms int64, data []byte) error) error {
	p := q.pacer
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
		case size > uint64(max(pictureLen+blockHead, maxElementLen)):
			return fmt.Errorf("ffmpeg wrote an element of %d bytes", size)
		}
		body := make([]byte, size)
		if _, err := io.ReadFull(r, body); err != nil {
			return err
		}
		switch {
		case id == idDefaultDuration && p.slotRate == 0:
			if p.slotRate = 1e9 / float64(unsigned(body)); p.slotRate > mostRate {
				return errors.New("ffmpeg wrote no frame rate")
			} else if p.slotRate < leastRate {
				p.slotRate = statedStep
			}
		case id == idTrackNumber && unsigned(body) == soundTrack:
			q.hasSound = true
		case id == idTimestamp:
			cluster = int64(min(unsigned(body), lastMs))
		case (id == idBlock || id == idSimpleBlock) && size >= blockHead:
			ms := cluster - zeroMs + int64(int16(binary.BigEndian.Uint16(body[1:])))
			if err := add(body[0]&0x7f, ms, body[blockHead:]); err != nil {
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
		if q.read++; q.read > q.added {
			q.added++
			q.addPicture(p.slotOf(ms), data)
		}
	case track == captionTrack:
		q.addCaptions(ms*samplesPerMs, media.FindCaptions(data))
	case track == soundTrack:
		q.noteSound(ms * samplesPerMs)
		p.sound.add(ms*samplesPerMs, data)
		for q.release(); p.sound.held > cmp.Or(p.mostSound, maxSoundLen); {
			if q.lookAhead() {
				continue
			}
			if !q.begun { // no later picture has come to bear out the first
				q.pass(len(q.held))
			}
			if p.repeat() {
				continue
			} else if q.begun || p.sound.held > maxSoundLen {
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
