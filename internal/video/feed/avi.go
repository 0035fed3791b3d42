package feed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"layermesh/internal/video/media"
)

// maxSoundLen bounds the sound that may run ahead of the pictures.
const maxSoundLen = 16 << 20

// The tags of ffmpeg's three streams.
const (
	pictureTag = "00dc"
	captionTag = "01dc"
	soundTag   = "02wb"
)

// readAVI gives a pacer what ffmpeg writes, until that fails or ends.
//
// AVI is the simplest way to get several streams down one pipe, in step: after
// the lists are opened it is a flat run of tagged chunks in order of time. It
// has no timestamps. Instead each slot of time has a chunk, which may be empty.
func readAVI(r io.Reader, pictureLen int, p *pacer) error {
	defer p.finish()
	for slot := int64(0); ; {
		var head [8]byte
		if _, err := io.ReadFull(r, head[:]); err != nil {
			return err
		}
		tag, size := string(head[:4]), int(binary.LittleEndian.Uint32(head[4:]))
		if tag == "RIFF" || tag == "LIST" {
			size = 4 // only its name; its members follow
		}
		if size < 0 || size > max(pictureLen, maxSoundLen) {
			return fmt.Errorf("ffmpeg wrote a chunk of %d bytes", size)
		}
		chunk := make([]byte, size+size%2)
		if _, err := io.ReadFull(r, chunk); err != nil {
			return err
		}
		switch chunk = chunk[:size]; {
		case tag == "strh" && p.slotRate == 0:
			if p.slotRate = slotRate(chunk); p.slotRate == 0 {
				return errors.New("ffmpeg wrote no frame rate")
			}
		case tag == pictureTag && size == 0:
			slot++
		case tag == pictureTag && size == pictureLen && p.slotRate > 0:
			p.addPicture(slot, chunk)
			slot++
		case tag == pictureTag:
			return fmt.Errorf("ffmpeg wrote a picture of %d bytes, not %d", size, pictureLen)
		case tag == captionTag:
			p.addCaptions(media.FindCaptions(chunk))
		case tag == soundTag:
			if p.addSound(chunk) > maxSoundLen {
				return errors.New("the feed has sound but no pictures")
			}
		}
	}
}

// slotRate returns the slots in a second, by a stream's header, or 0 if they are absurd.
func slotRate(header []byte) float64 {
	const scaleAt, rateAt, least, most = 20, 24, 0.1, 1000
	if len(header) < rateAt+4 {
		return 0
	}
	rate := float64(binary.LittleEndian.Uint32(header[rateAt:])) / float64(binary.LittleEndian.Uint32(header[scaleAt:]))
	if rate >= least && rate <= most {
		return rate
	}
	return 0
}
