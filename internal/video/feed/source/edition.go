package source

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// If its server gives ranges, a film is known by so many samples, of sampleLen bytes each.
const samples, sampleLen = 8, 16 << 10

// edition tells one film from the next at the same address. But mirrors may differ in its tag, so only the bytes can say that two are different films.
type edition struct {
	tag    string
	length int64 // or -1
}

func editionOf(answer *http.Response) edition {
	e := edition{cmp.Or(answer.Header.Get("ETag"), answer.Header.Get("Last-Modified")), answer.ContentLength}
	_, whole, _ := strings.Cut(answer.Header.Get("Content-Range"), "/")
	fmt.Sscan(whole, &e.length) // if there is one
	return e
}

// isSame reports whether two editions are known to be one film.
func (s *Source) isSame(a, b edition) bool {
	first, known := s.digests.Load(a)
	second, _ := s.digests.Load(b)
	return a == b || known && first == second && a.length == b.length
}

// sample learns the digest of an edition whose server gives ranges.
func (d *download) sample(e edition) error {
	if _, known := d.source.digests.Load(e); known || e.length < 0 {
		return nil
	}
	sum := sha256.New()
	for i := range int64(samples) {
		from := e.length * i / samples
		answer, err := d.source.Web.Get(d.ctx, d.address, fmt.Sprintf("bytes=%d-%d", from, from+sampleLen-1))
		if err != nil {
			return err
		}
		limit := closeSoon(answer.Body)
		_, err = io.Copy(sum, io.LimitReader(answer.Body, sampleLen))
		limit.Stop()
		if answer.Body.Close(); err != nil {
			return err
		}
	}
	d.source.digests.Store(e, string(sum.Sum(nil)))
	return nil
}

// isMirror reports whether an answer of another edition is of the film that is being read. With no ranges, there is only its length to go by.
func (d *download) isMirror(answer *http.Response) bool {
	e := editionOf(answer)
	_, sampled := d.source.digests.Load(d.edition)
	return e.length >= 0 && e.length == d.edition.length && (!sampled || answer.StatusCode != http.StatusPartialContent || d.sample(e) != nil || d.source.isSame(e, d.edition))
}

// digesting returns a reader of the whole of an edition, which learns its digest on the way.
func (s *Source) digesting(e edition, r io.Reader) io.Reader {
	sum := sha256.New()
	return io.MultiReader(io.TeeReader(r, sum), atEnd(func() { s.digests.LoadOrStore(e, string(sum.Sum(nil))) }))
}

type atEnd func()

func (do atEnd) Read([]byte) (int, error) {
	do()
	return 0, io.EOF
}
