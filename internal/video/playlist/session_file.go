package playlist

// The requests that a [Session] makes for a file.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// CheckParameter is in the query of each [Session.Check].
const CheckParameter = "layermesh"

// ErrNoRange is for any other answer to a range than that range.
var ErrNoRange = errors.New("its server ignores requests for a range of bytes")

// WebError is a failure to reach a server. Its text may quote an address, as no other error of a [Session] does.
type WebError struct{ error }

func (e WebError) Unwrap() error { return e.error }

// fromWeb marks an error of a [Client], unless its words are surely this package's own.
func fromWeb(err error) error {
	_, isStatus := errors.AsType[StatusError](err)
	if err == nil || isStatus || IsRefusal(err) || err == errSilent || err == errEmpty {
		return err
	}
	return WebError{err}
}

// Tag is a file's ETag, if it has one.
type Tag struct {
	ETag string
	// Hidden says that CORS lets other sites' pages have the file, but not this. A server that speaks of CORS only to them is not found out.
	Hidden bool
}

func tagOf(h http.Header) Tag {
	exposed := strings.Fields(strings.ToLower(strings.ReplaceAll(strings.Join(h.Values("Access-Control-Expose-Headers"), " "), ",", " ")))
	all := slices.Contains(exposed, "*") && h.Get("Access-Control-Allow-Credentials") != "true" // with cookies, a star is only a name
	return Tag{h.Get("ETag"), h.Get("Access-Control-Allow-Origin") != "" && !all && !slices.Contains(exposed, "etag")}
}

// Fetch returns a file of this session's, as its server has it.
func (s *Session) Fetch(ctx context.Context, f File) ([]byte, Tag, error) {
	data, from, err := s.client.fetch(ctx, f.piece, terms{silence: silentFor})
	if err == nil && IsPage(data) {
		return data, from.tag, ErrPage
	}
	return data, from.tag, fromWeb(err)
}

// Tail asks for the last bytes of a file of a known size, as a viewer does. To show that the file is no longer, the range
// is open, or else is a byte too long.
func (s *Session) Tail(ctx context.Context, f File, size, length int64, open bool) ([]byte, Tag, error) {
	first, last := f.piece.start+size-length, fmt.Sprint(size)
	if f.piece.length > 0 {
		last = fmt.Sprint(f.piece.start + size - 1)
	} else if open {
		last = ""
	}
	ctx, cancel := context.WithTimeout(ctx, silentFor)
	defer cancel()
	answer, err := s.getRange(ctx, f, "", fmt.Sprintf("bytes=%d-%s", first, last))
	if err != nil {
		return nil, Tag{}, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusPartialContent {
		return nil, Tag{}, ErrNoRange
	}
	data, err := io.ReadAll(io.LimitReader(answer.Body, length+1))
	return data, tagOf(answer.Header), fromWeb(err)
}

// Check finds whether a file exists, at an address that nobody else will ask for, so that a cache may keep a 404 at no cost.
// It reports whether a cache has answered even so, and therefore takes that address for the file's own.
func (s *Session) Check(ctx context.Context, f File) (cached bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, silentFor)
	defer cancel()
	answer, err := s.getRange(ctx, f, CheckParameter+"="+rand.Text(), fmt.Sprintf("bytes=%d-%[1]d", f.piece.start))
	if err != nil {
		return false, err
	}
	defer answer.Body.Close()
	io.CopyN(io.Discard, answer.Body, 2) // which keeps the connection
	return decimal(answer.Header.Get("Age")) > 0, nil
}

func (s *Session) getRange(ctx context.Context, f File, parameter, byteRange string) (*http.Response, error) {
	address, err := url.Parse(f.piece.address)
	if err != nil {
		return nil, fromWeb(errors.Unwrap(err))
	}
	if parameter != "" {
		address.RawQuery = strings.TrimPrefix(address.RawQuery+"&"+parameter, "&")
	}
	answer, err := s.client.Get(ctx, address, byteRange)
	return answer, fromWeb(err)
}
