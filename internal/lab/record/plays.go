package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"strconv"
)

// Play is one segment handed to a player. It is written [seq, at_ms, layers, crc], with a fifth number if there is a CDN.
type Play struct {
	Seq      uint32
	AtMs     int64
	Layers   uint8 // 0 is a reported skip
	CRC      uint32
	CDNBytes uint32 // of the segment's video, used or not
}

// Plays is a list of plays. A large run has tens of millions, so each is packed
// as its difference from the one before, in 9 bytes where a [Play] takes 32.
type Plays struct {
	packed  []byte
	last    Play
	withCDN bool
}

// Add appends a play. It need not follow the last: a record keeps mistakes too.
func (ps *Plays) Add(p Play) {
	b := binary.AppendVarint(ps.packed, int64(int32(p.Seq-ps.last.Seq)))
	b = binary.AppendVarint(b, p.AtMs-ps.last.AtMs)
	b, ps.withCDN = binary.AppendUvarint(b, uint64(p.CDNBytes)), ps.withCDN || p.CDNBytes > 0
	ps.packed, ps.last = binary.LittleEndian.AppendUint32(append(b, p.Layers), p.CRC), p
}

// All yields the plays in the order that they were added.
func (ps *Plays) All() iter.Seq[Play] {
	return func(yield func(Play) bool) {
		var p Play
		for b := ps.packed; len(b) > 0; b = b[5:] {
			seq, n := binary.Varint(b)
			at, m := binary.Varint(b[n:])
			fetched, k := binary.Uvarint(b[n+m:])
			b = b[n+m+k:]
			p = Play{p.Seq + uint32(seq), p.AtMs + at, b[0], binary.LittleEndian.Uint32(b[1:]), uint32(fetched)}
			if !yield(p) {
				return
			}
		}
	}
}

// MarshalJSON implements [json.Marshaler].
func (ps Plays) MarshalJSON() ([]byte, error) {
	text := append(make([]byte, 0, 4*len(ps.packed)+2), '[')
	for p := range ps.All() {
		if len(text) > 1 {
			text = append(text, ',')
		}
		text = append(text, '[')
		for _, n := range [...]int64{int64(p.Seq), p.AtMs, int64(p.Layers), int64(p.CRC)} {
			text = append(strconv.AppendInt(text, n, 10), ',')
		}
		if ps.withCDN {
			text = append(strconv.AppendInt(text, int64(p.CDNBytes), 10), ',')
		}
		text[len(text)-1] = ']'
	}
	return append(text, ']'), nil
}

var errPlays = errors.New("plays must be a list of [seq, at_ms, layers, crc], or with a CDN [seq, at_ms, layers, crc, cdn_bytes]")

// UnmarshalJSON implements [json.Unmarshaler]. Plays are nearly all of a
// record's text, so they are read without reflection.
func (ps *Plays) UnmarshalJSON(text []byte) error {
	*ps = Plays{}
	if string(text) == "null" {
		return nil
	}
	rest, ok := bytes.CutPrefix(text, []byte("["))
	if !ok {
		return errPlays
	}
	for {
		if rest = bytes.TrimLeft(rest, ", \t\r\n"); string(rest) == "]" {
			return nil
		}
		var fields []byte
		fields, rest, _ = bytes.Cut(rest, []byte("]"))
		p, ok := parsePlay(fields)
		if !ok {
			return errPlays
		}
		ps.Add(p)
	}
}

// parsePlay reads one play, without its closing bracket.
func parsePlay(text []byte) (Play, bool) {
	text, ok := bytes.CutPrefix(text, []byte("["))
	var n [5]float64
	for i, most := range [...]float64{math.MaxUint32, 1 << 53, math.MaxUint8, math.MaxUint32, math.MaxUint32} {
		if i == len(n)-1 && len(text) == 0 {
			break
		}
		var field []byte
		var err error
		field, text, _ = bytes.Cut(text, []byte(","))
		n[i], err = strconv.ParseFloat(string(bytes.TrimSpace(field)), 64)
		ok = ok && err == nil && n[i] >= 0 && n[i] <= most
	}
	return Play{uint32(n[0]), int64(math.Round(n[1])), uint8(n[2]), uint32(n[3]), uint32(n[4])}, ok && len(text) == 0
}
