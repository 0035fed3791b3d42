package source

// ffmpeg reads a film from the web through a server on this machine, which has the real address and adds the secrets. That server has
// a password. Other users can read ffmpeg's arguments, so it is told the password on its standard input.

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"

	"layermesh/internal/video/playlist"
)

// seeking returns an opening of a film that ffmpeg reads by itself.
func (s *Source) seeking(protocols, name string) Opening {
	return Opening{Pace: Film, Finite: true, Args: slices.Concat([]string{"-protocol_whitelist", protocols}, slices.Concat(s.options...), []string{"-i", name})}
}

// lend lets ffmpeg seek in a film, and only in one edition if that is known. It keeps the decoders waiting through any outage, since they would leave out what they could not get.
func (s *Source) lend(ctx context.Context, film download) (Opening, error) {
	o := s.seeking("concatf,pipe,http,tcp", "concatf:pipe:0")
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return o, err
	}
	password := rand.Text()
	go closing(ctx, &http.Server{ReadHeaderTimeout: silenceLimit, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, given, _ := r.BasicAuth(); subtle.ConstantTimeCompare([]byte(given), []byte(password)) != 1 {
			w.Header().Set("WWW-Authenticate", `Basic realm="feed"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		d := film
		d.ctx, d.source, d.isFilm = r.Context(), s, true
		answer, err := d.open(r.Header.Get("Range"))
		if status, _ := errors.AsType[playlist.StatusError](err); err != nil {
			w.WriteHeader(cmp.Or(int(status), http.StatusBadGateway))
			return
		}
		w.Header()["Content-Range"], w.Header()["Content-Length"] = answer.Header["Content-Range"], answer.Header["Content-Length"]
		w.WriteHeader(answer.StatusCode)
		io.Copy(w, &d)
	})}).Serve(l)
	o.Input = fmt.Appendf(nil, "http://feed:%s@%s/feed", password, l.Addr())
	return o, nil
}
