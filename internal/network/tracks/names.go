package tracks

import (
	"crypto/sha256"
	"encoding/hex"
	"net/url"
	"strconv"
	"strings"
)

// A file's name is the end of its path, unescaped: as many parts as tell its track from the others. So it is the same
// at any host, with any query, and behind any token in the path. If it is a range of bytes, "@" and its offset follow.

// Whole is the offset of a file that is not a range of bytes.
const Whole = -1

// Pattern says how the names of a track's files begin and end, but for any offset. All of a name's slashes are in those two.
type Pattern struct{ Begins, Ends string }

// Parts returns how many parts of a path a name has.
func (p Pattern) Parts() int { return 1 + strings.Count(p.Begins+p.Ends, "/") }

// Name returns that of the file at a path, and whether it is one of the track's.
func (p Pattern) Name(path string, offset int64) (string, bool) {
	name := LastParts(path, p.Parts())
	rest, fits := strings.CutPrefix(name, p.Begins)
	fits = fits && strings.HasSuffix(rest, p.Ends)
	if p.IsHashed() {
		ends := len(p.Ends) - len(hashMark) - hashLen
		fits = len(name) >= len(p.Begins)+ends && Pattern{name[:len(p.Begins)], name[len(name)-ends:]}.Hashed() == p
		name = hash(name)
	}
	if offset != Whole {
		name += "@" + strconv.FormatInt(offset, 10)
	}
	return name, fits
}

const (
	hashMark = "?#"
	hashLen  = 32
)

// Hashed returns a pattern that fits the same files, but gives away only its lengths, and where its slashes are. Its names are hashes too.
func (p Pattern) Hashed() Pattern {
	return Pattern{blank(p.Begins), blank(p.Ends) + hashMark + hash(p.Begins+"\x00"+p.Ends)}
}

// IsHashed reports whether it is from [Pattern.Hashed].
func (p Pattern) IsHashed() bool {
	return strings.HasSuffix(p.Ends[:max(len(p.Ends)-hashLen, 0)], hashMark)
}

func hash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:hashLen/2])
}

func blank(text string) string {
	blanks := []byte(text)
	for i, b := range blanks {
		if b != '/' {
			blanks[i] = '?'
		}
	}
	return string(blanks)
}

// LastParts returns so many of a path's, or all that it has.
func LastParts(path string, n int) string {
	parts := strings.Split(strings.TrimPrefix(path, "/"), "/")
	return strings.Join(parts[max(len(parts)-n, 0):], "/")
}

// Find returns the track of the file at an address, and the file's name. If several could have it, the one with the longest pattern does.
// A header, or an advert, may be found too, but no manifest will have its name.
func (l List) Find(address string, offset int64) (track Track, name string, found bool) {
	u, err := url.Parse(address)
	if err != nil {
		return track, "", false
	}
	for _, t := range l.Tracks {
		its, fits := t.Pattern.Name(u.Path, offset)
		if fits && (!found || len(t.Begins+t.Ends) > len(track.Begins+track.Ends)) {
			track, name, found = t, its, true
		}
	}
	return track, name, found
}
