package playlist

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"layermesh/internal/video/timed"
	"layermesh/internal/video/ts"
)

const (
	// A server may send nothing for a segment's length and silenceSpare, or for leastSilence. One that has needed longer is given longer.
	silenceSpare, leastSilence = time.Second, 3 * time.Second
	// mostSmall headers and keys are remembered.
	mostSmall = 4
)

var (
	errGap       = errors.New("the playlist marks it as a gap")
	errProtected = Refusal{errors.New("it is protected with DRM")}
	errCut       = errors.New("it is cut short")
	errKey       = errors.New("its key does not decrypt it")
	errMessage   = errors.New("its server sent a message in its place")
)

// Segment is one file of a list.
type Segment struct {
	Number  int64 // its media sequence number, counted on through any change of list
	Period  int64 // its discontinuity sequence number; timestamps are comparable only within one
	Length  time.Duration
	Into    time.Duration // a film, at its start
	Longest time.Duration // that any in its list may be
	Header  []byte        // what EXT-X-MAP names, if anything
	Data    []byte
	Break   bool          // it does not follow on from the last: there is a discontinuity, some were lost, or the list was replaced
	Lost    time.Duration // how much of the programme lies between it and the last, as far as is known. After a move, that may be negative.
	Moved   bool          // it is the first from another list, which may be another packager's
	Dated   bool          // dates say how much was lost
	Live    bool          // the list had not ended
	Events  []timed.Event // its date ranges

	Placement

	// These are only for a list that has been live.
	Made  time.Time     // the latest at which it can have been finished
	Burst time.Duration // how much the list last grew by at once
	Clock string        // digests of it and of those that it follows on from, with commas between
}

// Placement is where a segment of DASH is on its presentation's clock (ISO/IEC 23009-1, 7.2.1).
type Placement struct {
	Placed       bool
	At           time.Duration // as its manifest says
	Offset       time.Duration // to be added to the times in it
	Skip, Excess time.Duration // how much of it is before its period, and after
}

// fetcher gets what a follower's lists name.
type fetcher struct {
	client   *Client
	decrypts bool
	stride   time.Duration // the target duration of the last list that was read
	fresh    bool          // something is wrong, which a cache may be keeping so
	// Each of these is twice what the last of its kind took.
	listWait, segmentWait time.Duration
	small                 map[sealed][]byte // the latest headers and keys
	wasMedia              bool              // the last segment was in a known container
}

func (g *fetcher) terms(wait time.Duration) terms {
	return terms{silence: max(wait, g.stride+silenceSpare, leastSilence), fresh: g.fresh}
}

func (g *fetcher) fetch(ctx context.Context, p piece, isList bool) ([]byte, provenance, error) {
	wait := &g.segmentWait
	if isList {
		wait = &g.listWait
	}
	t := g.terms(*wait)
	t.isList = isList
	began := time.Now()
	data, from, err := g.client.fetch(ctx, p, t)
	if err == nil || err == errSilent {
		*wait = 2 * time.Since(began)
	}
	return data, from, err
}

// obtain returns an entry's header and data. With [errCut], it returns as much as there is.
func (g *fetcher) obtain(ctx context.Context, e entry) (header, data []byte, err error) {
	switch {
	case e.gap:
		return nil, nil, errGap
	case e.protected:
		return nil, nil, errProtected
	}
	if e.header.address != "" {
		header, err = g.header(ctx, e.header)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("its header: %w", err)
	}
	data, err = g.media(ctx, e.data)
	return header, data, err
}

func (g *fetcher) header(ctx context.Context, s sealed) ([]byte, error) {
	if data := g.small[s]; data != nil {
		return data, nil
	}
	data, err := g.media(ctx, s)
	if err == errCut && s.length > 0 { // a range for it may run on into the first segment
		err = nil
	}
	if err == nil {
		g.remember(s, data)
	}
	return data, err
}

func (g *fetcher) remember(s sealed, data []byte) {
	if g.small == nil || len(g.small) >= mostSmall {
		g.small = map[sealed][]byte{}
	}
	g.small[s] = data
}

// media returns a piece in the clear, unless it is plainly not what was asked for.
func (g *fetcher) media(ctx context.Context, s sealed) ([]byte, error) {
	if s.key != "" && !g.decrypts {
		return nil, ErrEncrypted
	}
	data, _, err := g.fetch(ctx, s.piece, false)
	switch {
	case err != nil:
		return nil, err
	case g.isMessage(data):
		return nil, errMessage
	case s.key != "":
		data, err = g.unseal(ctx, s, data)
	}
	if _, whole := inspect(data); err == nil && !whole {
		err = errCut
	}
	return data, err
}

// isMessage reports whether an answer is a server's excuse, sent as if all were well.
func (g *fetcher) isMessage(data []byte) bool {
	return isText(data) && utf8.Valid(data) && (g.wasMedia || IsHLS(data) || strings.IndexAny(strings.TrimSpace(string(data)), "<{") == 0)
}

// unseal tries a key that is remembered, and then a new one, since some packagers change a key and keep its address.
func (g *fetcher) unseal(ctx context.Context, s sealed, data []byte) ([]byte, error) {
	name := sealed{piece: piece{address: s.key}}
	if plain, opens := g.decrypt(g.small[name], s, data); opens {
		return plain, nil
	}
	key, _, err := g.fetch(ctx, name.piece, false)
	if err != nil {
		return nil, fmt.Errorf("its key: %w", err)
	}
	if len(key) != aes.BlockSize {
		return nil, fmt.Errorf("its key has %d bytes, and not %d", len(key), aes.BlockSize)
	}
	g.remember(name, key)
	if plain, opens := g.decrypt(key, s, data); opens {
		return plain, nil
	}
	return nil, errKey
}

// decrypt reports whether a key opens some data. The padding alone would pass one wrong key in 256, and some packagers write none.
func (g *fetcher) decrypt(key []byte, s sealed, data []byte) ([]byte, bool) {
	block, err := aes.NewCipher(key)
	if err != nil || len(data)%aes.BlockSize != 0 {
		return nil, false
	}
	plain := make([]byte, len(data))
	cipher.NewCBCDecrypter(block, s.iv[:]).CryptBlocks(plain, data)
	last := plain[len(plain)-1:]
	padded := last[0] > 0 && last[0] <= aes.BlockSize && bytes.HasSuffix(plain, bytes.Repeat(last, int(last[0])))
	if padded {
		plain = plain[:len(plain)-int(last[0])]
	}
	known, whole := inspect(plain)
	return plain, known && (padded || whole) || padded && !g.wasMedia
}

// firstBoxes are those with which a header or a segment of MP4 may begin.
var firstBoxes = strings.Fields("ftyp styp sidx moof moov emsg prft free skip")

// inspect reports whether some bytes are in a known container, and whether they may be all of it. A cache or a packager can give a length that is too short.
func inspect(data []byte) (known, whole bool) {
	switch {
	case len(data) > ts.PacketLen && data[0] == ts.SyncByte && data[ts.PacketLen] == ts.SyncByte:
		return true, len(data)%ts.PacketLen == 0
	case len(data) >= boxHead && slices.Contains(firstBoxes, string(data[4:boxHead])):
		return true, hasWholeBoxes(data)
	}
	return bytes.HasPrefix(data, []byte("ID3")) || bytes.HasPrefix(data, []byte{ts.SyncByte}) && len(data) == ts.PacketLen, true
}

// boxHead is the size and the type of a box. A size of 0 is to the end, and one of 1 is given in the next 64 bits.
const boxHead = 8

func hasWholeBoxes(data []byte) bool {
	last := ""
	for len(data) >= boxHead {
		size := uint64(binary.BigEndian.Uint32(data))
		if size == 1 && len(data) >= 2*boxHead {
			size = binary.BigEndian.Uint64(data[boxHead:])
		}
		if size < boxHead || size > uint64(len(data)) {
			return size == 0
		}
		last, data = string(data[4:boxHead]), data[size:]
	}
	return len(data) == 0 && last != "moof"
}
