package stream

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// A manifest's version is plainVersion, plus a flag for each optional part that it has. Without one, it spares every viewer those bytes.
	plainVersion   = 3
	filed, coded   = 1, 2
	sliced         = 4 // a flag with no part
	lastVersion    = plainVersion + filed + coded + sliced
	signingContext = "layermesh manifest\x00"

	// DigestLen is how much of a block's SHA-256 the manifest keeps. Only the
	// broadcaster chooses the blocks, so a forger needs a second preimage, not
	// a collision, and has seconds to find it. Every viewer pays for every
	// byte here, even one that plays only the base.
	DigestLen = 16

	fixedLen  = 1 + 8 + 4 + 6 + 5 + 2 + 3 + 1 + 4 + 4 + runLen + 2 // version, tag, number, due, age, length, delay, layers, clock, breaks, run, extras
	runLen    = 4 + 4 + 5 + 1                                      // count, vacant, age, long
	filingLen = 4 + 2                                              // match, omission
	codingLen = 4 + 4                                              // joined; group, place, layers that continue, layers that add
	layerLen  = 4 + 4 + 2                                          // rate, size, packets in a block

	// MaxOmitted is the longest omission that a manifest can tell of.
	MaxOmitted = math.MaxUint16 * time.Millisecond
	// MaybeOmitted, which is shorter than any that is told of, says that another feed took over, and that nothing shows at what point.
	MaybeOmitted = time.Millisecond

	// MaxExtrasLen bounds a manifest's extras. Every viewer fetches them.
	MaxExtrasLen = 1024

	// MaxManifestLen and MaxBlockLen bound the length of a piece.
	MaxManifestLen = fixedLen + filingLen + codingLen + MaxExtrasLen + MaxLayers*layerLen + (MaxPieces-1)*DigestLen + ed25519.SignatureSize
	MaxBlockLen    = 1 << 20
)

// Reasons to reject a manifest.
var (
	ErrMalformed   = errors.New("malformed manifest")
	ErrOtherStream = errors.New("manifest of another broadcast")
	ErrForged      = errors.New("manifest not signed by the broadcaster")
	// ErrLater is not its sender's fault.
	ErrLater = errors.New("manifest that only a later release can read; upgrade this one")
)

// Heading is all that a manifest says of a segment, apart from its blocks.
type Heading struct {
	Seq    uint32
	Due    mesh.Time // on the origin's clock, in whole milliseconds
	Format Format
	// Breaks counts the segments so far, this one included, that did not follow on from the one
	// before. [Heading.After] fills it in, with Run.
	Breaks uint32
	Run    Run
	Filing
	// Extras is signed with the segment, for whatever must reach the player with its picture.
	// The mesh does not read it, but for [Heading.File]. A later version adds its fields here.
	Extras []byte
}

// Filing is what an archive needs to know of a segment. The mesh does not read it.
type Filing struct {
	Match uint32 `json:",omitzero"` // the ID of its match, or 0 if there was no programme
	// Omitted is how much of the source was left out just before it, beyond what the due times show. It is in whole milliseconds.
	Omitted time.Duration `json:",omitzero"`
}

// options returns the version of the heading's manifest, and the bytes that come before its extras.
func (h Heading) options() (version byte, raw []byte) {
	if version = plainVersion; h.Format.Sliced {
		version += sliced
	}
	if h.Filing != (Filing{}) {
		version, raw = version+filed, appendMs(binary.BigEndian.AppendUint32(raw, h.Match), h.Omitted, 2)
	}
	if r := h.Run; r.Joined > 0 || r.Coding != (Coding{}) {
		version, raw = version+coded, append(binary.BigEndian.AppendUint32(raw, r.Joined), r.Group.Length, r.Group.Place, byte(r.Continues), byte(r.Adds))
	}
	return version, raw
}

// readOptions takes in those of a manifest, and returns what follows them. It reports false if the manifest is too short, or of an unknown version.
func (h *Heading) readOptions(raw []byte) (rest []byte, ok bool) {
	if len(raw) < fixedLen+filingLen+codingLen || raw[0] < plainVersion || raw[0] > lastVersion {
		return nil, false
	}
	parts, rest := raw[0]-plainVersion, raw[fixedLen:]
	h.Format.Sliced = parts&sliced != 0
	if parts&filed != 0 {
		h.Filing = Filing{binary.BigEndian.Uint32(rest), time.Duration(readUint(rest[4:filingLen])) * time.Millisecond}
		rest = rest[filingLen:]
	}
	if parts&coded != 0 {
		h.Run.Joined, h.Run.Coding = binary.BigEndian.Uint32(rest), Coding{Group{rest[4], rest[5]}, Layers(rest[6]), Layers(rest[7])}
		rest = rest[codingLen:]
	}
	return rest, true
}

// valid reports whether a heading that was read is a possible one.
func (h Heading) valid() bool {
	r := h.Run
	counted := uint64(max(r.Count, r.Joined)) + uint64(r.Vacant)
	return h.Seq <= MaxSeq && counted <= uint64(h.Seq) && h.Format.Validate() == nil && h.Format.Allows(r.Coding) == nil
}

// Manifest is the broadcaster's word on one segment. It never changes once made.
type Manifest struct {
	Heading
	Sizes []int  // of each layer, in bytes
	Raw   []byte // the signed encoding

	first   [MaxLayers + 1]uint8 // each layer's first piece, then the number of pieces
	layer   [MaxPieces]uint8
	length  [MaxPieces]int32
	digests []byte
	stripes int // of the base
}

// Pieces returns the number of pieces, counting the manifest.
func (m *Manifest) Pieces() int { return int(m.first[len(m.Sizes)]) }

// Upto returns the pieces needed to play the given number of layers.
func (m *Manifest) Upto(layers int) Set { return Only(int(m.first[min(layers, len(m.Sizes))])) - 1 }

// Playable returns how many layers can be played from the given pieces.
func (m *Manifest) Playable(have Set) int {
	layers := 0
	for layers < len(m.Sizes) && m.Upto(layers+1)&^have == 0 {
		layers++
	}
	return layers
}

// LayerOf returns the layer that a piece belongs to. The base is layer 0, and
// the manifest counts as part of it.
func (m *Manifest) LayerOf(piece int) int { return int(m.layer[piece]) }

// Len returns a piece's length in bytes.
func (m *Manifest) Len(piece int) int { return int(m.length[piece]) }

// Digest returns the first [DigestLen] bytes of a block's SHA-256.
func (m *Manifest) Digest(piece int) []byte { return m.digests[(piece-1)*DigestLen:][:DigestLen] }

// SameVideo reports whether two manifests are of the same bytes.
func (m *Manifest) SameVideo(other *Manifest) bool {
	return slices.Equal(m.Sizes, other.Sizes) && bytes.Equal(m.digests, other.digests)
}

// Sign is [Heading.Sign] for a segment with no breaks before it, and no extras.
func Sign(key ed25519.PrivateKey, name string, f Format, seq uint32, due mesh.Time, layers [][]byte) (Segment, error) {
	return Heading{Seq: seq, Due: due, Format: f, Run: Run{Count: seq, Due: cmp.Or(f.Began, due)}}.Sign(key, name, layers)
}

// Sign cuts a segment's layers into blocks, which alias them, and signs their
// manifest. The same arguments always give the same bytes.
func (h Heading) Sign(key ed25519.PrivateKey, name string, layers [][]byte) (Segment, error) {
	f, seq, due := h.Format, h.Seq, h.Due
	if len(h.Extras) > MaxExtrasLen {
		return Segment{}, fmt.Errorf("the segment has %d bytes of extras; the most is %d", len(h.Extras), MaxExtrasLen)
	}
	if err := f.Validate(); err != nil {
		return Segment{}, err
	}
	if seq > MaxSeq {
		return Segment{}, errors.New("the broadcast has used every segment number; start another")
	}
	if err := f.Fits(layers); err != nil {
		return Segment{}, err
	}
	sizes := make([]int, len(layers))
	for j, l := range layers {
		sizes[j] = len(l)
	}

	be := binary.BigEndian
	id := Identity{key.Public().(ed25519.PublicKey), name}
	version, options := h.options()
	raw := be.AppendUint64([]byte{version}, id.Tag())
	raw = be.AppendUint32(raw, seq)
	raw = appendMs(raw, due, 6)
	raw = appendMs(raw, min(max(due-cmp.Or(f.Began, due), 0), MaxAge), 5)
	raw = appendMs(raw, f.Segment, 2)
	raw = appendMs(raw, f.Delay, 3)
	raw = be.AppendUint32(append(raw, byte(len(layers))), f.Clock)
	raw = be.AppendUint32(be.AppendUint32(be.AppendUint32(raw, h.Breaks), h.Run.Count), h.Run.Vacant)
	raw = append(appendMs(raw, min(max(due-cmp.Or(h.Run.Due, due), 0), MaxAge), 5), 0)
	if h.Run.Long {
		raw[len(raw)-1] = 1
	}
	raw = slices.Concat(be.AppendUint16(raw, uint16(len(h.Extras))), options, h.Extras)
	pieces := [][]byte{nil}
	for j, packets := range cut(f, sizes) {
		raw = be.AppendUint32(raw, uint32(f.Ladder[j]))
		raw = be.AppendUint32(raw, uint32(sizes[j]))
		raw = be.AppendUint16(raw, uint16(packets))
		pieces = slices.AppendSeq(pieces, slices.Chunk(layers[j], blockLen(packets)))
	}
	for _, block := range pieces[1:] {
		sum := sha256.Sum256(block)
		raw = append(raw, sum[:DigestLen]...)
	}
	raw = append(raw, ed25519.Sign(key, append([]byte(signingContext), raw...))...)
	pieces[ManifestPiece] = raw

	m, err := decode(raw)
	return Segment{Manifest: m, Pieces: pieces}, err
}

// Open implements [Verifier].
func (id Identity) Open(raw []byte) (*Manifest, error) {
	m, err := decode(raw)
	if len(raw) >= 1+8+ed25519.SignatureSize && raw[0] > lastVersion { // every version has the tag and the signature in these places
		err = ErrLater
	} else if err != nil {
		return nil, err
	}
	if binary.BigEndian.Uint64(raw[1:]) != id.Tag() {
		return nil, ErrOtherStream
	}
	n := len(raw) - ed25519.SignatureSize
	if len(id.Key) != ed25519.PublicKeySize || !ed25519.Verify(id.Key, append([]byte(signingContext), raw[:n]...), raw[n:]) {
		return nil, ErrForged
	}
	return m, err
}

// Check implements [Verifier].
func (Identity) Check(m *Manifest, piece int, data []byte) bool {
	if piece <= ManifestPiece || piece >= m.Pieces() || len(data) != m.Len(piece) {
		return false
	}
	sum := sha256.Sum256(data)
	return bytes.Equal(sum[:DigestLen], m.Digest(piece))
}

// decode reads a manifest without checking who made it.
func decode(raw []byte) (*Manifest, error) {
	m := &Manifest{Raw: raw}
	rest, ok := m.readOptions(raw)
	if !ok {
		return nil, ErrMalformed
	}
	be := binary.BigEndian
	dueMs, layers, extras := readUint(raw[13:19]), int(raw[29]), int(be.Uint16(raw[52:]))
	if dueMs > math.MaxInt64/2/uint64(time.Millisecond) || layers > MaxLayers || extras > MaxExtrasLen || len(rest) < extras+layers*layerLen {
		return nil, ErrMalformed
	}
	m.Seq, m.Due, m.Breaks = be.Uint32(raw[9:]), mesh.Time(dueMs)*time.Millisecond, be.Uint32(raw[34:])
	m.Run.Count, m.Run.Vacant = be.Uint32(raw[38:]), be.Uint32(raw[42:])
	m.Run.Due, m.Run.Long = m.Due-time.Duration(readUint(raw[46:51]))*time.Millisecond, raw[51]&1 != 0
	m.Extras, rest = rest[:extras:extras], rest[extras:]
	m.Format.Began = m.Due - time.Duration(readUint(raw[19:24]))*time.Millisecond
	m.Format.Segment = time.Duration(readUint(raw[24:26])) * time.Millisecond
	m.Format.Delay = time.Duration(readUint(raw[26:29])) * time.Millisecond
	m.Format.Clock = be.Uint32(raw[30:])
	m.length[ManifestPiece] = int32(len(raw))

	piece, total := 1, int64(0)
	for j := range layers {
		size, block := int(be.Uint32(rest[4:])), blockLen(int(be.Uint16(rest[8:])))
		total += int64(be.Uint32(rest[4:]))
		if total > MaxSegmentBytes || block <= 0 || block > MaxBlockLen || piece+ceilDiv(size, block) > MaxPieces {
			return nil, ErrMalformed
		}
		m.Format.Ladder = append(m.Format.Ladder, int(be.Uint32(rest)))
		m.Sizes = append(m.Sizes, size)
		m.first[j] = uint8(piece)
		for ; size > 0; size, piece = size-block, piece+1 {
			m.layer[piece], m.length[piece] = uint8(j), int32(min(size, block))
		}
		rest = rest[layerLen:]
	}
	m.first[layers] = uint8(piece)
	if !m.valid() || len(rest) != (piece-1)*DigestLen+ed25519.SignatureSize {
		return nil, ErrMalformed
	}
	m.digests, m.stripes = rest[:(piece-1)*DigestLen], m.Format.countStripes()
	return m, nil
}

// appendMs writes whole milliseconds in so many bytes. Every viewer pays for each.
func appendMs(raw []byte, d time.Duration, width int) []byte {
	return append(raw, binary.BigEndian.AppendUint64(nil, uint64(d.Milliseconds()))[8-width:]...)
}

func readUint(field []byte) (n uint64) {
	for _, b := range field {
		n = n<<8 | uint64(b)
	}
	return n
}

// Mark is a segment's place in the broadcast. The zero Mark stands for none.
type Mark struct {
	Seq uint32
	Due mesh.Time
}

// Mark returns the segment's place.
func (h Heading) Mark() Mark { return Mark{h.Seq, h.Due} }
