package cdn

import (
	"encoding/binary"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// MaxNewsLen bounds an encoded [Edition].
const MaxNewsLen = 4 + (1+stream.Topics)*(2+wire.MaxBulletinFrame)

// Edition is the news: what a viewer with parents would hear from them, beside the video.
type Edition struct {
	// Next is the number after the newest segment's, or 0 if there is none. It is not signed, and only says what to ask for.
	Next      uint32
	Notice    stream.Notice // the latest, or the zero value
	Bulletins []stream.Bulletin
}

// Encode returns the number, and then each message of the mesh's protocol after its length.
func (e Edition) Encode() []byte {
	b := binary.BigEndian.AppendUint32(nil, e.Next)
	add := func(frame []byte) { b = append(binary.BigEndian.AppendUint16(b, uint16(len(frame))), frame...) }
	if e.Notice.Until != 0 {
		add((*wire.Notice)(&e.Notice).Append(nil))
	}
	for _, bulletin := range e.Bulletins {
		add((*wire.Bulletin)(&bulletin).Append(nil))
	}
	return b
}

// DecodeNews reads an edition, without checking who signed its parts.
func DecodeNews(b []byte) (e Edition, err error) {
	if len(b) < 4 || len(b) > MaxNewsLen {
		return Edition{}, wire.ErrMalformed
	}
	for e.Next, b = binary.BigEndian.Uint32(b), b[4:]; len(b) > 0; {
		if len(b) < 2 || len(b)-2 < int(binary.BigEndian.Uint16(b)) {
			return Edition{}, wire.ErrMalformed
		}
		frame := mesh.Frame{Head: b[2:][:binary.BigEndian.Uint16(b)]}
		b = b[2+frame.Len():]
		if e.read(frame) != nil || len(e.Bulletins) > stream.Topics {
			return Edition{}, wire.ErrMalformed
		}
	}
	return e, nil
}

// read takes in one message, unless it is of a later version's kind or topic.
func (e *Edition) read(f mesh.Frame) error {
	if wire.Unknown(f) {
		return nil
	} else if wire.KindOf(f) == wire.KindNotice {
		return (*wire.Notice)(&e.Notice).Decode(f)
	}
	var bulletin wire.Bulletin
	err := bulletin.Decode(f)
	if bulletin.Topic < stream.Topics {
		e.Bulletins = append(e.Bulletins, stream.Bulletin(bulletin))
	}
	return err
}
